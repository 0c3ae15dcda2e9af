#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "common/base/future.h"
#include "fieldlock/types.h"

namespace fieldlock {

/// The tasks that wait for a change of a name on one shard. A notification may be spurious, so a plan can
/// give it before it is certain to take effect.
class NameWatches {
 public:
  /// Ends at the next notification that covers the name.
  Task<> wait_for_change(Scheduler& scheduler, InodeId directory, std::uint64_t name_hash);

  void notify_name(InodeId directory, std::uint64_t name_hash) const {
    if (!watches_.empty()) notify_range({directory, name_hash}, {directory, name_hash});
  }
  /// For names that leave the shard, because their fragment moves or their directory is removed.
  void notify_directory(InodeId directory) const { notify_range({directory, 0}, {directory, UINT64_MAX}); }

 private:
  using Key = std::pair<InodeId, std::uint64_t>;

  void notify_range(const Key& first, const Key& last) const;

  std::multimap<Key, Future<>> watches_;
};

}  // namespace fieldlock
