#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/future.h"
#include "server/namespace/state/pending_entry.h"
#include "server/namespace/state/row_cache.h"
#include "server/replication/shard_log.h"
#include "server/storage/store.h"

namespace fieldlock {

struct ScanPage {
  std::vector<KeyValue> rows;
  std::optional<std::string> resume_after;  ///< Absent if the range is exhausted.
  LogIndex required_index = 0;              ///< The latest entry that the page depends on.
};

struct BulkRead {
  std::vector<std::optional<std::string>> values;
  LogIndex required_index = 0;  ///< The latest entry that the values depend on.
};

/// A shard's key-value state as its leader sees it: the store, overlaid with every later change, committed or
/// not. Writes accumulate in the pending entry. Whoever reveals what it read must first wait for the commit
/// of the rows' index.
class ShardState {
 public:
  struct Options {
    std::size_t max_cached_bytes = 0;  ///< Of all states that share cache_usage.
    std::string scanned_prefixes;      ///< First bytes of the keys that scan may cover at any time.
    std::string unread_prefixes;       ///< First bytes of the keys that are read only after replay_log.
    std::shared_ptr<RowCacheUsage> cache_usage = std::make_shared<RowCacheUsage>();
  };

  ShardState(Scheduler& scheduler, StoreReader& store, ShardId shard, ShardLog& log, Options options);

  /// Overlays the log after the checkpoint. Then it awaits `visit` for each row from the key
  /// `recovered_begin` on, in ascending order. Until it ends, nothing may write those rows.
  Task<> replay_log(std::string recovered_begin, std::function<Task<>(KeyValue)> visit);

  /// Returns nullptr if the row must be loaded first. The pointer is valid until the next flush.
  [[nodiscard]] const CachedRow* find(std::string_view key);
  [[nodiscard]] const RowCache& get_row_cache() const { return rows_; }
  Task<> load(std::vector<std::string> keys);
  /// Reads `keys` as they are when the task ends, on the store's threads, and caches nothing.
  Task<BulkRead> read_in_bulk(const std::vector<std::string>& keys);

  /// Returns up to `limit` rows with begin <= key < end, as they are when the task ends. The page may be
  /// short or empty before the range is exhausted.
  Task<ScanPage> scan(std::string begin, std::string end, std::size_t limit);
  Task<std::vector<KeyValue>> scan_all(std::string begin, std::string end);
  // These two change Options::scanned_prefixes. Each prefix makes all scans slower.
  void add_scanned_prefix(char prefix);
  void remove_scanned_prefix(char prefix) { std::erase(options_.scanned_prefixes, prefix); }

  /// Returns whether a full entry was proposed although the log was not ready, and it still is not. New
  /// mutations must then wait, because only the size of an entry would limit the log.
  [[nodiscard]] bool is_log_overfull() const { return is_log_overfull_; }
  Task<> wait_for_log_space();
  /// Starts a group of writes, which stays within one entry until the next call or flush.
  void begin_change();
  /// An absent `value` erases the key. `is_new` promises that an uncached key is absent from the store.
  void write(std::string_view key, RowValue value, bool is_new = false);

  /// Returns the index of the entry with the latest write.
  [[nodiscard]] LogIndex get_latest_index() const {
    return log_.get_last_index() + (pending_.is_empty() ? 0 : 1);
  }
  [[nodiscard]] std::int64_t get_wall_time_ns() const { return scheduler_.get_wall_time_ns(); }
  [[nodiscard]] Term get_term() const { return log_.get_term(); }
  [[nodiscard]] bool is_out_of_space() const { return log_.is_out_of_space(); }
  [[nodiscard]] bool is_space_critical() const { return log_.is_space_critical(); }
  [[nodiscard]] bool is_committed(LogIndex index) const { return index <= log_.get_commit_index(); }
  /// Returns whether state up to `index` may be revealed now.
  [[nodiscard]] bool is_readable(LogIndex index) const {
    return is_committed(index) && log_.has_read_lease();
  }

  /// The pending entry is proposed as soon as someone waits for it, or after the waiter's output delay.
  [[nodiscard]] Future<> wait_for_commit(LogIndex index);
  /// Does not force a proposal, so that background work shares an entry with later writes.
  [[nodiscard]] Future<> wait_for_commit_lazily(LogIndex index);
  Task<> wait_until_readable(LogIndex index);

  [[nodiscard]] bool is_reading_store() const { return !guarded_indexes_.empty(); }
  /// `observer` runs after each proposal, when the state is exactly that of the entry. It must not write.
  void set_proposal_observer(std::function<void()> observer) { proposal_observer_ = std::move(observer); }
  /// `writer` runs before each proposal, and may add writes to that entry.
  void set_deferred_writer(std::function<void()> writer) { deferred_writer_ = std::move(writer); }
  void handle_progress();
  /// Proposes the pending entry if it is due, and evicts rows.
  void flush();

 private:
  /// Keeps the rows that a store read in flight may predate.
  class EvictionGuard;

  /// Returns the index up to which every store read, in flight or later, sees all changes.
  [[nodiscard]] LogIndex get_stored_index() const;
  void schedule_proposal(Duration delay);
  void propose();

  Scheduler& scheduler_;
  StoreReader& store_;
  ShardId shard_;
  ShardLog& log_;
  Options options_;
  RowCache rows_;
  std::size_t write_count_ = 0;  ///< Of the rows in rows_.
  std::multiset<LogIndex> guarded_indexes_;
  absl::flat_hash_map<std::string_view, WaitQueue*> loading_keys_;  ///< With the waiters for their load.
  PendingEntry pending_;
  TimePoint proposal_time_ = TimePoint::max();
  Timer proposal_timer_;
  std::function<void()> deferred_writer_;
  std::function<void()> proposal_observer_;
  absl::btree_map<LogIndex, WaitQueue> commit_waiters_;
  WaitQueue lease_waiters_;
  bool is_log_overfull_ = false;
  WaitQueue log_space_waiters_;
};

}  // namespace fieldlock
