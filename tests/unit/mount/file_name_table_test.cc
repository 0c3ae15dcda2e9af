#include "mount/inode_cache/file_name_table.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace fieldlock::mount {
namespace {

constexpr InodeId first_file{10};
constexpr InodeId second_file{11};

EntryName make_name(const std::string& name) { return {root_inode, name}; }

/// Returns the concatenated names of `file`.
std::string join_names(FileNameTable& table, InodeId file) {
  std::string names;
  std::vector<EntryName> sorted_names = table.list_names(file);
  std::ranges::sort(sorted_names);
  for (const EntryName& name : sorted_names) names += name.name;
  return names;
}

TEST(FileNameTable, ANameBelongsToItsLatestInode) {
  FileNameTable table;
  for (const std::string name : {"a", "b", "c", "d"}) table.add_reference(first_file, make_name(name));
  table.add_reference(second_file, make_name("b"));
  table.erase_name(make_name("c"));
  EXPECT_EQ(join_names(table, first_file), "ad");
  EXPECT_EQ(join_names(table, second_file), "b");
}

// As tests/reproductions/late_lookup_keeps_removed_contents.py.
TEST(FileNameTable, AnEarlierRequestDoesNotReplaceAName) {
  FileNameTable table;
  table.add_reference(second_file, make_name("a"), TimePoint{1s});
  table.add_reference(second_file, make_name("a"), TimePoint{3s});
  table.add_reference(first_file, make_name("a"), TimePoint{2s});
  table.erase_name(make_name("a"), TimePoint{2s});
  EXPECT_EQ(join_names(table, first_file), "");
  EXPECT_EQ(join_names(table, second_file), "a");
}

TEST(FileNameTable, NamesEndWithTheLastReference) {
  FileNameTable table;
  for (const std::string name : {"a", "b"}) table.add_reference(first_file, make_name(name));
  table.remove_references(first_file, 1);
  EXPECT_EQ(join_names(table, first_file), "ab");
  table.remove_references(first_file, 1);
  EXPECT_EQ(join_names(table, first_file), "");
}

TEST(FileNameTable, NamesFollowRenames) {
  FileNameTable table;
  table.add_reference(first_file, make_name("a"));
  table.add_reference(second_file, make_name("b"));
  table.add_reference(second_file, make_name("c"));
  table.record_rename({make_name("a")}, {make_name("b")}, /*is_exchange=*/true);
  table.record_rename({make_name("b"), first_file}, {make_name("d")}, /*is_exchange=*/false);
  table.record_rename({make_name("directory"), InodeId{12}}, {make_name("c")}, /*is_exchange=*/true);
  EXPECT_EQ(join_names(table, first_file), "d");
  EXPECT_EQ(join_names(table, second_file), "adirectory");
}

}  // namespace
}  // namespace fieldlock::mount
