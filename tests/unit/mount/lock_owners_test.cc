#include "mount/operations/lock_owners.h"

#include <gtest/gtest.h>

namespace fieldlock::mount {
namespace {

constexpr std::uint64_t closed_handle = 1;
constexpr std::uint64_t next_handle = 2;

// The reproduction ofd_lock_inherited_by_next_open.
TEST(LockOwners, AClosedDescriptionDelaysTheReuseOfItsIdUntilItsRelease) {
  LockOwners owners;
  const FileLock lock{.inode = InodeId{7}, .owner = 3, .pid = 100};
  owners.add_owner(lock, closed_handle);
  EXPECT_FALSE(owners.is_release_expected(lock, next_handle));
  owners.record_close(lock);
  EXPECT_FALSE(owners.is_release_expected(lock, closed_handle));
  EXPECT_TRUE(owners.is_release_expected(lock, next_handle));
  owners.remove_handle(lock, closed_handle, [] {});
  EXPECT_FALSE(owners.is_release_expected(lock, next_handle));
}

}  // namespace
}  // namespace fieldlock::mount
