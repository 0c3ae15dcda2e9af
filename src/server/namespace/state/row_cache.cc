#include "server/namespace/state/row_cache.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "common/base/memory_prefetch.h"

namespace fieldlock {
namespace {

/// An operation that waits for the store restarts and reads its earlier rows again, so those must still be
/// cached.
constexpr Duration min_residence = 100ms;
constexpr std::size_t min_chunk_count = 256;
constexpr std::size_t min_sweep_size = 16;

}  // namespace

RowCache::RowCache(std::size_t max_shared_bytes, std::shared_ptr<RowCacheUsage> usage)
    : max_shared_bytes_(max_shared_bytes),
      usage_(std::move(usage)),
      written_(max_shared_bytes / min_chunk_count),
      stored_(max_shared_bytes / min_chunk_count) {
  ++usage_->cache_count;
}

RowCache::~RowCache() {
  usage_->byte_count -= reported_byte_count_;
  --usage_->cache_count;
}

bool RowCache::KeyEqual::operator()(const Slot& slot, const HashProbe& probe) const {
  return slot.key_hash == probe.key_hash && !probe.cache->get_log(slot).is_dropped(slot.position);
}

bool RowCache::KeyEqual::operator()(const Slot& slot, const Probe& probe) const {
  return (*this)(slot, HashProbe{probe}) && probe.cache->get_row(slot).get_key() == probe.key;
}

std::uint64_t RowCache::hash_key(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

RowCache::Probe RowCache::make_probe(std::string_view key) const { return {this, key, hash_key(key)}; }

std::size_t RowCache::get_partition_index(const Probe& probe) {
  // A partition's table uses the low bits.
  return (probe.key_hash >> 48U) % partition_count;
}

const CachedRow* RowCache::find(std::string_view key) const {
  const Probe probe = make_probe(key);
  const auto& slots = partitions_.at(get_partition_index(probe)).slots;
  const auto slot = slots.find(probe);
  return slot == slots.end() ? nullptr : &get_row(*slot);
}

void RowCache::prefetch_slot(std::uint64_t key_hash) const {
  const HashProbe probe{{this, {}, key_hash}};
  partitions_.at(get_partition_index(probe)).slots.prefetch(probe);
}

const CachedRow* RowCache::prefetch_row(std::uint64_t key_hash) const {
  const HashProbe probe{{this, {}, key_hash}};
  const auto& slots = partitions_.at(get_partition_index(probe)).slots;
  const auto slot = slots.find(probe);
  if (slot == slots.end()) return nullptr;
  // The size of a typical entry. Reading the real size would wait for the miss.
  constexpr std::size_t row_bytes = 112;
  prefetch_bytes(&get_row(*slot), row_bytes);
  return &get_row(*slot);
}

void RowCache::erase_evicted_slots(Partition& partition) const {
  absl::erase_if(partition.slots, [&](const Slot& slot) { return get_log(slot).is_dropped(slot.position); });
  partition.sweep_size = min_sweep_size + (partition.slots.size() * 3 / 2);
}

void RowCache::shrink_index() {
  if (oversized_partition_count_ > 0) {
    Partition& partition = partitions_.at(--oversized_partition_count_);
    erase_evicted_slots(partition);
    partition.slots.rehash(0);
  } else if (reported_byte_count_ < peak_byte_count_ / 2) {
    oversized_partition_count_ = partition_count;
    peak_byte_count_ = reported_byte_count_;
  }
}

std::size_t RowCache::get_slot_capacity() const {
  std::size_t slot_count = 0;
  for (const Partition& partition : partitions_) slot_count += partition.slots.capacity();
  return slot_count;
}

std::pair<const RowCache::Slot&, bool> RowCache::find_or_add_slot(std::string_view key) {
  const Probe probe = make_probe(key);
  Partition& partition = partitions_.at(get_partition_index(probe));
  if (partition.slots.size() >= partition.sweep_size) erase_evicted_slots(partition);
  bool is_new = false;
  const auto slot = partition.slots.lazy_emplace(probe, [&](const auto& construct) {
    is_new = true;
    construct(Slot{probe.key_hash});
  });
  return {*slot, is_new};
}

const CachedRow& RowCache::insert_stored(std::string_view key, RowValue value, TimePoint time) {
  const auto [slot, is_new] = find_or_add_slot(key);
  if (is_new) slot.position = stored_.append(key, value, 0, time);
  return get_row(slot);
}

RowCache::WriteResult RowCache::write(std::string_view key, RowValue value, LogIndex index, TimePoint time) {
  const auto [slot, is_new] = find_or_add_slot(key);
  CachedRow* old_row = is_new ? nullptr : &get_row(slot);
  if (old_row != nullptr && old_row->get_index() == index && old_row->try_overwrite(value))
    return {nullptr, old_row};
  slot.position = written_.append(key, value, index, time);
  slot.is_written = 1;
  return {&get_row(slot), old_row};
}

bool RowCache::order_rows(std::string_view prefixes, LogIndex stored_index, std::size_t max_row_count) {
  // Few rows follow a recent checkpoint, so ordering them again costs less than erasing the stored ones.
  if (const RowLog::Position stored_end = written_.find_end_of(stored_index); ordered_begin_ < stored_end)
    restart_order(stored_end);
  for (std::size_t count = 0; count < max_row_count; ++count) {
    const CachedRow* row = written_.read_next(ordered_end_);
    if (row == nullptr) return true;
    if (prefixes.contains(row->get_key().front())) ordered_.emplace(*row).first->row = row;
  }
  return false;
}

void RowCache::restart_order(RowLog::Position begin) {
  ordered_.clear();
  ordered_begin_ = ordered_end_ = begin;
}

void RowCache::update_usage() {
  const std::size_t byte_count = written_.get_byte_count() + stored_.get_byte_count();
  usage_->byte_count = usage_->byte_count - std::exchange(reported_byte_count_, byte_count) + byte_count;
  peak_byte_count_ = std::max(peak_byte_count_, byte_count);
}

RowLog* RowCache::find_evictable_log(LogIndex stored_index, TimePoint time) {
  update_usage();
  if (usage_->byte_count <= max_shared_bytes_) return nullptr;
  const std::size_t min_log_bytes = max_shared_bytes_ / usage_->cache_count / 2;
  const bool is_written_larger = written_.get_byte_count() > stored_.get_byte_count();
  for (RowLog* log : {is_written_larger ? &written_ : &stored_, is_written_larger ? &stored_ : &written_}) {
    if (log->get_byte_count() > min_log_bytes && log->get_oldest_chunk().last_index <= stored_index &&
        time - log->get_oldest_chunk().last_append_time >= min_residence)
      return log;
  }
  return nullptr;
}

void RowCache::evict(LogIndex stored_index, TimePoint time) {
  // A checkpoint can make thousands of chunks evictable at once.
  constexpr std::size_t max_dropped_chunk_count = 128;
  for (std::size_t count = 0; count < max_dropped_chunk_count; ++count) {
    RowLog* log = find_evictable_log(stored_index, time);
    if (log == nullptr) break;
    log->drop_oldest_chunk();
  }
  if (ordered_begin_ < written_.get_begin()) restart_order(written_.get_begin());
  shrink_index();
}

}  // namespace fieldlock
