#include "state/row_cache.h"

#include <xxhash.h>

#include <utility>

namespace fieldlock {
namespace {

/// An operation that waits for the store restarts and reads its earlier rows again, so those must still be
/// cached.
constexpr Duration min_residence = 100ms;

}  // namespace

RowCache::HashedKey::HashedKey(std::string_view unhashed_key)
    : key_hash(XXH3_64bits(unhashed_key.data(), unhashed_key.size())), key(unhashed_key) {}

RowCache::Partition& RowCache::get_partition(std::size_t key_hash) {
  // A partition's table uses the low bits.
  return partitions_.at((key_hash >> 48U) % partitions_.size());
}

CachedRow* RowCache::find(std::string_view key) {
  const HashedKey hashed_key{key};
  const Partition& partition = get_partition(hashed_key.key_hash);
  const auto position = partition.find(hashed_key);
  return position == partition.end() ? nullptr : *position;
}

CachedRow& RowCache::insert(std::string key, std::optional<std::string> value, TimePoint time) {
  CachedRow& row =
      *eviction_queue_.emplace_back(std::make_unique<CachedRow>(CachedRow{.key_hash = HashedKey{key}.key_hash,
                                                                          .key = std::move(key),
                                                                          .value = std::move(value),
                                                                          .queue_time = time}));
  get_partition(row.key_hash).insert(&row);
  ++recent_insert_count_;
  return row;
}

void RowCache::add_to_ordered(CachedRow& row) {
  if (!std::exchange(row.is_ordered, true)) ordered_.emplace(row);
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
    get_partition(row->key_hash).erase(row.get());
    if (row->is_ordered) ordered_.erase(OrderedRow{*row});
  }
}

}  // namespace fieldlock
