#include "cli/maintenance/restore.h"

#include <algorithm>
#include <deque>

#include "cli/maintenance/backup_registry.h"
#include "cli/maintenance/first_counter.h"
#include "cli/maintenance/restore_target.h"
#include "server/namespace/collection_rows.h"

namespace fieldlock {
namespace {

/// Bounds the client's memory, and what it queues for one server.
constexpr std::size_t max_blocks_in_flight = 24;

using BlockLocation = BackupReader::BlockLocation;

/// Reads the parts of one shard of a backup, in the order of their directories.
class PartCursor {
 public:
  void add_block(const BlockLocation& block) { blocks_.push_back(block); }

  /// Skips the parts of removed directories. A missing part reads as empty.
  OrError<PartRow> read_part(BackupReader& backup, InodeId directory) {
    const std::string key = make_key(RowKind::part, directory);
    while (!blocks_.empty() && (rows_.empty() || rows_.back().key < key)) {
      OrError<std::vector<KeyValue>> rows = backup.read_rows(blocks_.front());
      if (!rows) return std::unexpected(rows.error());
      rows_ = std::move(*rows);
      blocks_.pop_front();
    }
    const auto row = std::ranges::lower_bound(rows_, key, {}, &KeyValue::key);
    if (row == rows_.end() || row->key != key) return PartRow{};
    std::optional<PartRow> part = decode<PartRow>(row->value);
    if (!part) return make_failure("a part of directory {} is malformed", std::to_underlying(directory));
    return std::move(*part);
  }

 private:
  std::deque<BlockLocation> blocks_;
  std::vector<KeyValue> rows_;
};

class Restorer {
 public:
  /// `lineage` is that of the restored cluster.
  Restorer(MaintenanceSession& session, BackupReader& backup, const NamespaceIdentity& identity,
           Lineage lineage, bool has_store)
      : session_(session),
        backup_(backup),
        identity_(identity),
        lineage_(std::move(lineage)),
        has_store_(has_store),
        target_(session, backup.get_summary().header.backup_id),
        translator_(session.get_cluster_map(), BackupId{backup.get_summary().header.backup_id}) {}

  Task<OrError<>> run_restore() {
    BackupRegistry registry{session_};
    RestoreTarget::Admission admit;
    if (has_store_) {
      admit = [&](NamespaceEpoch epoch) {
        return registry.register_restore(identity_.epoch = epoch, lineage_);
      };
    }
    OrError<> result = co_await target_.begin_restore(std::move(admit));
    if (!result) co_return result;
    if (!target_.is_loaded()) result = co_await load_tree();
    if (result) result = co_await target_.finish_restore();
    if (!result) result.error() += "; repeat the command to continue the restore";
    co_return result;
  }

 private:
  Task<OrError<>> load_tree() {
    OrError<> result = co_await load_blocks(backup_.find_blocks({RowKind::layout}));
    if (result) {
      result = co_await load_blocks(
          backup_.find_blocks({RowKind::entry, RowKind::inode, RowKind::link, RowKind::xattrs, RowKind::chunk,
                               RowKind::object, RowKind::pending_work, RowKind::collection, RowKind::usage}));
    }
    if (result) {
      for (const BlockLocation& block : backup_.find_blocks({RowKind::part}))
        part_cursors_[block.shard].add_block(block);
      // In the order of the inode numbers, which is that of every shard's parts.
      std::vector<BlockLocation> blocks = backup_.find_blocks({RowKind::directory});
      std::ranges::sort(blocks, {},
                        [](const BlockLocation& block) { return std::pair{block.shard, block.offset}; });
      result = co_await load_blocks(std::move(blocks));
    }
    ShardRows rows = make_allocators();
    translator_.add_usage_rows(rows);
    rows.add_row(get_home_shard(root_inode), make_identity_key(), identity_);
    rows.add_row(get_home_shard(root_inode), make_backup_time_key(), backup_.get_summary().header.time_ns);
    if (!lineage_.empty())
      rows.add_row(get_home_shard(root_inode), make_key(CollectionRowKind::lineage), lineage_);
    if (result) result = co_await target_.load_rows(std::move(rows));
    co_return result;
  }

  /// Translates the blocks in order, while earlier ones commit.
  Task<OrError<>> load_blocks(std::vector<BlockLocation> blocks) {
    co_return co_await session_.run_tasks(blocks.size(), max_blocks_in_flight,
                                          [&](std::size_t index) { return load_block(blocks[index]); });
  }

