#include "mount/inode_cache/rename_sources.h"

#include <gtest/gtest.h>
#include <linux/fuse.h>

namespace fieldlock::mount {
namespace {

constexpr pid_t thread_id = 7;
constexpr InodeId moved_inode{11};

class RenameSourcesTest : public testing::Test {
 protected:
  RenameSourcesTest() { EXPECT_EQ(send_lookup("source"), ""); }

  /// Returns the name of the source, or "".
  std::string send_lookup(std::string name, std::optional<InodeId> inode = moved_inode) {
    return sources_.record_lookup(thread_id, {root_inode, std::move(name)}, inode).value_or(EntryName{}).name;
  }

  RenameSources sources_;
};

TEST_F(RenameSourcesTest, TheSourceOutlastsARevalidationOfEitherName) {
  EXPECT_EQ(send_lookup("source"), "");
  EXPECT_EQ(send_lookup("target", std::nullopt), "");
  EXPECT_EQ(send_lookup("target"), "source");
}

TEST_F(RenameSourcesTest, ATargetIsRefusedTwiceAtMost) {
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(send_lookup("target"), "source");
    sources_.record_refusal(thread_id);
  }
  EXPECT_EQ(send_lookup("target"), "");
}

TEST_F(RenameSourcesTest, OnlyASynchronousRequestOfTheThreadSeparatesTwoLookups) {
  sources_.record_request(thread_id + 1, FUSE_GETATTR);
  for (const auto opcode : {FUSE_RELEASE, FUSE_READ, FUSE_GETXATTR})
    sources_.record_request(thread_id, opcode);
  EXPECT_EQ(send_lookup("target"), "source");
  sources_.record_request(thread_id, FUSE_GETATTR);
  EXPECT_EQ(send_lookup("other"), "");
}

}  // namespace
}  // namespace fieldlock::mount
