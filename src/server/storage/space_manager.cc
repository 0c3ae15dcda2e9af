#include "server/storage/space_manager.h"

#include <pthread.h>

#include <algorithm>
#include <condition_variable>
#include <exception>
#include <mutex>
#include <system_error>
#include <utility>

#include "common/base/check.h"
#include "common/base/thread_placement.h"
#include "server/storage/disk_reserve.h"
#include "server/storage/failure_handler.h"
#include "server/storage/nonblocking_file_system.h"

namespace fieldlock {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds poll_interval{100};
/// Below what a failing compaction leaves.
constexpr std::uint64_t full_disk_available_bytes = compaction_min_available_bytes / 2;

std::jthread start_polling_thread(const char* name, Action poll) {
  return std::jthread{[name, poll = std::move(poll)](const std::stop_token& stop_token) mutable {
    ::pthread_setname_np(::pthread_self(), name);
    place_thread(ThreadRole::worker);
    std::mutex mutex;
    std::unique_lock lock{mutex};
    std::condition_variable_any stopped;
    try {
      while (!stopped.wait_for(lock, stop_token, poll_interval, [&] { return stop_token.stop_requested(); }))
        poll();
    } catch (const std::exception& error) {
      abort_with_message(error.what());
    }
  }};
}

/// Includes obsolete tables and the output of running compactions.
std::uint64_t sum_table_bytes(const fs::path& directory) {
  std::uint64_t byte_count = 0;
  std::error_code listing_error;
  for (fs::directory_iterator entry{directory, listing_error}; entry != fs::directory_iterator{};
       entry.increment(listing_error)) {
    if (entry->path().extension() != ".sst" && entry->path().extension() != ".trash") continue;
    std::error_code error;
    const std::uint64_t size = entry->file_size(error);
    if (!error) byte_count += size;
  }
  return byte_count;
}

}  // namespace

SpaceManager::SpaceManager(RocksDatabase& database, const RecoveredStore& positions,
                           std::uint64_t margin_bytes, fs::path reserve_path)
    : database_(database), margin_bytes_(margin_bytes), reserve_path_(std::move(reserve_path)) {
  for (const auto& [shard, position] : positions) {
    if (position.index == 0) record_removed_shard(shard);
  }
  last_compaction_.live_bytes = database.get_live_bytes();
  measure_space();
  measure_thread_ = start_polling_thread("space-measure", [this] { measure_space(); });
  reclaim_thread_ = start_polling_thread("space-reclaim", [this] { reclaim_space(); });
}

void SpaceManager::measure_space() {
  const std::uint64_t live_bytes = database_.get_live_bytes();
  fs::space_info space = read_disk_space(database_.get_directory());
  // A quota can refuse a write although the file system has space.
  if (is_waiting_for_disk_space()) space.available = 0;
  const std::uint64_t available_inode_count = count_available_inodes(database_.get_directory());
  if (!reserve_path_.empty()) {
    adjust_disk_reserve(reserve_path_, space, live_bytes);
    refill_reserved_files(reserve_path_, space);
    adjust_inode_reserve(reserve_path_, available_inode_count);
  }
  const bool lacks_inodes = available_inode_count < reserved_inode_count;

  const std::uint64_t margin_bytes = std::min(margin_bytes_, space.capacity / 4);
  const std::uint64_t hysteresis_bytes = state_ == DiskState::normal ? 0 : margin_bytes / 8;
  // Deletes first enlarge the store by their tombstones.
  const std::uint64_t required_bytes = live_bytes + (live_bytes / 8) + margin_bytes + hysteresis_bytes;
  const std::uint64_t nearly_low_bytes = required_bytes + (required_bytes / 2);
  // The space that is available once running compactions have ended.
  std::uint64_t usable_bytes = space.available;
  if (usable_bytes < nearly_low_bytes)
    usable_bytes += std::max(sum_table_bytes(database_.get_directory()), live_bytes) - live_bytes;

  available_bytes_ = space.available;
  spare_bytes_ = lacks_inodes ? 0 : space.available - std::min(space.available, nearly_low_bytes);
  is_nearly_low_ = usable_bytes < nearly_low_bytes || lacks_inodes;
  has_room_to_compact_ = usable_bytes >= live_bytes + compaction_min_available_bytes;
  if (space.available < full_disk_available_bytes) {
    state_ = DiskState::full;
  } else if (usable_bytes + hysteresis_bytes + (margin_bytes / 2) < required_bytes) {
    state_ = DiskState::critical;
  } else {
    state_ = usable_bytes < required_bytes || lacks_inodes ? DiskState::low : DiskState::normal;
  }
}

