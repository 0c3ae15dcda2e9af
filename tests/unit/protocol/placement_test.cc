#include <gmock/gmock.h>

#include <map>
#include <set>

#include "common/protocol/cluster_map.h"
#include "common/protocol/critical_racks.h"

namespace fieldlock {
namespace {

using ::testing::HasSubstr;

ClusterMap make_map(const std::vector<std::string>& racks, std::uint32_t failure_tolerance) {
  ClusterMap map{.shard_count = static_cast<std::uint32_t>(4 * racks.size())};
  map.set_membership(make_initial_membership(racks, failure_tolerance));
  return map;
}

TEST(PlacementTest, ImplicitMembershipPlacesLikeVersionZero) {
  const ClusterMap implicit_map{.server_count = 7, .shard_count = 28, .failure_tolerance = 2};
  const ClusterMap explicit_map = make_map(std::vector<std::string>(7), 2);
  for (std::uint16_t shard = 0; shard <= 28; ++shard)
    EXPECT_EQ(implicit_map.get_voters(ShardId{shard}), explicit_map.get_voters(ShardId{shard}));
}

TEST(PlacementTest, ARackWithMostCopiesOfSomeShardIsCritical) {
  using Racks = std::vector<std::string>;
  EXPECT_EQ(list_critical_racks(make_map({"a", "a", "a", "b", "b"}, 2)), Racks{"a"});
  EXPECT_EQ(list_critical_racks(make_map({"a", "a", "a", "b", "b"}, 1)), (Racks{"a", "b"}));
  EXPECT_EQ(list_critical_racks(make_map({"a", "a", "b", "b", "c"}, 2)), Racks{});
  EXPECT_EQ(list_critical_racks(make_map({"", "", ""}, 1)), Racks{});
}

TEST(PlacementTest, CopiesAreInDifferentRacksAndBalanced) {
  const std::vector<std::string> racks{"a", "a", "a", "b", "b", "b", "c", "c", "c"};
  const ClusterMap map = make_map(racks, 1);
  std::map<ServerId, int> copy_counts;
  for (std::uint32_t shard = 0; shard < map.shard_count; ++shard) {
    std::set<std::string> used_racks;
    for (const ServerId voter : map.get_voters(static_cast<ShardId>(shard))) {
      used_racks.insert(racks[std::to_underlying(voter)]);
      ++copy_counts[voter];
    }
    EXPECT_EQ(used_racks.size(), 3);
  }
  EXPECT_THAT(copy_counts, ::testing::Each(::testing::Pair(::testing::_, 12)));
}

TEST(PlacementTest, TheLossOfARackLeavesEveryShardAQuorum) {
  struct Case {
    std::uint32_t server_count, rack_size, failure_tolerance;
  };
  for (const Case& test_case : {Case{16, 4, 7}, Case{64, 16, 2}, Case{1000, 40, 1}}) {
    std::vector<std::string> racks;
    for (std::uint32_t index = 0; index < test_case.server_count; ++index)
      racks.push_back(std::to_string(index / test_case.rack_size));
    const ClusterMap map = make_map(racks, test_case.failure_tolerance);
    std::map<ServerId, std::uint32_t> server_copy_counts;
    for (std::uint32_t shard = 0; shard < map.shard_count; ++shard) {
      std::map<std::string, std::uint32_t> rack_copy_counts;
      for (const ServerId voter : map.get_voters(static_cast<ShardId>(shard))) {
        ASSERT_LE(++rack_copy_counts[racks[std::to_underlying(voter)]], test_case.failure_tolerance);
        ++server_copy_counts[voter];
      }
    }
    const std::uint32_t expected_copy_count = 4 * (2 * test_case.failure_tolerance + 1);
    EXPECT_THAT(server_copy_counts, ::testing::Each(::testing::Pair(::testing::_, expected_copy_count)));
  }
}

TEST(PlacementTest, ReplacementMovesOnlyTheCopiesOfTheOldServer) {
  ClusterMap map = make_map(std::vector<std::string>(9), 1);
  map.set_membership(
      begin_change(map.membership,
                   {.added_servers = {{}}, .removed_servers = {ServerId{4}}, .failure_tolerance = 1})
          .value());
  std::multiset<ServerId> learners;
  for (std::uint32_t shard = 0; shard < map.shard_count; ++shard) {
    for (const ServerId learner : map.get_learners(static_cast<ShardId>(shard))) learners.insert(learner);
  }
  EXPECT_EQ(learners.size(), 12);
  EXPECT_EQ(learners.count(ServerId{9}), 12);
}

TEST(PlacementTest, ServerLeasesNestInMembership) {
  constexpr ServerId old_server{0};
  constexpr ServerId new_server{1};
  ClusterMap map = make_map({""}, 0);
  map.set_membership(
      begin_change(map.membership, {.added_servers = {{}}, .removed_servers = {old_server}}).value());
  EXPECT_THAT(map.get_members(), ::testing::ElementsAre(old_server, new_server));
  EXPECT_FALSE(map.may_renew_server_lease(new_server));
  map.set_membership(advance_phase(map.membership));
  EXPECT_TRUE(map.may_renew_server_lease(old_server) && map.may_renew_server_lease(new_server));
  map.set_membership(advance_phase(map.membership));
  EXPECT_THAT(map.get_members(), ::testing::ElementsAre(old_server, new_server));
  EXPECT_FALSE(map.may_renew_server_lease(old_server));
  map.set_membership(advance_phase(map.membership));
  EXPECT_THAT(map.get_members(), ::testing::ElementsAre(new_server));
}

TEST(PlacementTest, ImpossibleChangesAreRefused) {
  const Membership membership = make_initial_membership({"", "", ""}, 1);
  const auto get_error = [&](const MembershipChange& change) {
    const auto result = begin_change(membership, change);
    return result ? "" : result.error();
  };
  EXPECT_THAT(get_error({.base_version = 1}), HasSubstr("another change"));
  EXPECT_THAT(get_error({.resumed_servers = {ServerId{0}}}), HasSubstr("server 0 is not drained"));
  EXPECT_THAT(get_error({.drained_servers = {ServerId{3}}}), HasSubstr("server 3 does not exist"));
  EXPECT_THAT(get_error({.drained_servers = {ServerId{0}}, .removed_servers = {ServerId{0}}}),
              HasSubstr("twice"));
  EXPECT_THAT(get_error({.removed_servers = {ServerId{0}, ServerId{1}, ServerId{2}}}),
              HasSubstr("no server"));
  EXPECT_THAT(get_error({.removed_servers = {ServerId{0}}, .failure_tolerance = 1}), HasSubstr("at most 0"));
}

TEST(ShardOrderTest, SuccessiveShardsHaveSuccessiveLeadersAlsoWhereTheyWrap) {
  for (const std::uint32_t server_count : {3U, 5U, 16U}) {
    const ClusterMap cluster_map{.server_count = server_count, .shard_count = 32};
    for (std::uint32_t distance = 0; distance < server_count; ++distance) {
      const ShardId shard = cluster_map.get_shard_after(ShardId{31}, distance);
      EXPECT_LT(std::to_underlying(shard), 32U);
      EXPECT_EQ(std::to_underlying(cluster_map.get_preferred_leader(shard)), (31 + distance) % server_count);
    }
  }
}

}  // namespace
}  // namespace fieldlock
