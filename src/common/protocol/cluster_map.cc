#include "common/protocol/cluster_map.h"

#include <xxhash.h>

#include <algorithm>
#include <map>

#include "common/protocol/name_stem.h"

namespace fieldlock {
namespace {

/// Returns the index of candidate `candidate_index` among `server_count` servers; the preferred leader is
/// candidate 0.
std::size_t get_candidate(ShardId shard, std::size_t candidate_index, std::size_t server_count) {
  const std::size_t rotation = std::to_underlying(shard) / server_count;
  const std::size_t distance =
      candidate_index == 0 ? 0 : 1 + ((rotation + candidate_index - 1) % (server_count - 1));
  return (std::to_underlying(shard) + distance) % server_count;
}

/// Takes the first candidates that keep the largest number of copies in one rack as small as possible.
std::vector<ServerId> place_shard(ShardId shard, const ShardPlacement& placement,
                                  const std::vector<ServerRecord>& records) {
  const std::size_t voter_count = (2 * std::size_t{placement.failure_tolerance}) + 1;
  std::vector<ServerId> voters;
  std::vector<bool> is_taken(placement.servers.size());
  std::map<std::string_view, std::size_t> copy_counts;
  for (std::size_t max_copy_count = 1; voters.size() < voter_count; ++max_copy_count) {
    for (std::size_t index = 0; index < is_taken.size() && voters.size() < voter_count; ++index) {
      const ServerId server = placement.servers[get_candidate(shard, index, is_taken.size())];
      const std::string& rack = records[std::to_underlying(server)].rack;
      if (is_taken[index] || (!rack.empty() && copy_counts[rack] >= max_copy_count)) continue;
      is_taken[index] = true;
      ++copy_counts[rack];
      voters.push_back(server);
    }
  }
  return voters;
}

/// Returns the placement whose order selects the preferred leaders.
const ShardPlacement& get_leading_placement(const Membership& membership) {
  return membership.phase >= MembershipPhase::joint ? membership.target : membership.placement;
}

}  // namespace

Membership ClusterMap::get_membership() const {
  if (!membership.servers.empty()) return membership;
  Membership initial = make_initial_membership(std::vector<std::string>(server_count), failure_tolerance);
  initial.versions = membership.versions;
  return initial;
}

void ClusterMap::set_membership(Membership new_membership) {
  membership = std::move(new_membership);
  server_count = static_cast<std::uint32_t>(membership.servers.size());
  failure_tolerance = get_leading_placement(membership).failure_tolerance;
  if (membership.phase == MembershipPhase::joint)
    failure_tolerance = std::min(failure_tolerance, membership.placement.failure_tolerance);
}

std::uint32_t ClusterMap::get_active_server_count() const {
  if (membership.servers.empty()) return server_count;
  return static_cast<std::uint32_t>(get_leading_placement(membership).servers.size());
}

ServerId ClusterMap::get_preferred_leader(ShardId shard) const {
  const std::uint32_t index = std::to_underlying(shard) % get_active_server_count();
  return membership.servers.empty() ? static_cast<ServerId>(index)
                                    : get_leading_placement(membership).servers[index];
}

ShardId ClusterMap::get_shard_after(ShardId shard, std::uint32_t distance) const {
  const std::uint32_t index = std::to_underlying(shard) + distance;
  if (index < shard_count) return static_cast<ShardId>(index);
  // Wrapping at a shard_count that is no multiple of the server count would select a server twice.
  const std::uint32_t period = shard_count - (shard_count % std::min(get_active_server_count(), shard_count));
  return static_cast<ShardId>(index % period);
}

std::vector<ServerId> ClusterMap::get_voters(ShardId shard) const {
  std::vector<ServerId> voters;
  if (membership.servers.empty()) {
    for (std::uint32_t index = 0; index <= 2 * failure_tolerance; ++index)
      voters.push_back(static_cast<ServerId>(get_candidate(shard, index, server_count)));
  } else {
    voters = place_shard(shard, get_leading_placement(membership), membership.servers);
  }
  // In ring order, the shards of several adjacent servers that fail together would all move to the next one.
  std::ranges::sort(voters.begin() + 1, voters.end(), {}, [&](ServerId server) {
    return XXH3_64bits_withSeed(&server, sizeof(server), std::to_underlying(voters.front()));
  });
  // The shards of one server begin at different quarters of that order, so they have different successors.
  if (const std::ptrdiff_t successor_count = std::ssize(voters) - 1; successor_count > 0) {
    const std::ptrdiff_t rotation = std::to_underlying(shard) / get_active_server_count();
    const std::ptrdiff_t offset = rotation * ((successor_count + 3) / 4) % successor_count;
    std::rotate(voters.begin() + 1, voters.begin() + 1 + offset, voters.end());
  }
  return voters;
}

std::vector<ServerId> ClusterMap::get_outgoing_voters(ShardId shard) const {
  if (membership.phase != MembershipPhase::joint) return {};
  return place_shard(shard, membership.placement, membership.servers);
}

std::vector<ServerId> ClusterMap::get_target_voters(ShardId shard) const {
  if (membership.phase != MembershipPhase::learning) return {};
  return place_shard(shard, membership.target, membership.servers);
}

std::vector<ServerId> ClusterMap::get_learners(ShardId shard) const {
  std::vector<ServerId> learners = get_target_voters(shard);
  for (const ServerId voter : get_voters(shard)) std::erase(learners, voter);
  return learners;
}

bool ClusterMap::is_active(ServerId server) const {
  return membership.servers.empty() ? std::to_underlying(server) < server_count
                                    : get_leading_placement(membership).contains(server);
}

bool ClusterMap::may_renew_server_lease(ServerId server) const {
  return membership.phase == MembershipPhase::joint ? membership.is_member(server) : is_active(server);
}

std::vector<ServerId> ClusterMap::get_members() const {
  std::vector<bool> is_member(server_count, membership.servers.empty());
  for (const ShardPlacement* placement : {&membership.placement, &membership.target}) {
    for (const ServerId server : placement->servers) is_member[std::to_underlying(server)] = true;
  }
  std::vector<ServerId> members;
  for (std::uint32_t index = 0; index < server_count; ++index) {
    if (is_member[index]) members.push_back(static_cast<ServerId>(index));
  }
  return members;
}

std::uint64_t hash_name(std::uint64_t name_hash_seed, InodeId directory, std::string_view name) {
  const auto hash_bytes = [seed = name_hash_seed ^ std::to_underlying(directory)](std::string_view bytes) {
    return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed) >> (64 - name_hash_bit_count);
  };
  const std::uint64_t hash = hash_bytes(name);
  if (get_name_hash_version(directory) == NameHashVersion::whole_name) return hash;
  const std::string_view stem = find_stem(name);
  if (stem.size() == name.size()) return hash;
  constexpr std::uint64_t name_mask = (name_hash_end >> stem_hash_bit_count) - 1;
  return (hash_bytes(stem) & ~name_mask) | (hash & name_mask);
}

}  // namespace fieldlock
