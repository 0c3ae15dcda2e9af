#include "cli/cluster/server_process.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>

#include "cli/cluster/cluster_files.h"
#include "common/config/files.h"
#include "common/config/server_lock.h"

namespace fieldlock {
namespace {

constexpr Duration exit_timeout = 20s;

/// The server inherits no descriptor, so a script that reads the caller's output sees its end.
OrError<pid_t> spawn_detached(std::string executable, std::string config_path, const Descriptor& log) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, log.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, log.get(), STDERR_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  std::string option = "--config";
  const std::array<char*, 4> arguments{executable.data(), option.data(), config_path.data(), nullptr};
  pid_t pid = 0;
  const int error_number =
      posix_spawn(&pid, executable.c_str(), &actions, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return make_failure("cannot run {}: {}", executable, describe_errno(error_number));
  return pid;
}

}  // namespace

ServerProcess::ServerProcess(pid_t pid, std::filesystem::path server_directory)
    : pid_(pid),
      handle_(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))),
      server_directory_(std::move(server_directory)) {}

OrError<ServerProcess> ServerProcess::launch_server(const std::filesystem::path& executable,
                                                    const std::filesystem::path& server_directory) {
  const std::filesystem::path log_path = get_server_log_path(server_directory);
  const Descriptor log{open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, public_file_mode)};
  if (!log.is_open()) return make_file_failure("open", log_path);
  const off_t log_offset = lseek(log.get(), 0, SEEK_END);
  const auto pid =
      spawn_detached(executable, std::filesystem::absolute(get_server_config_path(server_directory)), log);
  if (!pid) return std::unexpected(pid.error());
  ServerProcess process{*pid, server_directory};
  process.log_offset_ = log_offset;
  return process;
}

std::optional<ServerProcess> ServerProcess::find_server(const std::filesystem::path& server_directory) {
  const auto pid = find_running_server(server_directory);
  if (!pid) return std::nullopt;
  ServerProcess process{*pid, server_directory};
  // The pid could have been reused before the pidfd was opened.
  if (find_running_server(server_directory) != pid) return std::nullopt;
  return process;
}

OrError<> ServerProcess::send_signal(int signal_number) const {
  if (syscall(SYS_pidfd_send_signal, handle_.get(), signal_number, nullptr, 0) == 0 || errno == ESRCH)
    return {};
  return make_file_failure("signal the server of", server_directory_);
}

bool ServerProcess::wait_for_exit(Duration timeout) const {
  pollfd request{.fd = handle_.get(), .events = POLLIN};
  if (TEMP_FAILURE_RETRY(poll(&request, 1, static_cast<int>(std::max(timeout, Duration{}) / 1ms))) != 1)
    return false;
  siginfo_t information{};
  waitid(P_PIDFD, handle_.get(), &information, WEXITED | WNOHANG);
  return true;
}

std::string ServerProcess::read_last_log_line() const {
  std::ifstream log{get_server_log_path(server_directory_)};
  log.seekg(log_offset_);
  std::string last_line = "it logged nothing";
  for (std::string line; std::getline(log, line);) {
    if (!line.empty()) last_line = line;
  }
  return last_line;
}

OrError<> stop_processes(const std::vector<ServerProcess>& processes) {
  for (const ServerProcess& process : processes) {
    // A stopped process handles SIGTERM only after SIGCONT.
    for (const int signal_number : {SIGTERM, SIGCONT}) {
      if (auto sent = process.send_signal(signal_number); !sent) return sent;
    }
  }
  const TimePoint deadline = BootClock::now() + exit_timeout;
  for (const ServerProcess& process : processes) {
    if (process.wait_for_exit(deadline - BootClock::now())) continue;
    if (auto sent = process.send_signal(SIGKILL); !sent) return sent;
    if (!process.wait_for_exit(exit_timeout)) {
      return make_failure("the server with pid {} has not exited after SIGKILL", process.get_pid());
    }
  }
  return {};
}

OrError<> stop_removed_servers(const std::filesystem::path& cluster_directory, const Membership& membership) {
  std::vector<ServerProcess> processes;
  for (std::uint32_t id = 0; id < membership.servers.size(); ++id) {
    if (!membership.has_left(static_cast<ServerId>(id))) continue;
    if (auto process = ServerProcess::find_server(get_server_directory(cluster_directory, id)))
      processes.push_back(std::move(*process));
  }
  return stop_processes(processes);
}

OrError<std::filesystem::path> find_server_executable(std::filesystem::path path) {
  std::error_code error;
  if (path.empty())
    path = std::filesystem::read_symlink("/proc/self/exe", error).replace_filename("fieldlockd");
  if (access(path.c_str(), X_OK) != 0) return make_file_failure("run", path);
  return path;
}

OrError<std::uint32_t> stop_cluster(const std::filesystem::path& directory) {
  const auto server_directories = list_server_directories(directory);
  if (server_directories.empty()) return make_failure("{} holds no cluster", directory.string());
  std::vector<ServerProcess> processes;
  for (const auto& server_directory : server_directories) {
    if (auto process = ServerProcess::find_server(server_directory)) processes.push_back(std::move(*process));
  }
  if (auto stopped = stop_processes(processes); !stopped) return std::unexpected(stopped.error());
  return static_cast<std::uint32_t>(processes.size());
}

}  // namespace fieldlock
