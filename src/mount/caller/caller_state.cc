#include "mount/caller/caller_state.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cerrno>
#include <charconv>
#include <climits>
#include <csignal>
#include <cstdint>
#include <cstdio>
#include <fstream>
#include <future>
#include <iterator>
#include <memory>
#include <sstream>
#include <string>
#include <string_view>
#include <thread>
#include <tuple>
#include <utility>
#include <vector>

#include "common/base/clock.h"
#include "common/net/descriptor.h"
#include "mount/caller/proc_directory.h"
#include "mount/fuse/mount_locator.h"

namespace fieldlock::mount {
namespace {

/// A thread has no readable stack until it sleeps, a few microseconds after it has queued its request.
constexpr Duration max_stack_wait = 200us;
/// The same for the arguments of its system call. It allows for a thread that is preempted.
constexpr Duration max_sleep_wait = 500ms;
/// For the lock of a writer's address space.
constexpr Duration max_argument_wait = 200ms;

constexpr std::uint64_t make_signal_mask(auto... signal_numbers) {
  return ((std::uint64_t{1} << static_cast<unsigned>(signal_numbers - 1)) | ...);
}

/// RWF_NOAPPEND, of Linux 6.9.
constexpr std::uint64_t no_append_flag = 0x20;

/// The end of a line in /proc/TID/maps.
constexpr std::string_view io_uring_mapping_name = "anon_inode:[io_uring]";

/// A file in /proc/TID, which can be read repeatedly.
class ThreadFile {
 public:
  ThreadFile(pid_t thread_id, std::string_view name)
      : file_(::open(fmt::format("{0}/{1}/task/{1}/{2}", get_proc_directory(), thread_id, name).c_str(),
                     O_RDONLY | O_CLOEXEC)) {}

  /// The text is valid until the next call.
  std::optional<std::string_view> read_text() {
    const ssize_t byte_count = ::pread(file_.get(), buffer_.data(), buffer_.size(), 0);
    if (byte_count < 0) return std::nullopt;
    return std::string_view{buffer_.data(), static_cast<std::size_t>(byte_count)};
  }

 private:
  Descriptor file_;
  std::array<char, 4096> buffer_{};
};

struct SystemCall {
  long number = -1;
  std::array<std::uint64_t, 6> arguments{};
  std::uint64_t stack_pointer = 0;

  /// A 32-bit program has other numbers, and only addresses below 4 GiB.
  [[nodiscard]] bool has_native_number() const { return stack_pointer > UINT32_MAX; }

