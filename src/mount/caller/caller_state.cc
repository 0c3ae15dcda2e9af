#include "mount/caller/caller_state.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/aio_abi.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cerrno>
#include <charconv>
#include <climits>
#include <csignal>
#include <cstdint>
#include <cstdio>
#include <fstream>
#include <iterator>
#include <memory>
#include <mutex>
#include <sstream>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "common/base/clock.h"
#include "common/net/descriptor.h"
#include "mount/caller/proc_directory.h"
#include "mount/caller/thread_file.h"

namespace fieldlock::mount {
namespace {

constexpr std::uint64_t make_signal_mask(auto... signal_numbers) {
  return ((std::uint64_t{1} << static_cast<unsigned>(signal_numbers - 1)) | ...);
}

/// Like read_unless_blocked, for a `read_memory` that needs no descriptor.
template <class Reader>
auto read_writer_memory(Duration timeout, Reader read_memory) -> decltype(read_memory()) {
  return read_unless_blocked(timeout, [read_memory] {
    std::ignore = isolate_descriptors();  // No signal ends this wait.
    return read_memory();
  });
}

/// Copies a NUL-terminated path from the thread's memory. The page after its end may be unmapped.
std::optional<std::string> read_path_argument(pid_t thread_id, std::uint64_t address) {
  constexpr std::uint64_t min_page_bytes = 4096;
  for (std::string path; path.size() < PATH_MAX;) {
    const std::uint64_t part_address = address + path.size();
    const auto bytes =
        read_array<char>(thread_id, part_address, min_page_bytes - (part_address % min_page_bytes));
    if (!bytes) break;
    path.append(bytes->data(), bytes->size());
    if (const std::size_t length = path.find('\0'); length != std::string::npos)
      return path.substr(0, length);
  }
  return std::nullopt;
}

/// `length` is a count of iovecs if `is_vectored`, and else of bytes. Only the former reads any memory.
std::optional<std::vector<iovec>> list_buffers(pid_t thread_id, std::uint64_t address, std::uint64_t length,
                                               bool is_vectored) {
  return is_vectored ? read_array<iovec>(thread_id, address, length)
                     : std::vector{iovec{std::bit_cast<void*>(address), length}};
}

/// Returns nothing unless the io_submit has exactly one write to `inode`.
std::optional<std::vector<iovec>> list_submitted_buffers(pid_t thread_id, const SystemCall& call,
                                                         InodeId inode) {
  const auto addresses = read_array<std::uint64_t>(thread_id, call.arguments[2], call.arguments[1]);
  if (!addresses) return std::nullopt;
  std::optional<iocb> write;
  for (const std::uint64_t address : *addresses) {
    const auto blocks = read_array<iocb>(thread_id, address, 1);
    if (!blocks) return std::nullopt;
    const iocb& block = blocks->front();
    const bool is_write = block.aio_lio_opcode == IOCB_CMD_PWRITE || block.aio_lio_opcode == IOCB_CMD_PWRITEV;
    if (is_write && is_descriptor_of(thread_id, block.aio_fildes, inode) && std::exchange(write, block))
      return std::nullopt;
  }
  if (!write) return std::nullopt;
  return list_buffers(thread_id, write->aio_buf, write->aio_nbytes,
                      write->aio_lio_opcode == IOCB_CMD_PWRITEV);
}

std::optional<std::vector<iovec>> list_write_buffers(pid_t thread_id, const SystemCall& call, InodeId inode,
                                                     Duration timeout) {
  if (call.number == SYS_io_submit)
    return read_writer_memory(timeout, [=] { return list_submitted_buffers(thread_id, call, inode); });
  const bool is_vectored =
      call.number == SYS_writev || call.number == SYS_pwritev || call.number == SYS_pwritev2;
  const auto& arguments = call.arguments;
  // A thread can run a request of io_uring while it returns from any system call.
  if ((!is_vectored && call.number != SYS_write && call.number != SYS_pwrite64) ||
      !is_descriptor_of(thread_id, arguments[0], inode))
    return std::nullopt;
  const auto read_buffers = [=] { return list_buffers(thread_id, arguments[1], arguments[2], is_vectored); };
  return is_vectored ? read_writer_memory(timeout, read_buffers) : read_buffers();
}

/// `file` is the stack of `thread_id`. Returns nothing if it cannot be read.
std::optional<CallSite> poll_call_site(pid_t thread_id, ThreadFile& file) {
  const TimePoint deadline = BootClock::now() + max_stack_wait;
  while (true) {
    const bool is_last_attempt = BootClock::now() >= deadline;
    const std::optional<std::string_view> stack = file.read_text();
    if (!stack) return std::nullopt;
    const CallSite site = parse_call_site(*stack);
    if (site != CallSite::unknown) return site;
    if (is_last_attempt) break;
  }
  // read_system_call waits until a preempted thread sleeps.
  std::ignore = read_system_call(thread_id);
  return parse_call_site(file.read_text().value_or(""));
}

}  // namespace

bool is_thread_of(pid_t process_id, pid_t thread_id) {
  return ::tgkill(process_id, thread_id, 0) == 0 || errno == EPERM;
}

bool is_own_thread(pid_t thread_id) { return is_thread_of(::getpid(), thread_id); }

bool isolate_descriptors() { return ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0; }

namespace {

std::optional<pid_t> read_status_id(pid_t thread_id, std::string_view key) {
  std::ifstream status{fmt::format("{}/{}/status", get_proc_directory(), thread_id)};
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(key)) return std::stoi(line.substr(key.size()));
  }
  return std::nullopt;
}

}  // namespace

