#include "mount/inode_cache/directory_table.h"

#include <gtest/gtest.h>
#include <linux/fuse.h>

#include "mount/inode_cache/rename_sources.h"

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

TEST(DirectoryTableTest, RecordsADroppedDentryUntilItsNextLookup) {
  constexpr InodeId directory{10};
  const EntryName name{InodeId{2}, "name"};
  DirectoryTable table;
  table.add_reference(directory, name);
  table.record_lookup(name, directory);
  EXPECT_FALSE(table.is_dropped(directory));
  table.record_lookup(name, InodeId{});
  EXPECT_TRUE(table.is_dropped(directory));
  table.add_reference(directory, name);
  EXPECT_FALSE(table.is_dropped(directory));
}

TEST(DirectoryTableTest, ARenameMovesTheDirectoriesOfItsOwnLookups) {
  constexpr pid_t thread_id = 100;
  const EntryName source{InodeId{2}, "directory"};
  const EntryName target{InodeId{3}, "directory"};
  const InodeId source_inode{4};
  const InodeId target_inode{5};
  DirectoryTable table;
  RenameSources sources;
  const auto look_up_name = [&](pid_t caller_id, const EntryName& name, InodeId inode) {
    EXPECT_FALSE(sources.record_lookup(caller_id, name, inode));
    return table.add_reference(inode, name);
  };
  EXPECT_FALSE(look_up_name(thread_id, source, source_inode));
  EXPECT_FALSE(look_up_name(thread_id, target, target_inode));
  sources.record_request(thread_id, FUSE_RENAME2);
  EXPECT_TRUE(look_up_name(thread_id + 1, source, target_inode));

  table.record_rename(sources.find_renamed_entry(thread_id, source),
                      sources.find_renamed_entry(thread_id, target), /*is_exchange=*/true);
  EXPECT_EQ(table.find_names(source_inode)->confirmed, target);
  EXPECT_EQ(table.find_names(target_inode)->confirmed, source);
}

}  // namespace
}  // namespace fieldlock::mount
