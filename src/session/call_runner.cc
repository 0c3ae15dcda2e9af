#include "session/call_runner.h"

#include "base/check.h"
#include "base/overloaded.h"
#include "protocol/permissions.h"
#include "session/call_validation.h"
#include "session/restricted_reads.h"

namespace fieldlock {
namespace {

constexpr Duration sweep_interval = 100ms;
/// A listing counts as one more call for this many entries.
constexpr std::size_t list_entry_count_per_call = 16;

std::size_t get_call_weight(const CallBody& body) {
  const auto* list = std::get_if<ListCall>(&body);
  return list == nullptr ? 1 : 1 + (list->limit / list_entry_count_per_call);
}

}  // namespace

CallRunner::CallRunner(ServerContext context, const SessionServerOptions& options, Router& router,
                       SessionTable& sessions, ReplicaTable& replicas, Reader& reader)
    : context_(context),
      options_(options),
      router_(router),
      sessions_(sessions),
      replicas_(replicas),
      reader_(reader),
      lister_(router, reader),
      started_call_count_(context.counters.get("session.calls")),
      refused_call_count_(context.counters.get("session.refused_calls")) {
  schedule_sweep();
}

CallRunner::~CallRunner() {
  for (const ActiveCall& call : calls_) router_.cancel(call.request_id);
}

void CallRunner::start_call(Session& session, Call call) {
  if (session.call_count >= options_.max_calls_per_session || total_weight_ >= options_.max_call_count) {
    ++refused_call_count_;
    sessions_.send(session, CallResult{call.call_id, make_failure(call.body, Status::retry)});
    return;
  }
  const auto position = calls_.emplace(calls_.end());
  position->connection = session.connection;
  position->call_id = call.call_id;
  position->deadline = context_.scheduler.get_time() + std::chrono::milliseconds{call.timeout_ms};
  position->weight = get_call_weight(call.body);
  total_weight_ += position->weight;
  ++session.call_count;
  ++started_call_count_;
  monitor_.begin_call(position->trace, session.client.value_or(ClientId{}), call.body);
  if (session.principal.role != Role::single_user) return dispatch_call(position, call.body);
  position->scope.spawn(run_after_ancestor_check(position, session.principal.user, std::move(call.body)));
}

Task<> CallRunner::run_after_ancestor_check(CallPosition call, Credentials user, CallBody body) {
  const Status status = co_await check_ancestors(reader_, std::move(user), body);
  if (status != Status::ok) co_return send_result(call, make_denial(body, status));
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
          [](auto& /*call*/) { abort_with_message("administrative calls do not reach the call runner"); },
      },
      body);
}

void CallRunner::release_finished_calls() { finished_calls_.clear(); }

void CallRunner::forward_mutation(CallPosition call, Mutation mutation) {
  const Target& target = mutation.target;
  Router::Address address = get_home_shard(target.inode);
  if (!target.name.empty()) {
    address =
        NameAddress{target.inode, hash_name(context_.cluster_map.name_hash_seed, target.inode, target.name)};
  }
  call->request_id = router_.send(address, ShardMutation{std::move(mutation)},
                                  [this, call](ShardId /*shard*/, const ShardReplyBody& body) {
                                    send_result(call, std::get<MutationResult>(body));
                                  });
}

Task<> CallRunner::run_read(CallPosition call, ReadCall read) {
  InodeRead directory;
  NameRead found;
  if (read.target.name.empty()) {
    found.inode = co_await reader_.read_inode(read.target.inode, read.selection);
  } else {
    directory = co_await reader_.read_directory(read.target.inode, read.credentials, execute_access);
    found.inode.status = directory.status;
    if (directory.status == Status::ok) found = co_await reader_.read_name(read.target, read.selection);
  }
  monitor_.end_call(call->trace, found.inode.status);
  // Nothing may suspend between the grants and the result that carries them.
  Session* session = end_call(call);
  if (session == nullptr) co_return;
  if (!session->principal.is_unrestricted()) hide_xattrs(session->principal, found.inode);
  ReadResult result{found.inode.status};
  if (read.with_directory_ownership && directory.value.attributes.ownership) {
    result.directory = grant_value(*session, std::move(directory));
  }
  result.is_name_granted = replicas_.grant_to_client(*session, found.replica);
  if (result.status == Status::ok) result.value = grant_value(*session, std::move(found.inode));
  sessions_.send(*session, CallResult{call->call_id, std::move(result)});
}

Task<> CallRunner::run_list(CallPosition call, ListCall list) {
  send_result(call, co_await lister_.list_directory(list));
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
  Session* session = sessions_.find(call->connection);
  if (session == nullptr || session->is_closed) return nullptr;
  --session->call_count;
  return session;
}

void CallRunner::send_result(CallPosition call, ResultBody result) {
  monitor_.end_call(call->trace, result);
  if (Session* session = end_call(call))
    sessions_.send(*session, CallResult{call->call_id, std::move(result)});
}

void CallRunner::schedule_sweep() {
  sweep_timer_ = {context_.scheduler, sweep_interval, [this] { cancel_abandoned_calls(); }};
}

void CallRunner::cancel_abandoned_calls() {
  for (auto next = calls_.begin(); next != calls_.end();) {
    const auto call = next++;
    const Session* session = sessions_.find(call->connection);
    if (session != nullptr && !session->is_closed && context_.scheduler.get_time() < call->deadline) continue;
    context_.counters.record("session.call_abandoned");
    monitor_.end_call(call->trace, Status::unknown);
    router_.cancel(call->request_id);
    end_call(call);
  }
  release_finished_calls();
  schedule_sweep();
}

}  // namespace fieldlock
