#include "mount/inode_cache/submount_table.h"

#include <gtest/gtest.h>
#include <sys/sysmacros.h>

namespace fieldlock::mount {
namespace {

using Paths = std::vector<std::vector<std::string>>;
using Ancestors = std::map<std::string, InodeId>;

TEST(SubmountTable, ParsesPathsBeneathEachMountOfTheDevice) {
  constexpr std::string_view mount_info = R"(20 1 8:1 / / rw - ext4 /dev/sda1 rw
30 20 0:50 / /mnt rw - fuse.fieldlock fieldlock rw
31 30 0:51 / /mnt/my\040run/a\134b rw - tmpfs scratch rw
32 31 0:52 / /mnt/my\040run/a\134b/nested rw - tmpfs scratch rw
33 20 0:50 /jobs/1 /job rw - fuse.fieldlock fieldlock rw
34 33 0:53 / /job/tmp rw - tmpfs scratch rw
35 20 0:54 / /mnt2 rw - tmpfs scratch rw
)";
  EXPECT_EQ(parse_submount_paths(mount_info, makedev(0, 50)),
            (Paths{{"my run", "a\\b"}, {"jobs", "1", "tmp"}}));
}

TEST(SubmountTable, TheAncestorsOfAMountPointFollowARename) {
  constexpr InodeId run{11};
  constexpr InodeId archive{12};
  DirectoryTable directories;
  directories.add_reference(run, {root_inode, "run"});
  directories.add_reference(archive, {root_inode, "archive"});
  directories.set_mount_points({{"run", "file"}});
  EXPECT_EQ(directories.list_mount_ancestors(root_inode), (Ancestors{{"run", run}}));
  directories.add_reference(run, {archive, "done"});
  EXPECT_EQ(directories.list_mount_ancestors(root_inode), (Ancestors{{"archive", archive}}));
  EXPECT_EQ(directories.list_mount_ancestors(archive), (Ancestors{{"done", run}}));
  directories.set_mount_points({});
  EXPECT_EQ(directories.list_mount_ancestors(root_inode), Ancestors{});
}

}  // namespace
}  // namespace fieldlock::mount
