#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "server/replication/raft/raft_messages.h"

namespace fieldlock {

/// The entries of one group that are in memory: those after the base position.
class RaftLog {
 public:
  /// Added to the size of each payload, so that byte limits also bound the number of entries.
  static constexpr std::size_t entry_overhead_bytes = 64;

  RaftLog() = default;
  explicit RaftLog(LogPosition base) : base_(base), durable_index_(base.index) {}

  [[nodiscard]] LogPosition get_base() const { return base_; }
  [[nodiscard]] LogIndex get_last_index() const { return base_.index + entries_.size(); }
  [[nodiscard]] LogPosition get_last_position() const { return get_position(get_last_index()); }
  /// Requires base index <= `index` <= last index.
  [[nodiscard]] LogPosition get_position(LogIndex index) const;
  /// Requires base index < `index` <= last index.
  [[nodiscard]] const LogEntry& get_entry(LogIndex index) const { return get_slot(index).entry; }
  /// Returns whether `position` is the base or an entry.
  [[nodiscard]] bool contains(LogPosition position) const;
  /// Returns the size of the entries in memory with `after` < index <= `through`.
  [[nodiscard]] std::size_t get_byte_count(LogIndex after, LogIndex through) const;
  /// Returns the payloads of the entries with `after` < index <= `through`.
  [[nodiscard]] std::vector<SharedBytes> get_payloads(LogIndex after, LogIndex through) const;

  void append(LogEntry entry);
  /// Drops the entries above `index`.
  void truncate_after(LogIndex index);
  /// Drops the entries up to `index`, which becomes the base.
  void compact_through(LogIndex index);

  [[nodiscard]] LogIndex get_durable_index() const { return durable_index_; }
  /// Returns whether some entry is neither durable nor part of the sync in flight.
  [[nodiscard]] bool needs_sync() const {
    return std::max(durable_index_, syncing_index_) < get_last_index();
  }
  void begin_sync() { syncing_index_ = get_last_index(); }
  void finish_sync() { durable_index_ = std::max(durable_index_, syncing_index_); }

 private:
  struct Slot {
    LogEntry entry;
    std::uint64_t end_offset = 0;  ///< The cumulative size up to and including this entry.
  };

  [[nodiscard]] const Slot& get_slot(LogIndex index) const;
  [[nodiscard]] std::uint64_t get_end_offset(LogIndex index) const;

  LogPosition base_;
  std::uint64_t base_offset_ = 0;
  std::deque<Slot> entries_;
  LogIndex durable_index_ = 0;
  LogIndex syncing_index_ = 0;
};

}  // namespace fieldlock
