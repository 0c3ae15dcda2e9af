#pragma once

#include <map>
#include <memory>
#include <vector>

#include "common/base/future.h"
#include "server/maintenance/maintenance_environment.h"
#include "server/maintenance/shard_image.h"

namespace fieldlock {

/// One server's share of a cut: an image of each of its replicas, and its pause.
class LocalCut {
 public:
  /// Starts to pin the replicas.
  explicit LocalCut(const MaintenanceEnvironment& environment);

  /// Copies the newly committed entries, which a checkpoint may drop from the logs.
  void retain_entries();
  [[nodiscard]] bool is_pausing() const { return pause_start_time_.has_value(); }
  /// Returns whether the cut was opened, but not sealed in time.
  [[nodiscard]] bool is_abandoned() const;

  Task<MaintenanceResult> handle(OpenCutRequest request);
  Task<MaintenanceResult> handle(PauseRequest request);
  Task<MaintenanceResult> handle(ResumeRequest request);
  Task<MaintenanceResult> handle(SealCutRequest request);
  Task<MaintenanceResult> handle(AnnotateCutRequest request);
  Task<MaintenanceResult> handle(ImageRequest request);

 private:
  struct PinnedReplica {
    std::unique_ptr<StoreView> view;
    /// The committed entries after `base`, until the image exists.
    LogPosition base;
    std::vector<LogEntry> entries;
    std::shared_ptr<ShardImage> image;

    [[nodiscard]] LogIndex get_last_index() const { return base.index + entries.size(); }
    /// Makes the image, if the view and the entries lead to `position`.
    void seal(const CutPosition& position);
  };

  [[nodiscard]] bool is_sealed() const { return !positions_.empty(); }
  Task<> open_view(ShardId shard);
  void end_pause();
  [[nodiscard]] LeaderPositions collect_leader_positions() const;

  const MaintenanceEnvironment& environment_;
  std::shared_ptr<const ClusterMap> cluster_map_;  ///< A copy for the jobs.
  std::shared_ptr<const CutNotes> notes_ = std::make_shared<CutNotes>();
  std::map<ShardId, PinnedReplica> replicas_;
  TimePoint open_time_;
  std::vector<CutPosition> positions_;
  std::optional<TimePoint> pause_start_time_;
  Duration pause_duration_{};
  Timer pause_timer_;
  TaskScope view_tasks_;
};

}  // namespace fieldlock
