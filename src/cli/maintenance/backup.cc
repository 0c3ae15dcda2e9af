#include "cli/maintenance/backup.h"

#include "cli/maintenance/backup_registry.h"
#include "cli/maintenance/backup_verifier.h"
#include "cli/maintenance/cut.h"
#include "server/storage/store_keys.h"

namespace fieldlock {
namespace {

Task<OrError<>> write_header(Cut& cut, BackupWriter& writer, std::int64_t start_time_ns) {
  const MaintenanceSession& session = cut.get_session();
  BackupHeader header{.row_format_version = store_format_version,
                      .backup_id = std::to_underlying(cut.get_id()),
                      .time_ns = start_time_ns,
                      .shard_count = session.get_cluster_map().shard_count,
                      .name_hash_seed = session.get_cluster_map().name_hash_seed,
                      .allocator_end = std::to_underlying(root_inode) + 1};
  const OrError<> result = co_await cut.read_rows(RowKind::allocator, [&](ShardId, const KeyValue& row) {
    header.allocator_end = std::max(header.allocator_end, decode<std::uint64_t>(row.value).value_or(0));
  });
  co_return result ? writer.write_header(header) : result;
}

Task<OrError<>> write_blocks(Cut& cut, BackupWriter& writer) {
  MaintenanceSession& session = cut.get_session();
  // An entry has a name and an inode, which two replicas read.
  session.limit_row_rate(2 * std::clamp<std::size_t>(cut.get_replicas(ShardId{}).size(), 1, 2));
  BackupVerifier verifier{cut};
  // Each kind of each shard has two tasks: its copy and its reference.
  const auto run_task = [&](std::size_t index) {
    const auto shard = static_cast<ShardId>(index / 2 / backup_row_kinds.size());
    const RowKind kind = backup_row_kinds.at(index / 2 % backup_row_kinds.size());
    if (index % 2 == 1) return verifier.read_reference(shard, kind);
    return cut.read_pages(shard, RowsQuery{RowRange::for_kind(kind)}, [&, shard, kind](auto& page) {
      if (kind == RowKind::entry) session.add_progress(page.block.row_count);
      const OrError<> added = verifier.add_copied_page(shard, kind, page);
      return added ? writer.write_block({shard, kind, std::move(page.block)}) : added;
    });
  };
  const OrError<> copied = co_await session.run_tasks(2 * cut.get_shard_count() * backup_row_kinds.size(),
                                                      session.get_concurrency(), run_task);
  co_return copied ? verifier.check_completeness() : copied;
}

/// `registry` is null without a content store.
Task<OrError<BackupSummary>> write_cut(Cut& cut, BackupRegistry* registry, std::ostream& output) {
  // Each write that follows the cut must be later than this time.
  const std::int64_t start_time_ns = cut.get_session().get_scheduler().get_wall_time_ns();
  const BackupId id{std::to_underlying(cut.get_id())};
  BackupWriter writer{output};
  OrError<> result;
  if (registry != nullptr) result = co_await registry->begin_backup(id, start_time_ns);
  if (result) {
    result = co_await cut.run_with_cut([&]() -> Task<OrError<>> {
      OrError<> copied = co_await cut.resolve_transactions();
      if (copied) copied = co_await write_header(cut, writer, start_time_ns);
      if (copied) copied = co_await write_blocks(cut, writer);
      co_return copied;
    });
  }
  // Until here the pin is incomplete, so that the status lists a backup that is interrupted.
  if (result && registry != nullptr) result = co_await registry->end_backup(id);
  if (!result) co_return std::unexpected(result.error());
  co_return writer.write_trailer();
}

}  // namespace

Task<OrError<BackupReport>> back_up_cluster(MaintenanceSession& session, std::ostream& output) {
  const OrError<bool> has_store = co_await session.query_store_presence();
  if (!has_store) co_return std::unexpected(has_store.error());
  BackupRegistry registry{session};
  if (*has_store) {
    if (const OrError<> owned = co_await registry.require_ownership(); !owned)
      co_return std::unexpected(owned.error());
  }
  Cut cut{session};
  const OrError<BackupSummary> summary = co_await write_cut(cut, *has_store ? &registry : nullptr, output);
  if (summary) co_return BackupReport{*summary, cut.get_longest_pause(), *has_store};
  const BackupId id{std::to_underlying(cut.get_id())};
  if (*has_store && !co_await registry.release_backup(id, registry.get_status().epoch))
    co_return make_failure("{}; to free its pins, run: fieldlock backups release {}", summary.error(),
                           format_id(id));
  co_return std::unexpected(summary.error());
}

}  // namespace fieldlock
