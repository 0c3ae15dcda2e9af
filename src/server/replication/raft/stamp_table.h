#pragma once

#include <compare>
#include <cstdint>
#include <vector>

#include "common/base/ids.h"

namespace fieldlock {

/// Orders the confirmations of one server. The recovery election of a term issues counter 0, and the leader
/// the later ones.
struct ConfirmationStamp {
  Term term{};
  std::uint64_t counter = 0;
  auto operator<=>(const ConfirmationStamp&) const = default;
};

struct ServerStamp {
  ServerId server{};
  ConfirmationStamp stamp;
  bool is_accepted = false;  ///< A process was confirmed with this stamp.
};

/// The newest known stamp of each server of one group. A process with an older one counts toward no quorum.
class StampTable {
 public:
  [[nodiscard]] const std::vector<ServerStamp>& get_entries() const { return entries_; }
  /// Returns the zero stamp for an unknown `server`.
  [[nodiscard]] ServerStamp get_entry(ServerId server) const;
  [[nodiscard]] ConfirmationStamp get_stamp(ServerId server) const { return get_entry(server).stamp; }
  /// Returns the entries that merging into `other_entries` would add or replace.
  [[nodiscard]] std::vector<ServerStamp> list_newer_entries(
      const std::vector<ServerStamp>& other_entries) const;
  /// Returns whether `entry` was new.
  bool merge_entry(const ServerStamp& entry);

 private:
  std::vector<ServerStamp> entries_;
};

}  // namespace fieldlock
