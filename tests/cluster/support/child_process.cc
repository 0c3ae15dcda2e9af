#include "cluster/support/child_process.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <stdexcept>

#include "common/net/or_error.h"

namespace fieldlock {
namespace {

struct Pipe {
  Descriptor read_end;
  Descriptor write_end;
};

Pipe open_pipe() {
  std::array<int, 2> numbers{};
  if (pipe2(numbers.data(), O_CLOEXEC) != 0) throw std::runtime_error("pipe2: " + describe_errno());
  return {Descriptor{numbers[0]}, Descriptor{numbers[1]}};
}

std::vector<char*> list_pointers(const std::vector<std::string>& strings, char** inherited = nullptr) {
  std::vector<char*> pointers;
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  while (inherited != nullptr && *inherited != nullptr) pointers.push_back(*inherited++);
  pointers.push_back(nullptr);
  return pointers;
}

void read_available(Descriptor& source, std::string& destination) {
  std::array<char, 65536> buffer;
  const ssize_t byte_count = read(source.get(), buffer.data(), buffer.size());
  if (byte_count > 0) {
    destination.append(buffer.data(), byte_count);
  } else {
    source = Descriptor{};
  }
}

}  // namespace

std::filesystem::path get_executable_path(std::string_view name) {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename(name);
}

ChildProcess::ChildProcess(const std::vector<std::string>& arguments,
                           const std::vector<std::string>& environment) {
  // A handler, unlike SIG_IGN, is not inherited by the child.
  std::signal(SIGPIPE, [](int) {});
  Pipe input = open_pipe();
  Pipe output = open_pipe();
  Pipe error = open_pipe();
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input.read_end.get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output.write_end.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, error.write_end.get(), STDERR_FILENO);
  const int error_number =
      posix_spawn(&pid_, arguments.at(0).c_str(), &actions, nullptr, list_pointers(arguments).data(),
                  list_pointers(environment, environ).data());
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) throw std::runtime_error(arguments[0] + ": " + describe_errno(error_number));
  input_ = std::move(input.write_end);
  output_ = std::move(output.read_end);
  error_ = std::move(error.read_end);
  fcntl(input_.get(), F_SETFL, O_NONBLOCK);
}

ChildProcess::~ChildProcess() {
  if (pid_ == 0) return;
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

void ChildProcess::write_input(std::string_view bytes) {
  unwritten_input_.append(bytes);
  while (!unwritten_input_.empty() && input_.is_open()) {
    if (!transfer_bytes(BootClock::now() + default_timeout)) {
      throw std::runtime_error("the child process does not read its input");
    }
  }
}

std::optional<std::string> ChildProcess::read_line(Duration timeout) {
  const TimePoint deadline = BootClock::now() + timeout;
  std::string& output = result_.standard_output;
  while (!output.contains('\n')) {
    if (!output_.is_open() || !transfer_bytes(deadline)) return std::nullopt;
  }
  std::string line = output.substr(0, output.find('\n'));
  output.erase(0, line.size() + 1);
  return line;
}

bool ChildProcess::wait_for_error_output(std::string_view text, Duration timeout) {
  const TimePoint deadline = BootClock::now() + timeout;
  while (!result_.standard_error.contains(text)) {
    if (!error_.is_open() || !transfer_bytes(deadline)) return false;
  }
  return true;
}

CommandResult ChildProcess::wait_for_exit(Duration timeout) {
  const TimePoint deadline = BootClock::now() + timeout;
  input_ = Descriptor{};
  while (output_.is_open() || error_.is_open()) {
    if (!transfer_bytes(deadline)) {
      throw std::runtime_error("the child process has not exited; standard error: " + result_.standard_error);
    }
  }
  if (pid_ != 0) {
    int status = 0;
    waitpid(std::exchange(pid_, 0), &status, 0);
    result_.exit_code = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  }
  return result_;
}

void ChildProcess::send_signal(int signal_number) const {
  if (pid_ == 0 || kill(pid_, signal_number) != 0) throw std::runtime_error("the child process has exited");
}

bool ChildProcess::transfer_bytes(TimePoint deadline) {
  std::array requests{pollfd{.fd = unwritten_input_.empty() ? -1 : input_.get(), .events = POLLOUT},
                      pollfd{.fd = output_.get(), .events = POLLIN},
                      pollfd{.fd = error_.get(), .events = POLLIN}};
  const auto timeout =
      std::chrono::ceil<std::chrono::milliseconds>(std::max(deadline - BootClock::now(), Duration{}));
  if (poll(requests.data(), requests.size(), static_cast<int>(timeout.count())) == 0) return false;
  if (requests[0].revents != 0) {
    const ssize_t byte_count = write(input_.get(), unwritten_input_.data(), unwritten_input_.size());
    if (byte_count >= 0) unwritten_input_.erase(0, byte_count);
    if (byte_count < 0 && errno == EPIPE) input_ = Descriptor{};
  }
  if (requests[1].revents != 0) read_available(output_, result_.standard_output);
  if (requests[2].revents != 0) read_available(error_, result_.standard_error);
  return true;
}

CommandResult run_executable(std::string_view name, std::vector<std::string> arguments,
                             std::string_view input, const std::vector<std::string>& environment) {
  arguments.insert(arguments.begin(), get_executable_path(name));
  ChildProcess process{arguments, environment};
  process.write_input(input);
  return process.wait_for_exit();
}

}  // namespace fieldlock
