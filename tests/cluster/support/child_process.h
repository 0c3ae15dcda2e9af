#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/clock.h"
#include "common/net/descriptor.h"

namespace fieldlock {

struct CommandResult {
  int exit_code = 0;  ///< 128 + the signal number if a signal ended the process.
  std::string standard_output;
  std::string standard_error;
};

/// Returns the path of a built executable, such as "fieldlock".
std::filesystem::path get_executable_path(std::string_view name);

/// A process with piped standard streams. Methods throw std::runtime_error on a failure or a timeout, which
/// fails the test. The destructor kills the process.
class ChildProcess {
 public:
  static constexpr Duration default_timeout = 120s;

  /// arguments[0] is the path of the executable. `environment` holds additional NAME=VALUE entries.
  explicit ChildProcess(const std::vector<std::string>& arguments,
                        const std::vector<std::string>& environment = {});
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  /// Buffers the process's output meanwhile, so any amount can be written before reading.
  void write_input(std::string_view bytes);
  /// Returns the next line of standard output without its newline; nothing at its end or after `timeout`.
  [[nodiscard]] std::optional<std::string> read_line(Duration timeout = default_timeout);
  /// Returns whether standard error contains `text` before its end and before `timeout`.
  [[nodiscard]] bool wait_for_error_output(std::string_view text, Duration timeout = default_timeout);
  /// Closes standard input and waits for the exit. The result holds the output that was not yet read.
  CommandResult wait_for_exit(Duration timeout = default_timeout);
  void send_signal(int signal_number) const;
  [[nodiscard]] pid_t get_pid() const { return pid_; }

 private:
  /// Moves bytes through the pipes once. Returns false if `deadline` passed first.
  bool transfer_bytes(TimePoint deadline);

  pid_t pid_ = 0;
  Descriptor input_;
  Descriptor output_;
  Descriptor error_;
  std::string unwritten_input_;
  CommandResult result_;
};

/// Runs the built executable `name` to its end.
CommandResult run_executable(std::string_view name, std::vector<std::string> arguments,
                             std::string_view input = {}, const std::vector<std::string>& environment = {});

}  // namespace fieldlock
