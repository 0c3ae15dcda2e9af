#include "mount/store_path/store_file.h"

#include <algorithm>
#include <utility>

namespace fieldlock::mount {

void StoreFile::add_handle(std::shared_ptr<contents::ThreadedFile> contents, contents::HandleId handle,
                           bool is_writable, pid_t thread_id) {
  const std::scoped_lock lock{mutex_};
  contents_ = std::move(contents);
  handles_.push_back({handle, is_writable, thread_id});
}

void StoreFile::remove_handle(contents::HandleId handle) {
  {
    const std::scoped_lock lock{mutex_};
    if (!contents_->check_handle(handle)) ++closed_error_count_;
    handles_.erase(std::ranges::find(handles_, handle, &Handle::id));
  }
  pages_->close_handle(handle);
}

bool StoreFile::has_handles(bool only_writable) {
  const std::scoped_lock lock{mutex_};
  return std::ranges::any_of(handles_,
                             [&](const Handle& handle) { return handle.is_writable || !only_writable; });
}

std::uint64_t StoreFile::get_error_count() {
  const std::scoped_lock lock{mutex_};
  return closed_error_count_ + std::ranges::count_if(handles_, [&](const Handle& handle) {
           return handle.is_writable && !contents_->check_handle(handle.id);
         });
}

std::vector<pid_t> StoreFile::list_callers() {
  const std::scoped_lock lock{mutex_};
  std::vector<pid_t> thread_ids{latest_thread_id_};
  for (const Handle& handle : handles_) {
    if (std::ranges::count(thread_ids, handle.thread_id) == 0) thread_ids.push_back(handle.thread_id);
  }
  return thread_ids;
}

}  // namespace fieldlock::mount