bool SpaceManager::is_compaction_useful() const {
  if (state_ != DiskState::normal && replaced_shard_count_ > 0) return true;
  if (!is_nearly_low_ || Clock::now() < last_compaction_.pause_end) return false;
  // Overwritten values alone should not make the disk low.
  if (state_ == DiskState::normal)
    return database_.get_live_bytes() > last_compaction_.live_bytes + (last_compaction_.live_bytes / 4);
  if (has_room_to_compact_) return database_.get_oldest_visible_sequence() != last_compaction_.sequence;
  // After further deletes, the result may fit nevertheless.
  return state_ != DiskState::full &&
         database_.count_keys().tombstone_count > last_compaction_.tombstone_count;
}

// While deletes continue, a compaction would only compete with them, and soon be needed again.
bool SpaceManager::has_dense_tombstones() {
  constexpr std::chrono::seconds check_interval{12};  // Above the longest time between two checkpoints.
  constexpr std::uint64_t min_tombstone_count = 100'000;
  constexpr std::uint64_t density_divisor = 5;
  constexpr std::uint64_t growth_divisor = 16;
  if (!has_room_to_compact_ || Clock::now() < std::max(next_density_check_time_, last_compaction_.pause_end))
    return false;
  next_density_check_time_ = Clock::now() + check_interval;
  const auto [entry_count, tombstone_count] = database_.count_keys();
  const std::uint64_t earlier_count = std::exchange(checked_tombstone_count_, tombstone_count);
  // An open snapshot keeps tombstones through a compaction.
  return tombstone_count >= std::max(min_tombstone_count, entry_count / density_divisor) &&
         tombstone_count <= earlier_count + (earlier_count / growth_divisor) &&
         database_.get_oldest_visible_sequence() != last_compaction_.sequence;
}

void SpaceManager::reclaim_space() {
  // A full compaction that has failed may fit now.
  if (removed_shards_.delete_tables()) record_replaced_shard();
  // RocksDB would repeat a compaction that does not fit every second.
  database_.set_automatic_compaction(has_room_to_compact_);
  // Even an idle server writes checkpoints.
  if (!has_room_to_compact_ && state_ != DiskState::full) {
    const std::uint64_t available_bytes = available_bytes_;
    database_.merge_small_tables(std::max(
        available_bytes - std::min(available_bytes, compaction_min_available_bytes), small_table_bytes));
  }
  if (database_.is_shutting_down() || !(is_compaction_useful() || has_dense_tombstones())) return;
  const Clock::time_point start_time = Clock::now();
  const std::uint64_t replaced_shard_count = replaced_shard_count_;
  const std::uint64_t tombstone_count = database_.count_keys().tombstone_count;
  const std::uint64_t sequence = database_.get_oldest_visible_sequence();
  const bool has_succeeded = database_.compact_all_tables();
  const Clock::time_point end_time = Clock::now();
  last_compaction_ = {.sequence = has_succeeded ? sequence : 0,
                      .tombstone_count = has_succeeded ? 0 : tombstone_count,
                      .live_bytes = database_.get_live_bytes(),
                      .pause_end = end_time + (end_time - start_time)};
  replaced_shard_count_ -= replaced_shard_count;
}

void SpaceManager::wait_for_snapshot_space() const {
  while (state_ != DiskState::normal && replaced_shard_count_ > 0 && !database_.is_shutting_down())
    std::this_thread::sleep_for(poll_interval);
}

}  // namespace fieldlock
