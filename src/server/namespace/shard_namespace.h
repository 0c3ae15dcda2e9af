#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <cstdint>
#include <functional>
#include <span>
#include <utility>

#include "common/protocol/cluster_map.h"
#include "server/locking/lock_table.h"
#include "server/locking/move_suspensions.h"
#include "server/namespace/name_hash_cache.h"
#include "server/namespace/name_watches.h"
#include "server/namespace/placement_options.h"
#include "server/namespace/prepared_results.h"
#include "server/namespace/quota_allowances.h"
#include "server/namespace/result_sources.h"
#include "server/namespace/state/decoded_row_cache.h"
#include "server/namespace/state/shard_state.h"
#include "server/namespace/usage_ledger.h"

namespace fieldlock {

/// Issues the counter values from which inode numbers, link ids and fencing tokens are made.
class NumberAllocator {
 public:
  explicit NumberAllocator(ShardState& state) : state_(state) {}

  void restore(std::uint64_t reserved_end);
  /// The value is greater than any that a committed change of this shard used. It must be discarded if the
  /// allocator is exhausted afterwards.
  [[nodiscard]] std::uint64_t allocate();
  [[nodiscard]] bool is_exhausted() const { return next_ == max_number; }
  /// Returns the lowest value of this term.
  [[nodiscard]] std::uint64_t get_first() const { return first_; }
  /// Returns whether an inode can yet be created with the counter `value`.
  [[nodiscard]] bool is_future(std::uint64_t value) const {
    return value >= next_ || pending_values_.contains(value);
  }

  /// A value that a running operation has allocated.
  class PendingValue {
   public:
    explicit PendingValue(NumberAllocator& allocator) : allocator_(allocator), value_(allocator.allocate()) {
      allocator_.pending_values_.insert(value_);
    }
    PendingValue(const PendingValue&) = delete;
    PendingValue& operator=(const PendingValue&) = delete;
    PendingValue(PendingValue&&) = delete;
    PendingValue& operator=(PendingValue&&) = delete;
    ~PendingValue() { allocator_.pending_values_.erase(value_); }

    [[nodiscard]] std::uint64_t get() const { return value_; }

   private:
    NumberAllocator& allocator_;
    std::uint64_t value_;
  };

 private:
  /// The next bit of an inode number is its NameHashVersion.
  static constexpr std::uint64_t max_number = (std::uint64_t{1} << inode_counter_bit_count) - 1;

