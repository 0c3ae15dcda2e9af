#include <gtest/gtest.h>

#include <limits>

#include "server/namespace/state/row_batch.h"
#include "server/namespace/step_applier.h"

namespace fieldlock {
namespace {

constexpr std::int64_t creation_time_ns = 1'800'000'000'000'000'000;

TEST(InodeRowTest, KeepsExtremeTimes) {
  using Limits = std::numeric_limits<std::int64_t>;
  for (const FileType type : {FileType::file, FileType::directory}) {
    for (const std::int64_t link_time_ns : {Limits::min(), creation_time_ns, Limits::max()}) {
      const InodeRow row{.type = type,
                         .ownership = {.ctime_ns = -1},
                         .link = {.ctime_ns = link_time_ns},
                         .xattr = {.ctime_ns = 5},
                         .size = {.mtime_ns = Limits::min(), .atime_ns = Limits::max(), .ctime_ns = 0}};
      const auto decoded = decode_row<InodeRow>(encode(row));
      EXPECT_EQ(decoded.ownership, row.ownership);
      EXPECT_EQ(decoded.link, row.link);
      EXPECT_EQ(decoded.xattr, row.xattr);
      EXPECT_EQ(decoded.size, row.size);
    }
  }
}

TEST(InodeRowTest, NewInodeStoresItsTimeOnce) {
  for (const FileType type : {FileType::file, FileType::directory}) {
    EXPECT_EQ(encode(make_inode(type, root_inode, {}, creation_time_ns)).size(),
              encode(make_inode(type, root_inode, {}, 0)).size() + 8);
  }
}

}  // namespace
}  // namespace fieldlock
