#include "mount/store_path/node_reporter.h"

#include <condition_variable>
#include <map>
#include <mutex>

#include "client/content_calls.h"

namespace fieldlock::mount {
namespace {

constexpr int reports_per_retention = 5;

/// The callbacks of its calls share it with the thread, and may outlive that.
struct ReportState {
  std::mutex mutex;
  std::condition_variable_any condition;
  Duration retention{};  ///< Zero until the servers have answered.
  std::vector<InodeId> removed_files;
};

void send_reports(FileSystem& file_system, ContentCalls& calls, const std::shared_ptr<ReportState>& state,
                  const CallOptions& options) {
  // Each shard has calls of its own, so that one without a leader delays no other's reports.
  std::map<ShardId, std::vector<RetentionReport>> reports;
  file_system.nodes.visit_nodes([&](const Node& node) {
    const InodeId inode = node.attributes.inode;
    if (node.attributes.type != FileType::file || PlaceholderInodes::is_placeholder(inode)) return;
    std::vector<RetentionReport>& pages = reports[get_home_shard(inode)];
    if (pages.empty() || pages.back().inodes.size() == max_reported_file_count) pages.emplace_back();
    pages.back().inodes.push_back(inode);
  });
  // The retention of a file that was reported advances only while reports arrive.
  if (reports.empty()) reports[ShardId{}].emplace_back();
  for (auto& [shard, pages] : reports) {
    for (RetentionReport& report : pages) {
      calls.call_async(std::move(report), options, [state](const Result<std::vector<InodeId>>& removed) {
        if (!removed || removed->empty()) return;
        const std::scoped_lock lock{state->mutex};
        state->removed_files.insert(state->removed_files.end(), removed->begin(), removed->end());
        state->condition.notify_one();
      });
    }
  }
}

void drop_dentries(FileSystem& file_system, std::vector<InodeId> removed_files) {
  std::erase_if(removed_files, [&](InodeId file) { return file_system.prune_dentries(file); });
  // A notification by name would also drop the dentry of another inode that has taken the name meanwhile.
  try {
    file_system.refresher.start_revalidation(removed_files);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the next report repeats it.
  }
}

}  // namespace

void report_kernel_files(FileSystem& file_system, const std::stop_token& stop_token) {
  const std::unique_ptr<ContentCalls> calls = make_content_calls(file_system.client);
  const auto state = std::make_shared<ReportState>();
  std::unique_lock lock{state->mutex};
  while (state->retention == Duration{} && !stop_token.stop_requested()) {
    lock.unlock();
    calls->call_async(StoreQuery{}, {.timeout = file_system.call_timeout},
                      [state](const Result<StoreDescription>& store) {
                        const std::scoped_lock callback_lock{state->mutex};
                        if (store) state->retention = store->retention;
                        state->condition.notify_one();
                      });
    lock.lock();
    state->condition.wait_for(lock, stop_token, file_system.call_timeout,
                              [&] { return state->retention != Duration{}; });
  }
  const auto interval =
      std::chrono::ceil<std::chrono::milliseconds>(state->retention / reports_per_retention);
  for (TimePoint report_time = BootClock::now() + interval; !stop_token.stop_requested();) {
    state->condition.wait_for(lock, stop_token, report_time - BootClock::now(),
                              [&] { return !state->removed_files.empty(); });
    std::vector<InodeId> removed_files = std::exchange(state->removed_files, {});
    lock.unlock();
    drop_dentries(file_system, std::move(removed_files));
    if (BootClock::now() >= report_time && !stop_token.stop_requested()) {
      send_reports(file_system, *calls, state, {.timeout = interval});
      report_time = BootClock::now() + interval;
    }
    lock.lock();
  }
}

}  // namespace fieldlock::mount
