#pragma once

#include <cstddef>

#include "common/base/clock.h"

namespace fieldlock {

struct TransactionOptions {
  /// A transaction with more participants prepares and decides in two rounds.
  std::size_t max_staged_participant_count = 64;
  /// Plans that cost this many work units are large. One user's run together up to max_large_plan_cost,
  /// because no queue bounds the work and the memory of their participants.
  std::size_t min_large_plan_cost = 256;
  std::size_t max_large_plan_cost = 8192;
  /// One user's mutations of one target that wait in the queues of locks, where all later ones wait for them.
  std::size_t max_ordered_mutation_count = 8;
  /// How long a participant waits for the ownership of a directory that its server has not cached.
  Duration ownership_fetch_timeout = 50ms;
  /// With this many running transactions, a coordinator delivers the commits of renames to absent names in
  /// batches, each after at most max_delivery_delay.
  std::size_t min_batched_transaction_count = 6;
  Duration max_delivery_delay = 4ms;
  /// With this many running transactions, and if input waits this long for its event loop, a coordinator lets
  /// the shard of an unlinked file's inode decide as the last agent. That saves CPU time and takes one more
  /// commit in series, so with spare CPU time a caller would only lose. See journal/remote-inodes.md.
  std::size_t min_last_agent_transaction_count = 6;
  Duration min_last_agent_loop_delay = 500us;
  /// A delivered decision is erased in the log entry of the next transaction, or else after this time.
  Duration max_erasure_delay = 200ms;
  /// A gather that has waited this long for a prepared transaction asks whether it may be acknowledged.
  Duration gather_inquiry_delay = 5ms;
  /// Renames onto one name that commit together. With 0, every rename commits alone.
  std::size_t max_batch_rename_count = 256;
  /// A rename runs alone if the recall of its source takes longer, so that its recalls overlap.
  Duration source_recall_timeout = 75ms;
  /// If a batch's recall takes longer than this or half a lease, its renames continue alone. So a batch,
  /// whose renames may all be abandoned, breaks no explicit lock. A short timeout would dissolve batches
  /// under load.
  Duration batch_recall_timeout = 1s;
  /// For at least this long after a name was found contended, renames onto it join a batch without an attempt
  /// alone.
  Duration contention_duration = 250ms;
};

}  // namespace fieldlock
