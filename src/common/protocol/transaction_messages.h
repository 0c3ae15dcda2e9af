#pragma once

// Requests between the authorities of a transaction. Queries and facts travel encoded, so that equality of
// bytes validates them.

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/base/clock.h"
#include "common/protocol/lock_key.h"
#include "common/protocol/steps.h"

namespace fieldlock {

/// One attempt of an operation.
struct TransactionId {
  ShardId coordinator{};
  Term term{};
  std::uint64_t number = 0;
  auto operator<=>(const TransactionId&) const = default;
};

struct Completion {};

struct Facts {
  std::vector<std::string> values;  ///< One for each query.
};

enum class BarrierMode : std::uint8_t {
  clear,    ///< Recalls grants and waits for explicit locks.
  reserve,  ///< Waits for explicit locks, and keeps lockers out until this client's write or a timeout.
  renew,    ///< Restarts the timeout of `reserve`.
  recall,   ///< Only recalls grants.
  last = recall,
};

/// Clears the way for the writes among `locks`, holding no lock.
struct RecallRequest {
  using Result = Completion;
  ClientId client{};
  std::vector<LockRequest> locks;
  BarrierMode mode = BarrierMode::clear;
};

/// Releases the transaction's locks from `release_from` on, waits for each of `locks`, and answers `queries`.
struct AcquireRequest {
  using Result = Facts;
  TransactionId transaction;
  std::optional<LockKey> release_from;
  std::vector<LockRequest> locks;
  std::vector<Query> queries;
  Duration age{};     ///< Of the operation. Unlike a time, it needs no agreement of clocks.
  ClientId client{};  ///< For monitoring.
};

/// A participant's share of a transaction, as it is journaled.
struct PreparedWork {
  std::int64_t time_ns = 0;
  std::vector<LockRequest> locks;
  std::vector<Step> steps;
};

/// In ascending order of precedence, when participants answer differently.
enum class Vote : std::uint8_t { prepared, mismatch, conflict, needs_recall, last = needs_recall };

struct PrepareResult {
  Vote vote = Vote::prepared;
  Facts facts;  ///< With Vote::mismatch: the current ones.
};

/// Takes the locks that the transaction lacks without waiting, validates the facts and journals the work.
struct PrepareRequest {
  using Result = PrepareResult;
  TransactionId transaction;
  ClientId client{};
  std::vector<Query> queries;
  Facts expected;
  PreparedWork work;
};

enum class Decision : std::uint8_t { undecided, commit, abort, last = abort };

/// A commit is answered once it is durably applied.
struct FinishRequest {
  using Result = Completion;
  TransactionId transaction;
  Decision decision = Decision::abort;
  /// The sender leads a later term than the transaction's, so this request can overtake a PrepareRequest.
  bool is_restored = false;
};

/// From a participant in doubt.
struct DecisionRequest {
  using Result = Decision;
  TransactionId transaction;
};

/// Asks the shard of the fragment `range` to merge it into its sibling. It may decline.
struct MergeRequest {
  using Result = Completion;
  InodeId directory{};
  HashRange range;
};

}  // namespace fieldlock
