#include "state/row_cache.h"

#include <xxhash.h>

#include <utility>

namespace fieldlock {
namespace {

/// An operation that waits for the store restarts and reads its earlier rows again, so those must still be
/// cached.
constexpr Duration min_residence = 100ms;

}  // namespace

RowCache::Partition& RowCache::get_partition(std::string_view key) {
  return partitions_.at(XXH3_64bits(key.data(), key.size()) % partitions_.size());
}

CachedRow* RowCache::find(std::string_view key) {
  const Partition& partition = get_partition(key);
  const auto position = partition.find(key);
  return position == partition.end() ? nullptr : *position;
}

CachedRow& RowCache::insert(std::string key, std::optional<std::string> value, TimePoint time) {
  CachedRow& row = *eviction_queue_.emplace_back(std::make_unique<CachedRow>(
      CachedRow{.key = std::move(key), .value = std::move(value), .queue_time = time}));
  get_partition(row.key).insert(&row);
  ++recent_insert_count_;
  return row;
}

void RowCache::add_to_ordered(CachedRow& row) {
  if (!std::exchange(row.is_ordered, true)) ordered_.insert(&row);
}

void RowCache::evict(std::size_t max_row_count, LogIndex max_index, TimePoint time) {
  for (std::size_t budget = 2 * std::exchange(recent_insert_count_, 0); budget > 0; --budget) {
    if (eviction_queue_.size() <= max_row_count || time - eviction_queue_.front()->queue_time < min_residence)
      return;
    std::unique_ptr<CachedRow> row = std::move(eviction_queue_.front());
    eviction_queue_.pop_front();
    if (row->index > max_index) {
      row->queue_time = time;
      eviction_queue_.push_back(std::move(row));
      continue;
    }
    get_partition(row->key).erase(row.get());
    if (row->is_ordered) ordered_.erase(row.get());
  }
}

}  // namespace fieldlock
