#include "cli/migration/bases.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <map>
#include <mutex>

#include "cli/maintenance/ancestry.h"
#include "cli/maintenance/first_counter.h"
#include "cli/migration/directory_identity.h"
#include "common/base/expected.h"
#include "common/config/files.h"
#include "common/net/descriptor.h"
#include "contents/store/backends/directory_backend.h"
#include "server/namespace/collection_rows.h"
#include "server/namespace/extent_maps.h"
#include "server/namespace/step_applier.h"

namespace fieldlock::cli {
namespace {

namespace fs = std::filesystem;

/// The cut is not renewed while the files of a page are examined.
constexpr std::uint32_t page_row_count = 4096;

struct BaseMetadata {
  std::uint64_t length = 0;
  std::int64_t mtime_ns = 0;
};

/// Returns nothing if the file is absent.
OrError<std::optional<BaseMetadata>> read_metadata(const fs::path& path) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC, STATX_SIZE | STATX_MTIME, &status) == 0)
    return BaseMetadata{status.stx_size,
                        (status.stx_mtime.tv_sec * 1'000'000'000) + status.stx_mtime.tv_nsec};
  if (errno == ENOENT) return std::nullopt;
  return make_file_failure("examine", path);
}

/// Runs `work` on several threads, and returns one of their errors.
OrError<> run_on_threads(const std::function<OrError<>()>& work) {
  // On a network file system, each examined file costs a round trip.
  constexpr std::size_t thread_count = 16;
  std::vector<std::future<OrError<>>> futures(thread_count);
  for (auto& future : futures) future = std::async(std::launch::async, std::cref(work));
  for (auto& future : futures) {
    if (OrError<> result = future.get(); !result) return result;
  }
  return {};
}

/// Calls `visit` on several threads, for each regular file of the cut.
Task<OrError<>> visit_files(Cut& cut, std::function<OrError<>(InodeId, const InodeRow&)> visit) {
  const auto visit_page = [&](const RowsQuery::Result& page) {
    const std::vector<KeyValue> rows = decompress_rows(page.block).value_or(std::vector<KeyValue>{});
    cut.get_session().add_progress(rows.size());
    std::atomic<std::size_t> next_index = 0;
    return run_on_threads([&] {
      OrError<> result;
      for (std::size_t index = 0; result && (index = next_index++) < rows.size();) {
        const std::optional<InodeRow> row = decode<InodeRow>(rows[index].value);
        if (row && row->type == FileType::file) result = visit(parse_inode_key(rows[index].key), *row);
      }
      return result;
    });
  };
  RowRange range = RowRange::for_kind(RowKind::inode);
  range.max_row_count = page_row_count;
  OrError<> result = co_await cut.resolve_transactions();
  for (std::size_t shard = 0; result && shard < cut.get_shard_count(); ++shard)
    result = co_await cut.read_pages(static_cast<ShardId>(shard), RowsQuery{range}, visit_page);
  co_return result;
}

/// Returns whether the content file had writes that were not published.
OrError<bool> publish_tail(Client& client, const fs::path& path, InodeId inode, const InodeRow& row) {
  const ContentState& content = row.content;
  if (!content.is_tail_valid || !content.has_dead_writer()) return false;
  const auto metadata = read_metadata(path);
  if (!metadata) return std::unexpected(metadata.error());
  if (!*metadata) return false;
  const auto [length, mtime_ns] = **metadata;
  const bool is_overwritten =
      length != 0 && !row.recovery.is_mtime_set && mtime_ns != row.recovery.content_mtime_ns;
  if (row.recovery.limit_length(length) <= row.size.written_size && !is_overwritten) return false;
  const Descriptor file{::open(path.c_str(), O_RDONLY | O_CLOEXEC)};
  if (!file.is_open() || ::fsync(file.get()) != 0) return make_file_failure("sync", path);
  if (const OrError<> synced = sync_parent_directory(path); !synced) return std::unexpected(synced.error());
  const auto result = client.call(SetSize{
      .location = inode, .size = length, .is_open_for_writing = true, .recovered_mtime_ns = mtime_ns});
  if (result || result.error().status == Status::stale) return result.has_value();
  return make_failure("cannot publish the last writes of inode {}: {}; repeat the command",
                      std::to_underlying(inode), get_status_name(result.error().status));
}

/// The migration's marker comes first, and is never written after the owner's, so that a release lasts.
OrError<> write_markers(const fs::path& directory, const BaseOwner& owner) {
  const fs::path object_directory = get_object_directory(directory);
  if (!is_present(object_directory)) {
    if (OrError<> created = create_directory_tree(object_directory); !created) return created;
    copy_ownership(directory, object_directory);
  }
  if (is_present(directory / make_base_marker_name(owner))) return {};
  const std::shared_ptr<StoreBackend> store = open_directory_backend(directory);
  for (const std::string& name :
       {make_backup_marker_name(owner.epoch, migration_backup), make_base_marker_name(owner)}) {
    const auto result =
        store->run_request(PutRequest{.name = name, .parts = {share_bytes("\n")}, .mode = PutMode::replace});
    if (!result) return std::unexpected(result.error().message);
  }
  return {};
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

/// Drops the problems of files whose base has died since their cut, and adds the paths of the others.
Task<OrError<>> confirm_problems(MaintenanceSession& session, std::vector<ScrubProblem>& problems) {
  Cut cut{session};
  co_return co_await cut.run_with_cut([&]() -> Task<OrError<>> {
    if (OrError<> resolved = co_await cut.resolve_transactions(); !resolved) co_return resolved;
    for (ScrubProblem& problem : problems) {
      const InodeId inode = problem.inode.value_or(InodeId{});
      const auto values =
          co_await cut.query_shard(get_home_shard(inode), LookupQuery{{make_key(RowKind::inode, inode)}});
      if (!values) co_return std::unexpected(values.error());
      if (read_map_state(decode<InodeRow>(values->at(0).value_or("")).value_or(InodeRow{})).base_size == 0)
        problem.kind.clear();
    }
    std::erase_if(problems, [](const ScrubProblem& problem) { return problem.kind.empty(); });
    std::ranges::sort(problems, {}, &ScrubProblem::inode);
    co_return co_await find_paths(cut, problems);
  });
}

}  // namespace

Task<OrError<bool>> find_bases(MaintenanceSession& session) {
  std::atomic<bool> has_base = false;
  const auto check_file = [&](InodeId /*inode*/, const InodeRow& row) -> OrError<> {
    if (read_map_state(row).base_size == 0) return {};
    has_base = true;
    return make_failure("the scan is cancelled");
  };
  Cut cut{session};
  const OrError<> result = co_await cut.run_with_cut([&] { return visit_files(cut, check_file); });
  if (!result && !has_base) co_return std::unexpected(result.error());
  co_return has_base.load();
}

Task<OrError<std::uint64_t>> prepare_bases(MaintenanceSession& session, Client& client, fs::path directory,
                                           NamespaceIdentity owner) {
  const OrError<bool> has_store = co_await session.query_store_presence();
  if (!has_store) co_return std::unexpected(has_store.error());
  std::atomic<std::uint64_t> recovered_count = 0;
  const auto prepare_file = [&](InodeId inode, const InodeRow& row) -> OrError<> {
    const ContentState& content = row.content;
    // After a restore, a reserved generation may be a file's contents from after the backup.
    for (std::uint64_t generation = content.last_generation;
         !owner.is_restored && generation > content.generation &&
         content.last_generation - generation < max_reserved_generation_count;
         --generation) {
      const fs::path path = directory / make_base_name(inode, generation);
      if (::unlink(path.c_str()) != 0 && errno != ENOENT) return make_file_failure("remove", path);
    }
    // With a store, the files already are bases.
    if (*has_store) return {};
    return transform_value(
        publish_tail(client, directory / make_base_name(inode, content.generation), inode, row),
        [&](bool is_recovered) { recovered_count += is_recovered ? 1 : 0; });
  };
  Cut cut{session};
  OrError<> result = co_await cut.run_with_cut([&] { return visit_files(cut, prepare_file); });
  if (result) result = write_markers(directory, {owner.epoch, owner.namespace_id});
  co_return transform_value(result, [&] { return recovered_count.load(); });
}

Task<OrError<ContentReport>> check_bases(MaintenanceSession& session, fs::path directory, bool is_new_epoch) {
  ContentReport report;
  std::mutex report_mutex;
  std::optional<std::int64_t> backup_time_ns;
  const auto check_file = [&](InodeId inode, const InodeRow& row) -> OrError<> {
    const MapState map = read_map_state(row);
    if (map.base_size == 0) return {};
    const std::string name = make_base_name(inode, map.base_generation);
    const auto metadata = read_metadata(directory / name);
    if (!metadata) return std::unexpected(metadata.error());
    ScrubProblem problem{.inode = inode};
    if (!*metadata) {
      problem.kind = "missing_contents";
      problem.message = fmt::format("the data directory lacks {}, with {} bytes", name, map.base_size);
    } else if ((*metadata)->length < map.base_size) {
      problem.kind = "short_contents";
      problem.message = fmt::format("{} has {} of {} bytes", name, (*metadata)->length, map.base_size);
    } else if (backup_time_ns && (*metadata)->mtime_ns > *backup_time_ns) {
      problem.kind = "changed_contents";
      problem.message =
          fmt::format("{} was written after the backup, so its {} bytes may be newer than its inode", name,
                      map.base_size);
    }
    const std::scoped_lock lock{report_mutex};
    ++report.checked_file_count;
    if (!problem.kind.empty()) report.problems.push_back(std::move(problem));
    return {};
  };
  Cut cut{session};
  OrError<> result = co_await cut.run_with_cut([&]() -> Task<OrError<>> {
    std::optional<Lineage> lineage;
    OrError<> checked =
        co_await cut.read_rows(RowKind::collection, [&](ShardId /*shard*/, const KeyValue& row) {
          if (row.key == make_key(CollectionRowKind::lineage)) lineage = decode<Lineage>(row.value);
        });
    // Only a backup from before the migration can be older than a base.
    if (checked &&
        (is_new_epoch || (lineage && !lineage->empty() && lineage->back().backup == migration_backup))) {
      checked = co_await cut.read_rows(RowKind::identity, [&](ShardId /*shard*/, const KeyValue& row) {
        if (row.key == make_backup_time_key()) backup_time_ns = decode<std::int64_t>(row.value);
      });
    }
    if (checked) checked = co_await visit_files(cut, check_file);
    co_return checked;
  });
  if (result && !report.problems.empty()) result = co_await confirm_problems(session, report.problems);
  co_return transform_value(result, [&] { return std::move(report); });
}

}  // namespace fieldlock::cli
