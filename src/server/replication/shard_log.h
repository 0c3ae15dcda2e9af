#pragma once

#include <optional>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/clock.h"
#include "common/base/ids.h"
#include "common/protocol/membership.h"

namespace fieldlock {

/// The part of a ShardLog's state that changes without a proposal.
struct LogProgress {
  LogIndex commit_index = 0;
  LogIndex checkpoint_index = 0;
  LogIndex proposal_limit = 0;  ///< The log is ready for a proposal while its last index is lower.
  TimePoint quorum_contact_time;
  TimePoint read_lease_end;
  bool is_out_of_space = false;
  bool is_space_critical = false;
};

/// A shard's replicated log as its leader uses it, during one term.
class ShardLog {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  virtual ~ShardLog() = default;

  [[nodiscard]] virtual Term get_term() const = 0;
  /// Returns whether on_leadership_lost is on its way from another loop. The store may then hold the changes
  /// of a later leader, so the result of an earlier read must be discarded.
  [[nodiscard]] virtual bool has_term_ended() const { return false; }
  [[nodiscard]] virtual LogIndex get_last_index() const = 0;
  [[nodiscard]] virtual LogIndex get_commit_index() const = 0;

  /// Returns the last index that this server's Store is known to include.
  [[nodiscard]] virtual LogIndex get_checkpoint_index() const = 0;
  /// Returns the payloads of the entries after the checkpoint index, up to the last index. Call it only
  /// inside on_leadership_acquired.
  [[nodiscard]] virtual std::vector<SharedBytes> get_payloads_after_checkpoint() const = 0;

  /// Returns whether an entry should be proposed now. While it is false, changes accumulate into a larger
  /// entry.
  [[nodiscard]] virtual bool is_ready_for_proposal() const = 0;
  /// Returns whether too few disks have room for the shard to grow. Entries can still be proposed.
  [[nodiscard]] virtual bool is_out_of_space() const { return false; }
  /// Like is_out_of_space, for DiskState::critical.
  [[nodiscard]] virtual bool is_space_critical() const { return false; }
  /// Appends an entry at the last index + 1.
  virtual void propose(SharedBytes payload) = 0;
  /// Counts `byte_count` toward the next checkpoint, for an entry whose rows take far more memory than its
  /// payload.
  virtual void record_excess_bytes(std::size_t /*byte_count*/) {}
  /// Reports whether this term may have to wait until the leases of earlier terms expire. A successor that
  /// began before the holders' rows are updated would then wait for a whole lease again.
  virtual void set_awaits_lease_expiry(bool /*awaits_expiry*/) {}

  /// Returns whether no other leader can have been elected by the scheduler's current time.
  [[nodiscard]] virtual bool has_read_lease() const = 0;
  /// Returns the send time of the latest message that a quorum has acknowledged in this term.
  [[nodiscard]] virtual TimePoint get_quorum_contact_time() const = 0;
  /// Returns a time that is not before any quorum contact time of any earlier leader, whose leases nest in
  /// it.
  [[nodiscard]] virtual TimePoint get_predecessor_contact_bound() const = 0;
};

/// Receives leadership events. Its methods may call the ShardLog's const methods only.
class ShardLogListener {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  virtual ~ShardLogListener() = default;
  /// This server leads `shard`, and has committed its whole log, with a no-op of this term. Called at most
  /// once per term. `log` is valid until on_leadership_lost.
  virtual void on_leadership_acquired(ShardId shard, ShardLog& log) = 0;
  /// Also precedes a leadership transfer.
  virtual void on_leadership_lost(ShardId shard) = 0;
  /// The commit index or the quorum contact time advanced.
  virtual void on_progress(ShardId shard) = 0;
};

/// Receives all events of a Replicator.
class LeadershipListener : public ShardLogListener {
 public:
  /// `membership` is committed, and this server starts to write it. on_membership_learned follows.
  virtual void on_membership_fetched(const Membership& /*membership*/) {}
  /// The listener must pass `membership` to ClusterMap::set_membership of the server's cluster map.
  virtual void on_membership_learned(const Membership& membership) = 0;
};

}  // namespace fieldlock
