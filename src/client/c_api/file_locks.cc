// The C functions for file locks.

#include "fieldlock/file_locks.h"

#include <chrono>
#include <string>
#include <utility>

#include "client/c_api/calls.h"

using namespace fieldlock;
using namespace fieldlock::c_api;

namespace {

static_assert(FIELDLOCK_MODE_EXCLUSIVE == std::to_underlying(FileLockMode::last));

/// Checks the arguments, and returns `call(FileLocks, FileLock, CallOptions)`.
template <class Call>
fieldlock_status run_lock_call(fieldlock_client* client, const fieldlock_file_lock& lock,
                               const fieldlock_options* options, Call call) {
  if (client == nullptr) return reject_argument("client is NULL");
  if (lock.mode > FIELDLOCK_MODE_EXCLUSIVE)
    return reject_argument("mode is " + std::to_string(lock.mode) +
                           ", which is not a fieldlock_file_lock_mode");
  const Result<CallOptions> call_options = convert_options(options);
  if (!call_options) return record_error(call_options.error());
  return call(FileLocks{client->client},
              FileLock{InodeId{lock.inode}, static_cast<FileLockMode>(lock.mode), lock.start, lock.length,
                       lock.is_flock ? FileLockKind::flock : FileLockKind::range, lock.owner, lock.pid},
              *call_options);
}

fieldlock_file_lock convert_lock(const FileLock& lock) {
  return {.inode = std::to_underlying(lock.inode),
          .mode = std::to_underlying(lock.mode),
          .start = lock.start,
          .length = lock.length,
          .is_flock = lock.kind == FileLockKind::flock,
          .owner = lock.owner,
          .pid = lock.pid};
}

}  // namespace

fieldlock_status fieldlock_set_file_lock(fieldlock_client* client, fieldlock_file_lock lock, bool should_wait,
                                         const fieldlock_options* options) {
  return run_lock_call(client, lock, options, [&](auto locks, const auto& request, const auto& call_options) {
    const Result<void> result = locks.set_lock(request, should_wait, call_options);
    return result ? FIELDLOCK_OK : record_error(result.error());
  });
}

fieldlock_status fieldlock_find_file_lock_conflict(fieldlock_client* client, fieldlock_file_lock lock,
                                                   fieldlock_file_lock* conflict,
                                                   const fieldlock_options* options) {
  return run_lock_call(client, lock, options, [&](auto locks, const auto& request, const auto& call_options) {
    const auto holder = locks.find_conflict(request, call_options);
    if (!holder) return record_error(holder.error());
    return write_output(conflict, *holder ? convert_lock((*holder)->lock) : fieldlock_file_lock{});
  });
}

fieldlock_status fieldlock_confirm_file_locks(fieldlock_client* client, fieldlock_file_lock lock,
                                              uint64_t* duration_ms, const fieldlock_options* options) {
  return run_lock_call(client, lock, options, [&](auto locks, const auto& request, const auto& call_options) {
    const auto duration = locks.confirm_locks(request, call_options);
    if (!duration) return record_error(duration.error());
    return write_output(duration_ms, static_cast<uint64_t>(*duration / std::chrono::milliseconds{1}));
  });
}
