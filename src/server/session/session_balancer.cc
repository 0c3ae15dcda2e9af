#include "server/session/session_balancer.h"

namespace fieldlock {
namespace {

constexpr Duration period = 20ms;
/// The mean delay covers about this many periods.
constexpr int smoothing_period_count = 4;
/// Each redirect costs its target a TLS handshake of about 1 ms.
constexpr std::size_t max_period_redirect_count = 4;
constexpr double max_target_delay_ratio = 0.5;
/// A call passes through the loops of its session server this often for each round trip of its links.
constexpr int delay_count_per_round_trip = 2;
/// The round trip follows a moved session more slowly than the delay does, and is noisier.
constexpr int latency_smoothing_period_count = 16;
constexpr double max_target_latency_ratio = 0.65;
/// An older delay says nothing about a server's load, and the server may be down.
constexpr Duration max_delay_age = 200ms;
/// For a session that declined, or could not reach its target.
constexpr Duration redirect_retry_delay = 1s;

}  // namespace

void SessionBalancer::start_period() {
  const TimePoint now = context_.scheduler.get_time();
  if (now - max_delay_age > period_end_) mean_delays_ = mean_latencies_ = {};
  period_end_ = now + period;
  ++period_count_;
  update_mean_delays();
  targets_.clear();
  for (std::size_t index = 0; index < mean_delays_.size(); ++index) {
    if (is_target(static_cast<ServerId>(index))) targets_.push_back(static_cast<ServerId>(index));
  }
  remaining_redirect_count_ = std::min(targets_.size(), max_period_redirect_count);
}

bool SessionBalancer::is_target(ServerId server) const {
  const ServerId self = context_.mesh.get_self().server;
  const Duration own_delay = mean_delays_[std::to_underlying(self)];
  const Duration delay = mean_delays_[std::to_underlying(server)];
  const Duration own_latency = mean_latencies_[std::to_underlying(self)];
  const Duration latency = mean_latencies_[std::to_underlying(server)];
  if (latency >= own_latency || !context_.cluster_map.is_active(server) ||
      context_.mesh.get_last_receive_time(server) <= context_.scheduler.get_time() - max_delay_age) {
    return false;
  }
  // More frequent redirects would empty a server before its round trip shows their effect.
  if (period_count_ % latency_smoothing_period_count == 0 && own_latency - latency >= options_.min_delay &&
      latency < own_latency * max_target_latency_ratio)
    return true;
  if (own_delay < std::min(options_.min_delay, options_.min_leader_delay) || delay >= own_delay) return false;
  return (is_hot_leader_(self) && !is_hot_leader_(server)) ||
         (own_delay >= options_.min_delay && delay < own_delay * max_target_delay_ratio);
}

void SessionBalancer::update_mean_delays() {
  const std::size_t self_index = std::to_underlying(context_.mesh.get_self().server);
  mean_delays_.resize(std::max<std::size_t>(context_.cluster_map.server_count, self_index + 1));
  mean_latencies_.resize(mean_delays_.size());
  for (std::size_t index = 0; index < mean_delays_.size(); ++index) {
    const Duration delay = context_.mesh.get_delay(static_cast<ServerId>(index));
    mean_delays_[index] += (delay - mean_delays_[index]) / smoothing_period_count;
    const Duration latency =
        context_.mesh.get_round_trip(static_cast<ServerId>(index)) + delay_count_per_round_trip * delay;
    mean_latencies_[index] += (latency - mean_latencies_[index]) / latency_smoothing_period_count;
  }
}

void SessionBalancer::redirect_session(Session& session) {
  const TimePoint now = context_.scheduler.get_time();
  if (now < session.start_time + options_.min_session_age || now < session.next_redirect_time) return;
  session.next_redirect_time = now + redirect_retry_delay;
  --remaining_redirect_count_;
  context_.counters.record("session.redirected");
  sessions_.send(session, Redirect{targets_[context_.random() % targets_.size()]});
}

}  // namespace fieldlock
