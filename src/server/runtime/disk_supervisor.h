#pragma once

#include <atomic>
#include <functional>
#include <string_view>

#include "common/protocol/client_messages.h"
#include "server/runtime/data_directory.h"
#include "server/storage/worker_pool.h"

namespace fieldlock {

/// Follows a server's status: logs changes of its disk space, and cleans up after a rebuild.
class DiskSupervisor {
 public:
  struct Status {
    StorageStatus storage;
    bool is_confirmed = false;
    bool has_leaderless_shard = false;
  };

  DiskSupervisor(Scheduler& scheduler, const DataDirectory& data_directory, bool is_rebuilding,
                 std::function<Status()> get_status);

 private:
  void poll_status();
  /// Runs on `thread_`.
  void finish_rebuild();

  Scheduler& scheduler_;
  const DataDirectory& data_directory_;
  std::function<Status()> get_status_;
  bool is_rebuilding_;
  std::atomic<bool> must_retry_finish_ = false;  ///< The latest call of finish_rebuild has failed.
  bool has_logged_finish_error_ = false;         ///< Only `thread_` uses it.
  bool has_deleted_files_for_rebuild_ = false;
  bool has_deleted_replaced_files_ = false;
  std::string_view logged_warning_;
  WorkerPool thread_{"disk-cleanup", 1, ThreadRole::background};
  Timer timer_;
};

}  // namespace fieldlock
