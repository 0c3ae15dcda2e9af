#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/ids.h"
#include "base/key_prefix.h"

namespace fieldlock {

/// The latest value of a key, committed or not.
struct CachedRow {
  std::size_t key_hash = 0;
  std::string key;
  std::optional<std::string> value;
  LogIndex index = 0;       ///< The entry that last wrote it; 0 if it was read from the store.
  bool was_absent = false;  ///< Before the entry `index`.
  bool is_ordered = false;
  TimePoint queue_time;
};

/// The rows that a leader keeps in memory. A row's address is stable until it is evicted.
class RowCache {
 public:
  struct OrderedRow {
    explicit OrderedRow(const CachedRow& cached_row) : prefix(cached_row.key), row(&cached_row) {}
    bool operator<(const OrderedRow& other) const {
      return prefix != other.prefix ? prefix < other.prefix : row != other.row && row->key < other.row->key;
    }
    KeyPrefix prefix;
    const CachedRow* row;
  };
  using OrderedRows = absl::btree_set<OrderedRow>;

  [[nodiscard]] CachedRow* find(std::string_view key);
  /// `key` must not be cached.
  CachedRow& insert(std::string key, std::optional<std::string> value, TimePoint time);

  /// Adds `row` to the rows that scans merge with the store.
  void add_to_ordered(CachedRow& row);
  [[nodiscard]] const OrderedRows& get_ordered() const { return ordered_; }

  /// Evicts old rows with an index up to `max_index` while more than `max_row_count` are cached. The work is
  /// proportional to the insertions since the previous call.
  void evict(std::size_t max_row_count, LogIndex max_index, TimePoint time);

 private:
  struct HashedKey {
    explicit HashedKey(std::string_view unhashed_key);
    HashedKey(const CachedRow* row) : key_hash(row->key_hash), key(row->key) {}  // NOLINT(*-explicit-*)
    bool operator==(const HashedKey&) const = default;
    std::size_t key_hash;
    std::string_view key;
  };
  struct KeyHash {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    std::size_t operator()(const HashedKey& key) const { return key.key_hash; }
  };
  struct KeyEqual {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    bool operator()(const HashedKey& left, const HashedKey& right) const { return left == right; }
  };
  using Partition = absl::flat_hash_set<CachedRow*, KeyHash, KeyEqual>;

  Partition& get_partition(std::size_t key_hash);

  /// A rehash pauses the event loop in proportion to one partition's size.
  std::array<Partition, 128> partitions_;
  OrderedRows ordered_;
  std::deque<std::unique_ptr<CachedRow>> eviction_queue_;
  std::size_t recent_insert_count_ = 0;
};

}  // namespace fieldlock
