#pragma once

#include <map>
#include <mutex>
#include <set>
#include <unordered_map>
#include <vector>

#include "common/base/clock.h"
#include "mount/inode_cache/directory_table.h"

namespace fieldlock::mount {

struct SavedFileNames;

/// The names under which the kernel's dentry cache may hold regular and special files. Thread-safe.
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
  /// The name of the latest request is first.
  [[nodiscard]] std::vector<EntryName> list_names(InodeId file);
  /// Returns zero if `name` has no file.
  [[nodiscard]] InodeId find_named_file(const EntryName& name);

  [[nodiscard]] std::vector<SavedFileNames> save_state();
  void restore_state(const std::vector<SavedFileNames>& saved);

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
