#include "server/storage/store_salvage.h"

#include <fmt/core.h>

#include <tuple>

#include "server/storage/posix_file.h"
#include "server/storage/received_segments.h"
#include "server/storage/rocks_store.h"
#include "server/storage/rocks_tuning.h"
#include "server/storage/segment_cursor.h"
#include "server/storage/storage_exception.h"
#include "server/storage/store_repair.h"
#include "server/storage/stored_shards.h"

namespace fieldlock {
namespace {

constexpr std::size_t cache_byte_count = std::size_t{64} << 20U;
constexpr std::size_t chunk_byte_count = std::size_t{1} << 20U;

/// A write would wait for space that nothing frees during a start.
void require_resource(std::string_view unit, std::uint64_t required_count, std::uint64_t available_count) {
  if (available_count >= required_count) return;
  throw StorageException{{.kind = OpenError::Kind::damaged,
                          .message = fmt::format("a copy of the store needs {} {}, but {} are available",
                                                 required_count, unit, available_count)}};
}

/// The margins are for the store's other files, and for the rebuild that follows.
void require_space_for_copy(const RocksDatabase& source, std::size_t shard_count) {
  constexpr std::uint64_t min_margin_bytes = std::uint64_t{32} << 20U;
  constexpr std::uint64_t margin_inode_count = 32;
  // A table and its checksums. On tmpfs, the hard links of their ingestion count too.
  constexpr std::uint64_t inodes_per_table = 4;
  const std::uint64_t live_bytes = source.get_live_bytes();
  require_resource("bytes", live_bytes + (live_bytes / 8) + min_margin_bytes,
                   read_disk_space(source.get_directory()).available);
  // The smallest segments of plan_snapshot.
  const std::uint64_t table_count =
      shard_count + (live_bytes / (RocksStoreOptions{}.max_snapshot_segment_bytes / 8));
  require_resource("inodes", (inodes_per_table * table_count) + margin_inode_count,
                   read_available_inode_count(source.get_directory()));
}

/// Copies `shard` as a snapshot does, with the same checks. Returns the staged tables of `destination`.
std::vector<std::string> copy_shard(RocksDatabase& source, RocksDatabase& destination, ShardId shard) {
  const auto plan = std::make_shared<SnapshotPlan>(
      plan_snapshot(source, shard, RocksStoreOptions{}.max_snapshot_segment_bytes));
  ReceivedSegments segments{destination, shard, 0};
  for (std::size_t index = 0; index < plan->get_segment_count(); ++index) {
    for (SegmentCursor cursor{plan, index}; !cursor.is_finished();)
      segments.write_chunk(*cursor.read_chunk(chunk_byte_count));
  }
  return segments.move_to_staging();
}

}  // namespace

bool is_damage_recorded(const std::filesystem::path& directory) {
  std::error_code ignored;
  return std::filesystem::exists(directory / damage_marker_name, ignored);
}

std::expected<std::set<ShardId>, OpenError> salvage_store(const std::filesystem::path& source,
                                                          const std::filesystem::path& destination) {
  return catch_open_error([&] {
    RocksDatabase damaged{source, make_rocks_options(cache_byte_count, 0), RocksDatabase::Mode::salvage};
    const RecoveredStore positions = read_positions(damaged);
    require_space_for_copy(damaged, positions.size());
    rocksdb::Options options = make_rocks_options(cache_byte_count, 0);
    options.disable_auto_compactions = true;
    RocksDatabase copy{destination, options};
    std::ignore = recover_shards(copy);
    delete_abandoned_segments(copy);
    StagedTables tables{copy};
    std::set<ShardId> lost_shards = read_incomplete_shards(source);
    for (const auto& [shard, position] : positions) {
      if (lost_shards.contains(shard)) continue;
      const auto paths = catch_open_error([&] { return copy_shard(damaged, copy, shard); });
      if (paths) {
        tables.adopt_files(*paths);
        stage_position(tables, shard, position);
      } else if (paths.error().kind == OpenError::Kind::damaged) {
        lost_shards.insert(shard);
      } else {
        throw StorageException{paths.error()};
      }
    }
    tables.commit();
    return lost_shards;
  });
}

}  // namespace fieldlock
