#include "cli/contents/content_check.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <map>

#include "cli/maintenance/ancestry.h"
#include "cli/maintenance/first_counter.h"
#include "mount/directory_path/content_caller.h"
#include "mount/directory_path/write_lock.h"
#include "mount/fuse/errors.h"

namespace fieldlock::cli {
namespace {

/// On a network file system, each examined file costs a round trip.
constexpr std::size_t thread_count = 16;
/// The cut is not renewed while the files of a page are examined.
constexpr std::uint32_t page_row_count = 4096;

struct RequiredContent {
  ContentId content;
  std::uint64_t written_size = 0;
  std::int64_t ctime_ns = 0;  ///< Of the size group.
};

/// Scrub reports malformed rows.
std::vector<RequiredContent> list_required_contents(const RowBlock& block) {
  std::vector<RequiredContent> contents;
  for (const auto& [key, value] : decompress_rows(block).value_or(std::vector<KeyValue>{})) {
    if (const std::optional<InodeRow> row = decode<InodeRow>(value); row && row->size.written_size != 0)
      contents.push_back(
          {{parse_inode_key(key), row->content.generation}, row->size.written_size, row->size.ctime_ns});
  }
  return contents;
}

bool is_foreign(const ContentCheck& check, ContentId content) {
  return check.first_foreign_counter && get_inode_counter(content.inode) >= *check.first_foreign_counter;
}

std::optional<std::uint64_t> find_own_length(const ContentCheck& check, ContentId content) {
  return is_foreign(check, content) ? std::nullopt : check.store.find_length(content);
}

/// After the first binding of its epoch, the restored cluster may itself have written the contents. Before
/// it, a ctime after the start of the backup is that of a change before the cut.
void check_write_time(ContentCheck& check, const RequiredContent& required) {
  const bool is_first_binding = check.policy == QuarantinePolicy::newer_than_backup_and_foreign;
  if (!check.backup_time_ns || (!is_first_binding && required.ctime_ns > *check.backup_time_ns)) return;
  const mount::ContentFile file = check.store.open_file(required.content, mount::ContentAccess::read);
  if (!file.is_open() || file.read_metadata().mtime_ns <= *check.backup_time_ns) return;
  // The restore may have undone the inode's removal.
  file.clear_exact_length_mark();
  check.add_problem(
      {.kind = "changed_contents",
       .inode = required.content.inode,
       .message = fmt::format("{} was written after the backup, so its {} bytes may be newer than its inode",
                              mount::get_content_path(required.content), required.written_size)});
}

OrError<> check_length(ContentCheck& check, Client& client, const RequiredContent& required) {
  const auto& [content, written_size, ctime_ns] = required;
  const std::optional<std::uint64_t> length = find_own_length(check, content);
  if (length >= written_size) {
    check_write_time(check, required);
    return {};
  }
  // The file may have been removed, replaced or truncated since the cut.
  const Result<StatReply> current = client.stat(
      content.inode, Groups::size, {.timeout = std::chrono::ceil<std::chrono::milliseconds>(check.timeout)});
  if (mount::has_status(current, Status::stale)) return {};
  if (!current) {
    return make_failure("cannot read inode {}: {}", std::to_underlying(content.inode),
                        get_status_name(current.error().status));
  }
  const SizeGroup& size = *current->attributes.size;
  if (size.content.generation != content.generation || size.written_size < written_size ||
      find_own_length(check, content) != length) {
    return {};
  }
  const std::string path = mount::get_content_path(content);
  check.add_problem(
      {.kind = length ? "short_contents" : "missing_contents",
       .inode = content.inode,
       .message = length ? fmt::format("{} has {} of {} bytes", path, *length, written_size)
                         : fmt::format("the data directory lacks {}, with {} bytes", path, written_size)});
  return {};
}

void check_usage(ContentCheck& check, const ContentUsage& usage) {
  const bool is_restored = check.policy >= QuarantinePolicy::newer_than_backup;
  if (usage.kind != ContentUsage::Kind::unknown && !is_restored) return;
  // A mount may have deleted the file, and then its record, since the listing.
  const std::optional<std::uint64_t> length = check.store.find_length(usage.content);
  if (!length) return;
  if (check.policy == QuarantinePolicy::none) {
    check.add_problem(
        {.kind = "unknown_contents",
         .inode = usage.content.inode,
         .message = fmt::format("no inode refers to {}", mount::get_content_path(usage.content))});
  } else if (usage.written_size == 0 || is_foreign(check, usage.content)) {
    check.quarantine.move_file(usage.content);
  } else if (*length > usage.written_size) {
    const std::uint64_t allocated_bytes = check.quarantine.read_allocated_bytes(usage.content);
    const std::scoped_lock lock{check.report_mutex};
    check.extended_files.push_back({usage.content, *length, usage.written_size, allocated_bytes});
  }
}

void copy_extended_file(ContentCheck& check, const ExtendedFile& file) {
  const CopyExtent extent = check.quarantine.copy_file(file);
  if (extent == CopyExtent::whole) return;
  const std::string path = mount::get_content_path(file.content);
  check.add_problem(
      {.kind = "partial_copy",
       .inode = file.content.inode,
       .message =
           extent == CopyExtent::tail
               ? fmt::format("for lack of space, the quarantine has only the bytes of {} from offset {} on",
                             path, file.tail_offset)
               : fmt::format("for lack of space, the quarantine has none of {}. To keep its bytes from "
                             "offset {} on, copy it before any mount starts",
                             path, file.tail_offset)});
}

OrError<> copy_extended_files(ContentCheck& check) {
  const std::vector<ExtendedFile>& files = check.extended_files;
  if (files.empty()) return {};
  std::vector<mount::ContentFile> reserve;
  try {
    reserve = check.quarantine.plan_copies(files);
  } catch (const std::system_error& error) {
    return make_failure("cannot reserve space in the data directory: {}", error.what());
  }
  std::atomic<std::size_t> next_index = 0;
  return run_on_threads([&] {
    for (std::size_t index = 0; (index = next_index++) < files.size();)
      copy_extended_file(check, files[index]);
    return OrError<>{};
  });
}

/// Release 0.1 kept the content file of a file that it truncated to 0, and the removal of such an inode
/// writes no record. The write lock keeps a mount from starting to use that file during its move.
OrError<> move_emptied_file(ContentCheck& check, Client& client, InodeId inode) {
  const CallOptions options{.timeout = std::chrono::ceil<std::chrono::milliseconds>(check.timeout)};
  const WriterId writer = mount::make_writer_id();
  const auto send_step = [&](const write_lock::Step& step) {
    return client.call(SetSize{.location = inode, .is_open_for_writing = true, .step = step}, options);
  };
  const auto check_error = [&](const Error& error) -> OrError<> {
    if (error.status == Status::stale || error.status == Status::lock_lost) return {};
    return make_failure("cannot lock inode {}: {}", std::to_underlying(inode), get_status_name(error.status));
  };
  if (const auto result = send_step(write_lock::Acquire{writer}); !result) return check_error(result.error());
  const Result<StatReply> reply = client.stat(inode, Groups::size, options);
  if (!reply) return check_error(reply.error());
  const SizeGroup& group = *reply->attributes.size;
  if (group.written_size == 0 && group.content.writer == writer && !group.content.is_tail_valid)
    check.quarantine.move_file({inode});
  const auto result = send_step(
      write_lock::Publish{writer, std::nullopt, group.content.is_tail_valid, /*should_release=*/true});
  return result ? OrError<>{} : check_error(result.error());
}

bool is_emptied_file(const ContentCheck& check, const ContentUsage& usage) {
  return check.policy == QuarantinePolicy::unknown_contents && usage.kind == ContentUsage::Kind::future &&
         usage.content.generation == 0 && check.store.get_directory().get_namespace().identity.is_upgraded;
}

OrError<> check_bucket(ContentCheck& check, Client& client, mount::ContentCaller& caller,
                       std::uint32_t bucket) {
  std::vector<ContentId> contents = check.store.list_bucket(bucket);
  std::ranges::sort(contents);
  const std::uint32_t shard_count = check.store.get_directory().get_namespace().shard_count;
  for (; !contents.empty() && std::to_underlying(get_home_shard(contents.back().inode)) >= shard_count;
       contents.pop_back()) {
    check_usage(check, {contents.back()});
  }
  for (auto first = contents.begin(); first != contents.end();) {
    const auto last = std::ranges::next(first, max_content_item_count, contents.end());
    const auto usages = caller.call(ContentUsageRead{{std::exchange(first, last), last}});
    if (!usages) return std::unexpected(usages.error().message);
    for (const ContentUsage& usage : *usages) {
      check_usage(check, usage);
      if (!is_emptied_file(check, usage)) continue;
      if (OrError<> result = move_emptied_file(check, client, usage.content.inode); !result) return result;
    }
  }
  return {};
}

}  // namespace

OrError<> run_on_threads(const std::function<OrError<>()>& work) {
  std::vector<std::future<OrError<>>> futures(thread_count);
  for (auto& future : futures) future = std::async(std::launch::async, std::cref(work));
  try {
    for (auto& future : futures) {
      if (OrError<> result = future.get(); !result) return result;
    }
  } catch (const std::system_error& error) {
    return make_failure("cannot examine the data directory: {}", error.what());
  }
  return {};
}

void ContentCheck::add_problem(ScrubProblem problem) {
  const std::scoped_lock lock{report_mutex};
  // No later command repeats the comparison with the backup.
  if (++report.problem_count <= max_problem_count || policy >= QuarantinePolicy::newer_than_backup)
    report.problems.push_back(std::move(problem));
}

/// An inode does not record its names, so this reads all entries.
Task<OrError<>> find_paths(Cut& cut, std::vector<ScrubProblem>& problems) {
  std::map<InodeId, Target> names;
  for (const ScrubProblem& problem : problems) names.try_emplace(problem.inode.value_or(InodeId{}));
  std::vector<InodeId> directories;
  OrError<> result = co_await cut.read_rows(RowKind::entry, [&](ShardId /*shard*/, const KeyValue& row) {
    const auto name = names.find(decode<EntryRow>(row.value).value_or(EntryRow{}).inode);
    if (name == names.end() || !name->second.name.empty()) return;
    name->second = {directories.emplace_back(parse_inode_key(row.key)), parse_entry_key(row.key).name};
  });
  Ancestry ancestry{cut};
  if (result) result = co_await ancestry.load_ancestors(std::move(directories));
  for (ScrubProblem& problem : problems) {
    const Target& name = names[problem.inode.value_or(InodeId{})];
    problem.path = ancestry.find_path(name.inode, name.name);
  }
  co_return result;
}

Task<OrError<>> check_inodes(MaintenanceSession& session, ContentCheck& check) {
  Client client = check.cluster.open_session().value();
  const auto check_page = [&](const RowsQuery::Result& page) -> OrError<> {
    const std::vector<RequiredContent> contents = list_required_contents(page.block);
    session.add_progress(page.block.row_count);
    if (contents.empty()) return {};
    check.report.checked_file_count += contents.size();
    std::atomic<std::size_t> next_index = 0;
    return run_on_threads([&] {
      OrError<> result;
      for (std::size_t index = 0; result && (index = next_index++) < contents.size();)
        result = check_length(check, client, contents[index]);
      return result;
    });
  };
  RowRange range = RowRange::for_kind(RowKind::inode);
  range.max_row_count = page_row_count;
  Cut cut{session};
  co_return co_await cut.run_with_cut([&]() -> Task<OrError<>> {
    OrError<> result = co_await cut.resolve_transactions();
    if (result && check.policy >= QuarantinePolicy::newer_than_backup) {
      result = co_await cut.read_rows(RowKind::identity, [&](ShardId /*shard*/, const KeyValue& row) {
        if (row.key == make_backup_time_key()) check.backup_time_ns = decode<std::int64_t>(row.value);
        if (row.key == make_first_counter_key() &&
            check.policy == QuarantinePolicy::newer_than_backup_and_foreign)
          check.first_foreign_counter = decode<std::uint64_t>(row.value);
      });
    }
    for (std::size_t shard = 0; result && shard < cut.get_shard_count(); ++shard)
      result = co_await cut.read_pages(static_cast<ShardId>(shard), RowsQuery{range}, check_page);
    if (result && !check.report.problems.empty()) result = co_await find_paths(cut, check.report.problems);
    co_return result;
  });
}

OrError<> check_buckets(ContentCheck& check) {
  std::atomic<std::uint32_t> next_bucket = 0;
  Client client = check.cluster.open_session().value();
  const OrError<> scan_result = run_on_threads([&] {
    mount::ContentCaller caller{check.cluster, check.timeout};
    OrError<> result;
    for (std::uint32_t bucket = 0; result && (bucket = next_bucket++) < mount::ContentStore::bucket_count;)
      result = check_bucket(check, client, caller, bucket);
    return result;
  });
  return scan_result ? copy_extended_files(check) : scan_result;
}

Task<OrError<bool>> find_contents(MaintenanceSession& session) {
  bool has_contents = false;
  const auto check_page = [&](const RowsQuery::Result& page) -> OrError<> {
    if (list_required_contents(page.block).empty()) return {};
    has_contents = true;
    return make_failure("the scan is cancelled");
  };
  Cut cut{session};
  const OrError<> result = co_await cut.run_with_cut([&] {
    return session.run_tasks(cut.get_shard_count(), session.get_concurrency(), [&](std::size_t shard) {
      return cut.read_pages(static_cast<ShardId>(shard), RowsQuery{RowRange::for_kind(RowKind::inode)},
                            check_page);
    });
  });
  if (!result && !has_contents) co_return std::unexpected(result.error());
  co_return has_contents;
}

}  // namespace fieldlock::cli
