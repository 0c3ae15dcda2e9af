#pragma once

#include <cstddef>
#include <memory>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "mount/open_file.h"

namespace fieldlock::mount {

/// The regular files that are in use on this mount. Thread-safe.
class OpenFileTable {
 public:
  /// Keeps a file in the table. The last reference closes it.
  using Reference = std::shared_ptr<OpenFile>;

  OpenFileTable(Client& client, const ContentStore& store) : client_(client), store_(store) {}
  OpenFileTable(const OpenFileTable&) = delete;
  OpenFileTable& operator=(const OpenFileTable&) = delete;

  [[nodiscard]] Reference acquire_file(InodeId inode);
  /// Returns null if the file is not in use.
  [[nodiscard]] Reference find_file(InodeId inode);
  [[nodiscard]] std::vector<InodeId> list_inodes();

 private:
  struct Entry {
    std::unique_ptr<OpenFile> file;
    std::size_t reference_count = 0;
  };

  /// Needs `mutex_`.
  Reference add_reference(InodeId inode, Entry& entry);
  void release_file(InodeId inode);

  Client& client_;
  const ContentStore& store_;
  std::mutex mutex_;
  std::unordered_map<InodeId, Entry> entries_;
};

}  // namespace fieldlock::mount
