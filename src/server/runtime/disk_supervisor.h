#pragma once

#include <functional>
#include <string_view>

#include "common/protocol/client_messages.h"
#include "server/runtime/data_directory.h"
#include "server/storage/worker_pool.h"

namespace fieldlock {

/// Follows a server's status: logs changes of its disk space, and cleans up after a rebuild.
class DiskSupervisor {
 public:
  DiskSupervisor(Scheduler& scheduler, const DataDirectory& data_directory, bool is_rebuilding,
                 std::function<StatusResult()> get_status, std::function<bool()> is_confirmed);

 private:
  void poll_status();

  Scheduler& scheduler_;
  const DataDirectory& data_directory_;
  std::function<StatusResult()> get_status_;
  std::function<bool()> is_confirmed_;
  bool is_rebuilding_;
  bool has_deleted_replaced_files_ = false;
  std::string_view logged_warning_;
  WorkerPool thread_{"disk-cleanup", 1, ThreadRole::background};
  Timer timer_;
};

}  // namespace fieldlock