  ShardState& state_;
  absl::flat_hash_set<std::uint64_t> pending_values_;
  std::uint64_t next_ = std::to_underlying(root_inode) + 1;
  std::uint64_t reserved_end_ = next_;
  std::uint64_t first_ = next_;
};

struct ExplicitHold;

/// What a change did to one part, for the background work that follows it.
struct PartChange {
  InodeId directory{};
  bool became_unreported = false;
  /// The fragment that gained or lost a name, or accounted the totals of a subdirectory, if any.
  std::optional<PartRow::OwnedFragment> fragment;
  bool is_totals_report = false;
  /// 1 or -1 if `fragment` gained or lost a name that differs from its stem.
  std::int8_t temporary_name_change = 0;
  std::uint64_t stem_hash = 0;  ///< Of that name.
  Counts direct;                ///< The difference.
  /// The inodes that `direct` counts, or zero: one whose name or bytes changed, and one that it replaced.
  std::array<InodeId, 2> inodes{};
};

/// A contradiction between a transaction and this shard's state, which the shard has tolerated.
struct Inconsistency {
  InodeId inode{};  ///< Zero if it concerns none.
  const char* description = nullptr;
};

class Workspace;

/// A mutation that this shard has received, and that another shard's transaction may execute.
struct Delegation {
  /// Answers a DelegationQuery of the transaction whose locks `owner` holds.
  std::function<bool(Workspace& workspace, const LockOwner* owner)> is_executable;
  bool is_applied = false;
};

/// One shard's steps of a cross-shard transaction.
struct CrossShardShare {
  TransactionId transaction;
  bool is_committed = false;  ///< ShardNamespace::on_committed_steps has run for the steps.
  /// The transaction renames within a directory to an absent name, whose shard lacks the inode. It changes no
  /// count, and any later removal of that name is a cross-shard transaction too.
  bool is_count_neutral = false;
};

/// One shard's share of the namespace, during one term of its leader.
struct ShardNamespace {
  const ClusterMap& cluster_map;
  ShardId shard;
  ShardState& state;
  LockTable& locks;
  ResultOptions result_options;
  ResultTable results{state, result_options};
  ResultSources result_sources{shard, state, results, result_options};
  NumberAllocator numbers{state};
  UsageLedger usage{state};
  QuotaAllowances allowances;
  MoveSuspensions move_suspensions;
  NameWatches name_watches;
  /// By client and sequence.
  absl::flat_hash_map<std::pair<ClientId, std::uint64_t>, Delegation*> delegations;
  PreparedResults prepared_results;
  /// Of new directories.
  NameHashVersion name_hash_version = NameHashVersion::stem;
  PlacementOptions placement;
  /// Of this server. New layouts assume that every server has as many.
  std::uint32_t shard_loop_count = 1;
  /// Counts the fragments that have left this shard.
  std::uint64_t layout_change_count = 0;
  /// The cluster has a content store, so the contents of files are in extent maps.
  bool has_store = false;
  std::uint64_t pin_clock = 0;  ///< Stamps the births and deaths of objects.
  /// Follows the commit of a workspace that has put the row of pending work `key`. It must not write to the
  /// state.
  std::vector<std::function<void(std::string_view key)>> pending_work_observers;
  /// Recalls the write lease of a file with an extent map. The result is set when a plan should look again.
  std::function<Future<>(InodeId)> recall_lease;
  /// Takes the inode and the generation of a write lease.
  std::function<bool(InodeId, std::uint64_t)> is_lease_recall_expired =
      [](InodeId /*inode*/, std::uint64_t /*generation*/) { return false; };
  std::function<void(InodeId)> on_size_written = [](InodeId /*inode*/) {};
  /// Runs in the middle of a change, so it must not write to the state.
  std::function<void(const PartChange&)> on_part_changed;
  std::uint64_t part_change_count = 0;  ///< The commits of workspaces that changed a part.
  /// Follows such a commit, unless it was part of a cross-shard transaction.
  std::function<void(std::span<const PartChange>)> on_local_part_changes =
      [](std::span<const PartChange> /*changes*/) {};
  std::function<void(const Inconsistency&)> on_inconsistency = [](const Inconsistency& /*inconsistency*/) {};
  /// Precedes the commit of `workspace`, which applies `steps` of a committed transaction. That may be
  /// acknowledged before this change is durable.
  std::function<void(Workspace& workspace, std::span<const Step> steps, std::int64_t time_ns)>
      on_committed_steps;
  /// Precedes the commit of `workspace`, which applies `share`.
  std::function<void(Workspace& workspace, const CrossShardShare& share)> on_cross_shard_steps =
      [](Workspace& /*workspace*/, const CrossShardShare& /*share*/) {};
  /// Takes a LockFence::lease of this shard, and answers as of the latest change.
  std::function<bool(std::uint64_t)> has_lost_file_locks;
  /// Returns whether a hold on the inode keeps every waiter for the groups waiting, and no writer has
  /// reserved them.
  std::function<bool(InodeId, const ExplicitHold&, Groups)> blocks_all_waiters =
      [](InodeId /*inode*/, const ExplicitHold& /*hold*/, Groups /*groups*/) { return false; };
  /// Every call on a name reads the part of its directory.
  DecodedRowCache<PartRow> latest_part;
  mutable NameHashCache name_hashes{cluster_map.name_hash_seed};

  [[nodiscard]] Delegation* find_delegation(ClientId client, std::uint64_t sequence) const {
    const auto position = delegations.find({client, sequence});
    return position != delegations.end() ? position->second : nullptr;
  }

  /// Returns whether this authority chose the number `inode`, which no earlier one can have granted.
  [[nodiscard]] bool is_created_in_term(InodeId inode) const {
    return get_allocator_shard(inode) == shard && get_inode_counter(inode) >= numbers.get_first();
  }

  [[nodiscard]] std::uint64_t hash_name(InodeId directory, std::string_view name) const {
    return name_hashes.get_hash(directory, name);
  }
};

}  // namespace fieldlock
