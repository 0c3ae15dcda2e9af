#include "server/session/call_runner.h"

#include <algorithm>
#include <functional>
#include <memory>
#include <utility>

#include "common/protocol/request_epoch.h"
#include "server/session/call_validation.h"
#include "server/session/call_weight.h"

namespace fieldlock {
namespace {

constexpr Duration sweep_interval = 100ms;
/// Sessions that disconnect together share a sweep.
constexpr Duration disconnect_sweep_delay = 10ms;
/// While a leader is unreachable, a call of this age is assumed to wait for it.
constexpr Duration min_stuck_call_age = 200ms;
constexpr Duration overload_notice_interval = 50ms;
/// A client with calls renews its lease at least every 500 ms.
constexpr Duration min_waiter_silence_timeout = 1s;

}  // namespace

CallRunner::CallRunner(ServerContext context, const SessionServerOptions& options, Router& router,
                       SessionTable& sessions, ClientLeases& leases, ServerCache& cache, Reader& reader)
    : context_(context),
      options_(options),
      router_(router),
      sessions_(sessions),
      leases_(leases),
      reads_(context, options.replies, router, sessions, reader),
      refused_call_count_(context.counters.get("session.refused_calls")),
      admission_(context, options.admission.max_window, std::bind_front(&CallRunner::handle_admission, this)),
      executor_(context, router, sessions, cache, reader, reads_, monitor_, calls_,
                std::bind_front(&CallRunner::start_call, this)) {
  schedule_sweep(sweep_interval);
}

void CallRunner::start_call(Session& session, Call call) {
  if (const Credentials* credentials = find_credentials(call.body)) session.last_uid = credentials->uid;
  if (const auto* read = std::get_if<ReadCall>(&call.body)) session.last_uid = read->get_accounted_uid();
  UserLoad& user = calls_.find_or_add_user(session.last_uid);
  if (!subtract_transit_delay(session, call)) {
    context_.counters.record("session.call_expired_in_transit");
    return sessions_.send(session, CallResult{call.call_id, make_failure(call.body, Status::retry)});
  }
  if (has_future_epoch(call.body)) {
    context_.counters.record("session.future_epoch");
    return sessions_.send(session, CallResult{call.call_id, make_failure(call.body, Status::retry)});
  }
  const bool is_read = is_read_call(call.body);
  if (!calls_.has_capacity(session, user)) {
    ++refused_call_count_;
    sessions_.send(session, CallResult{call.call_id, make_failure(call.body, Status::retry)});
    return send_overload_notice(session, is_read);
  }
  admission_.detect_overload(calls_.get_total_weight());
  ActiveCall& active = calls_.add_call(session, call, user);
  if (admission_.is_limiting() &&
      !admission_.request(active, {executor_.find_destination(call.body), is_read})) {
    active.queued_body = std::make_unique<CallBody>(std::move(call.body));
    send_overload_notice(session, is_read);
  } else {
    run_call(session, active, std::move(call.body));
  }
}

void CallRunner::run_call(const Session& session, const ActiveCall& call, CallBody&& body) {
  const auto run = [&] { executor_.run_call(session, call.position, std::move(body)); };
  // The call will wait at its overloaded authority anyway, so it need not cause a frame.
  if (call.queue != nullptr && session.call_count > options_.admission.max_unpaced_call_count)
    return context_.scheduler.get_work_queue().run_with_deferred_output(run);
  run();
}

void CallRunner::flush() {
  admission_.dispatch_queued_calls();
  calls_.free_finished_calls();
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

void CallRunner::send_overload_notice(Session& session, bool is_read) {
  const TimePoint now = context_.scheduler.get_time();
  if (session.call_count <= options_.admission.max_unpaced_call_count ||
      now < session.next_overload_notice_time)
    return;
  session.next_overload_notice_time = now + overload_notice_interval;
  sessions_.send(session, OverloadNotice{{session.last_uid, is_read}});
}

void CallRunner::handle_admission(AdmissionTicket& ticket, bool is_admitted) {
  auto& call = static_cast<ActiveCall&>(ticket);  // NOLINT(cppcoreguidelines-pro-type-static-cast-downcast)
  const std::unique_ptr<CallBody> body = std::move(call.queued_body);
  const Session* session = sessions_.find(call.connection);
  if (is_admitted && session != nullptr && !calls_.is_abandoned(call))
    return run_call(*session, call, std::move(*body));
  ++refused_call_count_;
  calls_.send_result(call.position, make_failure(*body, Status::retry));
}

void CallRunner::handle_disconnect(const Session& session) {
  if (session.call_count != 0 && !std::exchange(has_disconnected_caller_, true))
    schedule_sweep(disconnect_sweep_delay);
}

void CallRunner::schedule_sweep(Duration delay) {
  sweep_timer_ = {context_.scheduler, delay, [this] { sweep_calls(); }};
}

void CallRunner::advise_failover() {
  const TimePoint now = context_.scheduler.get_time();
  for (const ActiveCall& call : calls_.get_calls()) {
    if (now - call.start_time < min_stuck_call_age) break;
    // A client needs two lease updates with the advice.
    if (Session* session = sessions_.find(call.connection))
      session->failover_advice_end = now + context_.cluster_map.lease_duration;
  }
}

void CallRunner::close_session(Session& session) {
  sessions_.close_connection(session);
  leases_.close_session(session);
}

void CallRunner::close_stalled_sessions() {
  for (const ConnectionId connection : reads_.get_budget().sweep_sessions()) {
    context_.counters.record("session.closed_with_unread_replies");
    close_session(*sessions_.find(connection));
  }
}

void CallRunner::close_silent_lock_waiters() {
  // A silent waiter must have left the queue when the lock of an equally silent predecessor is broken, which
  // takes one lease. The margin covers the next sweep and the cancellation.
  const TimePoint min_renewal_time =
      context_.scheduler.get_time() -
      std::max(context_.cluster_map.lease_duration - (3 * sweep_interval), min_waiter_silence_timeout);
  for (const ActiveCall& call : calls_.get_calls()) {
    if (call.start_time > min_renewal_time) break;
    Session* session = call.is_lock_request ? sessions_.find(call.connection) : nullptr;
    if (session == nullptr || session->is_closed || session->lease.renewal_time > min_renewal_time) continue;
    context_.counters.record("session.closed_silent_lock_waiter");
    close_session(*session);
  }
}

void CallRunner::sweep_calls() {
  close_stalled_sessions();
  close_silent_lock_waiters();
  if (router_.has_unreachable_leader()) advise_failover();
  calls_.cancel_abandoned_calls();
  has_disconnected_caller_ = false;
  schedule_sweep(sweep_interval);
}

}  // namespace fieldlock