  [[nodiscard]] bool is_rename() const {
#ifdef SYS_rename
    if (number == SYS_rename) return true;
#endif
    return number == SYS_renameat || number == SYS_renameat2;
  }
};

std::optional<SystemCall> read_system_call(pid_t thread_id) {
  ThreadFile file{thread_id, "syscall"};
  const TimePoint start_time = BootClock::now();
  std::optional<std::string_view> text;
  while ((text = file.read_text()) && text->starts_with("running")) {
    const Duration wait = BootClock::now() - start_time;
    if (wait >= max_sleep_wait) return std::nullopt;
    if (wait >= max_stack_wait) std::this_thread::sleep_for(max_stack_wait);
  }
  std::istringstream stream{std::string{text.value_or("")}};
  SystemCall call;
  stream >> call.number >> std::hex;
  for (std::uint64_t& argument : call.arguments) stream >> argument;
  stream >> call.stack_pointer;
  // A worker of io_uring has a copy of its creator's registers, without the stack pointer.
  if (call.stack_pointer == 0) return std::nullopt;
  return call;
}

/// Copies an array from the thread's memory.
template <class Item>
std::optional<std::vector<Item>> read_array(pid_t thread_id, std::uint64_t address,
                                            std::uint64_t item_count) {
  constexpr std::uint64_t max_item_count = 65'536;
  if (item_count > max_item_count) return std::nullopt;
  std::vector<Item> items(item_count);
  const iovec local{items.data(), items.size() * sizeof(Item)};
  const iovec remote{std::bit_cast<void*>(address), local.iov_len};
  if (std::cmp_not_equal(::process_vm_readv(thread_id, &local, 1, &remote, 1, 0), local.iov_len))
    return std::nullopt;
  return items;
}

/// Runs `read_memory` in a thread, and returns an empty result once that is blocked after `timeout`. It needs
/// the caller's mmap_lock, which an mmap holds while it waits for a page that the caller's write has locked.
template <class Reader>
auto read_unless_blocked(Duration timeout, Reader read_memory) -> decltype(read_memory()) {
  const auto reader_id = std::make_shared<std::atomic<pid_t>>(0);
  std::packaged_task task{[reader_id, read_memory] {
    *reader_id = ::gettid();
    return read_memory();
  }};
  auto result = task.get_future();
  std::thread{std::move(task)}.detach();
  while (result.wait_for(timeout) == std::future_status::timeout) {
    const std::optional<ThreadState> state = *reader_id != 0 ? read_thread_state(*reader_id) : std::nullopt;
    if (state && !state->is_runnable && result.wait_for(0s) == std::future_status::timeout) return {};
  }
  return result.get();
}

/// The same for a `read_memory` that needs no descriptor.
template <class Reader>
auto read_writer_memory(Duration timeout, Reader read_memory) -> decltype(read_memory()) {
  return read_unless_blocked(timeout, [read_memory] {
    std::ignore = MountLocator::isolate_descriptors();  // No signal ends this wait.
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

void set_buffers(WriteCall& write, std::optional<std::vector<iovec>> buffers) {
  if (!buffers) return;
  write.buffers = std::move(*buffers);
  write.byte_count = 0;
  for (const iovec& buffer : write.buffers) *write.byte_count += buffer.iov_len;
}

std::optional<bool> parse_append_flags(std::uint64_t flags) {
  if ((flags & (RWF_APPEND | no_append_flag)) == 0) return std::nullopt;
  return (flags & RWF_APPEND) != 0;
}

/// It sends no request to any file system.
bool is_descriptor_of(pid_t thread_id, std::uint64_t descriptor, InodeId inode) {
  const std::string path =
      fmt::format("{}/{}/fd/{}", get_proc_directory(), thread_id, static_cast<int>(descriptor));
  struct statx status{};
  return ::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) == 0 &&
         InodeId{status.stx_ino} == inode;
}

/// One io_submit can have several writes to `inode`. The result has only what they agree on.
std::optional<WriteCall> find_submitted_write(pid_t thread_id, const SystemCall& call, InodeId inode) {
  const auto addresses = read_array<std::uint64_t>(thread_id, call.arguments[2], call.arguments[1]);
  if (!addresses) return std::nullopt;
  std::optional<WriteCall> result;
  for (const std::uint64_t address : *addresses) {
    const auto blocks = read_array<iocb>(thread_id, address, 1);
    if (!blocks) return std::nullopt;
    const iocb& block = blocks->front();
    const bool is_vectored = block.aio_lio_opcode == IOCB_CMD_PWRITEV;
    if ((!is_vectored && block.aio_lio_opcode != IOCB_CMD_PWRITE) ||
        !is_descriptor_of(thread_id, block.aio_fildes, inode)) {
      continue;
    }
    WriteCall write{.is_append = parse_append_flags(static_cast<std::uint32_t>(block.aio_rw_flags))};
    set_buffers(write, list_buffers(thread_id, block.aio_buf, block.aio_nbytes, is_vectored));
    if (result) write.buffers.clear();
    if (result && result->is_append != write.is_append) return std::nullopt;
    if (result && result->byte_count != write.byte_count) write.byte_count.reset();
    result = write;
  }
  return result;
}

std::optional<WriteCall> parse_write_call(pid_t thread_id, const SystemCall& call, InodeId inode,
                                          Duration timeout = max_argument_wait) {
  const auto& arguments = call.arguments;
  WriteCall write;
  std::uint64_t descriptor = arguments[0];
  switch (call.number) {
    case SYS_io_submit:
      return read_writer_memory(timeout, [=] { return find_submitted_write(thread_id, call, inode); });
    case SYS_write:
    case SYS_pwrite64:
      set_buffers(write, list_buffers(thread_id, arguments[1], arguments[2], /*is_vectored=*/false));
      break;
    case SYS_pwritev2:
      write.is_append = parse_append_flags(arguments[5]);
      [[fallthrough]];
    case SYS_writev:
    case SYS_pwritev:
      set_buffers(write, read_writer_memory(timeout, [=] {
                    return list_buffers(thread_id, arguments[1], arguments[2], /*is_vectored=*/true);
                  }));
      break;
    case SYS_splice:
    case SYS_copy_file_range:
      descriptor = arguments[2];
      break;
    case SYS_sendfile:
      break;
    default:
      return std::nullopt;
  }
  // A thread can run a request of io_uring while it returns from any system call.
  if (!is_descriptor_of(thread_id, descriptor, inode)) return std::nullopt;
  return write;
}

bool search_submission_queues(pid_t thread_id, std::uint64_t offset) {
  // NOLINTBEGIN(cppcoreguidelines-pro-type-union-access)
  const auto is_match = [&](const io_uring_sqe& entry) {
    return (entry.opcode == IORING_OP_WRITE || entry.opcode == IORING_OP_WRITEV ||
            entry.opcode == IORING_OP_WRITE_FIXED) &&
           (static_cast<std::uint32_t>(entry.rw_flags) & no_append_flag) != 0 &&
           (entry.off == offset || entry.off == UINT64_MAX);
  };
  // NOLINTEND(cppcoreguidelines-pro-type-union-access)
  std::ifstream mappings{fmt::format("{}/{}/maps", get_proc_directory(), thread_id)};
  for (std::string line; std::getline(mappings, line);) {
    if (!line.ends_with(io_uring_mapping_name)) continue;
    std::uint64_t start_address = 0;
    std::uint64_t end_address = 0;
    std::uint64_t file_offset = 0;
    char separator = 0;
    std::string permissions;
    std::istringstream{line} >> std::hex >> start_address >> separator >> end_address >> permissions >>
        file_offset;
    if (file_offset != IORING_OFF_SQES) continue;
    const auto entries = read_array<io_uring_sqe>(thread_id, start_address,
                                                  (end_address - start_address) / sizeof(io_uring_sqe));
    if (entries && std::ranges::any_of(*entries, is_match)) return true;
  }
  return false;
}

}  // namespace

bool is_thread_of(pid_t process_id, pid_t thread_id) {
  return ::tgkill(process_id, thread_id, 0) == 0 || errno == EPERM;
}

bool is_own_thread(pid_t thread_id) { return is_thread_of(::getpid(), thread_id); }

pid_t read_process_id(pid_t thread_id) {
  constexpr std::string_view key = "Tgid:";
  std::ifstream status{fmt::format("{}/{}/status", get_proc_directory(), thread_id)};
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(key)) return std::stoi(line.substr(key.size()));
  }
  return thread_id;
}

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

CallSite read_call_site(pid_t thread_id) {
  ThreadFile file{thread_id, "stack"};
  const TimePoint deadline = BootClock::now() + max_stack_wait;
  while (true) {
    const bool is_last_attempt = BootClock::now() >= deadline;
    const std::optional<std::string_view> stack = file.read_text();
    if (!stack) return CallSite::unknown;
    const CallSite site = parse_call_site(*stack);
    if (site != CallSite::unknown) return site;
    if (is_last_attempt) break;
  }
  // read_system_call waits until a preempted thread sleeps.
  std::ignore = read_system_call(thread_id);
  return parse_call_site(file.read_text().value_or(""));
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

std::optional<WriteCall> find_write_call(pid_t thread_id, InodeId inode) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  return call ? parse_write_call(thread_id, *call, inode) : std::nullopt;
}

std::optional<std::uint64_t> find_write_end_offset(pid_t thread_id, InodeId inode) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  if (!call || !call->has_native_number()) return std::nullopt;
  const bool has_offset =
      call->number == SYS_pwrite64 || call->number == SYS_pwritev || call->number == SYS_pwritev2;
  if (!has_offset && call->number != SYS_write && call->number != SYS_writev) return std::nullopt;
  const std::optional<WriteCall> write = parse_write_call(thread_id, *call, inode);
  if (!write || !write->byte_count) return std::nullopt;
  // The kernel advances the position after the call.
  ThreadFile file{thread_id, fmt::format("fdinfo/{}", static_cast<int>(call->arguments[0]))};
  std::istringstream stream{std::string{file.read_text().value_or("")}};
  std::string key;
  std::uint64_t position = 0;
  unsigned flags = 0;
  stream >> key >> position >> key >> std::oct >> flags;
  if (!stream || write->is_append.value_or((flags & O_APPEND) != 0)) return std::nullopt;
  const std::uint64_t offset = has_offset && call->arguments[3] != UINT64_MAX ? call->arguments[3] : position;
  return offset + *write->byte_count;
}

