#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <optional>
#include <string_view>
#include <vector>

#include "server/locking/issuer/grant_table.h"
#include "server/namespace/state/shard_state.h"

namespace fieldlock {

/// Journals the absent names that may be granted by one shard, in a few rows for each directory. A new
/// authority can create any other name before it has recovered the grants of its predecessor. A directory
/// whose names change often loses its row, after its grants of absent names have been recalled. So does one
/// whose row has had no room for a name, which lets the names that are read now replace the others.
class AbsentNameRegistry {
 public:
  AbsentNameRegistry(ServerContext context, ShardState& state, GrantTable& grants,
                     std::uint32_t max_name_changes_per_second)
      : context_(context),
        state_(state),
        grants_(grants),
        max_name_change_count_(max_name_changes_per_second) {}

  /// Adopts a row of an earlier authority.
  void restore(InodeId directory, std::string_view value);

  /// Registers the absent `name` if it can be. Returns the index whose commit the read should await.
  [[nodiscard]] LogIndex register_name(const GrantKey& name);
  [[nodiscard]] bool may_grant(const GrantKey& name) const;
  /// `directory` gained or lost a name. Does not write to the state.
  void record_name_change(InodeId directory);

 private:
  enum class Phase : std::uint8_t {
    registered,
    recalling,  ///< The row exists, and no absent name is granted.
    suspended,  ///< The row is erased, and is not written again while the names change often.
  };
  struct Registration {
    Phase phase = Phase::registered;
    LogIndex index = 0;
    TimePoint last_use_time;
    std::uint32_t name_change_count = 0;  ///< Since the last check.
    /// Sorted. Empty if the row covers every name, which only earlier releases wrote.
    std::vector<std::uint64_t> name_hashes;
    std::size_t row_count = 0;
    std::vector<std::uint64_t> last_row_hashes;  ///< Empty if the next name starts a row.
    std::optional<TimePoint> overflow_time;      ///< When it first had no room for a name.

    [[nodiscard]] bool covers(const GrantKey& name) const {
      return name_hashes.empty() || std::ranges::binary_search(name_hashes, name.name_hash);
    }
  };

  void add_name(Registration& registration, std::uint64_t name_hash);
  void check_directories();
  Task<> unregister_directory(InodeId directory);
  void schedule_check();

  ServerContext context_;
  ShardState& state_;
  GrantTable& grants_;
  std::uint32_t max_name_change_count_;
  absl::btree_map<InodeId, Registration> registrations_;
  std::size_t listed_name_count_ = 0;
  Timer check_timer_;
  TaskScope tasks_;
};

}  // namespace fieldlock
