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

struct ClosedFile {
  std::uint64_t index = 0;
  NameForm first_form = NameForm::final;  ///< Under which it was created.
  NameForm form = NameForm::final;
  std::uint32_t mount_index = 0;  ///< Of the mount that wrote it.
};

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

  /// Returns the files of `directory` whose close was acknowledged to the group `creator_index` of this
  /// process, and whose name is certain. No job may be running.
  [[nodiscard]] std::vector<ClosedFile> list_closed_files(const TrackedDirectory& directory,
                                                          std::size_t creator_index) const;
  /// Reads `files`, which may be those of another process. If two mounts are running, no file is read through
  /// the mount with its `mount_index`.
  void check_contents(const TrackedDirectory& directory, const std::vector<ClosedFile>& files,
                      Verifier& verifier);
  /// Returns a line for each mount and each errno of its steps. No job may be running.
  [[nodiscard]] std::vector<std::string> describe_failures() const;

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