std::optional<std::vector<char>> read_write_buffer(pid_t thread_id, InodeId inode, std::uint64_t offset,
                                                   std::size_t byte_count, Duration timeout) {
  const std::optional<SystemCall> system_call = read_system_call(thread_id);
  if (!system_call) return std::nullopt;
  const std::optional<WriteCall> call =
      parse_write_call(thread_id, *system_call, inode, std::max(timeout, max_argument_wait));
  if (!call) return std::nullopt;
  std::vector<char> bytes;
  for (const iovec& buffer : call->buffers) {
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

bool has_no_append_entry(pid_t thread_id, std::uint64_t offset) {
  return read_unless_blocked(max_argument_wait, [=] { return search_submission_queues(thread_id, offset); });
}

std::optional<bool> check_ftruncate_call(pid_t thread_id) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  if (!call || !call->has_native_number()) return std::nullopt;
  return call->number == SYS_ftruncate;
}

bool is_in_page_fault(pid_t thread_id) {
  ThreadFile file{thread_id, "syscall"};
  return file.read_text().value_or("").starts_with("-1 ");
}

bool is_in_chown(pid_t thread_id) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  if (!call || !call->has_native_number()) return false;
#ifdef SYS_chown
  if (call->number == SYS_chown || call->number == SYS_lchown) return true;
#endif
  return call->number == SYS_fchown || call->number == SYS_fchownat;
}

