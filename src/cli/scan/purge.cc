#include "cli/scan/purge.h"

#include <cstdio>

#include "cli/scan/scan_thread.h"
#include "client/content_calls.h"

namespace fieldlock::cli {
namespace {

constexpr std::size_t max_unlink_count = 1024;
/// The files of one batch are on one shard, so several batches are removed at once.
constexpr std::size_t max_batch_count = 8;
/// An atime can be a day behind the latest read.
constexpr std::int64_t min_atime_age_days = 2;

EntryFilter make_purge_filter(const PurgeArguments& arguments) {
  EntryFilter filter = arguments.make_filter();
  if (!filter.needs_attributes() && !filter.name_pattern && filter.types.empty())
    throw CommandError{
        "purge needs a condition, such as --older-than-days; 'fieldlock rm -r' removes a whole tree"};
  if (std::ranges::count(filter.types, FileType::directory) != 0)
    throw CommandError{"purge removes no directory, so it cannot be used with --type d"};
  if (filter.atime_before_ns && arguments.min_age_days < min_atime_age_days) {
    throw CommandError{fmt::format(
        "a read advances the atime once a day, so --time atime needs --older-than-days {} or more",
        min_atime_age_days)};
  }
  return filter;
}

/// Returns whether an unlink has failed because its file was changed, replaced, moved or removed.
bool is_outdated(Status status) {
  return status == Status::lock_lost || status == Status::not_found || status == Status::stale ||
         status == Status::not_directory || status == Status::is_directory || status == Status::symlink_loop;
}

class Purger {
 public:
  Purger(const PurgeArguments& arguments, const Invocation& invocation, TreeWalker& walker)
      : arguments_(arguments), invocation_(invocation), walker_(walker) {
    walker_.get_progress().set_details([this] {
      return fmt::format("{} bytes, {} scanned, {} spared as changed, {} as open", byte_count_,
                         scanned_count_, changed_count_, open_count_);
    });
  }

  Task<> purge_tree(EntryFilter filter) {
    std::optional<FoundEntry> top = co_await find_top_entry(walker_, arguments_.location.path);
    if (!top) co_return;
    Invocation unlimited = invocation_;
    unlimited.max_entries_per_second.reset();
    ScanThread scan{arguments_, unlimited, {std::move(*top), std::move(filter), /*with_attributes=*/true}};
    TreeWalker::TaskGroup consumers{walker_};
    for (std::size_t index = 0; index < max_batch_count; ++index)
      co_await consumers.start_task(purge_batches(scan));
    co_await consumers.wait_for_tasks();
  }

  void print_summary() {
    if (arguments_.is_dry_run && !arguments_.is_quiet) fmt::print(stderr, "This dry run removed nothing.\n");
    walker_.print_summary({{"byte_count", byte_count_},
                           {"scanned_count", scanned_count_},
                           {"changed_count", changed_count_},
                           {"open_count", open_count_}});
  }

 private:
  [[nodiscard]] bool is_stopped() const { return is_unreachable_ || std::ferror(stdout) != 0; }

  Task<> purge_batches(ScanThread& scan) {
    while (!is_stopped()) {
      const Result<std::optional<FoundBatch>> batch = co_await scan.take_batch(walker_);
      if (!batch) walker_.report_error(arguments_.location.path, batch.error());
      if (!batch || !*batch) break;
      scanned_count_ += (*batch)->scanned_count;
      TreeWalker::TaskGroup unlinks{walker_};
      for (const FoundEntry& entry : (*batch)->entries) {
        if (is_stopped()) break;
        if (entry.type == FileType::directory || !entry.attributes) continue;
        if (entry.attributes->has_writer && !arguments_.includes_open_files) {
          ++open_count_;
        } else if (arguments_.is_dry_run) {
          count_removal(entry, *entry.attributes);
        } else {
          co_await unlinks.start_task(purge_file(entry, *entry.attributes));
        }
      }
      co_await unlinks.wait_for_tasks();
    }
  }

  Task<> purge_file(const FoundEntry& entry, const FoundAttributes& attributes) {
    walker_.pace_entry();
    const Result<EmptyReply> result = co_await unlink_file(entry, attributes);
    if (result) co_return count_removal(entry, attributes);
    const Status status = result.error().status;
    if (is_outdated(status)) {
      ++changed_count_;
      co_return;
    }
    is_unreachable_ = is_unreachable_ || status == Status::retry || status == Status::unknown;
    walker_.report_error(entry.build_path(), result.error());
  }

  // The unlink resolves the whole path, so it spares a file whose ancestor has moved since the scan.
  Task<Result<EmptyReply>> unlink_file(const FoundEntry& entry, const FoundAttributes& attributes) {
    if (attributes.has_writer) {
      // Buffered writes then change the file.
      const Result<SizeGroup> flushed = co_await walker_.wait_for_callback<SizeGroup>([&](auto callback) {
        contents_->call_async(FlushRequest{entry.inode}, walker_.get_call_options(), std::move(callback));
      });
      if (!flushed) co_return std::unexpected(flushed.error());
    }
    Location location = entry.build_path();
    while (location.path.size() >= max_path_bytes) {
      const std::size_t length = location.path.rfind('/', max_path_bytes - 1);
      const Result<StatReply> ancestor =
          co_await walker_.call(Stat{{location.base, location.path.substr(0, length)}, Groups::none});
      if (!ancestor) co_return std::unexpected(ancestor.error());
      location = {ancestor->attributes.inode, location.path.substr(length + 1)};
    }
    co_return co_await walker_.call(Unlink{std::move(location), attributes.condition});
  }

  void count_removal(const FoundEntry& entry, const FoundAttributes& attributes) {
    walker_.add_progress(1);
    if (entry.type == FileType::file) byte_count_ += attributes.size;
    if (!arguments_.is_dry_run && !arguments_.is_verbose) return;
    std::string line;
    append_entry_line(line, entry, arguments_, invocation_.is_json);
    walker_.print_output(line);
  }

  const PurgeArguments& arguments_;
  const Invocation& invocation_;
  TreeWalker& walker_;
  std::unique_ptr<ContentCalls> contents_ = make_content_calls(walker_.get_client());
  std::uint64_t byte_count_ = 0;
  std::uint64_t scanned_count_ = 0;
  std::uint64_t changed_count_ = 0;
  std::uint64_t open_count_ = 0;
  bool is_unreachable_ = false;  ///< A call has timed out, and each further one would take as long.
};

}  // namespace

int run_purge(const PurgeArguments& arguments, const Invocation& invocation) {
  EntryFilter filter = make_purge_filter(arguments);
  const std::optional<Invocation> as_root = invocation.try_act_as_root();
  if (!as_root) throw CommandError{"purge needs an admin certificate"};
  const PipeSignalBlock pipe_signal_block;
  TreeWalker walker{*as_root, "purge", arguments.is_quiet};
  // Under a rate limit, the results of the unlinks in flight are seen within a tenth of a second.
  const std::size_t unlink_count = invocation.max_entries_per_second.value_or(UINT32_MAX) / 10;
  walker.set_max_task_count(1 + max_batch_count + std::min(unlink_count, max_unlink_count));
  Purger purger{arguments, invocation, walker};
  walker.run_task(purger.purge_tree(std::move(filter)));
  purger.print_summary();
  return walker.get_exit_code();
}

}  // namespace fieldlock::cli
