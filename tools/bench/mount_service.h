#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "bench/service.h"
#include "bench/tracked_directory.h"
#include "bench/workload.h"
#include "common/net/descriptor.h"

namespace fieldlock::bench {

/// Serves the actor group that has `system_calls`. A session is a mount, and each of its workers a process. A
/// file's contents repeat the path under which it was created. Methods throw a RunError.
class MountService final : public Service {
 public:
  /// Forks, so the calling process must have only one thread.
  MountService(const std::vector<std::string>& mount_points, const ActorSpec& actor, bool is_beside_servers);
  MountService(const MountService&) = delete;
  MountService& operator=(const MountService&) = delete;
  ~MountService() override;

  /// Returns the next mount.
  [[nodiscard]] std::unique_ptr<Session> open_session(const SessionOptions& options) override;
  [[nodiscard]] Result<ClusterStatus> get_status() override;

  /// Reads the files of `directory` whose close was acknowledged to the group `creator_index` of this
  /// process, each through any mount. No job may be running. Returns their count.
  std::uint64_t check_contents(const TrackedDirectory& directory, std::size_t creator_index,
                               Verifier& verifier);

 private:
  class WorkerSession;
  class MountSession;

  void receive_replies();

  std::size_t workers_per_mount_;
  std::vector<std::unique_ptr<WorkerSession>> workers_;  ///< Those of one mount are adjacent.
  std::size_t session_count_ = 0;
  Descriptor poller_;
  Descriptor stop_event_;
  std::thread reply_thread_;
};

}  // namespace fieldlock::bench
