#include "mount/reclaimer.h"

#include <algorithm>
#include <condition_variable>
#include <functional>
#include <future>
#include <mutex>

#include "common/json/terminal_escape.h"
#include "common/net/random_seed.h"
#include "mount/content_caller.h"
#include "mount/errors.h"

namespace fieldlock::mount {
namespace {

/// Short, because an unmount waits for the call.
constexpr Duration call_timeout = 2s;
constexpr int reports_per_retention = 5;
/// Each unlink waits for the disk or the NFS server, so batches of this size run in parallel.
constexpr std::size_t batch_record_count = 64;

/// Returns false if a stop is requested.
bool sleep_unless_stopped(const std::stop_token& stop_token, Duration duration) {
  std::mutex mutex;
  std::unique_lock lock{mutex};
  std::condition_variable_any{}.wait_for(lock, stop_token, duration, [] { return false; });
  return !stop_token.stop_requested();
}

}  // namespace

Reclaimer::Reclaimer(Cluster cluster, const ContentStore& store, OpenFileTable& open_files)
    : cluster_(std::move(cluster)),
      store_(store),
      open_files_(open_files),
      report_thread_(std::bind_front(&Reclaimer::run_reports, this)),
      pass_thread_(std::bind_front(&Reclaimer::run_passes, this)) {}

void Reclaimer::run_reports(const std::stop_token& stop_token) const {
  ContentCaller caller{cluster_, call_timeout};
  const Duration interval = store_.get_directory().get_namespace().content_retention / reports_per_retention;
  for (Duration delay = interval; sleep_unless_stopped(stop_token, std::exchange(delay, interval));) {
    std::vector<InodeId> inodes = open_files_.list_inodes();
    // Each report then reaches few shards, so one without a leader delays few reports.
    std::ranges::sort(inodes);
    for (auto first = inodes.begin(); first != inodes.end() && !stop_token.stop_requested();) {
      const auto last = std::ranges::next(first, max_content_item_count, inodes.end());
      const auto result = caller.call(OpenFileReport{{std::exchange(first, last), last}});
      // The next server is tried at once, because several in a row may be down.
      if (has_status(result, Status::unknown) || has_status(result, Status::retry)) delay = {};
    }
  }
}

// A mount visits the shards in turn until one refuses. So in each interval, a shard serves one pass and a
// mount meets one refusal at most, however many mounts there are.
void Reclaimer::run_passes(const std::stop_token& stop_token) const {
  ContentCaller caller{cluster_, call_timeout};
  const DataDirectory& directory = store_.get_directory();
  const std::uint32_t shard_count = directory.get_namespace().shard_count;
  const Duration interval = directory.get_namespace().content_retention / retention_pass_count;
  std::uint32_t shard = read_random_seed() % shard_count;
  while (sleep_unless_stopped(stop_token, interval)) {
    if (!directory.verify_identity()) continue;
    for (std::uint32_t pass_count = 0; pass_count < shard_count; ++pass_count) {
      if (!run_pass(caller, static_cast<ShardId>(shard), stop_token)) break;
      shard = (shard + 1) % shard_count;
    }
  }
}

bool Reclaimer::run_pass(ContentCaller& caller, ShardId shard, const std::stop_token& stop_token) const {
  const DataDirectory& directory = store_.get_directory();
  for (RemovalScan scan{shard}; !stop_token.stop_requested() && !directory.is_detached();) {
    const Result<RemovalPage> page = caller.call(scan);
    if (has_status(page, Status::stale)) directory.detach(page.error().message);
    if (!page) break;
    if (page->is_refused) return false;
    if (!page->due_records.empty() && directory.verify_identity())
      std::ignore = caller.call(RemovalErasure{free_contents(page->due_records, stop_token)});
    scan.last_content = page->last_content;
    if (!scan.last_content) break;
  }
  return true;
}

std::vector<RemovalRecord> Reclaimer::free_contents(const std::vector<RemovalRecord>& records,
                                                    const std::stop_token& stop_token) const {
  std::vector<std::future<std::vector<RemovalRecord>>> batches;
  for (auto first = records.begin(); first != records.end();) {
    const auto last = std::ranges::next(first, batch_record_count, records.end());
    batches.push_back(
        std::async(&Reclaimer::free_batch, this, std::span{std::exchange(first, last), last}, stop_token));
  }
  std::vector<RemovalRecord> completed_records;
  for (auto& batch : batches) std::ranges::copy(batch.get(), std::back_inserter(completed_records));
  return completed_records;
}

std::vector<RemovalRecord> Reclaimer::free_batch(std::span<const RemovalRecord> records,
                                                 const std::stop_token& stop_token) const {
  std::vector<RemovalRecord> completed_records;
  bool has_failure = false;
  for (const RemovalRecord& record : records) {
    if (stop_token.stop_requested()) break;
    try {
      if (record.row.cause != RemovalCause::truncated) {
        store_.remove_file(record.content);
      } else if (store_.find_length(record.content)) {
        open_files_.acquire_file(record.content.inode)->trim_contents();
      }
      completed_records.push_back(record);
    } catch (const std::system_error& error) {
      // The record stays for the next pass. An unreachable cluster is reported by the mount's own calls.
      const int error_number = error.code().value();
      if (error_number == EAGAIN || error_number == ETIMEDOUT || std::exchange(has_failure, true)) continue;
      print_diagnostic("fieldlock", fmt::format("cannot free the contents of inode {}: {}",
                                                std::to_underlying(record.content.inode), error.what()));
    }
  }
  return completed_records;
}

}  // namespace fieldlock::mount
