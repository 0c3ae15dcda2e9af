// This file makes raw system calls, so that no other library's or sanitizer's wrapper sees them.

#include "preload/open_alias.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <cstdint>
#include <ctime>
#include <string_view>

#include "preload/alias_name.h"

namespace fieldlock::preload {
namespace {

/// Bounds the aliases of one directory, each of which takes about 3 KiB until the kernel reclaims it.
constexpr unsigned alias_count = 4096;
constexpr std::uintptr_t min_page_bytes = 4096;

/// Threads in different PID namespaces have equal ids.
unsigned alias_index_offset = 0;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

[[gnu::constructor]] void choose_alias_index_offset() {
  timespec time{};
  ::clock_gettime(CLOCK_MONOTONIC, &time);
  alias_index_offset = static_cast<unsigned>(time.tv_nsec);
}

/// rt_sigprocmask reads its new mask before it refuses an invalid operation.
bool is_page_readable(const char* address) {
  const auto word_address = reinterpret_cast<std::uintptr_t>(address) & ~(sizeof(std::uint64_t) - 1);
  if (word_address == 0) return false;
  const int saved_errno = errno;
  ::syscall(SYS_rt_sigprocmask, -1, word_address, nullptr, sizeof(std::uint64_t));
  const bool is_readable = errno == EINVAL;
  errno = saved_errno;
  return is_readable;
}

char* append_text(char* output, std::string_view text) {
  for (const char character : text) *output++ = character;
  return output;
}

char* append_number(char* output, unsigned number, std::size_t min_digit_count) {
  if (number >= 10 || min_digit_count > 1)
    output = append_number(output, number / 10, min_digit_count > 1 ? min_digit_count - 1 : 1);
  *output = static_cast<char>('0' + (number % 10));
  return output + 1;
}

/// `prefix` is empty or ends with a slash. Returns a descriptor, or -1 and sets errno.
int open_alias_path(int directory, std::string_view prefix) {
  // A buffer of PATH_MAX bytes could overflow a signal handler's stack.
  auto* const path = static_cast<char*>(__builtin_alloca(prefix.size() + alias_name_bytes + 1));
  char* const name = append_text(path, prefix);
  const auto thread_id = static_cast<unsigned>(::syscall(SYS_gettid));
  char* end = append_number(append_text(name, alias_name_prefix),
                            (thread_id + alias_index_offset) % alias_count, alias_digit_count);
  while (end != name + alias_name_bytes) *end++ = '-';
  *end = '\0';
  return static_cast<int>(
      ::syscall(SYS_openat, directory, path, O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
}

/// It sends no request to the mount.
bool is_alias(int descriptor) {
  struct statx status{};
  return ::syscall(SYS_statx, descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status) == 0 &&
         status.stx_ino == alias_stat_number;
}

bool is_ordinary_name(const char* name, std::size_t length) {
  const bool has_only_dots = length <= 2 && name[0] == '.' && name[length - 1] == '.';
  return length != 0 && length <= NAME_MAX && !has_only_dots;
}

}  // namespace

std::size_t measure_path(const char* path) {
  for (std::size_t length = 0; length < PATH_MAX; ++length) {
    const bool is_new_page =
        length == 0 || reinterpret_cast<std::uintptr_t>(path + length) % min_page_bytes == 0;
    if (is_new_page && !is_page_readable(path + length)) return 0;
    if (path[length] == '\0') return length;
  }
  return 0;
}

std::size_t find_name_index(const char* path, std::size_t length) {
  while (length != 0 && path[length - 1] != '/') --length;
  return length;
}

OpenAlias::OpenAlias(int directory, const char* path) {
  const std::size_t length = measure_path(path);
  const std::size_t name_index = find_name_index(path, length);
  if (length == 0 || !is_ordinary_name(path + name_index, length - name_index)) return;
  name_ = path + name_index;
  const int saved_errno = errno;
  if (const int descriptor = open_alias_path(directory, {path, name_index}); descriptor >= 0) {
    // A created file must get the lowest free number.
    if (is_alias(descriptor))
      descriptor_ = static_cast<int>(::syscall(SYS_fcntl, descriptor, F_DUPFD_CLOEXEC, descriptor + 1));
    ::syscall(SYS_close, descriptor);
  } else if (errno == EAGAIN || errno == EINTR || errno == ETIMEDOUT) {
    timeout_error_ = errno;
  }
  errno = saved_errno;
}

OpenAlias::~OpenAlias() {
  if (!is_open()) return;
  const int saved_errno = errno;
  ::syscall(SYS_close, descriptor_);
  errno = saved_errno;
}

OpenAlias::ProcPath OpenAlias::make_proc_path() const {
  ProcPath path{};
  char* end = append_number(append_text(path.data(), "/proc/thread-self/fd/"), descriptor_, 1);
  *end++ = '/';
  for (const char* input = name_; *input != '\0'; ++input) *end++ = *input;
  return path;
}

}  // namespace fieldlock::preload
