#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "contents/file/threaded_file.h"
#include "mount/page_cache/cached_file.h"

namespace fieldlock::mount {

struct SavedStoreFile;

/// The Node::content_state: one regular file that the kernel knows. Thread-safe.
class StoreFile {
 public:
  explicit StoreFile(std::shared_ptr<page_cache::CachedFile> cached_file) : pages_(std::move(cached_file)) {}

  [[nodiscard]] page_cache::CachedFile& get_pages() const { return *pages_; }

  /// Follows the opening of `handle`, which belongs to `contents`.
  void add_handle(std::shared_ptr<contents::ThreadedFile> contents, contents::HandleId handle,
                  bool is_writable, pid_t thread_id);
  /// It also closes `handle`.
  void remove_handle(contents::HandleId handle);
  [[nodiscard]] bool has_handles(bool only_writable);
  /// Returns the count of handles, closed ones included, that have lost changes.
  [[nodiscard]] std::uint64_t get_error_count();

  void record_caller(pid_t thread_id) {
    if (thread_id != 0) latest_thread_id_ = thread_id;
  }
  /// Returns the threads that probably have a descriptor of the file.
  [[nodiscard]] std::vector<pid_t> list_callers();

  // saved_store.cc
  /// It leaves the inode and the handles' numbers to its caller.
  [[nodiscard]] SavedStoreFile save_state();
  /// Precedes the add_handle of each saved handle.
  void restore_state(const SavedStoreFile& saved);

 private:
  struct Handle {
    contents::HandleId id{};
    bool is_writable = false;
    pid_t thread_id = 0;  ///< That has opened it.
  };

  const std::shared_ptr<page_cache::CachedFile> pages_;
  std::atomic<pid_t> latest_thread_id_ = 0;
  std::mutex mutex_;
  std::shared_ptr<contents::ThreadedFile> contents_;  ///< From the first open on.
  std::vector<Handle> handles_;
  std::uint64_t closed_error_count_ = 0;
};

}  // namespace fieldlock::mount
