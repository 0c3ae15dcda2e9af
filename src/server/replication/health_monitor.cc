#include "server/replication/health_monitor.h"

#include <algorithm>
#include <utility>

namespace fieldlock {
namespace {

/// A slow server exceeds this multiple of the other servers' median in this many periods of the window.
constexpr int outlier_factor = 5;
constexpr std::size_t min_slow_period_count = 4;
/// A server with this multiple of every other's load may be merely busy. Its limit is as many times higher.
constexpr int load_factor = 3;
/// Also bounds the sample from an echo of an earlier process's clock.
constexpr Duration max_sample = 60s;

}  // namespace

void LatencyWindow::add_sample(Duration latency) {
  sum_ += std::clamp(latency, Duration{}, max_sample);
  ++sample_count_;
}

void LatencyWindow::end_period() {
  std::shift_left(means_.begin(), means_.end(), 1);
  means_.back() = sample_count_ == 0 ? std::nullopt : std::optional{sum_ / sample_count_};
  sum_ = {};
  sample_count_ = 0;
}

std::optional<Duration> LatencyWindow::find_mean() const {
  Duration sum{};
  std::int64_t count = 0;
  for (const std::optional<Duration>& mean : means_) {
    sum += mean.value_or(Duration{});
    count += mean ? 1 : 0;
  }
  return count == 0 ? std::nullopt : std::optional{sum / count};
}

std::size_t LatencyWindow::count_periods_above(Duration limit) const {
  return std::ranges::count_if(means_, [&](std::optional<Duration> mean) { return mean > limit; });
}

void HealthMonitor::ServerHealth::add_disk_sample(Duration read_latency, Duration sync_age) {
  reads.add_sample(read_latency);
  if (read_latency > Duration{}) active_reads.add_sample(read_latency);
  syncs.add_sample(sync_age);
}

HealthMonitor::HealthMonitor(ReplicaEnvironment& environment, const PeerDirectory& peers, Store& store)
    : environment_(environment),
      options_(environment.options.health),
      peers_(peers),
      store_(store),
      self_(environment.context.mesh.get_self().server),
      period_end_(get_time() + options_.period) {}

void HealthMonitor::tick() {
  read_latency_ = store_.take_read_latency();
  servers_[self_].add_disk_sample(read_latency_, environment_.journal.get_sync_age());
  if (get_time() >= period_end_) end_period();
  update_slowness();
  publish_degradation();
  for (const auto& [server, health] : servers_) {
    if (environment_.context.mesh.get_degradation(server) != Degradation::none)
      environment_.ranking.demote(server);
  }
}

void HealthMonitor::handle_report(ServerId server, const HealthReport& report) {
  ServerHealth& health = servers_[server];
  const Duration offset = report.send_time - get_time();
  health.clock_offset = std::min(offset, health.clock_offset.value_or(offset));
  if (report.echoed_time) health.round_trips.add_sample(get_time() - *report.echoed_time);
  health.add_disk_sample(report.read_latency, report.sync_age);
  health.report = report;
  environment_.context.mesh.set_degradation(server, report.degradation);
}

HealthReport HealthMonitor::make_report(ServerId receiver) {
  ServerHealth& health = servers_[receiver];
  return {.send_time = get_time(),
          .echoed_time = std::exchange(health.clock_offset, std::nullopt).transform([&](Duration offset) {
            return get_time() + offset;
          }),
          .read_latency = read_latency_,
          .sync_age = environment_.journal.get_sync_age(),
          .degradation = environment_.degradation,
          .is_awaiting_degradation = is_awaiting_degradation_,
          .verdict = health.verdict,
          .store_access = store_access_};
}

void HealthMonitor::end_period() {
  period_end_ = get_time() + options_.period;
  for (auto& [server, health] : servers_) {
    for (LatencyWindow* window : {&health.round_trips, &health.reads, &health.active_reads, &health.syncs})
      window->end_period();
  }
  for (auto& [server, health] : servers_)
    health.verdict = is_heard_peer(server) ? judge_server(server) : Degradation::none;
  // The contact of a large cluster changes, and then no longer reports.
  std::erase_if(servers_, [&](const auto& element) {
    if (element.second.syncs.find_mean()) return false;
    environment_.context.mesh.set_degradation(element.first, Degradation::none);
    return true;
  });
}

Degradation HealthMonitor::judge_server(ServerId server) const {
  const ServerHealth& health = servers_.at(server);
  if (health.report.store_access == StoreAccess::failing && store_access_ == StoreAccess::working)
    return Degradation::store_unwritable;
  const Duration limit = options_.slow_round_trip;
  if (limit == Duration{}) return Degradation::none;
  const auto is_outlier = [&](LatencyWindow ServerHealth::* window, Duration min_latency) {
    if ((health.*window).count_periods_above(min_latency) < min_slow_period_count) return false;
    const std::optional<Duration> median = find_median(window, server);
    return median && (health.*window).count_periods_above(outlier_factor * *median) >= min_slow_period_count;
  };
  // A disk is not fast just because its server seldom reads it.
  const Duration read_median = find_median(&ServerHealth::active_reads, server).value_or(Duration{});
  if (health.reads.count_periods_above(std::max(limit * 2 / 5, outlier_factor * read_median)) >=
      min_slow_period_count)
    return Degradation::slow_reads;
  if (is_outlier(&ServerHealth::syncs, limit * 40)) return Degradation::slow_syncs;
  if (!is_outlier(&ServerHealth::round_trips, limit)) return Degradation::none;
  if (!environment_.ranking.is_hot_leader(server)) return Degradation::slow_round_trips;
  // The shards of a busy leader would slow down their next leader just as much.
  const std::optional<Duration> busy_median =
      find_median(&ServerHealth::round_trips, server, environment_.ranking.get_load(server) / load_factor);
  return is_outlier(&ServerHealth::round_trips,
                    busy_median ? outlier_factor * *busy_median : load_factor * limit)
             ? Degradation::slow_round_trips
             : Degradation::none;
}

std::optional<Duration> HealthMonitor::find_median(LatencyWindow ServerHealth::* window, ServerId excluded,
                                                   std::uint64_t min_load) const {
  std::vector<Duration> means;
  for (const auto& [server, health] : servers_) {
    const std::optional<Duration> mean = (health.*window).find_mean();
    if (mean && server != excluded && (server == self_ || peers_.is_heard(server)) &&
        environment_.ranking.get_load(server) >= min_load)
      means.push_back(*mean);
  }
  if (means.empty()) return std::nullopt;
  const auto median = means.begin() + (std::ssize(means) / 2);
  std::ranges::nth_element(means, median);
  return *median;
}

Degradation HealthMonitor::get_majority_verdict() const {
  Degradation verdict = Degradation::none;
  int margin = 0;
  for (const auto& [server, health] : servers_) {
    if (!is_heard_peer(server)) continue;
    margin += health.report.verdict == Degradation::none ? -1 : 1;
    verdict = std::max(verdict, health.report.verdict);
  }
  return margin > 0 ? verdict : Degradation::none;
}

bool HealthMonitor::is_limit_reached(bool must_precede) const {
  const auto degraded_count = std::ranges::count_if(servers_, [&](const auto& element) {
    const Degradation degradation = element.second.report.degradation;
    return is_heard_peer(element.first) && degradation != Degradation::none &&
           degradation != Degradation::stopping &&
           (!must_precede || degradation == Degradation::demoted || element.first < self_);
  });
  return std::cmp_greater_equal(degraded_count, environment_.context.cluster_map.failure_tolerance);
}

void HealthMonitor::update_slowness() {
  const Degradation verdict = get_majority_verdict();
  const bool is_slow = verdict != Degradation::none;
  const bool was_degraded = slowness_ != Degradation::none;
  // Two servers can pass the limit at the same time, and then the one with the higher id returns.
  const bool is_allowed = !is_limit_reached(/*must_precede=*/was_degraded);
  is_awaiting_degradation_ = is_slow && !is_allowed && !is_demoted_;
  if (is_slow && is_allowed) {
    if (!was_degraded) {
      const bool is_relapse = get_time() < slow_time_ + probation_ + options_.max_probation;
      probation_ = is_relapse ? std::min(2 * probation_, options_.max_probation) : options_.min_probation;
      environment_.context.counters.record("health.degraded");
    }
    slowness_ = verdict;
    slow_time_ = get_time();
    return;
  }
  if (!was_degraded) return;
  const bool is_other_server_slow = std::ranges::any_of(servers_, [&](const auto& element) {
    return is_heard_peer(element.first) && element.second.report.is_awaiting_degradation;
  });
  if (is_allowed && !is_other_server_slow && get_time() < slow_time_ + probation_) return;
  environment_.context.counters.record("health.recovered");
  slowness_ = Degradation::none;
}

void HealthMonitor::set_demoted(bool is_demoted) {
  is_demoted_ = is_demoted;
  publish_degradation();
}

bool HealthMonitor::has_peer_without_store() const {
  return std::ranges::any_of(servers_, [&](const auto& element) {
    return is_heard_peer(element.first) && element.second.report.store_access == StoreAccess::failing;
  });
}

void HealthMonitor::begin_stop() {
  is_stopping_ = true;
  publish_degradation();
}

void HealthMonitor::publish_degradation() {
  environment_.degradation = is_demoted_ ? Degradation::demoted : slowness_;
  if (is_stopping_) environment_.degradation = Degradation::stopping;
  environment_.context.mesh.set_degradation(self_, environment_.degradation);
}

void HealthMonitor::add_metrics(ReplicationMetrics& metrics) const {
  metrics.read_latency = read_latency_;
  for (const auto& [server, health] : servers_) {
    if (const std::optional<Duration> mean = health.round_trips.find_mean())
      metrics.round_trips[server] = *mean;
  }
}

}  // namespace fieldlock
