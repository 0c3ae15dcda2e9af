#include "mount/directory_path/reclaimer.h"

#include <algorithm>
#include <condition_variable>
#include <functional>
#include <future>
#include <mutex>

#include "common/json/terminal_escape.h"
#include "common/net/random_seed.h"
#include "mount/directory_path/content_caller.h"
#include "mount/directory_path/directory_path.h"
#include "mount/directory_path/directory_token.h"
#include "mount/fuse/errors.h"

namespace fieldlock::mount {
namespace {

/// Short, because an unmount waits for the call.
constexpr std::chrono::milliseconds call_timeout = 2s;
constexpr int reports_per_retention = 5;
/// The reports to shards without a leader share one timeout, instead of delaying the others by one each.
constexpr std::size_t max_concurrent_report_count = 64;
/// The mount that first sees a token of this age replaces it.
constexpr Duration token_lifetime = 5s;
/// Each unlink waits for the disk or the NFS server, so batches of this size run in parallel.
constexpr std::size_t batch_record_count = 64;

/// Returns false if a stop is requested.
bool sleep_unless_stopped(const std::stop_token& stop_token, Duration duration) {
  std::mutex mutex;
  std::unique_lock lock{mutex};
  std::condition_variable_any{}.wait_for(lock, stop_token, duration, [] { return false; });
  return !stop_token.stop_requested();
}

bool is_changed_orphan(const Node& node) {
  const FileNode* file_node = find_file_node(node);
  return file_node != nullptr && file_node->changed_orphan;
}

}  // namespace

Reclaimer::Reclaimer(Cluster cluster, DirectoryPath& path)
    : cluster_(std::move(cluster)),
      path_(path),
      open_file_report_thread_(std::bind_front(&Reclaimer::run_reports, this, ReportScope::open_files)),
      node_report_thread_(std::bind_front(&Reclaimer::run_reports, this, ReportScope::nodes)),
      pass_thread_(std::bind_front(&Reclaimer::run_passes, this)) {}

// The threads then wait for their calls at the same time.
Reclaimer::~Reclaimer() {
  for (std::jthread* thread : {&open_file_report_thread_, &node_report_thread_, &pass_thread_})
    thread->request_stop();
}

void Reclaimer::run_reports(ReportScope scope, const std::stop_token& stop_token) const {
  ContentCaller caller{cluster_, call_timeout};
  const Duration interval =
      path_.store.get_directory().get_namespace().content_retention / reports_per_retention;
  const bool has_nodes = scope == ReportScope::nodes;
  for (Duration delay = interval; sleep_unless_stopped(stop_token, std::exchange(delay, interval));) {
    // These may have no removal record.
    if (has_nodes)
      path_.file_system.start_dentry_removal(path_.file_system.nodes.list_files(is_changed_orphan));
    std::vector<InodeId> inodes =
        has_nodes ? path_.file_system.nodes.list_files([](const Node& /*node*/) { return true; })
                  : path_.open_files.list_inodes();
    // Each report then reaches few shards, so one without a leader delays few reports.
    std::ranges::sort(inodes);
    for (auto first = inodes.begin(); first != inodes.end() && !stop_token.stop_requested();) {
      std::vector<OpenFileReport> reports;
      while (first != inodes.end() && reports.size() < max_concurrent_report_count) {
        const auto last = std::ranges::next(first, max_content_item_count, inodes.end());
        reports.push_back({{std::exchange(first, last), last}});
      }
      for (const auto& result : caller.call_concurrently(std::move(reports))) {
        // The next server is tried at once, because several in a row may be down.
        if (has_status(result, Status::unknown) || has_status(result, Status::retry)) delay = {};
        // A cached dentry would keep the node, and so the contents, for any time.
        if (result && has_nodes) path_.file_system.start_dentry_removal(*result);
      }
    }
  }
}

void Reclaimer::close_deleted_contents(const std::stop_token& stop_token) const {
  for (const InodeId inode : path_.open_files.list_inodes()) {
    if (stop_token.stop_requested()) return;
    try {
      if (const auto file = path_.open_files.find_file(inode)) file->close_deleted_contents(call_timeout);
    } catch (const std::system_error& error) {
      // The next interval repeats the check.
      if (is_timeout(error.code().value())) return;
    }
  }
}

bool Reclaimer::confirm_directory(ContentCaller& caller, ObservedToken& observed) const {
  const DataDirectory& directory = path_.store.get_directory();
  const Result<NamespaceDescription> description = caller.call(IdentityRead{});
  if (has_status(description, Status::stale)) directory.detach(description.error().message);
  if (!description || !directory.verify_copy(*description)) return false;
  if (description->token != observed.token) observed = {description->token, BootClock::now()};
  if (BootClock::now() >= observed.time + token_lifetime &&
      Cluster::Runtime::get_shared(cluster_)->get_principal().role != Role::single_user &&
      directory.verify_identity()) {
    observed = {replace_token(directory.get_path(), observed.token, caller).value_or(observed.token),
                BootClock::now()};
  }
  return true;
}

// A mount visits the shards in turn until one refuses. So in each interval, a shard serves one pass and a
// mount meets one refusal at most, however many mounts there are.
void Reclaimer::run_passes(const std::stop_token& stop_token) const {
  ContentCaller caller{cluster_, call_timeout};
  const DataDirectory& directory = path_.store.get_directory();
  const std::uint32_t shard_count = directory.get_namespace().shard_count;
  const Duration interval = directory.get_namespace().content_retention / retention_pass_count;
  std::uint32_t shard = read_random_seed() % shard_count;
  ObservedToken observed{directory.get_namespace().token, BootClock::now()};
  while (sleep_unless_stopped(stop_token, interval)) {
    if (!directory.verify_identity()) continue;
    // A mount of another copy must not erase the records.
    const bool is_confirmed = confirm_directory(caller, observed);
    for (std::uint32_t pass_count = 0; is_confirmed && pass_count < shard_count; ++pass_count) {
      if (!run_pass(caller, static_cast<ShardId>(shard), stop_token)) break;
      shard = (shard + 1) % shard_count;
    }
    close_deleted_contents(stop_token);
  }
}

bool Reclaimer::run_pass(ContentCaller& caller, ShardId shard, const std::stop_token& stop_token) const {
  const DataDirectory& directory = path_.store.get_directory();
  for (RemovalScan scan{shard}; !stop_token.stop_requested() && !directory.is_detached();) {
    const Result<RemovalPage> page = caller.call(scan);
    if (has_status(page, Status::stale)) directory.detach(page.error().message);
    if (!page) break;
    if (page->is_refused) return false;
    if (!page->due_records.empty() && directory.verify_identity())
      std::ignore = caller.call(RemovalErasure{free_contents(*page, stop_token)});
    scan.last_content = page->last_content;
    if (!scan.last_content) break;
  }
  return true;
}

std::vector<RemovalRecord> Reclaimer::free_contents(const RemovalPage& page,
                                                    const std::stop_token& stop_token) const {
  const std::vector<RemovalRecord>& records = page.due_records;
  std::vector<std::future<std::vector<RemovalRecord>>> batches;
  for (auto first = records.begin(); first != records.end();) {
    const auto last = std::ranges::next(first, batch_record_count, records.end());
    batches.push_back(std::async(&Reclaimer::free_batch, this, std::span{std::exchange(first, last), last},
                                 std::span{page.final_lengths}, stop_token));
  }
  std::vector<RemovalRecord> completed_records;
  for (auto& batch : batches) std::ranges::copy(batch.get(), std::back_inserter(completed_records));
  return completed_records;
}

std::vector<RemovalRecord> Reclaimer::free_batch(std::span<const RemovalRecord> records,
                                                 std::span<const FinalLength> final_lengths,
                                                 const std::stop_token& stop_token) const {
  const ContentStore& store = path_.store;
  std::vector<RemovalRecord> remaining_records{records.begin(), records.end()};
  bool has_failure = false;
  // A record for which `action` fails stays for the next pass.
  const auto run_step = [&](const auto& action) {
    std::erase_if(remaining_records, [&](const RemovalRecord& record) {
      if (stop_token.stop_requested()) return true;
      try {
        action(record);
        return false;
      } catch (const std::system_error& error) {
        // An unreachable cluster is reported by the mount's own calls. A trim is left to another mount if
        // this one may not write the file, and is not needed after the file's removal.
        const int error_number = error.code().value();
        const bool is_expected =
            is_timeout(error_number) || (record.row.cause == RemovalCause::truncated &&
                                         (error_number == EACCES || error_number == ESTALE));
        if (!is_expected && !std::exchange(has_failure, true)) {
          print_diagnostic("fieldlock", fmt::format("cannot free the contents of inode {}: {}",
                                                    std::to_underlying(record.content.inode), error.what()));
        }
        return true;
      }
    });
  };
  run_step([&](const RemovalRecord& record) {
    if (record.row.cause != RemovalCause::truncated) {
      // A mount that is paused beyond the retention finds no record, and has only its descriptor.
      const auto final_length = std::ranges::find(final_lengths, record.content, &FinalLength::content);
      if (record.row.cause == RemovalCause::superseded ||
          (final_length != final_lengths.end() &&
           store.find_length(record.content) > final_length->valid_length)) {
        store.mark_outdated(record.content);
      }
      store.remove_file(record.content);
    } else if (store.find_length(record.content)) {
      path_.open_files.acquire_file(record.content.inode)->trim_contents();
    }
  });
  // A power loss must not restore a file whose record is erased. The first sync usually commits all unlinks.
  run_step([&](const RemovalRecord& record) {
    if (record.row.cause != RemovalCause::truncated) store.sync_bucket(record.content.inode);
  });
  return remaining_records;
}

}  // namespace fieldlock::mount
