#include "server/storage/store_repair.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <cstdio>
#include <functional>
#include <string>
#include <system_error>
#include <vector>

#include "server/storage/nonblocking_file_system.h"
#include "server/storage/rocks_database.h"
#include "server/storage/rocks_tuning.h"
#include "server/storage/storage_exception.h"
#include "server/storage/store_keys.h"
#include "server/storage/table_file.h"
#include "server/storage/table_repair.h"

namespace fieldlock {
namespace {

namespace fs = std::filesystem;

/// Followed by a shard number, it names an empty file, which needs no block and cannot be corrupt.
constexpr std::string_view incomplete_prefix = "INCOMPLETE-";

/// Exists while a store with a damage marker is being repaired.
constexpr const char* repairing_marker_name = "REPAIRING";

void sync_directory(const fs::path& directory) { PosixFile{directory, O_RDONLY | O_DIRECTORY}.sync_all(); }

/// Returns what follows `prefix` in the names that start with it, in descending order.
std::set<std::string, std::greater<>> list_name_suffixes(const fs::path& directory, std::string_view prefix) {
  std::set<std::string, std::greater<>> suffixes;
  for (const fs::directory_entry& entry : fs::directory_iterator{directory}) {
    const std::string name = entry.path().filename();
    if (name.starts_with(prefix)) suffixes.insert(name.substr(prefix.size()));
  }
  return suffixes;
}

fs::path make_incomplete_path(const fs::path& directory, ShardId shard) {
  return directory / fmt::format("{}{}", incomplete_prefix, std::to_underlying(shard));
}

[[noreturn]] void throw_damage(std::string message) {
  throw StorageException{{.kind = OpenError::Kind::damaged, .message = std::move(message)}};
}

/// Returns whether it found damage.
bool repair_tables(const fs::path& directory, bool may_lose_shards) try {
  bool has_found_damage = false;
  fs::path unrepaired_path;
  for (const fs::path& path : std::vector<fs::path>{fs::directory_iterator{directory}, {}}) {
    if (!is_table_path(path)) continue;
    TableRepair repair{path};
    if (!repair.is_repairable() || (!may_lose_shards && !repair.get_lost_shards().empty())) {
      unrepaired_path = path;
      continue;
    }
    if (!repair.has_found_damage()) continue;
    has_found_damage = true;
    if (!repair.get_lost_shards().empty()) {
      // After a crash, the store must not open before the caller has recorded the lost shards.
      std::ignore = PosixFile{directory / damage_marker_name, O_WRONLY | O_CREAT};
      sync_directory(directory);
    }
    for (const ShardId shard : repair.get_lost_shards())
      std::ignore = PosixFile{make_incomplete_path(directory, shard), O_WRONLY | O_CREAT};
    sync_directory(directory);
    repair.clear_corrupt_blocks();
  }
  if (!unrepaired_path.empty()) throw_damage(fmt::format("cannot repair {}", unrepaired_path.string()));
  for (const std::string& suffix : list_name_suffixes(directory, rewriting_marker_prefix))
    fs::remove(directory / fmt::format("{}{}", rewriting_marker_prefix, suffix));
  return has_found_damage;
} catch (const std::system_error& error) {
  // A bad sector may refuse writes too.
  if (error.code() == std::errc::io_error) throw_damage(error.what());
  throw;
}

RocksDatabase open_for_salvage(const fs::path& directory) {
  constexpr std::size_t cache_byte_count = std::size_t{8} << 20U;
  return {directory, make_rocks_options(cache_byte_count), RocksDatabase::Mode::salvage};
}

/// The rows of erased shards keep their space until a compaction, which may not fit.
void require_space_for_rebuild(const fs::path& directory, const std::set<ShardId>& lost_shards) {
  const RocksDatabase database = open_for_salvage(directory);
  std::uint64_t lost_bytes = 0;
  for (const ShardId shard : lost_shards)
    lost_bytes += database.estimate_stored_bytes(make_data_key(shard), make_shard_end_key(shard));
  const std::uint64_t required_bytes = lost_bytes + (lost_bytes / 8) + compaction_min_available_bytes;
  const std::uint64_t available_bytes = read_disk_space(directory).available;
  if (available_bytes < required_bytes) {
    throw_damage(fmt::format("replacing the lost shards needs {} bytes, but {} are available", required_bytes,
                             available_bytes));
  }
}

bool is_manifest_usable(const fs::path& directory) {
  const auto opened = catch_open_error([&] {
    if (!fs::exists(directory / "CURRENT")) throw_damage("the file CURRENT is missing");
    const RocksDatabase database = open_for_salvage(directory);
  });
  if (!opened && opened.error().kind != OpenError::Kind::damaged) throw StorageException{opened.error()};
  return opened.has_value();
}

/// Tries each manifest that has a copy, and then that copy. A crash can leave those of two runs.
void restore_manifest(const fs::path& directory) {
  for (const std::string& name : list_name_suffixes(directory, manifest_copy_prefix)) {
    fs::remove(directory / "CURRENT");
    const PosixFile current{directory / "CURRENT", O_WRONLY | O_CREAT, PosixFile::FullDiskPolicy::fail};
    current.write_at(0, name + '\n');
    current.sync_data();
    if (is_manifest_usable(directory)) return;
    const fs::path copy_path = make_manifest_copy_path(directory / name);
    // The exchange keeps both files, in case the damage is elsewhere.
    if (::renameat2(AT_FDCWD, copy_path.c_str(), AT_FDCWD, (directory / name).c_str(), RENAME_EXCHANGE) != 0)
      fs::rename(copy_path, directory / name);
    if (is_manifest_usable(directory)) return;
  }
  throw_damage("no manifest is usable");
}

}  // namespace

std::expected<std::set<ShardId>, OpenError> repair_store(const fs::path& directory, bool may_lose_shards) {
  return catch_open_error([&] {
    // An interrupted repair may have removed the damage already.
    const bool was_interrupted = fs::exists(directory / repairing_marker_name);
    if (fs::exists(directory / damage_marker_name)) {
      std::ignore = PosixFile{directory / repairing_marker_name, O_WRONLY | O_CREAT};
      sync_directory(directory);
    }
    const bool has_repaired_tables = repair_tables(directory, may_lose_shards);
    std::set<ShardId> lost_shards = read_incomplete_shards(directory);
    if (!is_manifest_usable(directory)) {
      restore_manifest(directory);
    } else if (!has_repaired_tables && lost_shards.empty() && !was_interrupted) {
      fs::remove(directory / repairing_marker_name);
      throw_damage("every table matches its checksums");
    }
    if (!lost_shards.empty()) require_space_for_rebuild(directory, lost_shards);
    return lost_shards;
  });
}

std::expected<void, OpenError> finish_store_repair(const fs::path& directory) {
  return catch_open_error([&] {
    fs::remove(directory / damage_marker_name);
    fs::remove(directory / repairing_marker_name);
    sync_directory(directory);
  });
}

std::expected<void, OpenError> accept_store_without_checksums(const fs::path& directory) {
  return catch_open_error([&] {
    const auto is_checksum_file = [](const fs::directory_entry& entry) {
      return entry.path().extension() == checksum_file_extension;
    };
    if (!fs::exists(directory) || std::ranges::any_of(fs::directory_iterator{directory}, is_checksum_file))
      return;
    std::ignore = PosixFile{directory / acceptance_marker_name, O_WRONLY | O_CREAT};
    sync_directory(directory);
  });
}

std::set<ShardId> read_incomplete_shards(const fs::path& directory) {
  std::set<ShardId> shards;
  for (const std::string& number : list_name_suffixes(directory, incomplete_prefix))
    shards.insert(static_cast<ShardId>(std::strtoul(number.c_str(), nullptr, 10)));
  return shards;
}

void clear_incomplete_shards(const fs::path& directory) {
  const std::set<ShardId> shards = read_incomplete_shards(directory);
  for (const ShardId shard : shards) fs::remove(make_incomplete_path(directory, shard));
  if (!shards.empty()) sync_directory(directory);
}

}  // namespace fieldlock
