#include "mount/caller_state.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdint>
#include <fstream>
#include <span>
#include <string>
#include <string_view>
#include <thread>
#include <utility>

#include "common/base/clock.h"
#include "common/net/descriptor.h"

namespace fieldlock::mount {
namespace {

/// A thread has no readable stack until it sleeps, a few microseconds after it has queued its request.
constexpr Duration max_stack_wait = 200us;
/// The same for the arguments of its system call. It allows for a thread that is preempted.
constexpr Duration max_sleep_wait = 500ms;

constexpr std::uint64_t make_signal_mask(auto... signal_numbers) {
  return ((std::uint64_t{1} << static_cast<unsigned>(signal_numbers - 1)) | ...);
}

struct SystemCall {
  std::string number;
  std::array<std::size_t, 6> arguments{};

  [[nodiscard]] bool has_number(long expected) const { return number == std::to_string(expected); }
};

SystemCall read_system_call(pid_t thread_id) {
  const TimePoint deadline = BootClock::now() + max_sleep_wait;
  while (true) {
    std::ifstream file{fmt::format("/proc/{}/syscall", thread_id)};
    SystemCall call;
    file >> call.number >> std::hex;
    for (std::size_t& argument : call.arguments) file >> argument;
    if (call.number != "running" || BootClock::now() >= deadline) return call;
    std::this_thread::sleep_for(max_stack_wait);
  }
}

/// Returns the result of pread. The descriptor stays open, because a caller's requests tend to follow each
/// other. It fails once its thread has exited, also if the id is reused.
ssize_t read_stack(pid_t thread_id, std::span<char> buffer) {
  thread_local pid_t open_thread_id = 0;
  thread_local Descriptor file;
  const auto read_file = [&] { return ::pread(file.get(), buffer.data(), buffer.size(), 0); };
  if (std::exchange(open_thread_id, thread_id) == thread_id) {
    if (const ssize_t byte_count = read_file(); byte_count >= 0) return byte_count;
  }
  file = Descriptor{::open(fmt::format("/proc/{}/stack", thread_id).c_str(), O_RDONLY | O_CLOEXEC)};
  return read_file();
}

}  // namespace

bool is_own_thread(pid_t thread_id) { return ::tgkill(::getpid(), thread_id, 0) == 0; }

bool has_fatal_signal(pid_t thread_id) {
  std::uint64_t pending_mask = 0;
  std::uint64_t nonfatal_mask =
      make_signal_mask(SIGCHLD, SIGCONT, SIGURG, SIGWINCH, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU);
  std::ifstream status{fmt::format("/proc/{}/status", thread_id)};
  for (std::string line; std::getline(status, line);) {
    const std::string key = line.substr(0, line.find(':'));
    const auto parse_mask = [&] { return std::stoull(line.substr(key.size() + 1), nullptr, 16); };
    if (key == "SigPnd" || key == "ShdPnd") pending_mask |= parse_mask();
    if (key == "SigBlk" || key == "SigIgn" || key == "SigCgt") nonfatal_mask |= parse_mask();
  }
  return (pending_mask & ~nonfatal_mask) != 0;
}

CallSite read_call_site(pid_t thread_id) {
  std::array<char, 4096> buffer;
  const TimePoint deadline = BootClock::now() + max_stack_wait;
  while (true) {
    const bool is_last_attempt = BootClock::now() >= deadline;
    const ssize_t byte_count = read_stack(thread_id, buffer);
    if (byte_count < 0) return CallSite::unknown;
    const CallSite site = parse_call_site({buffer.data(), static_cast<std::size_t>(byte_count)});
    if (site != CallSite::unknown || is_last_attempt) return site;
  }
}

std::size_t find_write_size(pid_t thread_id) {
  const SystemCall call = read_system_call(thread_id);
  return call.has_number(SYS_write) || call.has_number(SYS_pwrite64) ? call.arguments[2] : 0;
}

bool has_append_argument(pid_t thread_id) {
  const SystemCall call = read_system_call(thread_id);
  return call.has_number(SYS_pwritev2) && (call.arguments[5] & RWF_APPEND) != 0;
}

}  // namespace fieldlock::mount
