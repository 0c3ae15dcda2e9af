#pragma once

#include <cstddef>
#include <cstdint>
#include <expected>
#include <map>
#include <set>
#include <string_view>
#include <utility>
#include <vector>

#include "common/protocol/file_lock_calls.h"
#include "server/locking/file_lock_table.h"
#include "server/locking/issuer/lost_lock_leases.h"
#include "server/mesh/server_context.h"
#include "server/namespace/shard_namespace.h"

namespace fieldlock {

/// The file locks of one shard. Leases and held ranges are journaled. Waiters are not: their clients queue
/// them again at a new authority.
///
/// A lease ages only in sweeps at which this authority can serve. So neither an election nor a paused server
/// takes a lock from a healthy client. The age of a lease that may be abandoned is journaled, so that
/// elections do not keep it alive. An overdue lease keeps its locks, and can still be renewed, until it
/// blocks another client. models/file_locks.pml and models/lock_fence.pml model the protocol.
class FileLockService {
 public:
  FileLockService(ServerContext context, ShardNamespace& space, const FileLockOptions& options);

  /// Takes the rows of RowKind::file_lock_lease, and then those of RowKind::file_lock and
  /// RowKind::lost_lock_lease.
  void restore_row(const KeyValue& row);
  /// Follows the last restore_row.
  void start_expiry();
  Task<FileLockResult> handle(FileLockCall call);

 private:
  /// The value of RowKind::file_lock_lease.
  struct LeaseRow {
    LockLeaseId id{};     ///< Zero if the lease has ended, and its remaining locks are being erased.
    Duration duration{};  ///< What remained of it when its age was last journaled.
    ClientProcess process;
    // The latest batch with changes.
    std::uint64_t sequence = 0;
    std::vector<FileLockOutcome> outcomes;
    LockLeaseId lost_id{};  ///< The former `id`, if the lease has ended with locks.
    static constexpr bool has_optional_last_field = true;
  };
  struct Wait {
    LockedFile file;
    FileLockTable::WaitKey key;
  };
  struct Lease {
    LeaseRow row;
    TimePoint inherited_end_time;  ///< When the replies of all earlier authorities have expired.
    Duration age{};                ///< Counts against `row.duration`.
    bool blocks_waiter = false;    ///< When it became overdue. A renewal clears it.
    bool is_renewed = false;       ///< In this term, and since its age was last journaled.
    std::set<std::pair<LockedFile, std::uint64_t>> holds;  ///< With the owner's number.
    std::map<std::uint64_t, Wait> waits;
    std::vector<FileLockWait> announced_waits;  ///< On any shard. Sorted by owner.
    std::size_t range_count = 0;
  };
  enum class EndProgress : std::uint8_t { pinned, partly_erased, erased };
  /// The strongest mode that a caller may acquire.
  using Permission = std::expected<FileLockMode, Status>;

  Task<FileLockResult> handle_request(ClientId client, FileLockBatch batch);
  Task<FileLockResult> handle_request(ClientId client, FileLockPoll poll);
  Task<FileLockResult> handle_request(ClientId client, FileLockReleaseNotice notice);
  Task<FileLockResult> handle_request(ClientId client, FileLockQuery query);
  Task<FileLockResult> handle_request(ClientId client, FileLockWaitQuery query);
  Task<Permission> read_permission(LockedFile file, const FileAccess& access);

