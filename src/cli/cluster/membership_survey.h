#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "common/net/or_error.h"
#include "common/protocol/client_messages.h"

namespace fieldlock {

struct MembershipSurvey {
  Membership newest;
  std::map<ServerId, std::optional<Membership>> answers;  ///< Of each server that has not left.
};

/// Sends `call` to all servers, and updates the files of the cluster directory `directory` with the newest
/// membership. Fails if no server answers. The caller holds lock_cluster_directory.
[[nodiscard]] OrError<MembershipSurvey> refresh_membership(const std::filesystem::path& directory,
                                                           const CallBody& call);

}  // namespace fieldlock
