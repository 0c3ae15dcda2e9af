#include "server/session/active_call_table.h"

#include <algorithm>
#include <utility>

#include "common/protocol/permissions.h"
#include "server/session/call_weight.h"

namespace fieldlock {
namespace {

/// One user can fill 4/5 of max_call_count, and each further user 4/5 of the rest.
constexpr std::size_t max_user_weight_per_free_weight = 4;
/// A session with many slow calls in progress gets their results in fewer frames, which adds this share (1/N)
/// to their latency.
constexpr int frame_interval_latency_divisor = 4;
constexpr Duration max_frame_interval = 5ms;
/// Replaces that interval for pacing_duration after an OverloadNotice, while the session's calls wait in the
/// library anyway. A frame costs the server as much as several calls.
constexpr Duration paced_frame_interval = 10ms;
constexpr Duration pacing_duration = 1s;

Duration get_frame_interval(const Session& session, const ActiveCall& call, TimePoint now) {
  if (session.next_overload_notice_time != TimePoint{} &&
      now < session.next_overload_notice_time + pacing_duration)
    return paced_frame_interval;
  return std::min((now - call.start_time) / frame_interval_latency_divisor, max_frame_interval);
}

bool is_lock_request(const Operation& operation) {
  const auto* contents = std::get_if<ContentOperation>(&operation);
  return contents != nullptr ? std::holds_alternative<AcquireLease>(contents->step)
                             : std::holds_alternative<LockOperation>(operation);
}

}  // namespace

ActiveCallTable::~ActiveCallTable() {
  for (const ActiveCall& call : calls_) router_.cancel(call.request_id);
}

bool ActiveCallTable::has_capacity(const Session& session, const UserLoad& user) const {
  return session.call_count < options_.max_calls_per_session &&
         total_weight_ + (user.weight / max_user_weight_per_free_weight) < options_.max_call_count;
}

ActiveCall& ActiveCallTable::add_call(Session& session, Call& call, UserLoad& user) {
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
  const auto* mutation = std::get_if<Mutation>(&call.body);
  active.is_lock_request = mutation != nullptr && is_lock_request(mutation->operation);
  active.is_creation = mutation != nullptr && is_creation(mutation->operation);
  active.handles = std::move(call.handles);
  active.user = &user;
  user.weight += active.weight;
  total_weight_ += active.weight;
  ++session.call_count;
  monitor_.begin_call(active.trace, session.client.value_or(ClientId{}), call.body);
  if (call.job_number < session.job_names.size())
    monitor_.record_job(active.trace, call.job_number, session.job_names[call.job_number]);
  return active;
}

bool ActiveCallTable::try_begin_wait(ActiveCall& call) {
  if (call.user == &waiting_calls_) return true;
  if (waiting_call_count_ >= options_.max_waiting_call_count) return false;
  ++waiting_call_count_;
  Admission::release(call);
  total_weight_ -= call.weight;
  std::exchange(call.user, &waiting_calls_)->weight -= std::exchange(call.weight, 0);
  return true;
}

Session* ActiveCallTable::end_call(CallPosition call) {
  if (call->user == &waiting_calls_) --waiting_call_count_;
  finished_calls_.splice(finished_calls_.end(), calls_, call);
  total_weight_ -= call->weight;
  call->user->weight -= call->weight;
  Admission::release(*call);
  Session* session = sessions_.find(call->connection);
  if (session == nullptr || session->is_closed) return nullptr;
  --session->call_count;
  return session;
}

void ActiveCallTable::deliver_result(Session& session, const ActiveCall& call, ResultBody&& result,
                                     InodeId unreachable_inode) {
  std::vector<SignedHandle> handles;
  if (!session.principal.is_unrestricted() && signer_.has_key()) {
    handles = signer_.sign_result(session.principal, result);
    // A creator has its file open, whatever the mode. The stored result of a lock, whose sequence the call
    // may have reused, has a token.
    const auto* created = std::get_if<MutationResult>(&result);
    if (call.is_creation && created != nullptr && created->outcome == MutationOutcome::decided &&
        created->status == Status::ok && created->inode != InodeId{} && created->token == FencingToken{})
      handles.push_back(
          signer_.sign_handle(session.principal.serial, created->inode, read_access | write_access));
  }
  const ServerMessage message{
      CallResult{call.call_id, std::move(result), unreachable_inode, std::move(handles)}};
  const bool has_many_calls = session.call_count > options_.admission.max_unpaced_call_count;
  sessions_.send(session, message,
                 has_many_calls ? get_frame_interval(session, call, context_.scheduler.get_time()) : 0s);
}

void ActiveCallTable::send_result(CallPosition call, ResultBody result, InodeId unreachable_inode) {
  monitor_.end_call(call->trace, result);
  if (Session* session = end_call(call))
    deliver_result(*session, *call, std::move(result), unreachable_inode);
}

bool ActiveCallTable::is_abandoned(const ActiveCall& call) const {
  const Session* session = sessions_.find(call.connection);
  return session == nullptr || session->is_closed || context_.scheduler.get_time() >= call.deadline;
}

void ActiveCallTable::cancel_abandoned_calls() {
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
}

}  // namespace fieldlock
