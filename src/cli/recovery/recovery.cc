#include "cli/recovery/recovery.h"

#include <algorithm>

#include "cli/recovery/tree_repair.h"
#include "common/net/random_seed.h"
#include "contents/markers/markers.h"
#include "contents/store/backends/store_backend.h"
#include "server/namespace/collection_rows.h"
#include "server/namespace/state/row_batch.h"
#include "server/storage/store_keys.h"

namespace fieldlock {
namespace {

void require_success(const OrError<>& result) {
  if (!result) throw std::runtime_error{result.error()};
}

/// Adds the pin that a backup would have had at its cut. Nothing deletes objects while no server runs.
void add_pins(const SurvivingCopies& copies, const BackupDescription& backup, ShardTables& tables) {
  const std::string clock_key = make_key(CollectionRowKind::pin_clock);
  for (const ShardId shard : copies.list_shards()) {
    scan_rows(copies.get_rows(shard), RowKind::collection,
              [&](std::string_view key, std::string_view value) { tables.put_bytes(shard, key, value); });
    const std::uint64_t clock = copies.read_row<std::uint64_t>(shard, clock_key).value_or(0) + 1;
    tables.put_row(shard, clock_key, clock);
    tables.put_row(shard, make_pin_key(backup.id), Pin{.backup = backup, .begin = clock});
  }
}

void write_blocks(BackupWriter& writer, ShardId shard, RowKind kind, const PairSource& rows) {
  RowBlockBuilder builder;
  const auto write_block = [&] {
    RowBlock block = std::exchange(builder, {}).compress_rows();
    if (block.row_count != 0) require_success(writer.write_block({shard, kind, std::move(block)}));
  };
  scan_rows(rows, kind, [&](std::string_view key, std::string_view value) {
    builder.add_row(key, value);
    if (builder.is_full()) write_block();
  });
  write_block();
}

/// Registers `backup` as BackupRegistry::begin_backup does.
void write_markers(const SurvivingCopies& copies, const BackupDescription& backup) {
  std::vector<std::string> names;
  for (const InheritedEpoch& inherited :
       copies.read_row<Lineage>(get_home_shard(root_inode), make_key(CollectionRowKind::lineage))
           .value_or(Lineage{})) {
    if (!inherited.is_adopted && inherited.backup != BackupId{})
      names.push_back(make_dependent_marker_name(inherited.backup, name_dependent(backup.id)));
  }
  names.push_back(make_backup_marker_name(backup.epoch, backup.id));
  const auto store = open_store_backend(copies.get_store_config().value());
  for (const std::string& name : names) {
    const auto written = store->run_request(PutRequest{name, {share_bytes(format_id(backup.id))}});
    if (!written && written.error().kind != StoreErrorKind::already_exists)
      throw std::runtime_error{written.error().message};
  }
}

RecoveryReport write_recovered_backup(const RecoveryOptions& options, std::ostream& output) {
  const SurvivingCopies copies{options.server_directories};
  const auto identity = copies.read_row<NamespaceIdentity>(get_home_shard(root_inode), make_identity_key());
  if (!identity)
    throw std::runtime_error{"no server has a copy of the root's shard; restore a backup instead"};
  const BackupDescription backup{BackupId{read_random_seed()}, identity->epoch, read_wall_time_ns(),
                                 copies.get_cluster_map().shard_count};
  RecoveryReport report{.has_store = copies.get_store_config().has_value()};
  ScratchDatabase scratch{options.scratch_directory};
  ShardTables tables{scratch};
  const TreeRepairResult repaired =
      repair_tree(copies, scratch, tables,
                  {.orphan_directory_name = "lost+found." + format_id(backup.id),
                   .time_ns = backup.time_ns,
                   .on_repair =
                       [&](const Repair& repair) {
                         ++report.repair_count;
                         options.on_repair(repair);
                       },
                   .on_progress = options.on_progress});
  report.latest_change_time_ns = repaired.latest_change_time_ns;
  if (report.has_store) add_pins(copies, backup, tables);

  BackupWriter writer{output};
  require_success(writer.write_header({.row_format_version = store_format_version,
                                       .backup_id = std::to_underlying(backup.id),
                                       .time_ns = backup.time_ns,
                                       .shard_count = backup.shard_count,
                                       .name_hash_seed = copies.get_cluster_map().name_hash_seed,
                                       .allocator_end = repaired.allocator_end}));
  for (const ShardId shard : copies.list_shards()) {
    const CopyStatus status = copies.get_status(shard);
    if (status == CopyStatus::uncertain) report.uncertain_shards.push_back(std::to_underlying(shard));
    if (status == CopyStatus::lost) report.lost_shards.push_back(std::to_underlying(shard));
    const PrefixedRows rewritten_rows = tables.get_rows(shard);
    for (const RowKind kind : backup_row_kinds) {
      const bool is_rewritten =
          kind == RowKind::collection || std::ranges::count(repaired_row_kinds, kind) != 0;
      write_blocks(writer, shard, kind, is_rewritten ? rewritten_rows : copies.get_rows(shard));
    }
  }
  const OrError<BackupSummary> summary = writer.write_trailer();
  if (!summary) throw std::runtime_error{summary.error()};
  report.backup = *summary;
  if (report.has_store) write_markers(copies, backup);
  return report;
}

}  // namespace

OrError<RecoveryReport> recover_tree(const RecoveryOptions& options, std::ostream& output) {
  try {
    return write_recovered_backup(options, output);
  } catch (const std::runtime_error& error) {
    return std::unexpected(error.what());
  }
}

}  // namespace fieldlock
