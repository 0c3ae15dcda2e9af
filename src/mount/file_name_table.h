#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <unordered_map>

#include "common/base/clock.h"
#include "mount/directory_table.h"

namespace fieldlock::mount {

/// The names under which the kernel's dentry cache may hold regular files. Thread-safe.
/// Lookups can complete out of order, so a name keeps the file of the latest `request_time`.
class FileNameTable {
 public:
  /// Counts one reference of the kernel.
  void add_reference(InodeId file, const EntryName& name, TimePoint request_time = BootClock::now());
  /// Has no effect for an inode of another type.
  void remove_references(InodeId file, std::uint64_t reference_count);

  /// Records that `name` has no inode, or one of another type.
  void erase_name(const EntryName& name, TimePoint request_time = BootClock::now());
  /// Follows a rename through this mount.
  void record_rename(const RenamedEntry& source, const RenamedEntry& target, bool is_exchange);
  /// Erases and returns one name of `file`.
  [[nodiscard]] std::optional<EntryName> take_name(InodeId file);

 private:
  struct Entry {
    std::set<EntryName> names;
    std::uint64_t reference_count = 0;
  };

  struct NamedFile {
    InodeId file{};
    TimePoint request_time;
  };

  // These need `mutex_`.
  /// Only erases `name` if `file` has no entry.
  void set_file(const EntryName& name, InodeId file, TimePoint request_time = BootClock::now());
  [[nodiscard]] InodeId find_file(const RenamedEntry& entry) const;

  std::mutex mutex_;
  std::unordered_map<InodeId, Entry> entries_;
  std::map<EntryName, NamedFile> files_by_name_;
};

}  // namespace fieldlock::mount
