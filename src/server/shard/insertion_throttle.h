#pragma once

#include <cstdint>
#include <map>

#include "common/base/future.h"
#include "common/protocol/shard_messages.h"
#include "server/mesh/server_context.h"

namespace fieldlock {

/// Limits the new names of a directory between two slices of a fragment move. Otherwise thousands of writers
/// add entries faster than the slices remove them. It only delays mutations, before they take any lock.
class InsertionThrottle {
 public:
  explicit InsertionThrottle(ServerContext context) : context_(context) {}

  /// Lets `insertion_count` new names of `directory` pass until the next call or end_move.
  void begin_slice(InodeId directory, std::uint64_t insertion_count);
  void end_move(InodeId directory);

  /// Returns false if `mutation` must await wait_for_move.
  [[nodiscard]] bool try_admit(const Mutation& mutation);
  /// Has a timeout, because a move can wait for a shard that the mutation does not need.
  Task<> wait_for_move(InodeId directory);

 private:
  struct Move {
    std::uint64_t remaining_insertion_count = 0;
    TimePoint slice_start_time;
    WaitQueue waiters;
  };

  ServerContext context_;
  std::map<InodeId, Move> moves_;
};

}  // namespace fieldlock
