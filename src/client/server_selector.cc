#include "client/server_selector.h"

#include <fmt/format.h>

#include <algorithm>

#include "client/message_codec.h"
#include "common/protocol/cluster_map.h"

namespace fieldlock::client {
namespace {

/// Long, so that a loaded first server still gets the sessions that were assigned to it.
constexpr Duration first_server_delay = 1s;
constexpr Duration parallel_attempt_delay = 200ms;
/// For each pending attempt, while the cluster restarts.
constexpr Duration restart_attempt_delay = 1s;
constexpr Duration attempt_timeout = 4s;
constexpr Duration initial_backoff = 25ms;
constexpr Duration max_backoff = 400ms;
/// A move drops the session's grants, and a session that is active enough to slow any server would never
/// settle.
constexpr Duration min_move_interval = 3s;
/// So moves cost a session at most 100 reads a second on average, however often it is redirected.
constexpr Duration move_interval_per_cache_entry = 10ms;

}  // namespace

void ServerSelector::start() {
  is_running_ = true;
  run_with_permit(&ServerSelector::start_first_attempt);
}

void ServerSelector::start_move(const Redirect& redirect) {
  const ServerId server = redirect.server;
  const bool is_allowed =
      is_pinned_ ? redirect.degradation == Degradation::stopping
                 : redirect.degradation != Degradation::none || context_.get_time() >= next_move_time_;
  if (is_running_ || !is_allowed || std::to_underlying(server) >= server_count_) return;
  next_move_time_ = context_.get_time() + min_move_interval;
  is_running_ = is_moving_ = true;
  candidates_ = {server};
  timer_ = Timer{context_.get_scheduler(), attempt_timeout, [this] { stop(); }};
  start_attempt();
}

void ServerSelector::defer_next_move(std::size_t cache_weight) {
  const Duration interval = move_interval_per_cache_entry * static_cast<Duration::rep>(cache_weight);
  next_move_time_ = std::max(next_move_time_, context_.get_time() + interval);
}

void ServerSelector::run_with_permit(void (ServerSelector::*action)()) {
  if (limiter_ == nullptr) return (this->*action)();
  permit_timer_.cancel();
  permit_.emplace(*limiter_, [this, action] {
    // A session that waits for a silent server uses no CPU, so it lets the next one start.
    permit_timer_ = Timer{context_.get_scheduler(), parallel_attempt_delay, [this] { permit_.reset(); }};
    (this->*action)();
  });
}

void ServerSelector::start_first_attempt() {
  backoff_count_ = 0;
  refusal_count_ = 0;
  shuffle_candidates();
  if (failed_server_) std::iter_swap(std::ranges::find(candidates_, *failed_server_), candidates_.begin());
  if (first_server_) std::iter_swap(std::ranges::find(candidates_, *first_server_), candidates_.end() - 1);
  set_timer(std::exchange(first_server_, std::nullopt) ? first_server_delay : parallel_attempt_delay);
  start_attempt();
}

void ServerSelector::stop() {
  is_running_ = is_moving_ = false;
  timer_.cancel();
  permit_timer_.cancel();
  permit_.reset();
  for (const Attempt& attempt : std::exchange(attempts_, {})) context_.get_transport().close(attempt.server);
}

std::optional<Welcome> ServerSelector::receive(ServerId server, const ServerMessage& message) {
  const auto attempt = find_attempt(server);
  if (attempt == attempts_.end()) return std::nullopt;
  const auto* update = std::get_if<LeaseUpdate>(&message);
  if (const auto* welcome = std::get_if<Welcome>(&message);
      welcome != nullptr && welcome->lease_duration > 0s) {
    attempt->welcome = *welcome;
  } else if (const auto* rejection = std::get_if<Rejection>(&message)) {
    fail_attempt(server, rejection->reason, false);
  } else if (update == nullptr || !attempt->welcome) {
    fail_attempt(server, "unexpected message during the handshake", false);
  } else if (!update->is_connected) {
    fail_attempt(server, "it reaches no majority of the servers", false);
  } else {
    const Welcome selected = *attempt->welcome;
    attempts_.erase(attempt);
    last_failure_.clear();
    stop();
    return selected;
  }
  return std::nullopt;
}

void ServerSelector::fail_attempt(ServerId server, std::string_view reason, bool is_disconnected) {
  const auto attempt = find_attempt(server);
  if (attempt == attempts_.end()) return;
  if (context_.get_time() < attempt->start_time + attempt_timeout) ++refusal_count_;
  attempts_.erase(attempt);
  if (!is_disconnected) context_.get_transport().close(server);
  if (is_moving_) return stop();
  record_failure(server, reason);
  if (backoff_count_ == 0 && !candidates_.empty()) return start_attempt();
  if (!attempts_.empty()) return;
  // Without a pending timer, the permit is not held but awaited.
  if (permit_timer_.is_pending()) {
    permit_timer_.cancel();
    permit_.reset();
  }
  if (backoff_count_ == 0) set_timer(context_.draw_backoff(initial_backoff, max_backoff, backoff_count_++));
}

void ServerSelector::record_failure(ServerId server, std::string_view reason) {
  failed_server_ = server;
  last_failure_ = fmt::format("server {}: {}", std::to_underlying(server), reason);
}

void ServerSelector::shuffle_candidates() {
  // Another session of the process may have learned of more servers.
  raise_server_count(context_.get_transport().learn_addresses({}));
  candidates_.clear();
  for (std::uint32_t index = 0; index < server_count_; ++index) {
    const auto server = static_cast<ServerId>(index);
    if (find_attempt(server) != attempts_.end()) continue;
    candidates_.push_back(server);
    std::swap(candidates_.back(), candidates_[context_.draw_below(candidates_.size())]);
  }
}

void ServerSelector::start_attempt() {
  if (candidates_.empty()) return;
  const ServerId server = candidates_.back();
  candidates_.pop_back();
  attempts_.push_back({.server = server, .start_time = context_.get_time()});
  std::string frame;
  append_hello(frame, {{},
                       context_.get_client_id(),
                       context_.get_transport().get_process(),
                       context_.get_transport().get_required_epoch()});
  append_message(frame, RenewLease{context_.get_time()});
  context_.get_transport().connect(server);
  context_.get_transport().send(server, frame);
}

// After a restart of the cluster, an attempt waits behind the handshakes of all other sessions. Each parallel
// attempt would lengthen that queue.
bool ServerSelector::is_awaiting_restarted_server() const {
  return refusal_count_ >= server_count_ && !attempts_.empty() &&
         context_.get_time() < attempts_.back().start_time + (std::ssize(attempts_) * restart_attempt_delay);
}

void ServerSelector::handle_timer() {
  while (!attempts_.empty() && attempts_.front().start_time + attempt_timeout <= context_.get_time()) {
    fail_attempt(attempts_.front().server, "no answer to the handshake", false);
  }
  if (backoff_count_ == 0 && !candidates_.empty()) {
    context_.record("client.parallel_connect");
    for (std::size_t count = attempts_.size(); count > 0; --count) start_attempt();
    return set_timer(parallel_attempt_delay);
  }
  if (is_awaiting_restarted_server()) return set_timer(parallel_attempt_delay);
  // Every server has failed or hangs. One attempt at a time spares a cluster that is recovering.
  run_with_permit(&ServerSelector::start_repeated_attempt);
}

void ServerSelector::start_repeated_attempt() {
  if (candidates_.empty()) shuffle_candidates();
  start_attempt();
  set_timer(context_.draw_backoff(initial_backoff, max_backoff, backoff_count_++));
}

void ServerSelector::set_timer(Duration delay) {
  timer_ = Timer{context_.get_scheduler(), delay, [this] { handle_timer(); }};
}

std::vector<ServerSelector::Attempt>::iterator ServerSelector::find_attempt(ServerId server) {
  return std::ranges::find(attempts_, server, &Attempt::server);
}

}  // namespace fieldlock::client