pid_t read_process_id(pid_t thread_id) { return read_status_id(thread_id, "Tgid:").value_or(thread_id); }

pid_t read_parent_id(pid_t thread_id) { return read_status_id(thread_id, "PPid:").value_or(0); }

bool has_fatal_signal(pid_t thread_id) {
  std::uint64_t pending_mask = 0;
  std::uint64_t nonfatal_mask =
      make_signal_mask(SIGCHLD, SIGCONT, SIGURG, SIGWINCH, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU);
  std::ifstream status{fmt::format("{}/{}/status", get_proc_directory(), thread_id)};
  for (std::string line; std::getline(status, line);) {
    const std::string key = line.substr(0, line.find(':'));
    const auto parse_mask = [&] { return std::stoull(line.substr(key.size() + 1), nullptr, 16); };
    if (key == "SigPnd" || key == "ShdPnd") pending_mask |= parse_mask();
    if (key == "SigBlk" || key == "SigIgn" || key == "SigCgt") nonfatal_mask |= parse_mask();
  }
  return (pending_mask & ~nonfatal_mask) != 0;
}

std::vector<std::uint32_t> read_supplementary_gids(pid_t thread_id) {
  constexpr std::string_view key = "Groups:";
  std::ifstream status{fmt::format("{0}/{1}/task/{1}/status", get_proc_directory(), thread_id)};
  for (std::string line; std::getline(status, line);) {
    if (!line.starts_with(key)) continue;
    std::istringstream numbers{line.substr(key.size())};
    return {std::istream_iterator<std::uint32_t>{numbers}, {}};
  }
  return {};
}

// A path walk reads its thread's stack for each component, and an open costs half as much as a read.
CallSite read_call_site(pid_t thread_id) {
  struct Slot {
    std::mutex mutex;
    pid_t thread_id = 0;
    std::unique_ptr<ThreadFile> file;
  };
  static std::array<Slot, 128> slots;
  Slot& slot = slots.at(static_cast<std::size_t>(thread_id) % slots.size());
  const std::unique_lock lock{slot.mutex, std::try_to_lock};
  if (lock && slot.file && slot.thread_id == thread_id) {
    // It fails if the id is now that of a new thread.
    if (const std::optional<CallSite> site = poll_call_site(thread_id, *slot.file)) return *site;
  }
  auto file = std::make_unique<ThreadFile>(thread_id, "stack");
  const CallSite site = poll_call_site(thread_id, *file).value_or(CallSite::unknown);
  if (lock) {
    slot.thread_id = thread_id;
    slot.file = std::move(file);
  }
  return site;
}

std::optional<ThreadState> read_thread_state(pid_t thread_id) {
  ThreadFile file{thread_id, "stat"};
  constexpr int state_field_number = 3;
  constexpr int core_field_number = 39;
  const std::string_view text = file.read_text().value_or("");
  // The thread's name precedes the state, and may contain any character.
  std::size_t index = text.rfind(") ");
  if (index == std::string_view::npos) return std::nullopt;
  index += 2;
  ThreadState state{.is_runnable = text.substr(index).starts_with('R')};
  for (int number = state_field_number; number < core_field_number; ++number)
    index = text.find(' ', index) + 1;
  const std::string_view digits = text.substr(index);
  std::from_chars(digits.begin(), digits.end(), state.core_index);
  return state;
}

