#include "server/storage/stored_shards.h"

#include <algorithm>
#include <future>
#include <numeric>
#include <tuple>
#include <utility>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "server/storage/change_coalescer.h"
#include "server/storage/format_version.h"
#include "server/storage/storage_exception.h"
#include "server/storage/store_keys.h"
#include "server/storage/store_repair.h"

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

using Part = std::span<const ShardCheckpoint>;

std::size_t count_payload_bytes(const ShardCheckpoint& checkpoint) {
  std::size_t byte_count = 0;
  for (const SharedBytes& payload : checkpoint.payloads) byte_count += payload ? payload->size() : 0;
  return byte_count;
}

/// Returns at least one part. The parts have similar sizes, as far as whole shards allow.
std::vector<Part> divide_checkpoints(Part checkpoints, std::size_t part_bytes) {
  constexpr std::size_t max_part_count = 4;
  std::vector<std::size_t> byte_counts(checkpoints.size());
  std::ranges::transform(checkpoints, byte_counts.begin(), count_payload_bytes);
  const std::size_t total_bytes = std::reduce(byte_counts.begin(), byte_counts.end());
  const std::size_t part_count = std::min(total_bytes / part_bytes, max_part_count);
  std::vector<Part> parts;
  std::size_t begin = 0;
  std::size_t preceding_bytes = 0;
  for (std::size_t index = 0; index < checkpoints.size() && parts.size() + 1 < part_count; ++index) {
    const std::size_t middle_offset = preceding_bytes + (byte_counts[index] / 2);
    if (index > begin && middle_offset > total_bytes * (parts.size() + 1) / part_count) {
      parts.push_back(checkpoints.subspan(begin, index - begin));
      begin = index;
    }
    preceding_bytes += byte_counts[index];
  }
  parts.push_back(checkpoints.subspan(begin));
  return parts;
}

void stage_changes(StagedTables& tables, Part checkpoints, KeyVisitor on_put) {
  for (const ShardCheckpoint& checkpoint : checkpoints) {
    const bool is_well_formed = for_each_net_change(checkpoint.payloads, [&](const Change& change) {
      if (change.kind != ChangeKind::erase) on_put(checkpoint.shard, change.key);
      tables.add_change(checkpoint.shard, change);
    });
    check(is_well_formed, "a committed change batch is well-formed");
  }
}

}  // namespace

RecoveredStore recover_shards(RocksDatabase& database) {
  upgrade_format_version(database);
  for (const ShardId shard : read_incomplete_shards(database.get_directory())) erase_shard(database, shard);
  clear_incomplete_shards(database.get_directory());
  return read_positions(database);
}

RecoveredStore read_positions(const RocksDatabase& database) {
  std::ignore = read_format_version(database);
  RecoveredStore recovered;
  database.scan(position_key_prefix, format_version_key, [&](std::string_view key, std::string_view value) {
    recovered.emplace(get_key_shard(key.substr(position_key_prefix.size())),
                      decode_metadata<AppliedPosition>(database, value));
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

void apply_checkpoints(RocksDatabase& database, std::span<ShardCheckpoint> checkpoints, KeyVisitor on_put,
                       std::size_t part_bytes) {
  std::ranges::sort(checkpoints, {}, &ShardCheckpoint::shard);
  const std::vector<Part> parts = divide_checkpoints(checkpoints, part_bytes);
  std::vector<std::future<std::vector<std::string>>> part_files;
  for (const Part part : std::span{parts}.first(parts.size() - 1)) {
    part_files.push_back(std::async(std::launch::async, [&database, part, on_put] {
      StagedTables tables{database};
      stage_changes(tables, part, on_put);
      return tables.release_files();
    }));
  }
  StagedTables tables{database};
  stage_changes(tables, parts.back(), on_put);
  for (const ShardCheckpoint& checkpoint : checkpoints)
    stage_position(tables, checkpoint.shard, checkpoint.position);
  tables.finish_file();
  for (auto& files : part_files) tables.adopt_files(files.get());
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
