#include "server/replication/leader_balancer.h"

#include <algorithm>
#include <string>
#include <utility>

#include "common/base/future.h"
#include "server/storage/change_batch.h"

namespace fieldlock {
namespace {

constexpr int smoothing_divisor = 8;
/// A shard that overloads any loop would otherwise move forever.
constexpr std::uint8_t max_move_count = 2;
/// Of a warm-up, which decodes one batch at a time on the peer loop.
constexpr std::size_t prefetch_batch_key_count = 2048;
constexpr int max_prefetch_batch_count = 32;

}  // namespace

LeaderBalancer::LeaderBalancer(ReplicaEnvironment& environment, const ShardReplicas& replicas,
                               const PeerDirectory& peers, Checkpointer& checkpointer, Store& store)
    : environment_(environment),
      options_(environment.options.balance),
      replicas_(replicas),
      peers_(peers),
      checkpointer_(checkpointer),
      store_(store),
      self_(environment.context.mesh.get_self().server) {}

void LeaderBalancer::tick() {
  const ServerContext& context = environment_.context;
  mean_delays_.resize(context.cluster_map.server_count);
  for (std::size_t index = 0; index < mean_delays_.size(); ++index)
    mean_delays_[index] +=
        (context.mesh.get_delay(static_cast<ServerId>(index)) - mean_delays_[index]) / smoothing_divisor;
  update_pins();
  if (options_.is_enabled) update_move();
}

void LeaderBalancer::update_pins() {
  const bool has_load = environment_.ranking.get_load(self_) >= options_.min_load_bytes;
  for (const auto& replica : replicas_) {
    const auto pin = pins_.find(replica->get_shard());
    if (pin != pins_.end() && has_load && replica->is_authority())
      pin->second.expiry = get_time() + options_.pin_duration;
  }
  const bool is_stable = environment_.context.cluster_map.membership.phase == MembershipPhase::stable;
  std::erase_if(pins_,
                [&](const auto& element) { return !is_stable || element.second.expiry <= get_time(); });
}

void LeaderBalancer::update_move() {
  ShardReplica* replica = find_overloaded_replica();
  const Duration interval = environment_.timing.heartbeat_interval;
  overload_duration_ = std::clamp(overload_duration_ + (replica != nullptr ? interval : -interval),
                                  Duration{}, options_.min_overload_duration);
  if (move_ && (overload_duration_ == Duration{} || get_time() >= move_->deadline ||
                !move_->replica->is_authority() || move_->replica->get_term() != move_->request.term)) {
    move_.reset();
    overload_duration_ = {};
  }
  if (!move_ && replica != nullptr && overload_duration_ == options_.min_overload_duration) {
    const std::optional<ServerId> target = previous_target_ = find_target(*replica);
    if (!target) return;
    const auto move_count = static_cast<std::uint8_t>(get_move_count(replica->get_shard()) + 1);
    move_ = {replica,
             *target,
             {replica->get_shard(), replica->get_term(), move_count},
             get_time() + options_.warm_up_timeout};
  }
  if (move_) environment_.send(move_->target, move_->request);
}

std::uint8_t LeaderBalancer::get_move_count(ShardId shard) const {
  const auto pin = pins_.find(shard);
  return pin == pins_.end() ? 0 : pin->second.move_count;
}

std::optional<Duration> LeaderBalancer::find_delay_threshold() const {
  const std::uint64_t own_load = environment_.ranking.get_load(self_);
  if (own_load < options_.min_load_bytes) return std::nullopt;
  std::vector<Duration> delays;
  for (std::size_t index = 0; index < mean_delays_.size(); ++index) {
    const auto server = static_cast<ServerId>(index);
    if (server != self_ && peers_.is_heard(server) && environment_.ranking.get_load(server) >= own_load / 3)
      delays.push_back(mean_delays_[index]);
  }
  if (delays.empty()) return std::nullopt;
  const auto median = delays.begin() + (std::ssize(delays) / 2);
  std::ranges::nth_element(delays, median);
  return std::max(options_.min_delay, *median * options_.delay_factor);
}

ShardReplica* LeaderBalancer::find_overloaded_replica() const {
  const std::optional<Duration> threshold = find_delay_threshold();
  if (!threshold || environment_.context.cluster_map.membership.phase != MembershipPhase::stable)
    return nullptr;
  const auto get_recent_bytes = [](const ShardReplica& replica) {
    return replica.get_state().log.get_byte_count(replica.get_checkpoint_index(), replica.get_last_index());
  };
  ShardReplica* best = nullptr;
  for (const auto& replica : replicas_) {
    if (replica->is_authority() &&
        environment_.listener.find_shard_loop_delay(replica->get_shard()) >= threshold &&
        get_recent_bytes(*replica) > (best != nullptr ? get_recent_bytes(*best) : 0))
      best = replica.get();
  }
  return best != nullptr && get_move_count(best->get_shard()) < max_move_count ? best : nullptr;
}

// The previous target has either failed to warm up, or not yet shown the load of its new shard.
std::optional<ServerId> LeaderBalancer::find_target(const ShardReplica& replica) const {
  std::optional<ServerId> target;
  Duration min_delay = get_mean_delay(self_) / options_.delay_factor;
  for (const ServerId voter : replica.get_state().configuration.voters) {
    if (voter == self_ || voter == previous_target_ || get_mean_delay(voter) >= min_delay ||
        environment_.ranking.get_load(voter) > environment_.ranking.get_load(self_) / 3 ||
        voter == environment_.context.cluster_map.get_preferred_leader(replica.get_shard()) ||
        !peers_.can_lead(voter) || !peers_.has_healthy_store(voter) ||
        !replica.get_group().find_leader_role()->is_caught_up(voter))
      continue;
    target = voter;
    min_delay = get_mean_delay(voter);
  }
  return target;
}

void LeaderBalancer::handle_request(ServerId server, ShardReplica& replica, const WarmUpRequest& request) {
  if (!replica.get_group().is_following(server, request.term) ||
      !environment_.listener.find_shard_loop_delay(request.shard))
    return;
  const bool is_reserved = warm_up_ && get_time() < warm_up_->expiry;
  if (is_reserved && warm_up_->request != request) return;
  warm_up_ = {request, get_time() + options_.min_overload_duration};
  if (!is_reserved) {
    warm_up_task_.cancel_all();
    warm_up_task_.spawn(warm_caches(replica));
  }
  if (warm_up_task_.get_task_count() != 0) return;
  pins_[request.shard] = {request.move_count, get_time() + options_.pin_duration};
  environment_.send(server, WarmUpReply{request});
}

Task<> LeaderBalancer::warm_caches(ShardReplica& replica) {
  Scheduler& scheduler = environment_.context.scheduler;
  // The leader looked up the keys of its latest entries, and will next look up similar ones.
  std::vector<SharedBytes> payloads = replica.get_payloads_after_checkpoint();
  for (int batch_count = 0; batch_count < max_prefetch_batch_count && !payloads.empty(); ++batch_count) {
    std::vector<std::string> keys;
    for (; !payloads.empty() && keys.size() < prefetch_batch_key_count; payloads.pop_back()) {
      const auto add_key = [&](const Change& change) { keys.emplace_back(change.key); };
      check(!payloads.back() || for_each_change(*payloads.back(), add_key),
            "an entry is a well-formed change batch");
    }
    const Future<> prefetched{scheduler};
    store_.prefetch_keys(replica.get_shard(), std::move(keys), [prefetched] { prefetched.set(); });
    co_await prefetched;
  }
  // A new authority replays the log after the checkpoint before it serves.
  const LogIndex checkpoint_index = replica.get_checkpoint_index();
  checkpointer_.request_checkpoint();
  while (replica.get_checkpoint_index() == checkpoint_index && checkpoint_index < replica.get_commit_index())
    co_await sleep_for(scheduler, environment_.timing.heartbeat_interval / 4);
  environment_.context.counters.record("replication.caches_warmed");
}

void LeaderBalancer::handle_reply(ServerId server, const WarmUpReply& reply) {
  if (!move_ || move_->target != server || move_->request != reply.request || !move_->replica->is_authority())
    return;
  Leader& leader = *move_->replica->get_group().find_leader_role();
  if (!leader.is_caught_up(server) ||
      !RaftConfiguration::contains_server(move_->replica->get_state().configuration.voters, server))
    return;
  leader.prepare_transfer(server);
  environment_.context.counters.record("replication.overloaded_shard_offered");
  move_.reset();
  overload_duration_ = {};
}

}  // namespace fieldlock
