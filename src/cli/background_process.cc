#include "cli/background_process.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <syslog.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <iostream>
#include <string>
#include <tuple>

#include "cli/invocation.h"
#include "common/net/descriptor.h"

namespace fieldlock::cli {
namespace {

/// The child writes it to its standard error. No diagnostic has a control character.
constexpr std::string_view readiness_line = "\x06\n";

/// Reads the child's standard error from its own standard input. As a separate process, it also gets the last
/// message of a crash.
[[noreturn]] void relay_diagnostics(pid_t child_id) {
  bool is_ready = false;
  for (std::string line; std::getline(std::cin, line);) {
    if (line + '\n' == readiness_line) {
      // daemon ends this process, and replaces the standard descriptors of its child.
      const Descriptor input{::dup(STDIN_FILENO)};
      if (::daemon(/*nochdir=*/0, /*noclose=*/0) != 0) break;
      ::dup2(input.get(), STDIN_FILENO);
      ::openlog("fieldlock", 0, LOG_DAEMON);
      is_ready = true;
    } else if (is_ready) {
      ::syslog(LOG_WARNING, "%s", line.c_str());
    } else {
      std::cerr << line << '\n';
    }
  }
  int status = 0;
  const bool has_exited = !is_ready && ::waitpid(child_id, &status, 0) == child_id && WIFEXITED(status);
  std::_Exit(has_exited ? WEXITSTATUS(status) : EXIT_FAILURE);
}

}  // namespace

std::function<void()> continue_in_background() {
  // An inherited descriptor would keep its file's locks, and its file system busy.
  ::close_range(STDERR_FILENO + 1, ~0U, 0);
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) throw CommandError{"cannot create a pipe: " + describe_errno()};
  const Descriptor read_end{ends[0]};
  Descriptor write_end{ends[1]};
  const pid_t child_id = ::fork();
  if (child_id < 0) throw CommandError{"cannot start a process: " + describe_errno()};
  if (child_id != 0) {
    write_end = {};
    ::dup2(read_end.get(), STDIN_FILENO);
    relay_diagnostics(child_id);
  }
  const Descriptor null_device{::open("/dev/null", O_RDWR | O_CLOEXEC)};
  ::dup2(null_device.get(), STDIN_FILENO);
  ::dup2(null_device.get(), STDOUT_FILENO);
  ::dup2(write_end.get(), STDERR_FILENO);
  // Until then, an interrupt from the terminal also ends the child.
  return [] {
    ::setsid();
    std::ignore = ::write(STDERR_FILENO, readiness_line.data(), readiness_line.size());
  };
}

}  // namespace fieldlock::cli