  Task<OrError<>> load_block(BlockLocation block) {
    ShardRows output;
    const OrError<std::size_t> row_count = translate_block(block, output);
    if (!row_count) co_return std::unexpected(row_count.error());
    const OrError<> result = co_await target_.load_rows(std::move(output));
    if (result && block.kind == RowKind::entry) session_.add_progress(*row_count);
    co_return result;
  }

  OrError<std::size_t> translate_block(const BlockLocation& block, ShardRows& output) {
    const OrError<std::vector<KeyValue>> rows = backup_.read_rows(block);
    if (!rows) return std::unexpected(rows.error());
    for (const KeyValue& row : *rows) {
      if (block.kind == RowKind::directory) {
        if (OrError<> result = translate_directory(row, output); !result)
          return std::unexpected(result.error());
      } else if (!translator_.translate_row(block.shard, row, output)) {
        return make_failure("the block at byte {} holds a malformed row", block.offset);
      }
    }
    return rows->size();
  }

  OrError<> translate_directory(const KeyValue& row, ShardRows& output) {
    const InodeId directory = parse_inode_key(row.key);
    std::optional<DirectoryRow> directory_row = decode<DirectoryRow>(row.value);
    if (!directory_row) return make_failure("directory {} is malformed", std::to_underlying(directory));
    std::vector<PartRow> parts;
    for (const DirectoryRow::Contributor& contributor : directory_row->contributors) {
      OrError<PartRow> part = part_cursors_[contributor.shard].read_part(backup_, directory);
      if (!part) return std::unexpected(part.error());
      parts.push_back(std::move(*part));
    }
    translator_.translate_directory(directory, std::move(*directory_row), parts, output);
    return {};
  }

  /// Every shard continues above all numbers, also those of shards that this cluster lacks.
  [[nodiscard]] ShardRows make_allocators() const {
    const std::uint64_t first_counter =
        select_first_counter(backup_.get_summary().header.allocator_end, session_.draw_id());
    ShardRows rows;
    for (std::uint32_t shard = 0; shard < session_.get_cluster_map().shard_count; ++shard)
      rows.add_row(static_cast<ShardId>(shard), make_key(RowKind::allocator), first_counter);
    rows.add_row(get_home_shard(root_inode), make_first_counter_key(), first_counter);
    return rows;
  }

