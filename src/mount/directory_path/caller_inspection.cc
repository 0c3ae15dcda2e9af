#include "mount/directory_path/caller_inspection.h"

#include <linux/io_uring.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <csignal>
#include <fstream>
#include <sstream>
#include <string>

#include "mount/caller/thread_file.h"

namespace fieldlock::mount {
namespace {

/// The end of a line in /proc/TID/maps.
constexpr std::string_view io_uring_mapping_name = "anon_inode:[io_uring]";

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

std::optional<std::uint64_t> find_write_end_offset(pid_t thread_id, InodeId inode) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  if (!call || !call->has_native_number()) return std::nullopt;
  const bool has_offset =
      call->number == SYS_pwrite64 || call->number == SYS_pwritev || call->number == SYS_pwritev2;
  if (!has_offset && call->number != SYS_write && call->number != SYS_writev) return std::nullopt;
  const std::optional<WriteCall> write = find_write_call(thread_id, inode);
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

std::optional<Allocation> find_allocation(pid_t thread_id) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  if (!call || !call->has_native_number() || call->number != SYS_fallocate) return std::nullopt;
  return Allocation{static_cast<int>(call->arguments[1]), call->arguments[2], call->arguments[3]};
}

bool may_be_in_write(pid_t thread_id) {
  ThreadFile file{thread_id, "stack"};
  const std::optional<std::string_view> stack = file.read_text();
  if (!stack) return ::kill(thread_id, 0) == 0 || errno != ESRCH;
  // A thread on a core has no stack. Each interface for writes has a frame with this word.
  return stack->empty() || stack->contains("write");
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
