#pragma once

// Reads the state and the memory of a thread that waits for a reply.

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <future>
#include <memory>
#include <optional>
#include <string_view>
#include <thread>
#include <utility>
#include <vector>

#include "common/net/descriptor.h"
#include "mount/caller/caller_state.h"
#include "mount/caller/proc_directory.h"

namespace fieldlock::mount {

/// A thread has no readable stack until it sleeps, a few microseconds after it has queued its request.
inline constexpr Duration max_stack_wait = 200us;
/// For the lock of a writer's address space.
inline constexpr Duration max_argument_wait = 200ms;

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

/// Waits until the thread sleeps.
[[nodiscard]] std::optional<SystemCall> read_system_call(pid_t thread_id);

/// It sends no request to any file system.
[[nodiscard]] bool is_descriptor_of(pid_t thread_id, std::uint64_t descriptor, InodeId inode);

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

}  // namespace fieldlock::mount
