#include "mount/caller/thread_file.h"

#include <sys/stat.h>

#include <sstream>
#include <string>

#include "common/base/stat_numbers.h"

namespace fieldlock::mount {

std::optional<SystemCall> read_system_call(pid_t thread_id) {
  constexpr Duration max_sleep_wait = 500ms;  // It allows for a thread that is preempted.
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

bool is_descriptor_of(pid_t thread_id, std::uint64_t descriptor, InodeId inode) {
  const std::string path =
      fmt::format("{}/{}/fd/{}", get_proc_directory(), thread_id, static_cast<int>(descriptor));
  struct statx status{};
  return ::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) == 0 &&
         to_inode_id(status.stx_ino) == inode;
}

}  // namespace fieldlock::mount
