#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <map>
#include <mutex>
#include <vector>

#include "common/base/clock.h"
#include "mount/inode_cache/directory_table.h"
#include "mount/inode_cache/inode_refresher.h"

namespace fieldlock::mount {

/// The recent lookups of callers outside the mount's PID namespace, which all have the thread id 0. Each may
/// be that of a rename's source (see RenameSources), until its directory's lock is known to have been free.
/// Thread-safe.
class AnonymousLookups {
 public:
  struct Lookup {
    EntryName name;
    TimePoint time;
    LockProbe probe;  ///< Of the directory. It has started after `time`, unless it is null.
  };

  explicit AnonymousLookups(Duration call_timeout);

  /// Must precede the reply.
  void record_lookup(InodeId inode, const EntryName& name, TimePoint time);
  /// Must be told of every request before its handler runs. `opcode` is a fuse_opcode.
  void record_request(InodeId inode, std::uint32_t opcode);

  /// Returns the lookups that have found `inode` under other names than `target`.
  [[nodiscard]] std::vector<Lookup> list_sources(InodeId inode, const EntryName& target, TimePoint time);
  // These two have no effect if the name has been looked up again.
  void store_probe(InodeId inode, const Lookup& lookup);
  void erase_lookup(InodeId inode, const Lookup& lookup);

 private:
  [[nodiscard]] bool is_outdated(const Lookup& lookup, TimePoint time) const;

  const Duration lookup_lifetime_;
  std::atomic<bool> has_lookups_ = false;
  std::mutex mutex_;
  std::map<InodeId, std::vector<Lookup>> lookups_;  ///< By the inode found. The oldest is first.
  /// By directory: when a request last came from the holder of its lock.
  std::map<InodeId, TimePoint> change_times_;
  std::size_t sweep_inode_count_ = 0;
};

}  // namespace fieldlock::mount
