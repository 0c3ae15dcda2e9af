// The exact locks of each operation. A missing lock breaks atomicity, and an extra one costs concurrency.

#include <gtest/gtest.h>

#include <initializer_list>

#include "unit/shard/planning_cluster.h"

namespace fieldlock {

void PrintTo(const LockRequest& request, std::ostream* stream) {
  constexpr std::array kinds{"directory_move", "layout", "name", "inode"};
  constexpr std::array modes{"shared", "update", "exclusive"};
  constexpr std::array intents{"none", "hold_shared", "hold_exclusive", "write", "write_retained"};
  const LockKey& key = request.key;
  *stream << '\n'
          << kinds.at(std::to_underlying(key.kind)) << " inode=" << std::to_underlying(key.inode)
          << " shard=" << std::to_underlying(key.shard) << " slot=" << key.slot << ' '
          << modes.at(std::to_underlying(request.mode)) << ' '
          << intents.at(std::to_underlying(request.intent));
}

namespace {

using enum LockMode;
using Locks = std::vector<LockRequest>;
using Plan = PlanningCluster::Plan;

Locks join_locks(std::initializer_list<Locks> parts) {
  Locks locks;
  for (const Locks& part : parts) locks.insert(locks.end(), part.begin(), part.end());
  std::ranges::sort(locks, {}, &LockRequest::key);
  locks.erase(std::ranges::unique(locks).begin(), locks.end());
  return locks;
}

Locks lock_group(InodeId inode, Groups group, LockMode mode, LockIntent intent = LockIntent::none) {
  return {{LockKey::for_group(inode, group), mode, intent}};
}
Locks read_ownership(InodeId inode) { return lock_group(inode, Groups::ownership, shared); }
Locks write_group(InodeId inode, Groups group) {
  return lock_group(inode, group, exclusive, LockIntent::write);
}
Locks write_directory_ownership(InodeId directory) {
  return lock_group(directory, Groups::ownership, exclusive, LockIntent::write_retained);
}

Locks change_link(InodeId inode, std::uint64_t link_id) {
  return {{LockKey::for_group(inode, Groups::link), update, LockIntent::write},
          {LockKey::for_link(inode, link_id), exclusive}};
}

Locks remove_file(InodeId inode) {
  return join_locks({write_group(inode, Groups::link),
                     write_group(inode, Groups::ownership),
                     write_group(inode, Groups::xattr),
                     write_group(inode, Groups::size),
                     {{LockKey::for_link(inode, 0), exclusive}}});
}

Locks stop_fragments(InodeId directory, std::initializer_list<ShardId> shards) {
  Locks locks = lock_group(directory, Groups::dirstat, exclusive);
  locks.push_back({LockKey::for_layout(directory), shared});
  for (const ShardId shard : shards) locks.push_back({LockKey::for_part(directory, shard), exclusive});
  return locks;
}

Locks remove_directory(InodeId directory, std::initializer_list<ShardId> shards) {
  return join_locks({stop_fragments(directory, shards), write_group(directory, Groups::link),
                     write_directory_ownership(directory), write_group(directory, Groups::xattr)});
}

class OperationLocksTest : public testing::Test {
 protected:
  Locks lock_name(const Target& name, LockMode mode, LockIntent intent = LockIntent::none) {
    const ShardId shard = cluster.get_shard(name);
    return {{LockKey::for_part(name.inode, shard), shared},
            {LockKey::for_name(name.inode, shard, cluster.hash_target(name)), mode, intent}};
  }
  Locks write_name(const Target& name) { return lock_name(name, exclusive, LockIntent::write); }

  Locks execute(const Target& target, const Operation& operation, Status expected_status = Status::ok) {
    const Plan plan = cluster.execute(target, operation);
    EXPECT_EQ(plan.result.status, expected_status);
    return plan.locks;
  }

  InodeId create_file(const Target& name, std::uint16_t mode = 0666) {
    return cluster.execute(name, CreateOperation{mode}).result.inode;
  }

