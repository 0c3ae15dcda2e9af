#include "mount/reclaimer.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "common/base/clock.h"
#include "mount/errors.h"

namespace fieldlock::mount {
namespace {

constexpr Duration min_sweep_interval = 10s;
/// Limits the sweeps to 200 calls per second on average, whatever the size of the store.
constexpr Duration sweep_interval_per_file = 5ms;
/// Short, because an unmount waits for the call.
constexpr std::chrono::milliseconds call_timeout = 2s;

}  // namespace

Reclaimer::Reclaimer(Client client, const ContentStore& store)
    : client_(std::move(client)),
      store_(store),
      thread_([this](const std::stop_token& stop_token) { run_sweeps(stop_token); }) {}

void Reclaimer::reclaim_if_removed(InodeId inode) {
  if (!store_.has_file(inode)) return;
  const Result<StatReply> reply = client_.stat(inode, Groups::none, {.timeout = call_timeout});
  if (!has_status(reply, Status::stale)) return;
  try {
    store_.remove_file_unless_open(inode);
  } catch (const std::system_error& error) {
    fmt::print(stderr, "fieldlock: cannot remove the contents of inode {}: {}\n", std::to_underlying(inode),
               error.what());
  }
}

void Reclaimer::run_sweeps(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::condition_variable_any stop_condition;
  while (!stop_token.stop_requested()) {
    Duration interval = min_sweep_interval;
    try {
      if (!sweep_lock_.is_open()) sweep_lock_ = store_.try_lock_sweeping();
      if (sweep_lock_.is_open())
        interval = std::max(interval, sweep_store(stop_token) * sweep_interval_per_file);
    } catch (const std::system_error& error) {
      fmt::print(stderr, "fieldlock: cannot sweep the data directory: {}\n", error.what());
    }
    std::unique_lock lock{mutex};
    stop_condition.wait_for(lock, stop_token, interval, [] { return false; });
  }
}

std::int64_t Reclaimer::sweep_store(const std::stop_token& stop_token) {
  std::int64_t file_count = 0;
  for (std::uint32_t bucket = 0; bucket < ContentStore::bucket_count; ++bucket) {
    for (const InodeId inode : store_.list_bucket(bucket)) {
      if (stop_token.stop_requested()) return file_count;
      reclaim_if_removed(inode);
      ++file_count;
    }
  }
  return file_count;
}

}  // namespace fieldlock::mount
