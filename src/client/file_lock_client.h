#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "client/lock_lease.h"
#include "fieldlock/client.h"

namespace fieldlock::client {

struct SavedFileLocks;

/// The file lock calls of one SessionCore. fieldlock/file_locks.h describes them.
class FileLockClient {
 public:
  FileLockClient(SessionContext& context, CallTable& calls) : context_(context), calls_(calls) {}

  /// `call_id` is not 0, and is used once in the session.
  void set_lock(std::uint64_t call_id, const FileLock& lock, bool should_wait, const CallOptions& options,
                Callback<void> callback);
  void cancel_wait(std::uint64_t call_id);
  void cancel_all_waits();
  /// Ends each wait with Status::busy or with its lock. Unlike a cancellation, it abandons no attempt in
  /// flight, and a repetition keeps its position until `retention` has passed.
  void interrupt_waits(Duration retention);
  /// Reports a holder that conflicts with `lock`. If its mode is unlocked, reports all locks of its inode.
  void query_locks(const FileLock& lock, const CallOptions& options, Callback<FileLockReport> callback);
  /// Yields until when the locks last, which is after `min_time` and after the scheduler's time.
  void confirm_locks(const FileLock& lock, TimePoint min_time, const CallOptions& options,
                     Callback<TimePoint> callback);
  [[nodiscard]] Result<LockFence> get_lock_fence(const FileLock& lock);
  /// Appends the fences of the held and the lost locks without FileLock::is_open.
  void append_session_fences(std::vector<LockFence>& fences) const;
  void announce_release(const FileLock& lock, const CallOptions& options, Callback<void> callback);

  /// The cluster refuses this session, so its locks will expire.
  void handle_rejection(std::string_view reason);
  /// Ends all calls, and releases all locks within `timeout`.
  Task<> close(Duration timeout);

  /// Returns whether no call and no batch is in progress.
  [[nodiscard]] bool is_settled() const;
  [[nodiscard]] SavedFileLocks save_state() const;
  /// Needs a session that has made no lock call.
  void restore_state(const SavedFileLocks& saved);
  /// Ends the renewals, and releases nothing.
  void stop_sending();

 private:
  /// A call of set_lock.
  struct LockCall {
    std::uint64_t id = 0;
    FileLock lock;
    bool should_wait = false;
    Duration restart_delay{};  ///< If it is cancelled: the time within which a repetition continues it.
    bool is_deadlocked = false;
    Credentials credentials;
    TimePoint start_time;
    TimePoint deadline;
    Timer deadline_timer;
    Timer deadlock_timer;
    std::set<LockLease*> announcing_leases;
    std::shared_ptr<LockLease::Change> change;  ///< The latest attempt.
    std::optional<Future<Status>> poll;
  };

  /// All that a repeated call has in common with the cancelled one.
  using WaitKey =
      std::tuple<InodeId, FileLockKind, std::uint64_t, FileLockMode, std::uint64_t, std::uint64_t>;
  struct CancelledWait {
    TimePoint start_time;
    Timer expiry_timer;
  };

  [[nodiscard]] TimePoint get_deadline(const CallOptions& options) const;
  [[nodiscard]] LockLease& get_lease(InodeId inode);
  /// Runs `task` and passes its result to `callback`, unless the arguments are invalid.
  template <class Value>
  Task<> run_call(std::optional<Error> argument_error, Task<Result<Value>> task, Callback<Value> callback);
  [[nodiscard]] std::optional<Error> check_call(const FileLock& lock, const CallOptions& options) const;

  Task<Result<void>> run_lock_call(LockCall call);
  Task<FileLockOutcome> try_change(LockCall& call, FileLockMode mode, bool is_last_attempt = false);
  Task<Status> try_lock(LockCall& call);
  Task<Status> wait_for_lock(LockCall& call);
  Task<> run_poll(ShardId shard, std::uint64_t wait_id, Future<Status> result);
  /// Looks for a deadlock across files after `delay`, and then at growing intervals.
  void schedule_deadlock_check(LockCall& call, const FileLockWait& wait, Duration delay);
  Task<> check_deadlock(FileLockWait wait, Duration previous_delay);
  void set_deadline(LockCall& call, TimePoint deadline);
  void expire_call(LockCall& call);
  void record_cancelled_wait(const WaitKey& key, TimePoint start_time, Duration retention);

  Task<Result<FileLockReport>> run_query(FileLockQuery query, TimePoint deadline);
  Task<Result<TimePoint>> run_confirmation(FileLock lock, TimePoint min_time, TimePoint deadline);
  Task<Result<void>> run_notice(FileLockReleaseNotice notice, TimePoint deadline);
  /// Returns true after a delay if a call should be repeated, because the holder may be about to unlock.
  Task<bool> wait_for_release(FileLockOutcome outcome, TimePoint first_conflict_time, TimePoint deadline);

  SessionContext& context_;
  CallTable& calls_;
  std::map<ShardId, LockLease> leases_;
  std::map<std::uint64_t, LockCall*> lock_calls_;
  std::map<WaitKey, CancelledWait> cancelled_waits_;
  std::size_t call_count_ = 0;
  std::uint64_t rejection_count_ = 0;
  std::string last_rejection_;
  bool is_closed_ = false;
  TaskScope tasks_;
};

}  // namespace fieldlock::client
