#pragma once

// Requests between the authorities of a transaction.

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
  std::vector<AnyFact> values;  ///< One for each query.
  bool operator==(const Facts&) const = default;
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

/// Answers `queries` without locks, so that a plan recalls only what it will write. Like a read, it first
/// waits for the prepared writers of `keys`, which may be acknowledged.
struct ValidateRequest {
  using Result = Facts;
  std::vector<LockKey> keys;
  std::vector<Query> queries;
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
enum class Vote : std::uint8_t {
  prepared,
  unverified,  ///< The participant cannot confirm an OwnershipCondition.
  mismatch,
  conflict,
  needs_recall,
  last = needs_recall,
};

struct PrepareResult {
  Vote vote = Vote::prepared;
  Facts facts;  ///< With Vote::mismatch: the current ones.
};

/// What a plan relies on of a directory's ownership, which it has not locked.
struct OwnershipCondition {
  InodeId directory{};
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  std::uint16_t mode = 0;  ///< Exactly these special bits, and at least these access bits.
  /// Zero: the directory has no ACL. Otherwise its ownership group has this change time, so it is unchanged.
  std::int64_t ctime_ns = 0;
};

/// Takes the locks that the transaction lacks without waiting, validates the facts and journals the work.
struct PrepareRequest {
  using Result = PrepareResult;
  TransactionId transaction;
  ClientId client{};
  std::vector<Query> queries;
  Facts expected;
  PreparedWork work;
  std::vector<OwnershipCondition> conditions;  ///< Only for a staged transaction.
  /// The coordinator's share is durable, and `work` removes the first link of an inode. The participant
  /// applies it without a prepared row, which commits the transaction. Only the reply to the latest copy is
  /// valid, because a later copy may succeed after a refusal.
  bool is_last_agent = false;
};

/// From a successor of the coordinator of a staged transaction. The participant durably refuses all later
/// prepares of that term, and answers Vote::prepared if it has prepared `transaction`.
struct ResolveRequest {
  using Result = PrepareResult;
  TransactionId transaction;
  /// Unless zero, the participant is the last agent, and Vote::prepared says that this inode lacks its first
  /// link.
  InodeId unlinked_inode{};
};

enum class Decision : std::uint8_t {
  undecided,
  commit,
  abort,
  pending,  ///< Undecided, and certainly neither acknowledged nor visible yet.
  last = pending,
};

/// A commit is answered once it is durably applied.
struct FinishRequest {
  using Result = Completion;
  std::vector<TransactionId> transactions;
  Decision decision = Decision::abort;
  /// The sender leads a later term than the transaction's, so this request can overtake a PrepareRequest.
  bool is_restored = false;
};

/// From a participant in doubt.
struct DecisionRequest {
  using Result = Decision;
  TransactionId transaction;
};

struct DelegationResult {
  bool is_committed = false;  ///< False says nothing about other copies of the request.
  bool is_contended = false;  ///< Other renames were waiting for the same name.
};

/// Asks the shard of a rename's destination to execute it together with other renames onto that name.
struct DelegatedRename {
  using Result = DelegationResult;
  Mutation mutation;
  ShardId source_shard{};
  EntryRow source_entry;  ///< A guess.
};

/// Asks the shard of the fragment `range` to merge it into its sibling. It may decline.
struct MergeRequest {
  using Result = Completion;
  InodeId directory{};
  HashRange range;
};

}  // namespace fieldlock