  [[nodiscard]] bool has_lost_locks(LockLeaseId lease) const;
  /// Returns whether `batch` has changes that its lease has yet to apply.
  [[nodiscard]] bool has_new_changes(ClientId client, const FileLockBatch& batch) const;
  /// Returns null if `batch` belongs to a lease that has ended.
  Lease* find_or_start_lease(ClientId client, const FileLockBatch& batch);
  FileLockOutcome apply_change(ClientId client, Lease& lease, const FileLockChange& change,
                               const Permission& permission);
  /// Decides on the acquired ranges `request`, and queues them if the change waits.
  FileLockOutcome request_ranges(Lease& lease, const FileLockChange& change, OwnedRanges request);
  void set_hold(Lease& lease, LockedFile file, OwnedRanges hold);
  void store_hold(Lease& lease, LockedFile file, OwnedRanges hold);
  void remove_wait(Lease& lease, std::uint64_t wait_id, bool is_granted = false);
  /// Ends the lease. Unless it is pinned, erases up to `remaining_count` holds and waits, and subtracts them.
  EndProgress end_lease(ClientId client, std::size_t& remaining_count);
  /// Returns whether the lease has ended, and a transaction that has passed its fence may still commit.
  [[nodiscard]] bool is_pinned(const Lease& lease) const;
  /// Adds the other clients whose overdue leases conflict with `request`, unless those are pinned.
  void list_overdue_holders(LockedFile file, const OwnedRanges& request, std::set<ClientId>& clients) const;
  /// Runs one slice of end_lease for `clients`. Returns false if it has used up the slice.
  [[nodiscard]] bool end_leases(const std::set<ClientId>& clients);
  /// Returns for how long the lease is overdue, which is negative if it is not.
  [[nodiscard]] Duration get_overdue_duration(const Lease& lease) const;
  [[nodiscard]] bool is_expired(const Lease& lease) const;
  /// Drops the waits of a lease that has become overdue, and notes whether it blocks a waiter.
  void mark_overdue(ClientId client, Lease& lease);
  /// Moves the age into the stored duration, unless the next renewal is not overdue yet.
  void store_age(ClientId client, Lease& lease);
  /// Runs one slice, and schedules the next.
  void end_expired_leases();
  void count_ranges(Lease& lease, std::size_t old_count, std::size_t new_count);
  void write_row(std::string_view key, RowValue value);

  /// Returns the table of `file`, which finish_changes then visits.
  FileLockTable& modify_table(LockedFile file);
  [[nodiscard]] bool needs_offers(LockedFile file) const;
  /// Wakes the waiters of the modified tables, and drops the empty ones.
  void finish_changes();
  /// Continues the searches that one slice has not finished.
  Task<> make_remaining_offers();
  void schedule_sweep();
  void run_sweep();

  /// Returns null unless the wait is queued without an offer.
  [[nodiscard]] const Wait* find_blocked_wait(ClientId client, std::uint64_t wait_id) const;
  [[nodiscard]] const FileLockTable::Waiter& get_waiter(const Wait& wait) const {
    return tables_.at(wait.file).get_waiters().at(wait.key);
  }
  /// Returns the announced waits of one holder that blocks `wait`, for a message to `receiver`.
  [[nodiscard]] std::vector<FileLockWait> list_blocking_waits(const Wait& wait, ClientId receiver) const;
  [[nodiscard]] FileLockEntry make_entry(LockedFile file, const OwnedRanges& owned,
                                         const LockRange& range) const;
  [[nodiscard]] FileLockReport make_report(InodeId inode) const;

  ServerContext context_;
  ShardNamespace& space_;
  const FileLockOptions& options_;
  Duration lease_duration_;
  std::map<ClientId, Lease> leases_;
  std::set<LockLeaseId> live_lease_ids_;
  std::set<ClientId> overdue_clients_;  ///< Their leases have locks, and are overdue or have ended.
  LostLockLeases lost_leases_{space_.state, options_.lost_lease_capacity};
  std::map<LockedFile, FileLockTable> tables_;
  std::set<LockedFile> modified_files_;
  std::set<LockedFile> awaited_files_;
  std::set<LockedFile> searched_files_;  ///< Their tables may need further offers.
  TimePoint start_time_ = context_.scheduler.get_time();
  Duration remaining_requeue_duration_{};
  /// These may have had waiters at the previous authority. None is served until that duration has passed.
  std::set<LockedFile> requeued_files_;
  std::size_t range_count_ = 0;
  std::uint64_t last_event_index_ = 0;  ///< See FileLockTable::WaitHistory.
  LogIndex last_write_index_ = 0;
  std::vector<ClientId> expired_clients_;  ///< Found by the latest sweep, and not yet erased.
  Timer sweep_timer_;
  Timer expiry_timer_;
  TaskScope searches_;
};

}  // namespace fieldlock
