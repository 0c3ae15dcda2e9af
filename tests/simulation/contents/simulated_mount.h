#pragma once

#include <optional>

#include "contents/file/file_table.h"
#include "simulation/client_process.h"
#include "support/memory_object_store.h"

namespace fieldlock::simulation {

/// A client process that runs the file logic. Like a real mount, it lacks the store's key.
class SimulatedMount {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  SimulatedMount(World& world, ClientProcess& process, MemoryBucket& bucket, contents::FileOptions options)
      : world_(world), process_(process), bucket_(bucket), options_(std::move(options)) {}
  ~SimulatedMount() { crash(); }

  /// Opens a new session. The tasks that are spawned next start once it knows the store.
  void start();
  void crash();

  /// Runs the task that `start_task` returns in the process. A crash destroys it.
  void spawn(std::move_only_function<Task<>()> start_task);

  // These are for such tasks.
  [[nodiscard]] contents::FileTable& get_table() { return *table_; }
  [[nodiscard]] Scheduler& get_scheduler() { return process_.get_scheduler(); }
  Task<Result<AnyReply>> execute(AnyRequest request, std::chrono::milliseconds timeout = 30s);
  /// Creates a file with its write lock, and adds a user to it.
  Task<Result<InodeId>> create_file(std::string path, FileCreation creation = FileCreation::leased);
  /// Refreshes `file` with its size group, as an open does.
  Task<contents::FileResult<contents::FileState>> refresh_file(InodeId inode, contents::ContentFile& file);

  [[nodiscard]] ClientProcess& get_process() { return process_; }

 private:
  Task<> open_table();
  Task<> run_task(std::move_only_function<Task<>()> start_task);

  World& world_;
  ClientProcess& process_;
  MemoryBucket& bucket_;
  contents::FileOptions options_;
  std::optional<MemoryObjectStore> store_;
  std::optional<contents::FileTable> table_;
  WaitQueue table_waiters_;
  TaskScope tasks_;
};

}  // namespace fieldlock::simulation
