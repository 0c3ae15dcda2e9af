#include "fieldlock/file_locks.h"

#include <atomic>
#include <utility>

#include "client/file_lock_client.h"
#include "client/runtime/blocking_call.h"
#include "client/runtime/session.h"

namespace fieldlock {
namespace {

using client::FileLockClient;

/// Runs `start(FileLockClient&, effective options, callback)` on the I/O thread.
template <class Value, class Start>
void post_call(Client::Session& session, CallOptions options, Callback<Value> callback, Start start) {
  if (session.is_inherited()) return callback(Cluster::Runtime::make_inherited_error());
  session.get_principal().restrict_credentials(options.credentials);
  if (session.is_closing_on_this_thread()) return session.reject_late_call<Value>(std::move(callback));
  session.post_to_file_locks(
      [options = std::move(options), callback = std::move(callback), start](FileLockClient& locks) mutable {
        start(locks, options, std::move(callback));
      });
}

void post_query(Client::Session& session, const FileLock& lock, const CallOptions& options,
                Callback<FileLockReport> callback) {
  post_call(session, options, std::move(callback),
            [lock](auto& locks, const auto& effective, auto on_result) {
              locks.query_locks(lock, effective, std::move(on_result));
            });
}

}  // namespace

Result<void> FileLocks::set_lock(const FileLock& lock, bool should_wait, const CallOptions& options) const {
  return client::wait_for_result<void>(
      [&](Callback<void> callback) { set_lock_async(lock, should_wait, options, std::move(callback)); });
}

std::uint64_t FileLocks::set_lock_async(const FileLock& lock, bool should_wait, const CallOptions& options,
                                        Callback<void> callback) const {
  static std::atomic<std::uint64_t> last_call_id = 0;
  const std::uint64_t call_id = ++last_call_id;
  post_call(*session_, options, std::move(callback), [=](auto& locks, const auto& effective, auto on_result) {
    locks.set_lock(call_id, lock, should_wait, effective, std::move(on_result));
  });
  return call_id;
}

void FileLocks::cancel_wait(std::uint64_t call_id) const {
  if (session_->is_inherited() || session_->is_closing_on_this_thread()) return;
  session_->post_to_file_locks([call_id](FileLockClient& locks) { locks.cancel_wait(call_id); });
}

void FileLocks::cancel_all_waits() const {
  if (session_->is_inherited() || session_->is_closing_on_this_thread()) return;
  session_->post_to_file_locks([](FileLockClient& locks) { locks.cancel_all_waits(); });
}

Result<std::optional<FileLockEntry>> FileLocks::find_conflict(const FileLock& lock,
                                                              const CallOptions& options) const {
  return client::wait_for_result<std::optional<FileLockEntry>>(
      [&](auto callback) { find_conflict_async(lock, options, std::move(callback)); });
}

void FileLocks::find_conflict_async(const FileLock& lock, const CallOptions& options,
                                    Callback<std::optional<FileLockEntry>> callback) const {
  if (lock.mode == FileLockMode::unlocked)
    return callback(client::make_local_error(Status::invalid_argument, "mode must be shared or exclusive"));
  post_query(*session_, lock, options,
             [callback = std::move(callback)](Result<FileLockReport> result) mutable {
               if (!result) return callback(std::unexpected(std::move(result.error())));
               callback(result->holders.empty() ? std::nullopt : std::optional{result->holders.front()});
             });
}

Result<std::chrono::nanoseconds> FileLocks::confirm_locks(const FileLock& lock,
                                                          const CallOptions& options) const {
  return client::wait_for_result<Duration>(
      [&](auto callback) { confirm_locks_async(lock, options, std::move(callback)); });
}

void FileLocks::confirm_locks_async(const FileLock& lock, const CallOptions& options,
                                    Callback<std::chrono::nanoseconds> callback) const {
  // The loop may have read its clock before this call began, or long after.
  const auto start = [lock, start_time = BootClock::now()](auto& locks, const auto& effective,
                                                           auto on_result) {
    locks.confirm_locks(lock, start_time, effective,
                        [start_time, on_result = std::move(on_result)](Result<TimePoint> result) mutable {
                          if (!result) return on_result(std::unexpected(std::move(result.error())));
                          on_result(*result - start_time);
                        });
  };
  post_call(*session_, options, std::move(callback), start);
}

Result<LockFence> FileLocks::get_lock_fence(const FileLock& lock) const {
  return client::wait_for_result<LockFence>(
      [&](auto callback) { get_lock_fence_async(lock, std::move(callback)); });
}

void FileLocks::get_lock_fence_async(const FileLock& lock, Callback<LockFence> callback) const {
  post_call(*session_, {}, std::move(callback),
            [lock](auto& locks, const auto& /*effective*/, auto on_result) {
              on_result(locks.get_lock_fence(lock));
            });
}

Result<FileLockReport> FileLocks::list_locks(InodeId inode, const CallOptions& options) const {
  return client::wait_for_result<FileLockReport>([&](auto callback) {
    post_query(*session_, {inode, FileLockMode::unlocked}, options, std::move(callback));
  });
}

void FileLocks::announce_release_async(const FileLock& lock, const CallOptions& options,
                                       Callback<void> callback) const {
  post_call(*session_, options, std::move(callback),
            [lock](auto& locks, const auto& effective, auto on_result) {
              locks.announce_release(lock, effective, std::move(on_result));
            });
}

}  // namespace fieldlock
