#include "server/namespace/state/row_cache.h"

#include <xxhash.h>

#include "common/base/memory_prefetch.h"

namespace fieldlock {
namespace {

/// An operation that waits for the store restarts and reads its earlier rows again, so those must still be
/// cached.
constexpr Duration min_residence = 100ms;
constexpr std::size_t min_chunk_count = 64;
constexpr std::size_t min_sweep_size = 16;
/// Erasing a chunk's rows from the order takes most of a millisecond. After this many chunks without a scan,
/// the order is dropped instead, and the next scan rebuilds it.
constexpr std::size_t max_unordered_chunk_count = 3;

}  // namespace

RowCache::RowCache(std::size_t max_log_bytes)
    : max_log_bytes_(max_log_bytes),
      written_(max_log_bytes / min_chunk_count),
      stored_(max_log_bytes / min_chunk_count) {}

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

std::pair<const RowCache::Slot&, bool> RowCache::find_or_add_slot(std::string_view key) {
  const Probe probe = make_probe(key);
  Partition& partition = partitions_.at(get_partition_index(probe));
  if (partition.slots.size() >= partition.sweep_size) {
    absl::erase_if(partition.slots,
                   [&](const Slot& slot) { return get_log(slot).is_dropped(slot.position); });
    partition.sweep_size = min_sweep_size + (partition.slots.size() * 3 / 2);
  }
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
  unordered_chunk_count_ = 0;
  if (const RowLog::Position stored_end = written_.find_end_of(stored_index); ordered_end_ < stored_end) {
    // A skipped row may be the successor of an ordered one.
    ordered_.clear();
    ordered_end_ = stored_end;
  }
  for (std::size_t count = 0; count < max_row_count; ++count) {
    const CachedRow* row = written_.read_next(ordered_end_);
    if (row == nullptr) return true;
    if (prefixes.contains(row->get_key().front())) ordered_.emplace(*row).first->row = row;
  }
  return false;
}

bool RowCache::needs_eviction(const RowLog& log, LogIndex stored_index, TimePoint time) const {
  return log.get_byte_count() > max_log_bytes_ && log.get_oldest_chunk().last_index <= stored_index &&
         time - log.get_oldest_chunk().last_append_time >= min_residence;
}

void RowCache::unorder_oldest_chunk() {
  const RowLog::Position end = written_.get_begin() + RowLog::max_chunk_bytes;
  if (ordered_end_ <= end) ordered_.clear();
  if (ordered_.empty()) return;
  if (++unordered_chunk_count_ > max_unordered_chunk_count) {
    ordered_.clear();
    ordered_end_ = 0;
    return;
  }
  for (RowLog::Position cursor = 0; cursor < end;) {
    const CachedRow* row = written_.read_next(cursor);
    if (row == nullptr || cursor > end) return;
    const auto position = ordered_.find(OrderedRow{*row});
    if (position != ordered_.end() && position->row == row) ordered_.erase(position);
  }
}

void RowCache::evict(LogIndex stored_index, TimePoint time) {
  // A checkpoint makes many chunks evictable at once, and each may have ordered rows.
  constexpr std::size_t max_written_chunk_count = 8;
  while (needs_eviction(stored_, stored_index, time)) stored_.drop_oldest_chunk();
  for (std::size_t count = 0; count < max_written_chunk_count && needs_eviction(written_, stored_index, time);
       ++count) {
    unorder_oldest_chunk();
    written_.drop_oldest_chunk();
  }
}

}  // namespace fieldlock
