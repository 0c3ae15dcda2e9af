#include "server/shard/authority.h"
#include "server/shard/identity_service.h"

#include <fmt/format.h>
#include <sys/random.h>

#include <bit>
#include <type_traits>

#include "server/shard/read_forwarding.h"

namespace fieldlock {
namespace {

std::uint64_t draw_system_secret() {
  std::uint64_t secret = 0;
  check(::getentropy(&secret, sizeof(secret)) == 0, "getentropy succeeds");
  return secret;
}

}  // namespace
namespace {

/// Ends when the shard has applied each transaction that may change its counts of `directory`, and that
/// another shard may have applied by now.
Task<> wait_for_visible_changes(Participant& participant, Coordinator& coordinator, InodeId directory) {
  const std::vector<Future<>> unlink_ends = coordinator.watch_last_agent_unlinks(directory);
  co_await participant.wait_for_acknowledged_changes(directory);
  for (const Future<>& end : unlink_ends) co_await end;
}

}  // namespace

Authority::Authority(const AuthorityEnvironment& environment, ShardId shard, ShardLog& log)
    : context_(environment.context),
      router_(environment.router),
      state_(context_.scheduler, environment.store, shard, log,
             {environment.options.max_cached_bytes / environment.options.shard_loop_count,
              make_key(RowKind::entry) + make_key(RowKind::part) + make_key(RowKind::removal) +
                  make_key(RowKind::chunk) + make_key(RowKind::object) + make_key(RowKind::pending_work),
              std::string{recovered_row_kinds}, environment.row_cache_usage}),
      locks_(context_.scheduler),
      space_{.cluster_map = context_.cluster_map,
             .shard = shard,
             .state = state_,
             .locks = locks_,
             .result_options = environment.options.results,
             .name_hash_version = environment.options.name_hash_version,
             .placement = environment.options.placement,
             .shard_loop_count = environment.options.shard_loop_count,
             .on_part_changed = [this](const PartChange& change) { handle_part_change(change); },
             .on_inconsistency =
                 std::bind_front(&Authority::report_inconsistency, this, environment.options.log_warning)},
      grants_(context_, shard, log, environment.options.max_granted_key_count),
      holders_(context_, state_, grants_.get_leases()),
      absent_names_(context_, state_, grants_, environment.options.max_absent_grant_changes_per_second),
      barrier_(context_, space_, grants_),
      participant_(context_, environment.router, space_, barrier_, environment.cache,
                   environment.options.transactions),
      coordinator_(context_, environment.router, space_, environment.options.transactions),
      transactions_{context_,
                    environment.router,
                    environment.cache,
                    space_,
                    barrier_,
                    coordinator_,
                    environment.options.transactions},
      gatherer_(context_, environment.router, space_,
                std::bind_front(&Participant::list_prepared_contributors, &participant_),
                std::bind_front(wait_for_visible_changes, std::ref(participant_), std::ref(coordinator_))),
      balancer_(transactions_, grants_, environment.options),
      reporter_(context_, environment.router, space_, environment.options.totals,
                std::bind_front(&FragmentBalancer::consider_merge, &balancer_)),
      rollup_coordinator_(context_, environment.router, environment.options.totals),
      reads_(context_, environment.options, space_, grants_, issuer_, gatherer_),
      results_(context_, environment.router, space_, environment.options),
      files_(transactions_, environment.object_store, environment.store_location, environment.options),
      collection_(context_, environment.router, space_, files_.get_store(), environment.options.collection),
      mutations_(transactions_, results_, files_, balancer_.get_insertion_throttle(),
                 environment.options.max_mutation_count),
      draw_secret_(environment.options.draw_secret != nullptr ? environment.options.draw_secret
                                                              : draw_system_secret),
      file_locks_(context_, space_, environment.options.file_locks),
      unanswered_(context_, environment.options.requester_silence_timeout) {
  tasks_.spawn(recover(environment.options.slice_row_count));
}

Task<> Authority::recover(std::size_t slice_row_count) {
  WorkSlicer slicer{context_, state_, slice_row_count};
  std::deque<KeyValue> rows;
  co_await state_.replay_log(make_key(RowKind::allocator),
                             [&](KeyValue row) { return visit_recovered_row(slicer, rows, std::move(row)); });
  if (is_restoring_) co_return;
  co_await quotas_.finish_recovery();
  // No transaction may finish, and no report start, until all prepared transactions hold their locks.
  participant_.set_inquiries_enabled(false);
  co_await restore_rows(slicer, rows, make_key(RowKind::unreported));
  participant_.set_inquiries_enabled(true);
  context_.mesh.raise_request_epoch(space_.results.get_min_request_epoch());
  if (space_.shard == get_home_shard(root_inode)) co_await create_root();
  is_serving_ = true;
  context_.counters.record("shard.authority_started");
  file_locks_.start_expiry();
  files_.start();
  collection_.start_tasks();
  quotas_.start_tasks();
  grants_.get_leases().start_recovery(holders_.list_processes());
  co_await restore_rows(slicer, rows, "\xff");
  co_await results_.run_expiry();
}

Task<> Authority::visit_recovered_row(WorkSlicer& slicer, std::deque<KeyValue>& deferred_rows, KeyValue row) {
  const auto kind = static_cast<RowKind>(row.key.front());
  if (kind == RowKind::restore) {
    is_restoring_ = true;
  } else if (kind == RowKind::result || kind == RowKind::usage) {
    restore_row(row);
  } else {
    deferred_rows.push_back(std::move(row));
  }
  return slicer.charge_rows(1);
}

Task<> Authority::restore_rows(WorkSlicer& slicer, std::deque<KeyValue>& rows, std::string end_key) {
  for (; !rows.empty() && rows.front().key < end_key; rows.pop_front()) {
    restore_row(rows.front());
    co_await slicer.charge_rows(1);
  }
}

void Authority::restore_row(const KeyValue& row) {
  switch (static_cast<RowKind>(row.key.front())) {
    case RowKind::allocator:
      return space_.numbers.restore(decode_row<std::uint64_t>(row.value));
    case RowKind::collection:
      return collection_.restore_row(row);
    case RowKind::decision:
      return coordinator_.restore(parse_transaction_key(row.key),
                                  decode_row<std::vector<ShardId>>(row.value));
    case RowKind::file_lock_lease:
    case RowKind::file_lock:
    case RowKind::lost_lock_lease:
      return file_locks_.restore_row(row);
    case RowKind::handle_key:
      handle_key_ = decode_row<HandleKey>(row.value);
      return;
    case RowKind::holder:
      return holders_.restore(row);
    case RowKind::absent_names:
      return absent_names_.restore(parse_inode_key(row.key), row.value);
    case RowKind::ended_term:
      return participant_.end_term(parse_transaction_key(row.key).coordinator, decode_row<Term>(row.value));
    case RowKind::prepared: {
      const TransactionId id = parse_transaction_key(row.key);
      auto [work, commit_condition] = decode_row<PreparedRow>(row.value);
      if (id.coordinator == space_.shard) coordinator_.restore_staged(id, std::move(commit_condition));
      return participant_.restore(id, std::move(work));
    }
    case RowKind::result:
    case RowKind::expired_epoch:
    case RowKind::latest_epoch:
      return space_.results.restore_row(row.key, row.value);
    case RowKind::result_sources:
      return space_.result_sources.restore_sources(parse_inode_key(row.key),
                                                   decode_row<std::vector<ResultSource>>(row.value));
    case RowKind::usage:
      return quotas_.restore_row(row);
    case RowKind::unreported:
      return reporter_.start_reporting(parse_inode_key(row.key));
    default:
      abort_with_message("every stored key starts with a RowKind");
  }
}

Task<> Authority::create_root() {
  Workspace workspace{space_};
  co_await compute_with_rows(workspace, [&](Workspace& rows) {
    const bool has_root = rows.read_inode(root_inode).has_value();
    if (!rows.read<NamespaceIdentity>(make_identity_key())) {
      rows.put(make_identity_key(), NamespaceIdentity{.namespace_id = NamespaceId{context_.random() | 1U},
                                                      .epoch = NamespaceEpoch{context_.random() | 1U},
                                                      .is_upgraded = has_root});
    }
    if (has_root) return false;
    const StepApplier apply{rows, context_.scheduler.get_wall_time_ns()};
    apply(CreateDirectoryStep{root_inode, {root_inode, {}}, {.mode = 0755}, {{{HashRange{}, space_.shard}}}});
    apply(ExtendPartStep{root_inode, {HashRange{}}});
    return true;
  });
  workspace.commit();
  co_await state_.wait_for_commit(state_.get_latest_index());
}

Task<HandleKey> Authority::read_handle_key() {
  if (handle_key_.bytes.empty()) {
    while (handle_key_.bytes.size() < HandleKey::byte_count) {
      const auto bytes = std::bit_cast<std::array<char, sizeof(std::uint64_t)>>(draw_secret_());
      handle_key_.bytes.append(bytes.data(), bytes.size());
    }
    Workspace workspace{space_};
    workspace.insert(make_key(RowKind::handle_key), handle_key_);
    workspace.commit();
  }
  co_await state_.wait_until_readable(state_.get_latest_index());
  co_return handle_key_;
}

void Authority::handle_part_change(const PartChange& change) {
  if (change.became_unreported) reporter_.start_reporting(change.directory);
  if (!change.fragment) return;
  if (!change.is_totals_report) absent_names_.record_name_change(change.directory);
  balancer_.consider_split(change.directory, *change.fragment);
  if (change.temporary_name_change != 0) balancer_.consider_stem_split(change);
}

void Authority::report_inconsistency(void (*log_warning)(std::string_view),
                                     const Inconsistency& inconsistency) {
  context_.counters.record("txn.inconsistency_skipped");
  if (log_warning == nullptr || !std::has_single_bit(++inconsistency_count_)) return;
  log_warning(fmt::format(
      "shard {} skipped part of a transaction ({} in this term; run `fieldlock scrub`): {}{}",
      std::to_underlying(space_.shard), inconsistency_count_, inconsistency.description,
      inconsistency.inode != InodeId{} ? fmt::format(" (inode {})", std::to_underlying(inconsistency.inode))
                                       : ""));
}

bool Authority::is_quiescent() const {
  return is_serving_ && requests_.is_idle() && locks_.is_empty() && participant_.is_idle() &&
         coordinator_.is_idle() && reporter_.is_idle() && rollup_coordinator_.is_idle() &&
         balancer_.is_idle() && mutations_.is_idle() && quotas_.is_idle() && files_.is_idle();
}

bool Authority::try_answer_read(const Requester& requester, const ShardRead& read) {
  ReadService::Evaluation evaluation = reads_.evaluate_now(read);
  if (!reads_.try_finish(requester.peer, read, evaluation)) return false;
  if (state_.is_readable(evaluation.required_index) &&
      forward_read(router_, requester, read, evaluation.result)) {
    context_.counters.record("shard.read_forwarded");
    send_reply(requester, ShardReadResult{.is_forwarded = true}, Urgency::deferred);
  } else {
    read_replies_.send_after_commit(evaluation.required_index, requester, std::move(evaluation.result));
  }
  return true;
}

void Authority::start_request(RequestBatcher::QueuedRequest& request) {
  if (const auto* read = std::get_if<ShardRead>(&request.body)) {
    if (read->origin) request.requester = get_requester(*read->origin);
    if (try_answer_read(request.requester, *read)) return;
  }
  std::visit([&](auto& body) { tasks_.spawn(serve(request, std::move(body))); }, request.body);
}

template <class Request>
auto Authority::run_read(Peer sender, Request&& request) {
  if constexpr (OneOf<Request, ShardRead>) {
    return reads_.handle(sender, std::forward<Request>(request));
  } else if constexpr (OneOf<Request, ContributionRead, ContributionChangesRead>) {
    return gatherer_.handle(request);
  } else if constexpr (OneOf<Request, ResultLookupRequest>) {
    return results_.handle(request);
  } else if constexpr (OneOf<Request, ValidateRequest>) {
    return participant_.handle(std::forward<Request>(request));
  } else {
    return reads_.handle(std::forward<Request>(request));
  }
}

template <class Request>
Task<> Authority::serve(UnansweredRequests::Entry entry, Request request) {
  const Requester& requester = entry.requester;
  unanswered_.add(entry);
  bool is_urgent = false;
  if constexpr (OneOf<Request, ContributionReport, TotalsReport>) is_urgent = request.is_urgent;
  ShardReplyBody reply;
  if constexpr (DroppableRead<Request>) {
    auto result = co_await entry.cancellation.run_interruptibly(run_read(requester.peer, std::move(request)));
    if (result) {
      reply = std::move(*result);
    } else {
      context_.counters.record("shard.read_dropped");
      reply = ReadDropped{};
    }
  } else if constexpr (OneOf<Request, ReleaseNameRequest>) {
    reads_.handle(requester.peer, request);
    reply = Completion{};
  } else if constexpr (OneOf<Request, ShardMutation>) {
    if (std::holds_alternative<UnlinkOperation>(request.mutation.operation))
      issuer_.record_unlink(request.mutation.target.inode);
    if (space_.has_store) files_.observe_mutation(requester.peer, request.mutation);
    // The registration then commits with the mutation at the latest.
    if (request.sent_time) std::ignore = holders_.register_process(requester.peer);
    const MutationService::Execution execution = co_await mutations_.handle(request, entry.cancellation);
    if (!execution.result) {
      reply = WrongShard{};
    } else if (request.sent_time && execution.is_journaled && execution.result->status == Status::ok) {
      co_await state_.wait_for_commit(execution.required_index);
      auto read = reads_.read_changed_target(requester.peer, *request.sent_time, request.mutation.target);
      reply =
          read ? ShardReplyBody{MutationWithRead{*execution.result, std::move(*read)}} : *execution.result;
    } else {
      co_return mutation_replies_.send_after_commit(execution.required_index, requester,
                                                    auto(*execution.result));
    }
  } else if constexpr (OneOf<Request, DelegatedRename>) {
    reply = co_await mutations_.handle(std::move(request));
  } else if constexpr (OneOf<Request, RecallRequest>) {
    // A coordinator that still awaits this reply finds the barrier again when it prepares.
    co_await entry.cancellation.run_interruptibly(participant_.handle(std::move(request)));
    reply = Completion{};
  } else if constexpr (OneOf<Request, CancelRequest>) {
    unanswered_.cancel({requester.peer, request.request_id});
    reply = Completion{};
  } else if constexpr (OneOf<Request, IdentityCall>) {
    reply = co_await handle_identity_call(space_, request);
  } else if constexpr (OneOf<Request, FileCall>) {
    reply = (co_await entry.cancellation.run_interruptibly(files_.handle(requester.peer, std::move(request))))
                .value_or(FileResult{Status::retry});
  } else if constexpr (OneOf<Request, CollectionCall>) {
    reply = co_await collection_.handle(std::move(request));
  } else if constexpr (OneOf<Request, ShardQuotaCall>) {
    reply = co_await quotas_.handle(std::move(request));
  } else if constexpr (OneOf<Request, HandleKeyRead>) {
    reply = co_await read_handle_key();
  } else if constexpr (OneOf<Request, FileLockCall>) {
    reply = co_await file_locks_.handle(std::move(request));
  } else if constexpr (OneOf<Request, DecisionRequest>) {
    reply = co_await coordinator_.handle(request);
  } else if constexpr (OneOf<Request, ResultReleaseRequest>) {
    reply = co_await results_.handle(std::move(request));
  } else if constexpr (OneOf<Request, MergeRequest>) {
    reply = co_await balancer_.handle(request);
  } else if constexpr (OneOf<Request, ContributionReport>) {
    reply = co_await reporter_.handle(request);
  } else if constexpr (OneOf<Request, TotalsReport>) {
    const std::optional<ReportOutcome> outcome = co_await reporter_.handle(std::move(request));
    reply = outcome ? ShardReplyBody{*outcome} : WrongShard{};
  } else if constexpr (OneOf<Request, RollupNotice>) {
    reply = rollup_coordinator_.handle(request);
  } else if constexpr (OneOf<Request, RollupRequest>) {
    reply = co_await rollup_participant_.handle(std::move(request));
  } else {
    reply = co_await participant_.handle(std::move(request));
  }
  // No client waits for these.
  constexpr bool is_background =
      OneOf<Request, FinishRequest, CancelRequest, ReleaseNameRequest, ContributionReport, TotalsReport>;
  send_reply(requester, std::move(reply),
             is_background && !is_urgent ? Urgency::deferred : Urgency::immediate);
}

void Authority::send_reply(const Requester& requester, ShardReplyBody&& body, Urgency urgency) {
  const Duration max_delay = urgency == Urgency::deferred
                                 ? MeshEndpoint::max_deferral
                                 : context_.scheduler.get_work_queue().get_output_delay();
  context_.mesh.send_within(max_delay, requester.peer, Channel::shard_reply,
                            ShardReply{requester.request_id, requester.peer.incarnation, std::move(body)});
}

void Authority::refuse_unanswered_requests() {
  const auto refuse = [this](const auto& requests, bool may_have_executed) {
    for (const auto& request : requests)
      send_reply(request.requester, NotLeader{.may_have_executed = may_have_executed}, Urgency::immediate);
  };
  for (const auto& [index, replies] : mutation_replies_.get_replies()) refuse(replies, true);
  for (const auto& [index, replies] : read_replies_.get_replies()) refuse(replies, true);
  refuse(unanswered_.get_all(), true);
  refuse(requests_.get_requests(), false);
}

}  // namespace fieldlock
