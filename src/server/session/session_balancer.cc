#include "server/session/session_balancer.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace fieldlock {
namespace {

constexpr Duration period = 20ms;
/// The mean delay covers about this many periods.
constexpr int smoothing_period_count = 4;
/// Each redirect costs its target a TLS handshake of about 1 ms.
constexpr std::size_t max_period_redirect_count = 4;
/// Between overloaded servers, a move only adds a handshake, resent calls and the refill of a cache.
constexpr Duration max_target_delay = 3ms;
/// A call passes through the loops of its session server this often for each round trip of its links.
constexpr int delay_count_per_round_trip = 2;
/// The round trip follows a moved session more slowly than the delay does, and is noisier.
constexpr int latency_smoothing_period_count = 16;
/// A server keeps its sessions up to this multiple of the median server's latency.
constexpr double max_latency_ratio = 1.15;
/// For each unit of the ratio above max_latency_ratio. More would empty a server before its round trip shows
/// the effect.
constexpr double redirect_count_per_period = 2;
/// Smaller differences are noise, as between servers that share a host.
constexpr Duration min_round_trip_excess = 750us;
/// An older delay says nothing about a server's load, and the server may be down.
constexpr Duration max_delay_age = 200ms;
/// For a session that declined, or could not reach its target.
constexpr Duration redirect_retry_delay = 1s;
constexpr Duration stopping_redirect_retry_delay = 100ms;

}  // namespace

void SessionBalancer::start_period() {
  const TimePoint now = context_.scheduler.get_time();
  if (now - max_delay_age > period_end_) mean_delays_ = mean_latencies_ = {};
  period_end_ = now + period;
  update_mean_delays();
  if (get_own_degradation() != Degradation::none) {
    select_targets([](ServerId /*server*/) { return true; });
    remaining_redirect_count_ = targets_.empty() ? 0 : std::numeric_limits<std::size_t>::max();
    return;
  }
  select_targets(std::bind_front(&SessionBalancer::relieves_hot_leader, this));
  remaining_redirect_count_ = std::min(targets_.size(), max_period_redirect_count);
  if (targets_.empty()) balance_latency();
  std::erase_if(targets_, [this](ServerId server) {
    return mean_delays_[std::to_underlying(server)] > max_target_delay;
  });
  if (targets_.empty()) remaining_redirect_count_ = 0;
}

void SessionBalancer::select_targets(const std::function<bool(ServerId)>& is_selected) {
  targets_.clear();
  for (std::size_t index = 0; index < mean_delays_.size(); ++index) {
    const auto server = static_cast<ServerId>(index);
    if (server != context_.mesh.get_self().server && context_.cluster_map.is_active(server) &&
        context_.mesh.get_degradation(server) == Degradation::none &&
        context_.mesh.get_last_receive_time(server) > context_.scheduler.get_time() - max_delay_age &&
        is_selected(server))
      targets_.push_back(server);
  }
}

bool SessionBalancer::relieves_hot_leader(ServerId server) const {
  const Peer self = context_.mesh.get_self();
  const Duration own_delay = mean_delays_[std::to_underlying(self.server)];
  const Duration delay = mean_delays_[std::to_underlying(server)];
  if (get_latency(server) >= get_latency(self.server) || delay >= own_delay) return false;
  // Sessions on loops of their own take no time from the shards.
  return self.loop == peer_loop && own_delay >= options_.min_delay && is_hot_leader_(self.server) &&
         !is_hot_leader_(server);
}

void SessionBalancer::balance_latency() {
  select_targets([](ServerId /*server*/) { return true; });
  if (targets_.empty()) return;
  std::ranges::sort(targets_, {}, [this](ServerId server) { return std::pair{get_latency(server), server}; });
  targets_.resize((targets_.size() + 1) / 2);
  const Duration median = get_latency(targets_.back());
  const ServerId self = context_.mesh.get_self().server;
  const Duration excess = context_.mesh.get_round_trip(self) - context_.mesh.get_round_trip(targets_.back());
  if (median == 0s || excess < min_round_trip_excess) return;
  const double ratio = std::chrono::duration<double>{get_latency(self)} / median;
  redirect_credit_ += redirect_count_per_period * std::max(ratio - max_latency_ratio, 0.0);
  redirect_credit_ = std::min<double>(redirect_credit_, max_period_redirect_count);
  remaining_redirect_count_ = static_cast<std::size_t>(redirect_credit_);
  redirect_credit_ -= static_cast<double>(remaining_redirect_count_);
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
    if (mean_latencies_[index] == 0s) mean_latencies_[index] = latency;
    mean_latencies_[index] += (latency - mean_latencies_[index]) / latency_smoothing_period_count;
  }
}

bool SessionBalancer::redirect_all_sessions() {
  start_period();
  if (targets_.empty()) return false;
  std::vector<ConnectionId> connections;
  for (const auto& [connection, session] : sessions_.get_all()) {
    if (session.client && !session.is_closed) connections.push_back(connection);
  }
  std::ranges::sort(connections);
  for (const ConnectionId connection : connections) redirect_session(*sessions_.find(connection));
  return !connections.empty();
}

void SessionBalancer::redirect_session(Session& session) {
  const TimePoint now = context_.scheduler.get_time();
  const bool is_stopping = get_own_degradation() == Degradation::stopping;
  if (now < session.next_redirect_time ||
      (now < session.start_time + options_.min_session_age && !is_stopping))
    return;
  session.next_redirect_time = now + (is_stopping ? stopping_redirect_retry_delay : redirect_retry_delay);
  --remaining_redirect_count_;
  context_.counters.record("session.redirected");
  sessions_.send(session, Redirect{targets_[context_.random() % targets_.size()], get_own_degradation()});
}

}  // namespace fieldlock
