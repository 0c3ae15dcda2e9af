#include "server/mesh/detours.h"

#include <algorithm>
#include <bitset>

#include "server/mesh/mesh.h"

namespace fieldlock {
namespace {

using Kind = DetourFrame::Kind;

/// A peer that resumes after a pause may answer on a detour first, so a younger detour proves no failure.
constexpr std::uint32_t min_failure_ticks = 2;
constexpr std::uint32_t max_detour_silence_ticks = 3;
/// Keeps an intermittent link out of use.
constexpr std::uint32_t min_recovery_ticks = 5;
constexpr std::uint32_t max_idle_ticks = 15;
/// After this many searches the peer is probably down, and only one tick in this many starts another.
constexpr std::uint32_t search_backoff_ticks = 5;
constexpr std::uint32_t active_relays_per_search = 3;
constexpr std::uint32_t max_random_step_count = 8;
/// A search with this many random steps follows several that have failed.
constexpr std::uint32_t min_exhaustive_step_count = 3;

bool is_valid_path(const ServerPath& path) {
  std::bitset<max_server_count> visited;
  for (const ServerId server : path) {
    const std::size_t index = std::to_underlying(server);
    if (index >= visited.size() || visited[index]) return false;
    visited[index] = true;
  }
  return true;
}

bool has_relay(const ServerPath& path) { return path.size() > 2; }

}  // namespace

Detours::Detours(Scheduler& scheduler, Transport& transport, Counters& counters, ServerId self,
                 const DetourOptions& options)
    : scheduler_(scheduler),
      transport_(transport),
      counters_(counters),
      self_(self),
      options_(options),
      random_(std::to_underlying(self)),
      activities_(max_server_count),
      slow_links_(
          scheduler, counters, self, std::bind_front(&Detours::forward_frame, this), [this](ServerId server) {
            return find_detour(server) != nullptr ? std::nullopt : select_relay({self_, server}, true);
          }) {}

void Detours::record_sent_frame(ServerId server) {
  Activity& activity = activities_[std::to_underlying(server)];
  // The first frame may be a reply, which needs no answer however old it is.
  if (++activity.unanswered_frame_count <= 2) {
    activity.silence_start = scheduler_.get_time();
  } else if (scheduler_.get_time() - activity.silence_start >= options_.silence_timeout) {
    suspect_link(server);
  }
}

void Detours::record_received_frame(ServerId server, bool is_direct) {
  // A peer that avoids a slow link echoes nothing on it. A failed link's detour says nothing about speed.
  if (!is_direct && find_detour(server) == nullptr) slow_links_.record_slow_frame(server);
  Activity& activity = activities_[std::to_underlying(server)];
  activity.unanswered_frame_count = 0;
  if (is_direct) activity.direct_receive_time = scheduler_.get_time();
}

void Detours::send_frame(ServerId server, std::string_view frame) {
  slow_links_.record_bytes(server, frame.size());
  const ServerPath* detour = find_detour(server);
  if (detour == nullptr) detour = slow_links_.find_detour(server);
  if (detour == nullptr) return transport_.send_to_server(server, frame);
  ++detoured_frame_count_;
  forward_frame({.kind = Kind::data, .path = *detour, .payload = frame});
}

bool Detours::is_detour_frame(std::string_view frame) {
  Incarnation incarnation{};
  return Decoder{frame}.read(incarnation) && incarnation == Incarnation{};
}

bool Detours::receive_frame(ServerId sender, std::string_view bytes, const FrameHandler& handler) {
  const std::optional<DetourFrame> frame = decode<DetourFrame>(bytes);
  if (!frame || !is_valid_path(frame->path)) return false;
  const ServerPath& path = frame->path;
  const auto position = std::ranges::find(path, self_);
  if (position == path.begin() || position == path.end() || position[-1] != sender) return false;
  activities_[std::to_underlying(sender)].direct_receive_time = scheduler_.get_time();
  if (path.back() != self_) {
    transport_.send_to_server(position[1], bytes);
    if (frame->kind == Kind::search && position[1] == path.back()) extend_search(*frame);
    return true;
  }
  ServerPath reverse_path{path.rbegin(), path.rend()};
  if (frame->kind == Kind::answer) {
    handle_answer(std::move(reverse_path));
    return true;
  }
  if (frame->kind == Kind::timed_probe) {
    forward_frame({.kind = Kind::timed_answer, .path = reverse_path, .payload = frame->payload});
    return true;
  }
  if (frame->kind == Kind::timed_answer) {
    const std::optional<TimePoint> send_time = decode<TimePoint>(frame->payload);
    if (send_time) slow_links_.handle_answer(reverse_path, *send_time);
    return send_time.has_value();
  }
  if (frame->kind == Kind::data) return handler(path.front(), frame->payload);
  forward_frame({.kind = Kind::answer, .path = reverse_path});
  if (has_relay(path)) {
    // If only the direction to the origin has failed, nothing else reveals that to this server.
    suspect_link(path.front());
    suspect_links_.at(path.front()).reverse_path = std::move(reverse_path);
  }
  return true;
}

std::vector<ServerId> Detours::list_detoured_servers() const {
  std::vector<ServerId> servers;
  for (const auto& [server, link] : suspect_links_) {
    if (link.is_failed && !link.detour.empty()) servers.push_back(server);
  }
  return servers;
}

void Detours::suspect_link(ServerId server) {
  const auto [position, is_new] = suspect_links_.try_emplace(server);
  position->second.idle_ticks = 0;
  if (!is_new) return;
  counters_.record("mesh.link_suspected");
  probe_link(server, position->second);
}

void Detours::probe_link(ServerId server, SuspectLink& link) {
  forward_frame({.kind = Kind::probe, .path = {self_, server}});
  link.tick_timer = {scheduler_, options_.probe_interval, [this, server] { run_tick(server); }};
}

void Detours::run_tick(ServerId server) {
  SuspectLink& link = suspect_links_.at(server);
  if (!std::exchange(link.has_direct_answer, false)) link.recovery_ticks = 0;
  if (!link.detour.empty() && ++link.detour_silence_ticks >= max_detour_silence_ticks) {
    counters_.record("mesh.detour_lost");
    link.detour.clear();
    link.idle_ticks = 0;
  }
  if (!link.reverse_path.empty())
    adopt_detour(link, std::exchange(link.reverse_path, {}), /*is_answered=*/false);
  if (link.detour.empty() && ++link.idle_ticks > max_idle_ticks) {
    suspect_links_.erase(server);
    return;
  }
  probe_link(server, link);
  // The reverse of the peer's path may work in one direction only, so the search continues beside it.
  if (link.detour.empty() || !link.is_detour_answered) {
    const std::uint32_t attempt_index = link.search_ticks++;
    if (attempt_index < search_backoff_ticks || attempt_index % search_backoff_ticks == 0)
      start_search(server, attempt_index);
  }
  if (link.detour.empty()) return;
  forward_frame({.kind = Kind::probe, .path = link.detour});
  ++link.detour_age_ticks;
}

void Detours::adopt_detour(SuspectLink& link, ServerPath path, bool is_answered) {
  const bool is_better =
      is_answered != link.is_detour_answered ? is_answered : path.size() < link.detour.size();
  if (!link.detour.empty() && !is_better) return;
  counters_.record("mesh.detour_found");
  link.detour = std::move(path);
  link.is_detour_answered = is_answered;
  link.detour_age_ticks = link.detour_silence_ticks = 0;
  if (is_answered) link.search_ticks = 0;
}

void Detours::handle_answer(ServerPath path) {
  const ServerId server = path.back();
  const auto position = suspect_links_.find(server);
  if (position == suspect_links_.end()) return;
  SuspectLink& link = position->second;
  if (path == link.detour) {
    link.is_detour_answered = true;
    link.detour_silence_ticks = link.search_ticks = 0;
    if (link.detour_age_ticks >= min_failure_ticks && !std::exchange(link.is_failed, true))
      counters_.record("mesh.link_failed");
    return;
  }
  if (has_relay(path)) return adopt_detour(link, std::move(path), /*is_answered=*/true);
  if (!std::exchange(link.has_direct_answer, true)) ++link.recovery_ticks;
  if (link.is_failed && !link.detour.empty() && link.recovery_ticks < min_recovery_ticks) return;
  if (link.is_failed) counters_.record("mesh.link_recovered");
  suspect_links_.erase(position);
  record_received_frame(server, true);
}

void Detours::start_search(ServerId destination, std::uint32_t attempt_index) {
  std::vector<ServerId> excluded{self_, destination};
  const auto send_search = [&](std::optional<ServerId> relay) {
    if (!relay || std::ranges::count(excluded, *relay) != 0) return;
    excluded.push_back(*relay);
    const auto step_count = static_cast<std::uint8_t>(std::min(attempt_index, max_random_step_count));
    forward_frame(
        {.kind = Kind::search, .path = {self_, *relay, destination}, .random_step_count = step_count});
  };
  for (std::uint32_t count = 0; count < active_relays_per_search; ++count)
    send_search(select_relay(excluded, true));
  // The other relays may each cost a new connection.
  if (attempt_index == 0 || members_.empty()) return;
  send_search(select_relay(excluded, false));
  // Members with adjacent ids always exchange frames, so they maintain a route to each other.
  const auto index =
      static_cast<std::size_t>(std::ranges::lower_bound(members_, destination) - members_.begin());
  send_search(members_[(index + (attempt_index % 2 == 0 ? 1 : members_.size() - 1)) % members_.size()]);
}

void Detours::extend_search(const DetourFrame& search) {
  const ServerId destination = search.path.back();
  // A link that delivers the destination's frames may still have failed in the other direction.
  if (is_link_active(destination) && search.random_step_count < min_exhaustive_step_count) return;
  if (const ServerPath* detour = find_detour(destination);
      detour != nullptr && suspect_links_.at(destination).is_detour_answered) {
    DetourFrame probe{.kind = Kind::probe, .path = search.path};
    probe.path.insert(probe.path.end() - 1, detour->begin() + 1, detour->end() - 1);
    if (is_valid_path(probe.path)) return forward_frame(probe);
  }
  if (search.random_step_count == 0) return;
  // A random walk does not branch, which bounds the cost of searching for a server that is down.
  const std::optional<ServerId> relay = select_relay(search.path, true);
  if (!relay) return;
  DetourFrame extended = search;
  extended.path.insert(extended.path.end() - 1, *relay);
  --extended.random_step_count;
  forward_frame(extended);
}

std::optional<ServerId> Detours::select_relay(const std::vector<ServerId>& excluded, bool must_be_active) {
  std::vector<ServerId> candidates;
  for (const ServerId server : members_) {
    const bool is_usable = must_be_active ? is_link_active(server) : !suspect_links_.contains(server);
    if (is_usable && std::ranges::count(excluded, server) == 0) candidates.push_back(server);
  }
  if (candidates.empty()) return std::nullopt;
  return candidates[random_() % candidates.size()];
}

bool Detours::is_link_active(ServerId server) const {
  const TimePoint receive_time = activities_[std::to_underlying(server)].direct_receive_time;
  return receive_time > scheduler_.get_time() - options_.silence_timeout && !suspect_links_.contains(server);
}

const ServerPath* Detours::find_detour(ServerId server) const {
  const auto position = suspect_links_.find(server);
  if (position == suspect_links_.end() || position->second.detour.empty()) return nullptr;
  return &position->second.detour;
}

void Detours::forward_frame(const DetourFrame& frame) {
  transport_.send_to_server(std::ranges::find(frame.path, self_)[1], encode(frame));
}

}  // namespace fieldlock
