#include "mount/fuse/connection_watchdog.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <string>

#include "mount/caller/private_mount.h"

namespace fieldlock::mount {
namespace {

Descriptor open_abort_file(dev_t device) {
  const std::string path = fmt::format("{}/abort", minor(device));
  if (Descriptor file{::open(("/sys/fs/fuse/connections/" + path).c_str(), O_WRONLY | O_CLOEXEC)};
      file.is_open())
    return file;
  return Descriptor{::openat(mount_privately("fusectl").get(), path.c_str(), O_WRONLY | O_CLOEXEC)};
}

/// It follows a fork of several threads, so it makes only system calls. All signals are blocked.
[[noreturn]] void run_child(pid_t parent_id, int abort_file) {
  ::setsid();
  ::dup2(abort_file, STDIN_FILENO);
  ::close_range(STDIN_FILENO + 1, ~0U, 0);
  ::prctl(PR_SET_NAME, "fieldlock-abort");
  ::prctl(PR_SET_PDEATHSIG, SIGUSR1);
  sigset_t signals{};
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  // The signal follows the end of the forking thread, whose process may keep other threads for ever.
  siginfo_t information{};
  while (::getppid() == parent_id &&
         (::sigwaitinfo(&signals, &information) < 0 || information.si_pid != parent_id)) {
  }
  ::_exit(::write(STDIN_FILENO, "1", 1) == 1 ? 0 : 1);
}

}  // namespace

ConnectionWatchdog::ConnectionWatchdog(dev_t device) {
  const Descriptor abort_file = open_abort_file(device);
  if (!abort_file.is_open()) return;
  const pid_t parent_id = ::getpid();
  sigset_t all_signals{};
  sigset_t previous_signals{};
  sigfillset(&all_signals);
  ::pthread_sigmask(SIG_BLOCK, &all_signals, &previous_signals);
  child_id_ = ::fork();
  if (child_id_ == 0) run_child(parent_id, abort_file.get());
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

ConnectionWatchdog::~ConnectionWatchdog() {
  if (child_id_ < 0) return;
  ::kill(child_id_, SIGKILL);
  ::waitpid(child_id_, nullptr, 0);
}

}  // namespace fieldlock::mount