std::optional<Allocation> find_allocation(pid_t thread_id) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  if (!call || !call->has_native_number() || call->number != SYS_fallocate) return std::nullopt;
  return Allocation{static_cast<int>(call->arguments[1]), call->arguments[2], call->arguments[3]};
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

bool may_be_in_write(pid_t thread_id) {
  if (thread_id == 0) return true;
  ThreadFile file{thread_id, "stack"};
  const std::optional<std::string_view> stack = file.read_text();
  if (!stack) return ::kill(thread_id, 0) == 0 || errno != ESRCH;
  // A thread on a core has no stack. Each interface for writes has a frame with this word.
  return stack->empty() || stack->contains("write");
}

bool may_be_in_rename(pid_t thread_id) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  return !call || !call->has_native_number() || call->is_rename();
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

std::optional<std::uint64_t> read_write_counter(pid_t thread_id) {
  ThreadFile file{thread_id, "io"};
  constexpr std::string_view key = "\nwrite_bytes: ";
  const std::string_view text = file.read_text().value_or("");
  const std::size_t index = text.find(key);
  if (index == std::string_view::npos) return std::nullopt;
  const std::string_view digits = text.substr(index + key.size());
  std::uint64_t value = 0;
  std::from_chars(digits.begin(), digits.end(), value);
  return value;
}

}  // namespace fieldlock::mount
