#pragma once

#include <filesystem>
#include <mutex>
#include <thread>

#include "common/protocol/membership.h"

namespace fieldlock::campaign {

/// Submits one membership change and polls its progress on a thread, so that faults continue meanwhile. It
/// writes the files of added servers, and starts and stops no process.
class PendingChange {
 public:
  /// `base` must be the current, stable membership.
  PendingChange(std::filesystem::path cluster_directory, Membership base, MembershipChange change);

  /// Returns the newest membership that a server has reported.
  [[nodiscard]] Membership get_membership() const;
  [[nodiscard]] std::string format_progress() const;

 private:
  void poll_servers(const MembershipChange& change);

  std::filesystem::path cluster_directory_;
  mutable std::mutex mutex_;
  Membership membership_;
  std::string last_error_ = "none";
  std::jthread thread_;
};

}  // namespace fieldlock::campaign
