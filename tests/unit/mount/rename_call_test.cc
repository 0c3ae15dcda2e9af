#include "mount/caller/rename_call.h"

#include <gtest/gtest.h>

namespace fieldlock::mount {
namespace {

TEST(RenameCallTest, TheLastComponentsIdentifyTheTarget) {
  EXPECT_TRUE((RenameCall{"a", "b"}.is_target_lookup("a", "b", FileType::directory)));
  EXPECT_TRUE((RenameCall{"/mount//a/", "../b/"}.is_target_lookup("a", "b", FileType::directory)));
  EXPECT_TRUE((RenameCall{"b/a", "b/b"}.is_target_lookup("a", "b", FileType::file)));
  EXPECT_TRUE((RenameCall{"queued/job", "claimed/job"}.is_target_lookup("job", "job", FileType::directory)));
  EXPECT_FALSE((RenameCall{"a", "b"}.is_target_lookup("b", "a", FileType::directory)));
  EXPECT_FALSE((RenameCall{"a", "b"}.is_target_lookup("other", "b", FileType::directory)));
  EXPECT_FALSE((RenameCall{"/", ""}.is_target_lookup("a", "b", FileType::directory)));
}

TEST(RenameCallTest, ALookupThatMayBeOfADirectoryOrOfTheSourceIsNoTarget) {
  EXPECT_FALSE((RenameCall{"a/a", "b/b"}.is_target_lookup("a", "b", FileType::directory)));
  EXPECT_FALSE((RenameCall{"b/a", "b"}.is_target_lookup("a", "b", FileType::symlink)));
  EXPECT_FALSE((RenameCall{"job", "./job"}.is_target_lookup("job", "job", FileType::directory)));
}

}  // namespace
}  // namespace fieldlock::mount
