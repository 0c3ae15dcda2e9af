#pragma once

#include <deque>

#include "server/locking/issuer/file_lock_service.h"
#include "server/quota/quota_service.h"
#include "server/shard/collection/collection_service.h"
#include "server/shard/fragment_balancer.h"
#include "server/shard/mutation_service.h"
#include "server/shard/read_service.h"
#include "server/shard/reply_queue.h"
#include "server/shard/request_batcher.h"
#include "server/shard/shard_inspector.h"
#include "server/shard/unanswered_requests.h"
#include "server/totals/reporter.h"
#include "server/totals/rollup_coordinator.h"
#include "server/totals/rollup_participant.h"
#include "server/transaction/participant.h"

namespace fieldlock {

/// What an authority uses of its server.
struct AuthorityEnvironment {
  ServerContext context;
  Router& router;
  OwnershipCache& cache;
  StoreReader& store;
  const AuthorityOptions& options;
  ObjectStore* object_store = nullptr;  ///< Of this loop. These two are null without a content store.
  const StoreLocation* store_location = nullptr;
  std::shared_ptr<RowCacheUsage> row_cache_usage = std::make_shared<RowCacheUsage>();
};

/// The leader of one shard, for one term. Everything that it does not journal ends with it.
class Authority {
 public:
  Authority(const AuthorityEnvironment& environment, ShardId shard, ShardLog& log);

  [[nodiscard]] Term get_term() const { return state_.get_term(); }
  /// Returns whether it has read its state and accepts requests.
  [[nodiscard]] bool is_serving() const { return is_serving_; }
  /// Returns whether a restore is loading the shard, so that this authority will not serve.
  [[nodiscard]] bool is_restoring() const { return is_restoring_; }
  [[nodiscard]] bool is_quiescent() const;

  /// Requires is_serving and a request of this term.
  void receive(Peer sender, ShardRequest&& request) { requests_.add_request(sender, std::move(request)); }
  void receive(Peer sender, const IssuerMessage& message) { grants_.get_leases().receive(sender, message); }
  void handle_progress() { state_.handle_progress(); }
  void flush() { state_.flush(); }
  [[nodiscard]] std::vector<std::string> list_store_warnings() const { return collection_.list_warnings(); }
  [[nodiscard]] ShardInspector& get_inspector() { return inspector_; }

  /// Tells the senders of unanswered requests to look for the next leader. Precedes destruction.
  void refuse_unanswered_requests();

 private:
  Task<> recover(std::size_t slice_row_count);
  /// Restores `row` if that starts no work, and else appends it to `deferred_rows`.
  Task<> visit_recovered_row(WorkSlicer& slicer, std::deque<KeyValue>& deferred_rows, KeyValue row);
  /// Restores and removes the leading `rows` whose keys are below `end_key`.
  Task<> restore_rows(WorkSlicer& slicer, std::deque<KeyValue>& rows, std::string end_key);
  void restore_row(const KeyValue& row);
  Task<> create_root();
  Task<HandleKey> read_handle_key();
  Task<> expire_results();
  void handle_part_change(const PartChange& change);
  /// Counts it, and logs the 1st, 2nd, 4th and so on.
  void report_inconsistency(void (*log_warning)(std::string_view), const Inconsistency& inconsistency);

  /// Returns the task that answers a DroppableRead.
  template <class Request>
  auto run_read(Peer sender, Request&& request);
  /// Returns false if `read` needs a task.
  [[nodiscard]] bool try_answer_read(const Requester& requester, const ShardRead& read);
  void start_request(RequestBatcher::QueuedRequest& request);
  template <class Request>
  Task<> serve(UnansweredRequests::Entry entry, Request request);
  void send_reply(const Requester& requester, ShardReplyBody&& body, Urgency urgency);
  template <class Result>
  void send_result(const Requester& requester, Result&& result) {
    send_reply(requester, std::forward<Result>(result), Urgency::immediate);
  }

  ServerContext context_;
  Router& router_;
  ShardState state_;
  LockTable locks_;
  ShardNamespace space_;
  GrantTable grants_;
  HolderRegistry holders_;
  AbsentNameRegistry absent_names_;
  GrantIssuer issuer_{context_, locks_, grants_, holders_, absent_names_};
  WriteBarrier barrier_;
  Participant participant_;
  Coordinator coordinator_;
  TransactionEnvironment transactions_;
  Gatherer gatherer_;
  FragmentBalancer balancer_;
  Reporter reporter_;
  RollupParticipant rollup_participant_{context_.scheduler, space_, reporter_};
  RollupCoordinator rollup_coordinator_;  ///< Idle unless this is the rollup_shard.
  ReadService reads_;
  ResultService results_;
  FileService files_;
  CollectionService collection_;
  QuotaService quotas_{transactions_, participant_};
  MutationService mutations_;
  std::uint64_t (*draw_secret_)();
  HandleKey handle_key_;  ///< Empty until its first use.
  FileLockService file_locks_;
  ShardInspector inspector_{context_, space_, grants_, barrier_, gatherer_};
  bool is_serving_ = false;
  bool is_restoring_ = false;
  std::uint64_t inconsistency_count_ = 0;
  UnansweredRequests unanswered_;
  RequestBatcher requests_{context_, unanswered_, MemoryPrefetcher{space_, grants_.get_locks()},
                           std::bind_front(&Authority::start_request, this)};
  ReplyQueue<MutationResult> mutation_replies_{
      state_, false, std::bind_front(&Authority::send_result<MutationResult>, this)};
  ReplyQueue<ShardReadResult> read_replies_{state_, true,
                                            std::bind_front(&Authority::send_result<ShardReadResult>, this)};
  TaskScope tasks_;
};

}  // namespace fieldlock
