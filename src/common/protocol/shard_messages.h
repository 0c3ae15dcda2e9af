#pragma once

// Requests to an authority, and their replies.

#include <cstdint>
#include <variant>

#include "common/base/one_of.h"
#include "common/base/principal.h"
#include "common/protocol/collection_calls.h"
#include "common/protocol/file_calls.h"
#include "common/protocol/file_lock_calls.h"
#include "common/protocol/gather_messages.h"
#include "common/protocol/identity_call.h"
#include "common/protocol/mutation.h"
#include "common/protocol/quota_messages.h"
#include "common/protocol/result_messages.h"
#include "common/protocol/rollup_messages.h"
#include "common/protocol/shard_reads.h"
#include "common/protocol/totals.h"
#include "common/protocol/transaction_messages.h"

namespace fieldlock {

struct ShardMutation {
  using Result = MutationResult;
  Mutation mutation;
  /// What remained of the caller's timeout when this copy was sent, rounded up. 0: there is no timeout.
  std::uint32_t timeout_ms = 0;
  /// Of the caller. The session server may not know yet that it is revoked.
  CertificateSerial certificate{};
  /// The mutation is resent, and must no longer apply. It gets the result of an earlier copy, or
  /// Status::retry.
  bool is_voided = false;
  /// As in ShardRead. With it, the reply to a success may be a MutationWithRead.
  std::optional<TimePoint> sent_time{};

  /// Sets `is_voided`, and replaces the operation by one that recalls and delegates nothing.
  void void_copy() {
    is_voided = true;
    mutation.operation = ChmodOperation{};
  }
};

struct MutationWithRead {
  MutationResult result;
  ShardReadResult read;  ///< Of the simple groups of the mutation's target, after its commit.
};

/// The sender awaits no reply to the copy `request_id`, or to earlier copies of that request. The authority
/// drops those that are still queued.
struct CancelRequest {
  using Result = Completion;
  std::uint64_t request_id = 0;
};

/// Answered once `name` may no longer be bound to `inode`, however long that takes. The answer proves
/// nothing, so the sender then reads the name.
struct ShardWatch {
  using Result = Completion;
  InodeId directory{};
  std::string name;
  InodeId inode{};  ///< Zero: the name is absent.
  auto operator<=>(const ShardWatch&) const = default;
};

/// Ends the reservation of a ShardRead.
struct ReleaseNameRequest {
  using Result = Completion;
  std::uint64_t reservation_id = 0;
};

// Every request is idempotent and has a member type Result.
/// The secret under which all servers sign handles.
struct HandleKey {
  static constexpr std::size_t byte_count = 64;
  std::string bytes;
};
/// For the root's shard, which creates the key at the first request.
struct HandleKeyRead {
  using Result = HandleKey;
};

using ShardRequestBody =
    std::variant<ShardRead, ShardMutation, ShardList, ShardTotals, ShardLayout, RecallRequest, AcquireRequest,
                 PrepareRequest, FinishRequest, DecisionRequest, MergeRequest, ContributionReport,
                 TotalsReport, ContributionRead, ShardAttributes, CancelRequest, RollupNotice, RollupRequest,
                 ReleaseNameRequest, ResultLookupRequest, ResultReleaseRequest, IdentityCall, FileLockCall,
                 ResolveRequest, DelegatedRename, ValidateRequest, ContributionChangesRead, FileCall,
                 CollectionCall, ShardQuotaCall, HandleKeyRead, ShardWatch>;

/// The authority may drop such a request at any wait, because nothing but its reply depends on it.
template <class Request>
concept DroppableRead =
    OneOf<Request, ShardRead, ShardList, ShardAttributes, ShardTotals, ShardLayout, ContributionRead,
          ContributionChangesRead, ResultLookupRequest, ValidateRequest, ShardWatch>;

/// Returns whether a CancelRequest can drop `body`.
[[nodiscard]] inline bool is_cancellable(const ShardRequestBody& body) {
  return std::visit(
      []<class Request>(const Request& /*request*/) {
        return DroppableRead<Request> || OneOf<Request, ShardMutation, RecallRequest>;
      },
      body);
}

/// The server does not serve the shard in the request's term.
struct NotLeader {
  std::optional<ServerId> leader;  ///< The leader that it knows of, possibly itself.
  Term term{};                     ///< That leader's term.
  bool may_have_executed = false;  ///< The server lost leadership while it handled the request.
};

/// The shard does not own the name's hash. The directory's home shard never says so for a removed directory.
struct WrongShard {};

/// The authority has dropped a read whose sender seemed to be gone. A sender that still awaits it resends it.
struct ReadDropped {};

using ShardReplyBody =
    std::variant<NotLeader, WrongShard, ShardReadResult, MutationResult, ListPage, TotalsResult,
                 ShardLayoutResult, Completion, Facts, PrepareResult, Decision, ReportOutcome,
                 ContributionReply, ShardAttributesResult, ResultLookupReply, RollupResult, IdentityResult,
                 FileLockResult, DelegationResult, ReadDropped, ContributionChanges, FileResult,
                 CollectionResult, ShardQuotaResult, HandleKey, MutationWithRead>;

/// Only the authority of exactly `term` executes it, so a delayed copy cannot reach a later authority.
struct ShardRequest {
  std::uint64_t request_id = 0;
  ShardId shard{};
  Term term{};
  ShardRequestBody body;
};

struct ShardReply {
  std::uint64_t request_id = 0;
  Incarnation incarnation{};  ///< Of the requester, which ignores a reply to an earlier incarnation.
  ShardReplyBody body;
};

}  // namespace fieldlock
