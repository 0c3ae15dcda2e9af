#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "common/base/clock.h"
#include "common/net/or_error.h"
#include "common/protocol/client_messages.h"

namespace fieldlock {

struct MembershipReplies {
  Membership newest;
  std::map<ServerId, std::optional<Membership>> answers;  ///< Of each server that has not left.
  /// That of the answering server which leads the most shards. One with another value cannot join the others.
  Duration lease_duration{};
  std::map<ServerId, std::uint32_t> protocol_versions;  ///< The latest of each answering server's build.
};

/// How long a command waits for its first answer. A cluster that is silent for longer is probably stopped.
inline constexpr Duration first_contact_timeout = 15s;

/// Sends `call` to all servers, and updates the files of the cluster directory `directory` with the newest
/// membership. While no server answers, it repeats the call until `deadline`. It takes
/// lock_cluster_directory only for the update, so that `cluster start` can end an outage.
[[nodiscard]] OrError<MembershipReplies> refresh_membership(const std::filesystem::path& directory,
                                                            const CallBody& call, TimePoint deadline = {});

}  // namespace fieldlock
