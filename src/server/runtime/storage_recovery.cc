#include "server/runtime/storage_recovery.h"

#include <fmt/core.h>
#include <pthread.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <exception>
#include <limits>
#include <system_error>

#include "common/net/or_error.h"
#include "server/runtime/log.h"

namespace fieldlock {
namespace {

constexpr Duration retry_interval = 50ms;
constexpr Duration warning_interval = 60s;

[[noreturn]] void wait_for_exec() {
  while (true) ::pause();
}

[[noreturn]] void execute_server(const std::filesystem::path& program_path,
                                 const std::filesystem::path& config_path) {
  ::close_range(STDERR_FILENO + 1, std::numeric_limits<unsigned>::max(), CLOSE_RANGE_CLOEXEC);
  ::execl(program_path.c_str(), program_path.c_str(), "--config", config_path.c_str(), nullptr);
  log_error(fmt::format("cannot execute {}: {}", program_path.string(), describe_errno()));
  std::_Exit(EXIT_FAILURE);
}

}  // namespace

StorageRecovery::StorageRecovery(const std::filesystem::path& config_path) {
  // Other threads take these signals. One that arrives during a restart stays pending for the new program.
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP}) sigaddset(&signals, signal_number);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::error_code ignored;  // execute_server reports an empty path.
  restart_thread_ = std::jthread{
      [this, config_path, program_path = std::filesystem::read_symlink("/proc/self/exe", ignored)] {
        wakeup_.acquire();
        if (!is_restarting_) return;
        // Linux refuses new threads during an exec. That exception must not end the process first.
        std::set_terminate(wait_for_exec);
        execute_server(program_path, config_path);
      }};
  set_storage_failure_handler(this);
}

StorageRecovery::~StorageRecovery() {
  set_storage_failure_handler(nullptr);
  wakeup_.release();
}

void StorageRecovery::restart_process() {
  if (!is_restarting_.exchange(true)) wakeup_.release();
  wait_for_exec();
}

void StorageRecovery::handle_damage(std::string_view message) {
  if (!is_restarting_) log_error(fmt::format("{}; restarting", message));
  exit_if_shutting_down();
  restart_process();
}

void StorageRecovery::handle_deferred_damage(std::string_view message) {
  log_error(
      fmt::format("{}; the restart waits until the other servers can serve this one's shards", message));
}

void StorageRecovery::wait_for_disk_space(std::string_view message) {
  if (const TimePoint time = BootClock::now(); time >= next_warning_time_.load()) {
    next_warning_time_ = time + warning_interval;
    log_warning(fmt::format("{}; waiting for disk space", message));
  }
  exit_if_shutting_down();
  std::this_thread::sleep_for(retry_interval);
}

// An orderly shutdown would wait for the blocked thread. Stopping at any instant loses nothing that was
// synced.
void StorageRecovery::exit_if_shutting_down() const {
  // The event loop does not take signals until the storage is open.
  sigset_t pending_signals;
  ::sigpending(&pending_signals);
  if (!is_shutting_down_ && sigismember(&pending_signals, SIGTERM) == 0 &&
      sigismember(&pending_signals, SIGINT) == 0)
    return;
  log_info("stopping without waiting for the storage");
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace fieldlock
