#include "server/session/call_runner.h"

#include "common/base/check.h"
#include "common/base/overloaded.h"
#include "server/session/call_validation.h"
#include "server/session/call_weight.h"
#include "server/session/restricted_reads.h"

namespace fieldlock {
namespace {

constexpr Duration sweep_interval = 100ms;
/// Sessions that disconnect together share a sweep.
constexpr Duration disconnect_sweep_delay = 10ms;
/// One user can fill 4/5 of max_call_count, and each further user 4/5 of the rest.
constexpr std::size_t max_user_weight_per_free_weight = 4;
/// A shard keeps a result until its epoch is old. A resent mutation can be ahead of a cluster that has
/// restarted, which resumes at the epoch of its newest result.
constexpr std::uint32_t max_epoch_lead = 480;
/// While a leader is unreachable, a call of this age is assumed to wait for it.
constexpr Duration min_stuck_call_age = 200ms;
constexpr Duration overload_notice_interval = 50ms;
/// One marked call makes all calls of its user a flood for this long. Otherwise the sessions without a mark
/// would take the capacity of the others, and so be served too well to get one.
constexpr Duration flood_hold_duration = 300ms;

}  // namespace

CallRunner::CallRunner(ServerContext context, const SessionServerOptions& options, Router& router,
                       SessionTable& sessions, ClientLeases& leases, ReplicaTable& replicas, Reader& reader)
    : context_(context),
      options_(options),
      router_(router),
      sessions_(sessions),
      leases_(leases),
      replicas_(replicas),
      reader_(reader),
      reads_(context, options.replies, router, sessions, reader),
      started_call_count_(context.counters.get("session.calls")),
      refused_call_count_(context.counters.get("session.refused_calls")),
      admission_(context, options.admission.max_window,
                 std::bind_front(&CallRunner::handle_admission, this)) {
  schedule_sweep(sweep_interval);
}

CallRunner::~CallRunner() {
  for (const ActiveCall& call : calls_) router_.cancel(call.request_id);
}

void CallRunner::start_call(Session& session, Call call) {
  if (const Credentials* credentials = find_credentials(call.body)) session.last_uid = credentials->uid;
  User& user = users_[session.last_uid];
  if (!subtract_transit_delay(session, call)) {
    context_.counters.record("session.call_expired_in_transit");
    return sessions_.send(session, CallResult{call.call_id, make_failure(call.body, Status::retry)});
  }
  if (has_future_epoch(call.body)) {
    context_.counters.record("session.future_epoch");
    return sessions_.send(session, CallResult{call.call_id, make_failure(call.body, Status::retry)});
  }
  if (!has_capacity(session, user.weight)) {
    ++refused_call_count_;
    sessions_.send(session, CallResult{call.call_id, make_failure(call.body, Status::retry)});
    return send_overload_notice(session);
  }
  admission_.detect_overload(total_weight_);
  ActiveCall& active = add_call(session, call, user);
  if (admission_.is_limiting(active) && !admission_.request(active, find_destination(call.body))) {
    active.queued_body = std::make_unique<CallBody>(std::move(call.body));
    send_overload_notice(session);
  } else {
    run_call(session, active.position, std::move(call.body));
  }
}

void CallRunner::flush() {
  admission_.dispatch_queued_calls();
  finished_calls_.clear();
  reads_.get_budget().admit_reservations();
}

bool CallRunner::subtract_transit_delay(Session& session, Call& call) const {
  if (!call.sent_time) return true;
  const auto delay_ms =
      session.transit_delay.record_message(*call.sent_time, context_.scheduler.get_time()) / 1ms;
  if (delay_ms >= call.timeout_ms) return false;
  call.timeout_ms -= static_cast<std::uint32_t>(delay_ms);
  return true;
}

bool CallRunner::has_future_epoch(const CallBody& body) const {
  const auto* mutation = std::get_if<Mutation>(&body);
  return mutation != nullptr && mutation->epoch > context_.mesh.get_request_epoch() + max_epoch_lead;
}

bool CallRunner::has_capacity(const Session& session, std::size_t user_weight) const {
  return session.call_count < options_.max_calls_per_session &&
         total_weight_ + (user_weight / max_user_weight_per_free_weight) < options_.max_call_count;
}

CallRunner::ActiveCall& CallRunner::add_call(Session& session, const Call& call, User& user) {
  const Duration timeout = std::chrono::milliseconds{call.timeout_ms};
  ActiveCall& active = calls_.emplace_back();
  active.position = std::prev(calls_.end());
  active.uid = session.last_uid;
  active.connection = session.connection;
  active.sequence = ++started_call_count_;
  active.weight = get_call_weight(call.body);
  active.call_id = call.call_id;
  active.start_time = context_.scheduler.get_time();
  active.refusal_time = active.start_time + std::min(timeout / 2, options_.admission.max_queue_duration);
  active.deadline = active.start_time + timeout;
  if (call.is_flooding) user.flood_end_time = active.start_time + flood_hold_duration;
  active.is_flooding = active.start_time < user.flood_end_time;
  active.user = &user;
  user.weight += active.weight;
  total_weight_ += active.weight;
  ++session.call_count;
  monitor_.begin_call(active.trace, session.client.value_or(ClientId{}), call.body);
  return active;
}

Router::Address CallRunner::get_address(const Target& target) const {
  if (target.name.empty()) return get_home_shard(target.inode);
  return NameAddress{target.inode, hash_name(context_.cluster_map.name_hash_seed, target.inode, target.name)};
}

ServerId CallRunner::find_destination(const CallBody& body) {
  const Router::Address address = std::visit(
      Overloaded{
          [&](const Mutation& mutation) { return get_address(mutation.target); },
          [&](const ReadCall& read) { return get_address(read.target); },
          [](const ListCall& list) -> Router::Address {
            return NameAddress{list.directory, list.cursor.front().name_hash};
          },
          [](const TotalsCall& totals) -> Router::Address { return get_home_shard(totals.directory); },
          [](const auto& /*call*/) -> Router::Address { return ShardId{}; },
      },
      body);
  return router_.get_leader(router_.resolve_address(address));
}

void CallRunner::send_overload_notice(Session& session) {
  const TimePoint now = context_.scheduler.get_time();
  if (session.call_count <= options_.admission.max_unpaced_call_count ||
      now < session.next_overload_notice_time)
    return;
  session.next_overload_notice_time = now + overload_notice_interval;
  sessions_.send(session, OverloadNotice{session.last_uid});
}

void CallRunner::handle_admission(AdmissionTicket& ticket, bool is_admitted) {
  auto& call = static_cast<ActiveCall&>(ticket);  // NOLINT(cppcoreguidelines-pro-type-static-cast-downcast)
  const std::unique_ptr<CallBody> body = std::move(call.queued_body);
  const Session* session = sessions_.find(call.connection);
  if (is_admitted && session != nullptr && !is_abandoned(call))
    return run_call(*session, call.position, std::move(*body));
  ++refused_call_count_;
  send_result(call.position, make_failure(*body, Status::retry));
}

void CallRunner::run_call(const Session& session, CallPosition position, CallBody&& body) {
  if (session.required_epoch != NamespaceEpoch{} && !contents_.is_known_epoch(session.required_epoch))
    return position->scope.spawn(run_after_epoch_check(position, std::move(body)));
  if (session.principal.role != Role::single_user) return dispatch_call(position, body);
  position->scope.spawn(run_after_ancestor_check(position, session.principal.user, std::move(body)));
}

Task<> CallRunner::run_after_epoch_check(CallPosition call, CallBody body) {
  const NamespaceEpoch epoch = co_await contents_.read_epoch();
  if (is_abandoned(*call)) co_return send_result(call, make_failure(body, Status::retry));
  const Session& session = *sessions_.find(call->connection);
  if (epoch != session.required_epoch) co_return send_result(call, make_denial(body, wrong_epoch_status));
  run_call(session, call, std::move(body));
}

Task<> CallRunner::run_after_ancestor_check(CallPosition call, Credentials user, CallBody body) {
  const Status status = co_await check_ancestors(reader_, std::move(user), body);
  if (status != Status::ok) co_return send_result(call, make_denial(body, status));
  if (is_abandoned(*call)) co_return send_result(call, make_failure(body, Status::retry));
  dispatch_call(call, body);
}

void CallRunner::dispatch_call(CallPosition position, CallBody& body) {
  TaskScope& scope = position->scope;
  std::visit(
      Overloaded{
          [&](Mutation& mutation) { forward_mutation(position, std::move(mutation)); },
          [&](ReadCall& read) { scope.spawn(run_read(position, std::move(read))); },
          [&](ListCall& list) { scope.spawn(run_list(position, std::move(list))); },
          [&](TotalsCall& totals) { scope.spawn(run_totals(position, totals.directory)); },
          [&](LocateCall& locate) { scope.spawn(run_locate(position, locate.inode)); },
          [&](ContentCall& request) { scope.spawn(run_content_call(position, std::move(request))); },
          [](auto& /*call*/) { abort_with_message("administrative calls do not reach the call runner"); },
      },
      body);
}

void CallRunner::forward_mutation(CallPosition call, Mutation mutation) {
  const Router::Address address = get_address(mutation.target);
  call->request_id = router_.send(
      address, ShardMutation{std::move(mutation)},
      [this, call](ShardId shard, const ShardReplyBody& body) {
        if (Session* session = sessions_.find(call->connection)) session->add_result_shard(shard);
        const auto& result = std::get<MutationResult>(body);
        if (result.outcome == MutationOutcome::decided && result.status == Status::ok)
          admission_.record_commit(call->start_time);
        send_result(call, result);
      },
      call->deadline);
}

Task<> CallRunner::run_read(CallPosition call, ReadCall read) {
  ReadRunner::Values values;
  co_await reads_.read_values(*call, call->call_id, read, values);
  auto& [directory, found] = values;
  monitor_.end_call(call->trace, found.inode.status);
  // Nothing may suspend between the grants and the result that carries them.
  Session* session = end_call(call);
  if (session == nullptr) co_return;
  if (!session->principal.is_unrestricted()) hide_xattrs(session->principal, found.inode);
  const std::size_t byte_count = reads_.count_reply_bytes(found.inode.value);
  ReadResult result{found.inode.status};
  if (read.with_directory_ownership && directory.value.attributes.ownership) {
    result.directory = grant_value(*session, std::move(directory));
  }
  result.is_name_granted = replicas_.grant_to_client(*session, found.replica);
  if (result.status == Status::ok) result.value = grant_value(*session, std::move(found.inode));
  deliver_result(*session, *call, std::move(result));
  if (byte_count != 0) reads_.get_budget().record_reply(*session, byte_count);
}

Task<> CallRunner::run_list(CallPosition call, ListCall list) {
  ListPage page = co_await reads_.list_directory(*call, list);
  const std::size_t byte_count = ReadRunner::count_reply_bytes(page);
  send_result(call, std::move(page));
  if (Session* session = sessions_.find(call->connection))
    reads_.get_budget().record_reply(*session, byte_count);
}

Task<> CallRunner::run_totals(CallPosition call, InodeId directory) {
  send_result(call, co_await reader_.read_totals(directory));
}

Task<> CallRunner::run_locate(CallPosition call, InodeId inode) {
  const ShardLayoutResult found = co_await router_.refresh_layout(inode);
  LocateResult result{found.status == Status::not_directory ? Status::ok : found.status,
                      router_.get_leader(get_home_shard(inode))};
  for (const Fragment& fragment : found.layout.fragments) {
    result.fragment_servers.push_back(router_.get_leader(fragment.shard));
  }
  send_result(call, std::move(result));
}

Task<> CallRunner::run_content_call(CallPosition call, ContentCall request) {
  send_result(call, co_await contents_.forward_call(std::move(request)));
}

InodeValue CallRunner::grant_value(Session& session, InodeRead read) {
  for (const ReplicaReference& replica : read.replicas) {
    if (replicas_.grant_to_client(session, replica))
      read.value.granted = read.value.granted | replica->key.group;
  }
  return std::move(read.value);
}

Session* CallRunner::end_call(CallPosition call) {
  finished_calls_.splice(finished_calls_.end(), calls_, call);
  total_weight_ -= call->weight;
  call->user->weight -= call->weight;
  Admission::release(*call);
  Session* session = sessions_.find(call->connection);
  if (session == nullptr || session->is_closed) return nullptr;
  --session->call_count;
  return session;
}

void CallRunner::deliver_result(Session& session, const ActiveCall& call, ResultBody&& result) {
  const ServerMessage message{CallResult{call.call_id, std::move(result)}};
  call.is_flooding ? flood_results_.send(session, message) : sessions_.send(session, message);
}

void CallRunner::send_result(CallPosition call, ResultBody result) {
  monitor_.end_call(call->trace, result);
  if (Session* session = end_call(call)) deliver_result(*session, *call, std::move(result));
}

bool CallRunner::is_abandoned(const ActiveCall& call) const {
  const Session* session = sessions_.find(call.connection);
  return session == nullptr || session->is_closed || context_.scheduler.get_time() >= call.deadline;
}

void CallRunner::handle_disconnect(const Session& session) {
  if (session.call_count != 0 && !std::exchange(has_disconnected_caller_, true))
    schedule_sweep(disconnect_sweep_delay);
}

void CallRunner::schedule_sweep(Duration delay) {
  sweep_timer_ = {context_.scheduler, delay, [this] { cancel_abandoned_calls(); }};
}

void CallRunner::advise_failover() {
  const TimePoint now = context_.scheduler.get_time();
  for (const ActiveCall& call : calls_) {
    if (now - call.start_time < min_stuck_call_age) break;
    // A client needs two lease updates with the advice.
    if (Session* session = sessions_.find(call.connection))
      session->failover_advice_end = now + context_.cluster_map.lease_duration;
  }
}

void CallRunner::close_stalled_sessions() {
  for (const ConnectionId connection : reads_.get_budget().sweep_sessions()) {
    context_.counters.record("session.closed_with_unread_replies");
    Session& session = *sessions_.find(connection);
    sessions_.close_connection(session);
    leases_.close_session(session);
  }
}

void CallRunner::cancel_abandoned_calls() {
  close_stalled_sessions();
  if (router_.has_unreachable_leader()) advise_failover();
  for (auto next = calls_.begin(); next != calls_.end();) {
    const auto call = next++;
    if (!is_abandoned(*call)) continue;
    context_.counters.record("session.call_abandoned");
    monitor_.end_call(call->trace, Status::unknown);
    router_.cancel(call->request_id);
    end_call(call);
  }
  finished_calls_.clear();
  absl::erase_if(users_, [](const auto& element) { return element.second.weight == 0; });
  has_disconnected_caller_ = false;
  schedule_sweep(sweep_interval);
}

}  // namespace fieldlock
