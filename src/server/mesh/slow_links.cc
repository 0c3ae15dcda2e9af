#include "server/mesh/slow_links.h"

#include <algorithm>
#include <string>
#include <utility>

#include "common/base/codec.h"

namespace fieldlock {
namespace {

/// A trial starts after this many slow frames, at intervals between the next two. One stall is not enough.
constexpr std::uint32_t min_slow_frame_count = 4;
constexpr Duration min_slow_frame_interval = 100ms;
constexpr Duration max_slow_frame_interval = 2s;
/// Doubles after each futile trial.
constexpr Duration min_trial_pause = 2s;
constexpr std::uint32_t max_doubling_count = 5;
/// The doublings are forgotten after this time without a trial.
constexpr Duration history_duration = 10min;
/// Bounds the probes of a server whose links are all slow.
constexpr std::size_t max_trial_count = 8;

constexpr Duration probe_interval = 20ms;
constexpr std::uint32_t probes_per_round = 50;
/// Below the election timeout, so that the crash of a relay causes no election.
constexpr std::uint32_t max_unanswered_count = 10;
/// A trial ends without a detour after this many rounds, each of which may try another relay.
constexpr std::uint32_t max_futile_round_count = 4;

/// The detour is taken after this many rounds in which the link is slow, and slower by this factor.
constexpr std::uint32_t adoption_round_count = 2;
constexpr int adoption_factor = 3;
constexpr Duration min_slow_mean = SlowLinks::slow_round_trip / 2;
/// A link with more traffic in a round is slow because of its queue, which would follow it to the detour.
constexpr std::size_t max_round_bytes = std::size_t{16} << 20U;
/// The link is used again after this many fast rounds. It doubles with each detour.
constexpr std::uint32_t min_recovery_round_count = 5;

}  // namespace

void SlowLinks::record_slow_frame(ServerId server) {
  const TimePoint now = scheduler_.get_time();
  LinkHistory& history = histories_[server];
  if (now < history.slow_frame_time + min_slow_frame_interval || trials_.contains(server)) return;
  if (now > std::exchange(history.slow_frame_time, now) + max_slow_frame_interval)
    history.slow_frame_count = 0;
  if (now > history.trial_end_time + history_duration) history.futile_trial_count = history.detour_count = 0;
  const Duration pause = min_trial_pause * (1U << std::min(history.futile_trial_count, max_doubling_count));
  if (++history.slow_frame_count < min_slow_frame_count || now < history.trial_end_time + pause ||
      trials_.size() == max_trial_count)
    return;
  const std::optional<ServerId> relay = select_relay_(server);
  if (!relay) return;
  counters_.record("mesh.link_trial_started");
  trials_[server].detour = {self_, *relay, server};
  send_probes(server);
}

void SlowLinks::send_probes(ServerId server) {
  Trial& trial = trials_.at(server);
  if (trial.is_detour_used && ++trial.unanswered_count > max_unanswered_count) return end_trial(server);
  if (++trial.probe_count % probes_per_round == 0 && !finish_round(server, trial)) return end_trial(server);
  const std::string send_time = encode(scheduler_.get_time());
  for (const ServerPath& path : {ServerPath{self_, server}, trial.detour})
    send_probe_({.kind = DetourFrame::Kind::timed_probe, .path = path, .payload = send_time});
  trial.timer = {scheduler_, probe_interval, [this, server] { send_probes(server); }};
}

void SlowLinks::handle_answer(const ServerPath& path, TimePoint send_time) {
  const auto position = trials_.find(path.back());
  const TimePoint now = scheduler_.get_time();
  // An earlier process of this server may have sent the probe, on another clock.
  if (position == trials_.end() || send_time > now || send_time < now - 1min) return;
  Trial& trial = position->second;
  const bool is_detour = path == trial.detour;
  if (!is_detour && path.size() > 2) return;
  RoundTrips& round_trips = is_detour ? trial.detour_round_trips : trial.link_round_trips;
  round_trips.sum += now - send_time;
  ++round_trips.count;
  if (is_detour) trial.unanswered_count = 0;
}

bool SlowLinks::finish_round(ServerId server, Trial& trial) {
  // Without any answer, the link has failed, which Detours handles.
  const bool has_link_answered = trial.link_round_trips.count > 0;
  const Duration link_mean = std::exchange(trial.link_round_trips, {}).get_mean();
  const Duration detour_mean = std::exchange(trial.detour_round_trips, {}).get_mean();
  const bool is_saturated = std::exchange(trial.byte_count, 0) > max_round_bytes;
  LinkHistory& history = histories_[server];
  if (trial.is_detour_used) {
    const bool is_link_fast = link_mean < std::max(min_slow_mean / 2, detour_mean * 3 / 2);
    trial.streak = is_link_fast ? trial.streak + 1 : 0;
    const bool is_detour_slow = detour_mean > std::max(min_slow_mean, adoption_factor * link_mean);
    return !is_detour_slow && trial.streak < min_recovery_round_count
                                                 << std::min(history.detour_count - 1, max_doubling_count);
  }
  if (has_link_answered && !is_saturated &&
      link_mean > std::max(min_slow_mean, adoption_factor * detour_mean)) {
    if (++trial.streak < adoption_round_count) return true;
    counters_.record("mesh.slow_link_avoided");
    trial.is_detour_used = true;
    trial.streak = 0;
    history.futile_trial_count = 0;
    history.trial_end_time = scheduler_.get_time();
    ++history.detour_count;
    return true;
  }
  trial.streak = 0;
  const std::optional<ServerId> relay = select_relay_(server);
  if (relay) trial.detour[1] = *relay;
  return relay && trial.probe_count < max_futile_round_count * probes_per_round;
}

void SlowLinks::end_trial(ServerId server) {
  LinkHistory& history = histories_[server];
  history.trial_end_time = scheduler_.get_time();
  history.slow_frame_count = 0;
  if (trials_.at(server).is_detour_used) {
    counters_.record("mesh.slow_link_used_again");
  } else {
    ++history.futile_trial_count;
  }
  trials_.erase(server);
}

const ServerPath* SlowLinks::find_detour(ServerId server) const {
  const auto trial = trials_.find(server);
  return trial != trials_.end() && trial->second.is_detour_used ? &trial->second.detour : nullptr;
}

std::vector<ServerId> SlowLinks::list_detoured_servers() const {
  std::vector<ServerId> servers;
  for (const auto& [server, trial] : trials_) {
    if (trial.is_detour_used) servers.push_back(server);
  }
  return servers;
}

}  // namespace fieldlock
