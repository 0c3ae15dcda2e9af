#include "mount/directory_table.h"

#include <gtest/gtest.h>

namespace fieldlock::mount {
namespace {

TEST(DirectoryTableTest, AMoveBackBeforeAConfirmationIsAMove) {
  constexpr InodeId directory{10};
  const EntryName first_name{InodeId{2}, "first"};
  const EntryName second_name{InodeId{3}, "second"};
  DirectoryTable table;
  EXPECT_FALSE(table.add_reference(directory, first_name));
  EXPECT_TRUE(table.add_reference(directory, second_name));
  for (int count = 0; count < 2; ++count) EXPECT_TRUE(table.add_reference(directory, first_name));
  EXPECT_TRUE(table.is_moving_to(first_name));
  EXPECT_TRUE(table.confirm_parent(directory, first_name.parent));
  EXPECT_FALSE(table.is_moving_to(first_name));
  EXPECT_FALSE(table.add_reference(directory, first_name));
}

}  // namespace
}  // namespace fieldlock::mount
