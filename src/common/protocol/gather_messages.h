#pragma once

// The requests of a gather, which adds up the contributions to the statistics of a directory.

#include <cstdint>
#include <vector>

#include "common/protocol/totals.h"
#include "common/protocol/transaction_messages.h"

namespace fieldlock {

/// Relates one read of a contribution to the cross-shard transactions that its shard applies. The times are
/// on that shard's clock.
struct ChangeCursor {
  Term term{};
  std::uint64_t change_count = 0;  ///< The contribution includes this many transactions of the term.
  std::uint64_t part_change_count =
      0;  ///< It lacks the local changes after this ShardNamespace::part_change_count.
  TimePoint read_time;
  /// None of them has changed the counts of the directory after this time.
  TimePoint last_change_time = TimePoint::min();
};

struct ContributionReply {
  Contribution contribution;
  ChangeCursor cursor;
};

/// The first round of a gather.
struct ContributionRead {
  using Result = ContributionReply;
  InodeId directory{};
};

/// What one transaction did to one contribution.
struct ContributionChange {
  TransactionId transaction;    ///< Zero for a change of this shard alone.
  std::vector<InodeId> inodes;  ///< Those that it counts. It depends on their earlier changes.
  Counts direct;
  std::int64_t mtime_ns = 0;
  std::uint64_t mtime_version = 0;  ///< 0 if it changed no name.
};

struct ContributionChanges {
  bool is_complete = false;             ///< Otherwise the lists are empty.
  std::vector<TransactionId> included;  ///< Applied from the start time until the cursor.
  /// In order: the cross-shard ones after the cursor, and the local ones after it on which those depend.
  std::vector<ContributionChange> later_changes;
};

/// The second round of a gather, if a transaction may have been applied between the reads of two shards.
struct ContributionChangesRead {
  using Result = ContributionChanges;
  InodeId directory{};
  ChangeCursor cursor;
  TimePoint start_time;  ///< On the clock of `cursor`. The gather did not start earlier.
};

}  // namespace fieldlock