std::optional<std::vector<char>> read_write_buffer(pid_t thread_id, InodeId inode, std::uint64_t offset,
                                                   std::size_t byte_count, Duration timeout) {
  const std::optional<SystemCall> system_call = read_system_call(thread_id);
  if (!system_call) return std::nullopt;
  const auto buffers =
      list_write_buffers(thread_id, *system_call, inode, std::max(timeout, max_argument_wait));
  if (!buffers) return std::nullopt;
  std::vector<char> bytes;
  for (const iovec& buffer : *buffers) {
    const std::uint64_t skipped_bytes = std::min<std::uint64_t>(offset, buffer.iov_len);
    offset -= skipped_bytes;
    const std::uint64_t part_bytes = std::min(buffer.iov_len - skipped_bytes, byte_count - bytes.size());
    if (part_bytes == 0) continue;
    const std::uint64_t address = std::bit_cast<std::uint64_t>(buffer.iov_base) + skipped_bytes;
    const auto part =
        read_writer_memory(timeout, [=] { return read_array<char>(thread_id, address, part_bytes); });
    if (!part) return std::nullopt;
    bytes.insert(bytes.end(), part->begin(), part->end());
  }
  return bytes.size() == byte_count ? std::optional{std::move(bytes)} : std::nullopt;
}

bool is_in_chown(pid_t thread_id) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  if (!call || !call->has_native_number()) return false;
#ifdef SYS_chown
  if (call->number == SYS_chown || call->number == SYS_lchown) return true;
#endif
  return call->number == SYS_fchown || call->number == SYS_fchownat;
}

std::optional<mode_t> find_fchmod_mode(pid_t thread_id, InodeId inode) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  if (!call || !call->has_native_number()) return std::nullopt;
  return call->number == SYS_fchmod && is_descriptor_of(thread_id, call->arguments[0], inode)
             ? call->arguments[1]
             : 0;
}

bool is_in_setattr(pid_t thread_id) {
  ThreadFile file{thread_id, "stack"};
  // A thread that stays on a core for this long has applied its reply.
  const TimePoint deadline = BootClock::now() + max_stack_wait;
  while (true) {
    const bool is_last_attempt = BootClock::now() >= deadline;
    const std::optional<std::string_view> stack = file.read_text();
    if (!stack || !stack->empty() || is_last_attempt) return stack && stack->contains(" fuse_do_setattr");
  }
}

bool has_readable_stack(pid_t thread_id) { return ThreadFile{thread_id, "stack"}.read_text().has_value(); }

std::optional<Duration> read_run_time(pid_t thread_id) {
  ThreadFile file{thread_id, "schedstat"};
  const std::string_view text = file.read_text().value_or("");
  std::int64_t time_ns = 0;
  std::from_chars(text.begin(), text.end(), time_ns);
  if (time_ns == 0) return std::nullopt;
  return std::chrono::nanoseconds{time_ns};
}

bool may_be_in_rename(pid_t thread_id) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  return !call || !call->has_native_number() || call->is_rename();
}

std::optional<std::string> find_created_path(pid_t thread_id) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  if (!call || !call->has_native_number()) return std::nullopt;
  bool is_open = call->number == SYS_openat;
#ifdef SYS_open
  is_open = is_open || call->number == SYS_open;
#endif
  const std::size_t path_index = call->number == SYS_openat ? 1 : 0;
  if (!is_open || (call->arguments.at(path_index + 1) & O_CREAT) == 0) return std::nullopt;
  return read_path_argument(thread_id, call->arguments.at(path_index));
}

std::optional<RenameCall> find_rename_call(pid_t thread_id) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  if (!call || !call->has_native_number() || !call->is_rename()) return std::nullopt;
  const bool has_descriptors = call->number == SYS_renameat || call->number == SYS_renameat2;
  auto source_path = read_path_argument(thread_id, call->arguments.at(has_descriptors ? 1 : 0));
  auto target_path = read_path_argument(thread_id, call->arguments.at(has_descriptors ? 3 : 1));
  if (!source_path || !target_path) return std::nullopt;
  const std::uint64_t flags = call->number == SYS_renameat2 ? call->arguments[4] : 0;
  return RenameCall{std::move(*source_path), std::move(*target_path), (flags & RENAME_EXCHANGE) != 0,
                    (flags & RENAME_NOREPLACE) != 0};
}

bool is_in_rename_lookup(pid_t thread_id) {
  ThreadFile file{thread_id, "stack"};
  if (read_call_site(thread_id) == CallSite::unknown) return false;  // It waits until the thread sleeps.
  const std::string_view stack = file.read_text().value_or("");
  return stack.contains("sys_rename") && !stack.contains(" link_path_walk") &&
         !stack.contains(" vfs_rename") && !stack.contains(" ovl_");
}

}  // namespace fieldlock::mount