  MaintenanceSession& session_;
  BackupReader& backup_;
  NamespaceIdentity identity_;
  Lineage lineage_;
  bool has_store_;
  RestoreTarget target_;
  RowTranslator translator_;
  std::map<ShardId, PartCursor> part_cursors_;
};

/// Returns the backup's identity with a new epoch. A backup of version 0.1 has none.
OrError<NamespaceIdentity> make_restored_identity(MaintenanceSession& session, BackupReader& backup) {
  std::optional identity = NamespaceIdentity{
      .namespace_id = NamespaceId{backup.get_summary().header.backup_id}, .is_upgraded = true};
  for (const BlockLocation& block : backup.find_blocks({RowKind::identity})) {
    const OrError<std::vector<KeyValue>> rows = backup.read_rows(block);
    if (!rows) return std::unexpected(rows.error());
    if (!rows->empty() && rows->front().key == make_identity_key())
      identity = decode<NamespaceIdentity>(rows->front().value);
  }
  if (!identity) return make_failure("the identity of the backup's namespace is malformed");
  identity->epoch = NamespaceEpoch{session.draw_id()};
  identity->is_restored = true;
  return *identity;
}

/// Returns the epochs whose objects a restored cluster inherits. It is empty if the backup has no pin.
OrError<Lineage> make_restored_lineage(BackupReader& backup) {
  const BackupId id{backup.get_summary().header.backup_id};
  std::optional lineage = Lineage{};
  std::optional<Pin> pin;
  for (const BlockLocation& block : backup.find_blocks({RowKind::collection})) {
    const OrError<std::vector<KeyValue>> rows = backup.read_rows(block);
    if (!rows) return std::unexpected(rows.error());
    for (const auto& [key, value] : *rows) {
      if (key == make_key(CollectionRowKind::lineage)) lineage = decode<Lineage>(value);
      if (key == make_pin_key(id)) pin = decode<Pin>(value);
    }
  }
  if (!lineage) return make_failure("the lineage of the backup's cluster is malformed");
  if (!pin) return Lineage{};
  // The source's own pin keeps the objects that it has adopted.
  for (InheritedEpoch& inherited : *lineage) {
    if (std::exchange(inherited.is_adopted, false)) inherited.backup = {};
  }
  lineage->push_back({pin->backup.epoch, id});
  return *lineage;
}

/// For a backup whose contents are in a data directory, which must be the cluster's frozen store.
Task<OrError<Lineage>> find_base_lineage(MaintenanceSession& session, const BackupReader& backup,
                                         NamespaceIdentity identity) {
  RemoteStore store{session};
  const StoreResult<std::optional<BaseOwner>> owner = co_await find_base_owner(store);
  if (!owner) co_return std::unexpected(owner.error().message);
  // A backup of version 0.1 does not name its namespace.
  if (*owner &&
      ((*owner)->namespace_id == identity.namespace_id || backup.find_blocks({RowKind::identity}).empty()))
    co_return Lineage{{(*owner)->epoch, migration_backup}};
  co_return make_failure(
      "the backup's contents are in a data directory, and the cluster's store is not that directory, frozen; "
      "create the cluster without --store");
}

}  // namespace

Task<OrError<bool>> check_pinned_contents(MaintenanceSession& session, BackupReader& backup) {
  const OrError<bool> has_store = co_await session.query_store_presence();
  if (!has_store) co_return has_store;
  const OrError<Lineage> lineage = make_restored_lineage(backup);
  if (!lineage) co_return std::unexpected(lineage.error());
  if (lineage->empty()) co_return false;
  if (!*has_store)
    co_return make_failure("the backup's contents are in a content store, and this cluster has none");
  BackupRegistry registry{session};
  const OrError<std::string> refusal = co_await registry.find_restore_refusal(lineage->back());
  if (!refusal || !refusal->empty()) co_return std::unexpected(refusal ? *refusal : refusal.error());
  co_return true;
}

Task<OrError<RestoreReport>> restore_cluster(MaintenanceSession& session, BackupReader& backup,
                                             bool may_renumber_inodes) {
  const OrError<bool> has_store = co_await session.query_store_presence();
  if (!has_store) co_return std::unexpected(has_store.error());
  const BackupHeader& header = backup.get_summary().header;
  const ClusterMap& cluster_map = session.get_cluster_map();
  if (header.allocator_end >> inode_counter_bit_count != 0) {
    co_return make_failure("the backup's inode counter is {}; this version supports counters below 2^{}",
                           header.allocator_end, inode_counter_bit_count);
  }
  const OrError<NamespaceIdentity> identity = make_restored_identity(session, backup);
  if (!identity) co_return std::unexpected(identity.error());
  OrError<Lineage> lineage = make_restored_lineage(backup);
  const bool precedes_migration = lineage && lineage->empty() && identity->may_have_data_directory();
  if (precedes_migration && *has_store) lineage = co_await find_base_lineage(session, backup, *identity);
  if (!lineage) co_return std::unexpected(lineage.error());
  if (!lineage->empty() && !*has_store)
    co_return make_failure(
        "the backup's contents are in a content store; create the cluster with that --store");
  if (!lineage->empty() && cluster_map.shard_count < header.shard_count) {
    co_return make_failure(
        "the backup has {0} shards and the cluster {1}, but the names of objects contain their shards; "
        "create "
        "the cluster with --shards {0}",
        header.shard_count, cluster_map.shard_count);
  }
  const RestoreReport report{cluster_map.shard_count >= header.shard_count,
                             cluster_map.name_hash_seed == header.name_hash_seed, precedes_migration,
                             lineage->empty() ? std::nullopt : std::optional{lineage->back().epoch}};
  if (!report.has_same_inode_numbers && !may_renumber_inodes) {
    co_return make_failure(
        "the backup has {0} shards and the cluster {1}, so inode numbers would change; create the cluster "
        "with "
        "--shards {0}, or pass --renumber-inodes",
        header.shard_count, cluster_map.shard_count);
  }
  Restorer restorer{session, backup, *identity, *lineage, *has_store};
  const OrError<> result = co_await restorer.run_restore();
  if (!result) co_return std::unexpected(result.error());
  co_return report;
}

}  // namespace fieldlock
