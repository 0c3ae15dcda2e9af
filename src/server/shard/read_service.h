#pragma once

#include <optional>

#include "common/protocol/shard_messages.h"
#include "server/locking/issuer/grant_issuer.h"
#include "server/locking/issuer/name_reservations.h"
#include "server/namespace/workspace.h"
#include "server/shard/authority_options.h"
#include "server/totals/gatherer.h"
#include "server/transaction/byte_semaphore.h"

namespace fieldlock {

/// Answers the reads of session servers, and grants cached values.
///
/// A read sees the latest state, and its reply waits until that state has committed under this leader's
/// lease. It first waits for the transactions that were prepared on its keys when it arrived, because their
/// coordinators may have acknowledged them. A reply must be sent without suspension, to precede any recall.
class ReadService {
 public:
  struct Evaluation {
    ShardReadResult result;
    bool is_wrong_shard = false;
    bool is_nameless = false;
    std::optional<LockKey> name_key;
    LogIndex name_index = 0;  ///< The entry that the binding depends on.
    LogIndex required_index = 0;
    LockOwner* prepared_writer = nullptr;
    bool has_all_rows = false;
  };

  ReadService(ServerContext context, const AuthorityOptions& options, ShardNamespace& space,
              GrantTable& grants, GrantIssuer& issuer, Gatherer& gatherer)
      : context_(context),
        space_(space),
        grants_(grants),
        issuer_(issuer),
        gatherer_(gatherer),
        max_small_xattr_bytes_(options.max_small_xattr_bytes),
        read_memory_(context.scheduler, options.max_read_bytes),
        reservations_(context, space.locks, options.name_reservation_duration) {}

  /// Evaluates `read` on the rows that are in memory, without a coroutine frame.
  [[nodiscard]] Evaluation evaluate_now(const ShardRead& read) const;
  /// Returns whether the result of `evaluation` answers `read` once its required index is readable. It adds
  /// grants only if that is so already. Other reads need a task.
  [[nodiscard]] bool try_finish(Peer sender, const ShardRead& read, Evaluation& evaluation);
  /// Reads and grants the target of a mutation that has committed. Returns nothing if that would need a wait,
  /// or if the target is absent.
  [[nodiscard]] std::optional<ShardReadResult> read_changed_target(Peer sender, TimePoint sent_time,
                                                                   const Target& target);

  Task<ShardReplyBody> handle(Peer sender, ShardRead read);
  Task<ShardReplyBody> handle(ShardTotals read);
  Task<ShardReplyBody> handle(ShardLayout read);
  Task<ShardReplyBody> handle(ShardWatch watch);
  /// Lists one page of a fragment.
  Task<ShardReplyBody> handle(ShardList request);
  Task<ShardReplyBody> handle(ShardAttributes request);
  void handle(Peer sender, ReleaseNameRequest request) {
    reservations_.release_name(sender, request.reservation_id);
  }

 private:
  Evaluation evaluate(Workspace& workspace, const ShardRead& read, LockTable::PrepareSequence arrival) const;
  void evaluate_inode(Workspace& workspace, InodeId inode, const Selection& selection,
                      LockTable::PrepareSequence arrival, Evaluation& evaluation) const;
  /// Replaces `evaluation` once no earlier transaction is undecided on the keys of `read`.
  Task<> evaluate_decided(const ShardRead& read, Evaluation& evaluation);
  /// Returns whether a group of `value` is written too often for a grant.
  [[nodiscard]] bool is_cooling(const InodeValue& value) const;
  /// Returns whether `evaluation` still has the latest values, and those are readable.
  Task<bool> is_latest(const ShardRead& read, const Evaluation& evaluation);
  /// Yields what `compute` does, or the error that says why `directory` is none.
  template <class Result, class Computation>
  Task<ShardReplyBody> read_directory(InodeId directory, Computation compute);

  ServerContext context_;
  ShardNamespace& space_;
  GrantTable& grants_;
  GrantIssuer& issuer_;
  Gatherer& gatherer_;
  std::size_t max_small_xattr_bytes_;
  ByteSemaphore read_memory_;
  NameReservations reservations_;
};

}  // namespace fieldlock
