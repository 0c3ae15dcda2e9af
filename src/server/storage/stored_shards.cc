#include "server/storage/stored_shards.h"

#include <algorithm>
#include <utility>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "server/storage/change_coalescer.h"
#include "server/storage/format_version.h"
#include "server/storage/storage_exception.h"
#include "server/storage/store_keys.h"

namespace fieldlock {
namespace {

template <class Value>
Value decode_metadata(const RocksDatabase& database, std::string_view bytes) {
  const std::optional<Value> value = decode<Value>(bytes);
  if (!value) database.check_status(rocksdb::Status::Corruption("a metadata value is malformed"));
  return value.value_or(Value{});
}

/// Returns 0 for a new database.
std::uint64_t read_format_version(const RocksDatabase& database) {
  const std::optional<std::string> stored = database.get(format_version_key);
  if (!stored) {
    database.scan({}, format_version_key, [&](std::string_view /*key*/, std::string_view /*value*/) {
      database.check_status(rocksdb::Status::Corruption("the format version is missing"));
      return false;
    });
    return 0;
  }
  const auto version = decode_metadata<std::uint64_t>(database, *stored);
  if (const auto error = find_format_version_error(version, store_format_version))
    throw StorageException{{.kind = OpenError::Kind::incompatible, .message = "the store has " + *error}};
  return version;
}

/// Precedes every other write, so that an older build never reads a row that it cannot decode.
void upgrade_format_version(RocksDatabase& database) {
  if (read_format_version(database) == store_format_version) return;
  StagedTables tables{database};
  tables.put(format_version_key, encode(store_format_version));
  tables.commit();
}

}  // namespace

RecoveredStore recover_shards(RocksDatabase& database) {
  upgrade_format_version(database);
  RecoveredStore recovered;
  database.scan(position_key_prefix, format_version_key, [&](std::string_view key, std::string_view value) {
    unsigned shard_number = 0;
    for (const char byte : key.substr(position_key_prefix.size())) {
      shard_number = (shard_number << 8U) | static_cast<unsigned char>(byte);
    }
    recovered.emplace(static_cast<ShardId>(shard_number), decode_metadata<AppliedPosition>(database, value));
    return true;
  });
  return recovered;
}

AppliedPosition read_position(const RocksDatabase& database, ShardId shard,
                              const rocksdb::ReadOptions& options) {
  const std::optional<std::string> stored = database.get(make_position_key(shard), options);
  return stored ? decode_metadata<AppliedPosition>(database, *stored) : AppliedPosition{};
}

void stage_position(StagedTables& tables, ShardId shard, const AppliedPosition& position) {
  tables.put(make_position_key(shard), encode(position));
}

void apply_checkpoints(RocksDatabase& database, std::span<ShardCheckpoint> checkpoints,
                       absl::FunctionRef<void(ShardId shard, std::string_view key)> on_put) {
  std::ranges::sort(checkpoints, {}, &ShardCheckpoint::shard);
  StagedTables tables{database};
  for (const ShardCheckpoint& checkpoint : checkpoints) {
    const bool is_well_formed = for_each_net_change(checkpoint.payloads, [&](const Change& change) {
      if (change.kind != ChangeKind::erase) on_put(checkpoint.shard, change.key);
      tables.add_change(checkpoint.shard, change);
    });
    check(is_well_formed, "a committed change batch is well-formed");
  }
  for (const ShardCheckpoint& checkpoint : checkpoints)
    stage_position(tables, checkpoint.shard, checkpoint.position);
  database.wait_for_compaction();
  tables.commit();
}

bool erase_shard(RocksDatabase& database, ShardId shard) {
  // A shard without a position has no keys, and a range tombstone slows reads until it is compacted.
  if (!database.get(make_position_key(shard))) return false;
  StagedTables tables{database};
  tables.erase_range(make_data_key(shard), make_shard_end_key(shard));
  tables.erase(make_position_key(shard));
  tables.commit();
  return true;
}

}  // namespace fieldlock
