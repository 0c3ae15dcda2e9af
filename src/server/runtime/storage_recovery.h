#pragma once

#include <atomic>
#include <filesystem>
#include <semaphore>
#include <thread>

#include "common/base/clock.h"
#include "server/storage/failure_handler.h"

namespace fieldlock {

/// The StorageFailureHandler of fieldlockd, while it exists. After damage it executes the program again, with
/// the same pid, and the new start discards the damaged files.
class StorageRecovery final : public StorageFailureHandler {
 public:
  /// Create it before any thread is placed.
  explicit StorageRecovery(const std::filesystem::path& config_path);
  StorageRecovery(const StorageRecovery&) = delete;
  StorageRecovery& operator=(const StorageRecovery&) = delete;
  StorageRecovery(StorageRecovery&&) = delete;
  StorageRecovery& operator=(StorageRecovery&&) = delete;
  ~StorageRecovery() override;

  /// From now on, a write that waits for space ends the process.
  void begin_shutdown() { is_shutting_down_ = true; }

  /// Executes the program again.
  [[noreturn]] void restart_process();

  [[noreturn]] void handle_damage(std::string_view message) override;
  void handle_deferred_damage(std::string_view message) override;
  void wait_for_disk_space(std::string_view message) override;

 private:
  void exit_if_shutting_down() const;

  std::atomic<bool> is_shutting_down_ = false;
  std::atomic<bool> is_restarting_ = false;
  std::atomic<TimePoint> next_warning_time_ = TimePoint::min();
  std::counting_semaphore<> wakeup_{0};
  /// The new program inherits the priority and the cores of the thread that executes it.
  std::jthread restart_thread_;
};

}  // namespace fieldlock
