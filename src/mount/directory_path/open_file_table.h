#pragma once

#include <cstddef>
#include <memory>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "mount/directory_path/open_file.h"
#include "mount/directory_path/write_lock_monitor.h"

namespace fieldlock::mount {

/// The regular files that are in use on this mount. Thread-safe.
class OpenFileTable {
 public:
  /// Keeps a file in the table. The last reference closes it.
  using Reference = std::shared_ptr<OpenFile>;

  /// `call_timeout` is that of a request.
  OpenFileTable(Client& client, const ContentStore& store, RemovalReader& removals, Duration call_timeout)
      : environment_{client,
                     store,
                     removals,
                     [this](InodeId inode, Duration delay) { monitor_.add_file(acquire_file(inode), delay); },
                     {.lease_duration = store.get_directory().get_namespace().lease_duration,
                      .call_timeout = call_timeout}} {}
  OpenFileTable(const OpenFileTable&) = delete;
  OpenFileTable& operator=(const OpenFileTable&) = delete;

  [[nodiscard]] Reference acquire_file(InodeId inode);
  /// Returns null if the file is not in use.
  [[nodiscard]] Reference find_file(InodeId inode);
  [[nodiscard]] bool is_open_for_writing(InodeId inode);
  [[nodiscard]] std::vector<InodeId> list_inodes();
  [[nodiscard]] std::uint64_t get_write_lock_poll_count() const { return environment_.write_lock_poll_count; }

 private:
  struct Entry {
    std::unique_ptr<OpenFile> file;
    std::size_t reference_count = 0;
  };

  /// Needs `mutex_`.
  Reference add_reference(InodeId inode, Entry& entry);
  void release_file(InodeId inode);

  FileEnvironment environment_;
  std::mutex mutex_;
  std::unordered_map<InodeId, Entry> entries_;
  WriteLockMonitor monitor_{environment_.tuning};
};

}  // namespace fieldlock::mount
