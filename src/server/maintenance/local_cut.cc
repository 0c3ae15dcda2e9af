#include "server/maintenance/local_cut.h"

#include <fmt/format.h>

#include <algorithm>

namespace fieldlock {
namespace {

/// Bounds the entries that an unsealed cut retains.
constexpr Duration max_unsealed_duration = 20s;
/// How long a replica may take to commit its position.
constexpr Duration seal_timeout = 2s;

}  // namespace

LocalCut::LocalCut(const MaintenanceEnvironment& environment)
    : environment_(environment),
      cluster_map_(std::make_shared<ClusterMap>(environment.context.cluster_map)),
      open_time_(environment.context.scheduler.get_time()) {
  for (std::uint32_t index = 0; index < cluster_map_->shard_count; ++index) {
    const auto shard = static_cast<ShardId>(index);
    const ShardReplica* replica = environment.find_replica(shard);
    if (replica == nullptr || replica->get_group().is_installing_snapshot()) continue;
    replicas_[shard].base = replica->get_state().log.get_position(replica->get_checkpoint_index());
    view_tasks_.spawn(open_view(shard));
  }
  retain_entries();
}

Task<> LocalCut::open_view(ShardId shard) {
  const Future<std::unique_ptr<StoreView>> opened{environment_.context.scheduler};
  environment_.store.open_view(shard, [opened](auto view) { opened.set(std::move(view)); });
  std::unique_ptr<StoreView> view = co_await opened;
  if (const auto pinned = replicas_.find(shard); pinned != replicas_.end())
    pinned->second.view = std::move(view);
}

bool LocalCut::is_abandoned() const {
  return !is_sealed() && environment_.context.scheduler.get_time() > open_time_ + max_unsealed_duration;
}

void LocalCut::retain_entries() {
  if (is_sealed()) return;
  for (auto next = replicas_.begin(); next != replicas_.end();) {
    auto& [shard, pinned] = *next;
    const ShardReplica* replica = environment_.find_replica(shard);
    if (replica == nullptr || replica->get_group().is_installing_snapshot() ||
        replica->get_state().log.get_base().index > pinned.get_last_index()) {
      environment_.context.counters.record("maintenance.replica_dropped");
      next = replicas_.erase(next);
      continue;
    }
    while (pinned.get_last_index() < replica->get_commit_index())
      pinned.entries.push_back(replica->get_state().log.get_entry(pinned.get_last_index() + 1));
    ++next;
  }
}

Task<MaintenanceResult> LocalCut::handle(OpenCutRequest /*request*/) {
  while (view_tasks_.get_task_count() != 0)
    co_await sleep_for(environment_.context.scheduler, MaintenanceEnvironment::poll_interval);
  co_return make_reply();
}

LeaderPositions LocalCut::collect_leader_positions() const {
  LeaderPositions result{.pause_duration = pause_duration_};
  for (const auto& [shard, pinned] : replicas_) {
    const ShardReplica* replica = environment_.find_led_replica(shard);
    if (replica != nullptr && replica->has_read_lease())
      result.positions.push_back({shard, replica->get_term(), replica->get_last_index()});
  }
  return result;
}

Task<MaintenanceResult> LocalCut::handle(PauseRequest request) {
  // One pause for each OpenCutRequest, so that no sequence of requests extends it.
  if (!is_pausing() && pause_duration_ == Duration{}) {
    Scheduler& scheduler = environment_.context.scheduler;
    environment_.context.counters.record("maintenance.pause_started");
    pause_start_time_ = scheduler.get_time();
    pause_timer_ = {scheduler, std::clamp(request.timeout, Duration{}, max_write_pause), [this] {
                      environment_.context.counters.record("maintenance.pause_expired");
                      end_pause();
                    }};
  }
  co_return make_reply(collect_leader_positions());
}

void LocalCut::end_pause() {
  if (!pause_start_time_) return;
  pause_duration_ = environment_.context.scheduler.get_time() - *std::exchange(pause_start_time_, {});
  pause_timer_.cancel();
}

Task<MaintenanceResult> LocalCut::handle(ResumeRequest /*request*/) {
  end_pause();
  co_return make_reply(collect_leader_positions());
}

void LocalCut::PinnedReplica::seal(const CutPosition& position) {
  if (!view || view->get_applied_index() < base.index || view->get_applied_index() > position.index ||
      get_last_index() < position.index) {
    return;
  }
  // Logs that agree in the term of an entry agree up to it.
  const Term term = position.index == base.index ? base.term : entries[position.index - base.index - 1].term;
  if (term != position.term) return;
  std::vector<SharedBytes> payloads;
  for (LogIndex index = view->get_applied_index(); index < position.index; ++index) {
    if (const SharedBytes& payload = entries[index - base.index].payload) payloads.push_back(payload);
  }
  image = std::make_shared<ShardImage>(std::move(payloads));
  entries = {};
}

Task<MaintenanceResult> LocalCut::handle(SealCutRequest request) {
  if (request.positions.size() != cluster_map_->shard_count)
    co_return MaintenanceResult{Status::invalid_argument, "a cut needs one position for each shard"};
  Scheduler& scheduler = environment_.context.scheduler;
  const TimePoint deadline = scheduler.get_time() + seal_timeout;
  const auto is_behind = [&](const auto& element) {
    return element.second.get_last_index() < request.positions[std::to_underlying(element.first)].index;
  };
  while (!is_sealed() && scheduler.get_time() < deadline && std::ranges::any_of(replicas_, is_behind))
    co_await sleep_for(scheduler, MaintenanceEnvironment::poll_interval);
  if (!is_sealed()) {
    for (auto& [shard, pinned] : replicas_) pinned.seal(request.positions[std::to_underlying(shard)]);
    std::erase_if(replicas_, [](const auto& element) { return !element.second.image; });
    positions_ = request.positions;
    environment_.context.counters.record("maintenance.cut_sealed");
  }
  // The request of an earlier attempt can arrive late, on a connection that the client has given up.
  if (request.positions != positions_)
    co_return MaintenanceResult{Status::stale, "the cut was sealed at other positions"};
  SealCutRequest::Result shards;
  for (const auto& [shard, pinned] : replicas_) shards.push_back(shard);
  co_return make_reply(shards);
}

Task<MaintenanceResult> LocalCut::handle(AnnotateCutRequest request) {
  notes_ = std::make_shared<CutNotes>(std::move(request.notes));
  co_return make_reply();
}

Task<MaintenanceResult> LocalCut::handle(ImageRequest request) {
  const auto pinned = replicas_.find(request.shard);
  if (!is_sealed() || pinned == replicas_.end()) {
    co_return MaintenanceResult{Status::not_found, fmt::format("the cut has no image of shard {}",
                                                               std::to_underlying(request.shard))};
  }
  const Future<std::optional<std::string>> result{environment_.context.scheduler};
  const ShardId shard = request.shard;
  pinned->second.view->run_job(
      [image = pinned->second.image, cluster_map = cluster_map_, notes = notes_,
       request = std::move(request)](const PairSource& rows) {
        return image->run_query(request.query, request.is_resolved, rows,
                                {request.shard, *cluster_map, *notes});
      },
      [result](std::optional<std::string> bytes) { result.set(std::move(bytes)); });
  std::optional<std::string> bytes = co_await result;
  if (!bytes) {
    co_return MaintenanceResult{Status::not_found,
                                fmt::format("the copy of shard {} is damaged", std::to_underlying(shard))};
  }
  co_return MaintenanceResult{Status::ok, std::move(*bytes)};
}

}  // namespace fieldlock