  /// Returns the id of the link that the last operation added under `name`.
  std::uint64_t get_link_id(const Target& name) {
    return std::to_underlying(make_inode_id({}, cluster.get_shard(name), cluster.get_allocated_number()));
  }

  PlanningCluster cluster;
  const InodeId local = cluster.add_directory({root_inode, "local"}, ShardId{0}, ShardId{0});
  const InodeId remote = cluster.add_directory({root_inode, "remote"}, ShardId{1}, ShardId{1});
  /// Its names are on another shard than its inode.
  const InodeId spread = cluster.add_directory({root_inode, "spread"}, ShardId{2}, ShardId{3});
  const Target file_name{local, "file"};
  const InodeId file = create_file(file_name);
};

TEST_F(OperationLocksTest, CreateAndSymlinkLockOnlyTheNameAndTheParentsOwnership) {
  EXPECT_EQ(execute({local, "a"}, CreateOperation{}),
            join_locks({write_name({local, "a"}), read_ownership(local)}));
  EXPECT_EQ(execute({local, "b"}, SymlinkOperation{"a"}),
            join_locks({write_name({local, "b"}), read_ownership(local)}));
}

TEST_F(OperationLocksTest, AWrittenNameIsKnownToBeAbsentOrCreatedInThisTerm) {
  using Values = std::vector<PriorValue>;
  EXPECT_EQ(cluster.execute({local, "a"}, CreateOperation{}).prior_values, Values{PriorValue::absent_name});
  EXPECT_EQ(cluster.execute({local, "a"}, UnlinkOperation{}).prior_values,
            Values{PriorValue::created_in_term});
  // Another shard chose the number of `file`, possibly in an earlier term of this one.
  cluster.execute({remote, "b"}, LinkOperation{file});
  EXPECT_EQ(cluster.execute({remote, "b"}, UnlinkOperation{}).prior_values, Values{});
}

TEST_F(OperationLocksTest, ACachedValueReplacesTheLockOnARemoteParentsOwnership) {
  EXPECT_EQ(execute({spread, "a"}, CreateOperation{}), write_name({spread, "a"}));
  cluster.has_cached_values = false;
  EXPECT_EQ(execute({spread, "b"}, CreateOperation{}),
            join_locks({write_name({spread, "b"}), read_ownership(spread)}));
}

TEST_F(OperationLocksTest, AFailedOperationRecallsNothing) {
  EXPECT_EQ(execute(file_name, CreateOperation{}, Status::exists),
            join_locks({lock_name(file_name, exclusive), read_ownership(local)}));
  EXPECT_EQ(execute({root_inode, "local"}, RmdirOperation{}, Status::not_empty),
            join_locks({lock_name({root_inode, "local"}, exclusive), read_ownership(root_inode),
                        stop_fragments(local, {ShardId{0}})}));
}

TEST_F(OperationLocksTest, MkdirLocksTheNewDirectoryOnEachOfItsShards) {
  const Plan plan = cluster.execute({local, "a"}, MkdirOperation{0777, 4, 2});
  const InodeId directory = plan.result.inode;
  const ShardId home = get_home_shard(directory);
  const auto next_shard = static_cast<ShardId>((std::to_underlying(home) + 1) % 4);
  EXPECT_EQ(plan.locks, join_locks({write_name({local, "a"}),
                                    read_ownership(local),
                                    {{LockKey::for_layout(directory), exclusive},
                                     {LockKey::for_part(directory, home), exclusive},
                                     {LockKey::for_part(directory, next_shard), exclusive}},
                                    lock_group(directory, Groups::link, exclusive),
                                    lock_group(directory, Groups::ownership, exclusive),
                                    lock_group(directory, Groups::xattr, exclusive),
                                    lock_group(directory, Groups::dirstat, exclusive)}));
}

TEST_F(OperationLocksTest, LinkTakesTheLinkGroupInUpdateMode) {
  const Target name{local, "a"};
  const Locks locks = execute(name, LinkOperation{file});
  EXPECT_EQ(locks,
            join_locks({write_name(name), read_ownership(local), change_link(file, get_link_id(name))}));
}

TEST_F(OperationLocksTest, OnlyTheFirstLinkFromAThirdShardRegistersAContributor) {
  const Target first{spread, "a"};
  const Locks first_locks = execute(first, LinkOperation{file});
  EXPECT_EQ(first_locks, join_locks({write_name(first), change_link(file, get_link_id(first)),
                                     lock_group(spread, Groups::dirstat, update)}));
  const Target second{spread, "b"};
  const Locks second_locks = execute(second, LinkOperation{file});
  EXPECT_EQ(second_locks, join_locks({write_name(second), change_link(file, get_link_id(second))}));
}

TEST_F(OperationLocksTest, OnlyTheUnlinkOfTheLastLinkLocksEveryGroup) {
  const Target name{spread, "a"};
  execute(name, LinkOperation{file});
  const std::uint64_t link_id = get_link_id(name);
  EXPECT_EQ(execute(name, UnlinkOperation{}), join_locks({write_name(name), change_link(file, link_id)}));
  EXPECT_EQ(execute(file_name, UnlinkOperation{}),
            join_locks({write_name(file_name), read_ownership(local), remove_file(file)}));
}

TEST_F(OperationLocksTest, AStickyDirectoryAddsTheOwnershipOfTheInode) {
  const InodeId sticky = cluster.add_directory({root_inode, "sticky"}, ShardId{0}, ShardId{0}, 01777);
  cluster.credentials.uid = 5;
  const InodeId inode = create_file({sticky, "a"});
  EXPECT_EQ(execute({sticky, "a"}, RenameOperation{{sticky, "b"}}),
            join_locks({write_name({sticky, "a"}), write_name({sticky, "b"}), read_ownership(sticky),
                        read_ownership(inode), change_link(inode, 0)}));
}

TEST_F(OperationLocksTest, RmdirStopsEveryContributor) {
  const Target name{root_inode, "spread"};
  EXPECT_EQ(execute(name, RmdirOperation{}),
            join_locks({write_name(name), read_ownership(root_inode),
                        remove_directory(spread, {ShardId{2}, ShardId{3}})}));
}

TEST_F(OperationLocksTest, AFileRenameTakesNoDirectoryMoveLock) {
  const Target name{local, "a"};
  EXPECT_EQ(
      execute(file_name, RenameOperation{name}),
      join_locks({write_name(file_name), write_name(name), read_ownership(local), change_link(file, 0)}));
  const Target remote_name{remote, "a"};
  const InodeId replaced = create_file(remote_name);
  EXPECT_EQ(
      execute(name, RenameOperation{remote_name}),
      join_locks({write_name(name), write_name(remote_name), read_ownership(local), change_link(file, 0),
                  remove_file(replaced), lock_group(remote, Groups::dirstat, update)}));
}

TEST_F(OperationLocksTest, ARenameBetweenLinksOfOneInodeWritesNothing) {
  execute({local, "a"}, LinkOperation{file});
  EXPECT_EQ(execute(file_name, RenameOperation{{local, "a"}}),
            join_locks({lock_name(file_name, exclusive), lock_name({local, "a"}, exclusive),
                        read_ownership(local)}));
}

TEST_F(OperationLocksTest, ADirectoryRenameWithinItsParentLocksNoAncestor) {
  const Target source{root_inode, "local"};
  const Target destination{root_inode, "remote"};
  EXPECT_EQ(execute(source, RenameOperation{destination}),
            join_locks({write_name(source), write_name(destination), read_ownership(root_inode),
                        write_group(local, Groups::link), remove_directory(remote, {ShardId{1}})}));
}

TEST_F(OperationLocksTest, ADirectoryMoveLocksTheAncestorsOfItsDestination) {
  const InodeId nested = cluster.add_directory({remote, "nested"}, ShardId{2}, ShardId{2});
  for (const LockMode move_mode : {shared, exclusive}) {
    cluster.restart_count = move_mode == shared ? 0 : 3;
    const std::string name = std::to_string(cluster.restart_count);
    const InodeId moved = cluster.add_directory({local, name}, ShardId{3}, ShardId{3});
    EXPECT_EQ(execute({local, name}, RenameOperation{{nested, name}}),
              join_locks({{{LockKey::for_directory_move(), move_mode}},
                          write_name({local, name}),
                          write_name({nested, name}),
                          read_ownership(local),
                          write_group(moved, Groups::link),
                          lock_group(nested, Groups::link, shared),
                          lock_group(remote, Groups::link, shared)}));
  }
}

TEST_F(OperationLocksTest, ChmodAndChownWriteOnlyTheOwnership) {
  for (const Operation& operation : {Operation{ChmodOperation{0700}}, Operation{ChownOperation{1, 1}}}) {
    EXPECT_EQ(execute({file}, operation), write_group(file, Groups::ownership));
    Locks directory_locks = write_directory_ownership(spread);
    if (std::holds_alternative<ChmodOperation>(operation)) directory_locks.front().kept_permissions = 0700;
    EXPECT_EQ(execute({spread}, operation), directory_locks);
    EXPECT_EQ(execute(file_name, operation), join_locks({lock_name(file_name, shared), read_ownership(local),
                                                         write_group(file, Groups::ownership)}));
  }
}

TEST_F(OperationLocksTest, SetSizeWritesTheOwnershipOnlyToClearSetuid) {
  const InodeId setuid_file = create_file({local, "a"}, 04666);
  cluster.credentials.uid = 5;
  // The link group names the directory that counts the bytes.
  const auto change_size = [](InodeId inode) {
    return join_locks({lock_group(inode, Groups::link, shared), write_group(inode, Groups::size)});
  };
  EXPECT_EQ(execute({file}, SetSizeOperation{1}), join_locks({read_ownership(file), change_size(file)}));
  EXPECT_EQ(execute({setuid_file}, SetSizeOperation{1}),
            join_locks({write_group(setuid_file, Groups::ownership), change_size(setuid_file)}));
}

TEST_F(OperationLocksTest, AnUnchangedSizeLocksNoLink) {
  EXPECT_EQ(execute({file}, SetSizeOperation{0}),
            join_locks({read_ownership(file), write_group(file, Groups::size)}));
}

TEST_F(OperationLocksTest, OnlyADirectorysMtimeStopsItsFragments) {
  const TimeUpdate now{TimeUpdate::Kind::now};
  const TimeUpdate keep{TimeUpdate::Kind::keep};
  EXPECT_EQ(execute({file}, SetTimesOperation{now, now}),
            join_locks({read_ownership(file), write_group(file, Groups::size)}));
  EXPECT_EQ(execute({spread}, SetTimesOperation{now, keep}),
            join_locks({read_ownership(spread), lock_group(spread, Groups::dirstat, exclusive)}));
  EXPECT_EQ(execute({spread}, SetTimesOperation{keep, now}),
            join_locks({read_ownership(spread), stop_fragments(spread, {ShardId{2}, ShardId{3}})}));
}

TEST_F(OperationLocksTest, XattrChangesWriteOnlyTheXattrGroup) {
  const Locks expected = join_locks({read_ownership(file), write_group(file, Groups::xattr)});
  EXPECT_EQ(execute({file}, SetXattrOperation{{"user.a", "1"}}), expected);
  EXPECT_EQ(execute({file}, RemoveXattrOperation{"user.a"}), expected);
}

TEST_F(OperationLocksTest, ExplicitLocksRecallNoGrant) {
  for (const bool is_exclusive : {false, true}) {
    const LockIntent intent = is_exclusive ? LockIntent::hold_exclusive : LockIntent::hold_shared;
    EXPECT_EQ(execute({file}, LockOperation{Groups::size | Groups::xattr, is_exclusive}),
              join_locks({read_ownership(file), lock_group(file, Groups::size, exclusive, intent),
                          lock_group(file, Groups::xattr, exclusive, intent)}));
  }
  EXPECT_EQ(execute({file}, UnlockOperation{Groups::size}), read_ownership(file));
}

}  // namespace
}  // namespace fieldlock
