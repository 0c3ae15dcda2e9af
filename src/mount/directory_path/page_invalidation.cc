#include "mount/directory_path/page_invalidation.h"

#include <unistd.h>

#include <atomic>
#include <memory>

#include "mount/caller/caller_state.h"

namespace fieldlock::mount {

std::future<void> start_invalidation(FileSystem& file_system, InodeId inode, const OpenFile& file,
                                     const PageRange& range, Duration min_wait) {
  constexpr Duration poll_interval = 50us;
  constexpr Duration max_wait = 200ms;  // Reads of other pages may never pause.
  const auto thread_id = std::make_shared<std::atomic<pid_t>>(0);
  const auto invalidate_pages = [&file_system, inode, range, thread_id] {
    *thread_id = ::gettid();
    file_system.invalidate_pages(inode, static_cast<off_t>(range.offset),
                                 static_cast<off_t>(range.end_offset - range.offset));
  };
  if (!range.may_be_locked) {
    invalidate_pages();
    return {};
  }
  std::future<void> invalidation = std::async(std::launch::async | std::launch::deferred, invalidate_pages);
  const TimePoint start_time = BootClock::now();
  TimePoint progress_time = start_time;
  while (invalidation.wait_for(poll_interval) == std::future_status::timeout) {
    const TimePoint time = BootClock::now();
    if (*thread_id == 0 || read_thread_state(*thread_id).value_or(ThreadState{}).is_runnable ||
        (file.has_page_transfers() && time - start_time < max_wait)) {
      progress_time = time;
    } else if (time - progress_time >= min_wait) {
      break;
    }
  }
  return invalidation;
}

void finish_invalidation(const std::future<void>& invalidation) {
  if (invalidation.valid()) invalidation.wait();
}

}  // namespace fieldlock::mount
