#pragma once

#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/ids.h"
#include "common/base/scheduler.h"

namespace fieldlock {

/// Appends an entry to a shard's log, after dropping any entries at or above `index`.
struct EntryRecord {
  ShardId shard{};
  LogIndex index = 0;
  Term term{};
  SharedBytes payload;
};

/// Replaces a shard's term and vote.
struct VoteRecord {
  ShardId shard{};
  Term term{};
  std::optional<ServerId> voted_for;
};

/// Drops a shard's whole log, because a snapshot replaces its state.
struct ResetRecord {
  ShardId shard{};
};

using JournalRecord = std::variant<EntryRecord, VoteRecord, ResetRecord>;

/// Numbers the records of a journal consecutively from 1, across restarts.
using JournalSequence = std::uint64_t;

/// What a journal held when it was opened: everything synced and not trimmed, and possibly more on both ends.
struct RecoveredJournal {
  JournalSequence first_sequence = 1;
  std::vector<JournalRecord> records;
};

/// The write-ahead log that all shards of a server share. Methods and callbacks run on the event loop, and
/// never block. A sync waits while the disk is full; any other I/O error stops the process.
class Journal {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  virtual ~Journal() = default;

  /// Buffers `record` for the next sync.
  virtual JournalSequence append(JournalRecord record) = 0;

  /// Writes the buffered records as one batch, and calls `on_synced` later, when they are durable. At most
  /// one sync is in flight.
  virtual void sync(Action on_synced) = 0;

  /// Allows the space of records below `sequence` to be reused.
  virtual void trim(JournalSequence sequence) = 0;
};

}  // namespace fieldlock
