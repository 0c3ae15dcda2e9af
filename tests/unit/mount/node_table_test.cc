#include "mount/inode_cache/node_table.h"

#include <gtest/gtest.h>

namespace fieldlock::mount {
namespace {

constexpr InodeId file{10};

Attributes make_attributes(std::uint32_t gid, std::uint16_t mode) {
  return {.inode = file, .type = FileType::file, .ownership = OwnershipGroup{.gid = gid, .mode = mode}};
}

std::optional<std::uint32_t> find_checked_gid(NodeTable& table, bool only_gid = true) {
  return table.access_node(file, [&](const Node& node) {
    return node.find_checked_ownership(only_gid).transform(
        [](const auto& ownership) { return ownership.gid; });
  });
}

// As tests/reproductions/inferred_group_grants_setgid.py.
TEST(NodeTable, ANewGidCountsOnlyAfterARefreshUnderTheLock) {
  NodeTable table;
  table.add_reference({make_attributes(2000, 0755)});
  EXPECT_EQ(find_checked_gid(table), 2000);
  table.record_attributes(make_attributes(3000, 0755));
  table.confirm_version(file, table.find_unconfirmed_version(file).value());
  EXPECT_EQ(find_checked_gid(table), std::nullopt);
  table.access_node(file, [](Node& node) { node.locked_ownership_version = node.ownership_version; });
  EXPECT_EQ(find_checked_gid(table), 3000);
}

TEST(NodeTable, ANewModeLeavesTheGidCertain) {
  NodeTable table;
  table.add_reference({make_attributes(2000, 0755)});
  table.record_attributes(make_attributes(2000, 0700));
  EXPECT_EQ(find_checked_gid(table), 2000);
  EXPECT_EQ(find_checked_gid(table, /*only_gid=*/false), std::nullopt);
}

}  // namespace
}  // namespace fieldlock::mount
