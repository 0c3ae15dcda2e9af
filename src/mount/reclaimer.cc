#include "mount/reclaimer.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "base/clock.h"
#include "mount/errors.h"

namespace fieldlock::mount {
namespace {

constexpr Duration min_sweep_interval = 10s;
/// Sweeping takes at most 1 / (this factor + 1) of the time, whatever the size of the store.
constexpr int sweep_interval_factor = 20;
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
    const TimePoint start_time = BootClock::now();
    sweep_store(stop_token);
    const Duration interval =
        std::max(min_sweep_interval, (BootClock::now() - start_time) * sweep_interval_factor);
    std::unique_lock lock{mutex};
    stop_condition.wait_for(lock, stop_token, interval, [] { return false; });
  }
}

void Reclaimer::sweep_store(const std::stop_token& stop_token) {
  for (std::uint32_t bucket = 0; bucket < ContentStore::bucket_count; ++bucket) {
    try {
      for (const InodeId inode : store_.list_bucket(bucket)) {
        if (stop_token.stop_requested()) return;
        reclaim_if_removed(inode);
      }
    } catch (const std::system_error& error) {
      fmt::print(stderr, "fieldlock: cannot list bucket {} of the data directory: {}\n", bucket,
                 error.what());
    }
  }
}

}  // namespace fieldlock::mount
