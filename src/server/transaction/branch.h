#pragma once

#include <optional>

#include "common/protocol/transaction_messages.h"
#include "server/locking/lock_table.h"

namespace fieldlock {

/// A participant's share of one transaction. A handler that resumes checks `is_finished` first.
struct Branch {
  Branch(LockTable& table, TimePoint time) : locks(table), inquiry_time(time) {}
  LockOwner locks;
  std::optional<PreparedWork> prepared;
  LogIndex prepared_index = 0;
  bool is_finished = false;
  bool predates_recovery = false;  ///< It was prepared before the grants of earlier authorities were known.
  Decision decision = Decision::undecided;
  TimePoint inquiry_time;  ///< When to ask the coordinator whether the transaction still runs.
};

}  // namespace fieldlock
