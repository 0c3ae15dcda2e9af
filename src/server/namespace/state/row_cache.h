#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <memory>
#include <string_view>

#include "common/base/key_prefix.h"
#include "server/namespace/state/row_log.h"

namespace fieldlock {

/// The memory that the caches of one event loop use together.
struct RowCacheUsage {
  std::size_t byte_count = 0;
  std::size_t cache_count = 0;
};

/// The rows that a leader keeps in memory: logs of the written and of the read ones, under one hash index.
/// Eviction drops chunks, and the index follows later. A row's address is stable until it is evicted.
class RowCache {
 public:
  struct OrderedRow {
    explicit OrderedRow(const CachedRow& cached_row) : prefix(cached_row.get_key()), row(&cached_row) {}
    KeyPrefix prefix;
    mutable const CachedRow* row;  ///< The latest version of the key.
  };
  struct KeyOrder {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    bool operator()(const OrderedRow& left, const OrderedRow& right) const {
      return left.prefix != right.prefix ? left.prefix < right.prefix
                                         : left.row->get_key() < right.row->get_key();
    }
    bool operator()(const OrderedRow& left, std::string_view right) const {
      return left.row->get_key() < right;
    }
    bool operator()(std::string_view left, const OrderedRow& right) const {
      return left < right.row->get_key();
    }
  };
  using OrderedRows = absl::btree_set<OrderedRow, KeyOrder>;

  struct WriteResult {
    const CachedRow* new_row = nullptr;  ///< Null if the entry's earlier version was overwritten.
    const CachedRow* old_row = nullptr;  ///< Null if the key was not cached.
  };

  /// `max_shared_bytes` bounds the caches that share `usage`, except for rows that cannot be evicted yet.
  /// Each may keep an equal share, and may use what the others leave.
  RowCache(std::size_t max_shared_bytes, std::shared_ptr<RowCacheUsage> usage);
  RowCache(const RowCache&) = delete;
  RowCache& operator=(const RowCache&) = delete;
  RowCache(RowCache&&) = delete;
  RowCache& operator=(RowCache&&) = delete;
  ~RowCache();

  [[nodiscard]] const CachedRow* find(std::string_view key) const;
  [[nodiscard]] static std::uint64_t hash_key(std::string_view key);
  /// The two stages that load the memory of a later find into the CPU cache. The second returns the row with
  /// `key_hash`, if there is one.
  void prefetch_slot(std::uint64_t key_hash) const;
  const CachedRow* prefetch_row(std::uint64_t key_hash) const;  // NOLINT(modernize-use-nodiscard)
  /// Caches what the store holds, unless `key` is cached. Returns the cached row.
  const CachedRow& insert_stored(std::string_view key, RowValue value, TimePoint time);
  WriteResult write(std::string_view key, RowValue value, LogIndex index, TimePoint time);

  /// Orders up to `max_row_count` of the rows written since the last call, if their first byte is in
  /// `prefixes`. It may omit rows with an index up to `stored_index`. Returns whether no row is left.
  bool order_rows(std::string_view prefixes, LogIndex stored_index, std::size_t max_row_count);
  void forget_order() { restart_order(ordered_begin_); }
  /// Is complete after order_rows returned true, until the next write or eviction.
  [[nodiscard]] const OrderedRows& get_ordered() const { return ordered_; }

  /// Evicts the oldest rows with an index up to `stored_index`, down to the size limit.
  void evict(LogIndex stored_index, TimePoint time);
  /// Returns the count of slots that the hash index has allocated.
  [[nodiscard]] std::size_t get_slot_capacity() const;

 private:
  struct Slot {
    std::uint64_t key_hash = 0;
    mutable std::uint64_t position : 63 = 0;
    mutable std::uint64_t is_written : 1 = 0;
  };
  struct Probe {
    const RowCache* cache = nullptr;
    std::string_view key;
    std::uint64_t key_hash = 0;
  };
  /// Equals the slot of any key with its hash.
  struct HashProbe : Probe {};
  struct KeyHash {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    std::size_t operator()(const auto& key) const { return key.key_hash; }
  };
  /// A slot whose row was evicted equals no key.
  struct KeyEqual {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    bool operator()(const Slot& left, const Slot& right) const { return &left == &right; }
    bool operator()(const Slot& slot, const Probe& probe) const;
    bool operator()(const Slot& slot, const HashProbe& probe) const;
  };
  struct Partition {
    absl::flat_hash_set<Slot, KeyHash, KeyEqual> slots;
    std::size_t sweep_size = 0;  ///< At this size, the slots of evicted rows are erased.
  };
  /// A rehash or a sweep pauses the event loop in proportion to one partition's size.
  static constexpr std::size_t partition_count = 128;

  [[nodiscard]] Probe make_probe(std::string_view key) const;
  [[nodiscard]] static std::size_t get_partition_index(const Probe& probe);
  [[nodiscard]] const RowLog& get_log(const Slot& slot) const { return slot.is_written ? written_ : stored_; }
  [[nodiscard]] CachedRow& get_row(const Slot& slot) const { return get_log(slot).get_row(slot.position); }
  /// Returns the slot of `key`, and whether it is new. The caller then sets its position.
  std::pair<const Slot&, bool> find_or_add_slot(std::string_view key);
  void erase_evicted_slots(Partition& partition) const;
  /// Shrinks the index by one partition in each call, after half of the rows were evicted. Otherwise each
  /// shard that was once busy would keep an index for all of max_shared_bytes_.
  void shrink_index();
  /// Returns the log whose oldest chunk should be dropped now, if any.
  [[nodiscard]] RowLog* find_evictable_log(LogIndex stored_index, TimePoint time);
  void update_usage();
  void restart_order(RowLog::Position begin);

  std::size_t max_shared_bytes_;
  std::shared_ptr<RowCacheUsage> usage_;
  std::size_t reported_byte_count_ = 0;  ///< This cache's part of usage_.
  std::size_t peak_byte_count_ = 0;      ///< Since the index last began to shrink.
  std::size_t oversized_partition_count_ = 0;
  RowLog written_;
  RowLog stored_;
  std::array<Partition, partition_count> partitions_;
  OrderedRows ordered_;
  // The part of written_ that ordered_ covers.
  RowLog::Position ordered_begin_ = 0;
  RowLog::Position ordered_end_ = 0;
};

}  // namespace fieldlock
