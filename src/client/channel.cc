#include "client/channel.h"

#include <algorithm>

#include "client/message_codec.h"
#include "common/base/overloaded.h"

namespace fieldlock::client {
namespace {

constexpr Duration lease_retention = 31s;
/// The age of a mutation's epoch shortens the time in which it can be resent.
constexpr Duration max_request_epoch_age = 2min;
/// Well below max_client_frame_bytes, even with the largest call on top.
constexpr std::size_t frame_flush_bytes = std::size_t{256} * 1024;
/// A link of 128 KiB/s carries this within the timeout of a file lock's renewal.
constexpr std::size_t send_window_bytes = std::size_t{256} * 1024;
/// File locks are renewed at shorter intervals than this or the lease, whichever is longer.
constexpr Duration min_window_duration = 10s;
/// With fewer calls in flight, a delayed frame would seldom gain another message.
constexpr std::size_t min_batched_call_count = 4;
constexpr Duration max_frame_interval = 4ms;
/// These bounds keep failover fast with a long lease, and rare with a short one.
constexpr Duration max_renewal_interval = 500ms;
constexpr Duration min_silence_timeout = 400ms;
constexpr Duration max_silence_timeout = 1s;
constexpr unsigned max_silence_doubling_count = 3;
/// How many silence timeouts a renewal may stay unanswered while other messages arrive or no call waits.
constexpr int max_renewal_timeout_factor = 4;

}  // namespace

template <class Message>
void Channel::queue_message(const Message& message) {
  if (frame_.empty()) context_.get_transport().request_flush();
  const std::size_t earlier_bytes = frame_.size();
  append_message(frame_, message, version_);
  unconfirmed_bytes_ += frame_.size() - earlier_bytes;
  if (frame_.size() >= frame_flush_bytes) send_frame();
}

void Channel::request_server() {
  last_call_time_ = context_.get_time();
  if (!server_ && !selector_.is_running()) start_selection();
}

void Channel::start_selection() {
  selector_.start();
  set_timer(last_call_time_ + lease_retention);
}

bool Channel::ensure_recent_epoch() {
  if (request_epoch_ != 0 && context_.get_time() - request_epoch_time_ <= max_request_epoch_age) return true;
  is_awaiting_epoch_ = true;
  if (!unanswered_renewal_time_) renew_lease();
  return false;
}

bool Channel::ensure_send_window() {
  if (unconfirmed_bytes_ < send_window_bytes || context_.get_time() >= window_end_time_) return true;
  is_awaiting_window_ = true;
  if (!unanswered_renewal_time_) renew_lease();
  return false;
}

std::uint8_t Channel::announce_job(std::string_view name) {
  name.remove_prefix(name.size() - std::min(name.size(), max_job_name_bytes));
  if (const auto known = std::ranges::find(job_names_, name); known != job_names_.end())
    return static_cast<std::uint8_t>(known - job_names_.begin() + 1);
  const auto job_number = static_cast<std::uint8_t>((announced_job_count_++ % max_job_number) + 1);
  job_names_.resize(std::min(announced_job_count_, max_job_number));
  queue_message(JobName{job_number, job_names_[job_number - 1] = name});
  return job_number;
}

void Channel::send(const Call& call) {
  const TimePoint now = context_.get_time();
  if (std::holds_alternative<FileLockCall>(call.body))
    window_end_time_ = now + std::max(min_window_duration, lease_duration_);
  // The renewal goes first, because a grant that arrives before the lease is ignored.
  const auto* mutation = std::get_if<Mutation>(&call.body);
  const bool requests_grants =
      mutation != nullptr ? mutation->requests_grants : std::holds_alternative<ReadCall>(call.body);
  const bool needs_lease = requests_grants && !cache_.is_lease_valid(now);
  const bool is_nearly_due = now - last_renewal_time_ >= get_renewal_interval() * 3 / 4;
  if (!unanswered_renewal_time_ && (is_suspended_ || needs_lease || is_nearly_due)) renew_lease();
  // With a long lease, the next renewal is too distant to detect a failure in time.
  if (!unanswered_renewal_time_ && timer_deadline_ > now + max_renewal_interval) {
    set_timer(now + max_renewal_interval);
  }
  // The path of a mutation is no use of the cache that would justify early renewals.
  if (mutation != nullptr) record_use();
  ++unanswered_call_count_;
  queue_message(call);
}

void Channel::send(const ReleaseName& release) { queue_message(release); }

void Channel::send(const GrantReturn& grant_return) { queue_message(grant_return); }

void Channel::send_release(const ResultRelease& release) {
  if (server_) queue_message(release);
}

void Channel::flush() {
  if (frame_.empty()) return;
  const TimePoint send_time = last_frame_time_ + frame_interval_;
  if (unanswered_call_count_ < min_batched_call_count || send_time <= context_.get_time())
    return send_frame();
  if (!frame_timer_.is_pending()) frame_timer_ = {context_.get_scheduler(), send_time, [this] { flush(); }};
}

void Channel::send_frame() {
  last_frame_time_ = context_.get_time();
  context_.get_transport().send(*server_, frame_);
  frame_.clear();
  ++frame_number_;
}

void Channel::close() {
  selector_.stop();
  timer_.cancel();
  if (!server_) return;
  cache_.reset();
  append_message(frame_, Goodbye{}, version_);
  send_frame();
  context_.get_transport().close(*server_);
  forget_server();
}

void Channel::reconnect() {
  close();
  observer_.handle_loss();
  if (needs_server()) request_server();
}

void Channel::receive(ServerId server, std::string_view frame) {
  Decoder decoder{frame};
  while (!decoder.is_at_end()) {
    const bool was_selected = server_ == server;
    ServerMessage message;
    if (!reader_.read_message(server, decoder, message)) {
      return was_selected ? fail_over("malformed frame")
                          : selector_.fail_attempt(server, "malformed frame", false);
    }
    if (was_selected || std::holds_alternative<ServerAddresses>(message)) {
      dispatch(message);
      // After a failover, a new attempt on the same server must not see the rest of this frame.
      if (was_selected && server_ != server) return;
    } else if (const std::optional<Welcome> welcome = selector_.receive(server, message)) {
      if (server_) leave_server_after_move();
      open(server, *welcome, std::get<LeaseUpdate>(message).sent_time);
      dispatch(message);
      observer_.handle_open();
    }
  }
}

// The calls in flight are sent again to the new server, as after a failover.
void Channel::leave_server_after_move() {
  context_.record("client.moved");
  selector_.defer_next_move(cache_.get_weight());
  frame_.clear();
  close();
  observer_.handle_loss();
}

void Channel::handle_disconnect(ServerId server, std::string_view reason) {
  if (server_ == server) return fail_over(reason, true);
  selector_.fail_attempt(server, reason, true);
}

void Channel::open(ServerId server, const Welcome& welcome, TimePoint renewal_time) {
  server_ = server;
  version_ = welcome.version;
  if (version_ > previous_protocol_version) queue_message(SelectVersion{version_});
  lease_duration_ = welcome.lease_duration;
  last_renewal_time_ = renewal_time;
  is_suspended_ = false;
  cache_.set_name_hash_seed(welcome.name_hash_seed);
}

void Channel::dispatch(ServerMessage& message) {
  last_receive_time_ = context_.get_time();
  std::visit(
      Overloaded{
          [&](CallResult& result) {
            if (unanswered_call_count_ > 0) --unanswered_call_count_;
            if (!observer_.handle_result(result)) fail_over("result does not match its call");
          },
          [&](MutationGrants& grants) {
            if (!observer_.handle_grants(grants)) fail_over("grants do not match their call");
          },
          [&](LeaseUpdate& update) {
            update_lease(update);
            if (std::exchange(is_awaiting_window_, false)) observer_.handle_open();
            if (update.request_epoch != 0 && std::exchange(is_awaiting_epoch_, false))
              observer_.handle_open();
          },
          [&](Revoke& revoke) {
            cache_.revoke(revoke.keys);
            queue_message(RevokeAcknowledgement{revoke.revoke_sequence});
          },
          [&](ServerAddresses& servers) {
            selector_.raise_server_count(context_.get_transport().learn_addresses(servers.client_addresses));
          },
          [&](ReceiptRequest& /*request*/) { queue_message(Receipt{}); },
          [&](LeaseRecall& recall) {
            if (recall_handler_) recall_handler_(recall);
          },
          [&](OverloadNotice& notice) { observer_.handle_overload(notice.flow); },
          [&](Redirect& redirect) {
            if (redirect.server != server_ &&
                (redirect.degradation != Degradation::none || observer_.is_movable()))
              selector_.start_move(redirect);
          },
          [](ConnectionLimitNotice& /*notice*/) {},
          [&](Rejection& rejection) { fail_over(rejection.reason); },
          [&](Welcome& /*welcome*/) { fail_over("second Welcome"); },
      },
      message);
}

void Channel::update_lease(const LeaseUpdate& update) {
  const TimePoint now = context_.get_time();
  // A server that knows no recent epoch sends 0.
  if (update.request_epoch != 0) {
    request_epoch_ = update.request_epoch;
    // The update may have waited in the socket while this process was paused.
    request_epoch_time_ = update.sent_time;
  }
  if (is_suspended_) return;
  cache_.update_lease(update, now);
  if (update.is_connected) {
    isolation_time_.reset();
  } else if (!isolation_time_) {
    isolation_time_ = now;
  } else if (now - *isolation_time_ >= get_renewal_interval() && needs_server()) {
    context_.record("client.isolated_server");
    return fail_over("it does not reach all servers that it needs");
  }
  if (unanswered_renewal_time_) {
    if (update.sent_time < *unanswered_renewal_time_) return;
    // One slow renewal is a stall, not the round trip of the link.
    const Duration round_trip = now - *unanswered_renewal_time_;
    frame_interval_ = std::min({round_trip / 2, last_round_trip_ / 2, max_frame_interval});
    last_round_trip_ = round_trip;
    unanswered_renewal_time_.reset();
    unconfirmed_bytes_ -= bytes_before_renewal_;
    silent_server_count_ = 0;
  }
  // A lease that is shorter than usual is renewed sooner.
  const Duration interval = get_renewal_interval();
  const Duration delay = std::clamp(update.is_connected ? update.duration / 3 : 0s, interval / 4, interval);
  set_timer(last_renewal_time_ + delay);
}

void Channel::fail_over(std::string_view reason, bool is_disconnected) {
  context_.record("client.failover");
  selector_.record_failure(*server_, reason);
  // Unsent calls are not delivered to a server that the session is leaving.
  frame_.clear();
  if (is_disconnected) {
    selector_.stop();
    forget_server();
  } else {
    close();
  }
  observer_.handle_loss();
  // A session in use reconnects before its next call, which then does not wait for a handshake.
  if ((is_disconnected || needs_server()) && !is_idle()) start_selection();
}

void Channel::forget_server() {
  cache_.reset();
  server_.reset();
  unanswered_call_count_ = 0;
  unconfirmed_bytes_ = 0;
  job_names_.clear();
  announced_job_count_ = 0;
  unanswered_renewal_time_.reset();
  isolation_time_.reset();
  timer_.cancel();
}

void Channel::renew_lease() {
  is_suspended_ = false;
  last_renewal_time_ = context_.get_time();
  unanswered_renewal_time_ = last_renewal_time_;
  queue_message(RenewLease{last_renewal_time_});
  bytes_before_renewal_ = unconfirmed_bytes_;
  set_timer(last_renewal_time_ + get_silence_timeout());
}

void Channel::handle_timer() {
  if (!server_) return is_idle() ? selector_.stop() : set_timer(last_call_time_ + lease_retention);
  if (unanswered_renewal_time_) return check_renewal();
  const bool is_in_use = record_use();
  if (!is_idle()) return is_in_use ? renew_lease() : renew_unused_lease();
  // The lease ends at once, so that the next call misses the cache and resumes the renewals.
  context_.record("client.lease_given_up");
  is_suspended_ = true;
  cache_.reset();
}

// Among tens of thousands of sessions with occasional calls, renewals would be half of all packets.
void Channel::renew_unused_lease() {
  const Duration interval = get_renewal_interval();
  if (!cache_.is_lease_valid(context_.get_time() + (interval * 3 / 2))) return renew_lease();
  set_timer(context_.get_time() + interval);
}

void Channel::check_renewal() {
  const TimePoint now = context_.get_time();
  const Duration timeout = get_silence_timeout();
  const Duration poll_interval = timeout / 4;
  // A late timer means that this process stalled, and may not have sent or read its frames yet.
  const bool was_stalled = now - timer_deadline_ > poll_interval;
  const bool is_silent = now - last_receive_time_ >= timeout && needs_server();
  const bool is_overdue = now - *unanswered_renewal_time_ >= timeout * max_renewal_timeout_factor;
  if (!is_overdue && (was_stalled || !is_silent)) return set_timer(now + poll_interval);
  context_.record("client.silent_server");
  silent_server_count_ = std::min(silent_server_count_ + 1, max_silence_doubling_count);
  fail_over("no answer to a lease renewal");
}

void Channel::set_timer(TimePoint deadline) {
  timer_deadline_ = deadline;
  timer_ = Timer{context_.get_scheduler(), deadline, [this] { handle_timer(); }};
}

bool Channel::record_use() {
  const bool is_in_use = cache_.take_read_mark() || needs_server();
  if (is_in_use) last_call_time_ = context_.get_time();
  return is_in_use;
}

bool Channel::is_idle() {
  record_use();
  return context_.get_time() - last_call_time_ >= lease_retention;
}

Duration Channel::get_renewal_interval() const {
  const Duration interval = lease_duration_ / 4;
  return observer_.has_calls() ? std::min(interval, max_renewal_interval) : interval;
}

Duration Channel::get_silence_timeout() const {
  // The doubling lets a session settle on a network whose round trip exceeds the timeout.
  return std::clamp(lease_duration_ * 2 / 5, min_silence_timeout, max_silence_timeout) *
         (1U << silent_server_count_);
}

}  // namespace fieldlock::client
