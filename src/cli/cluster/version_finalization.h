#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "common/net/or_error.h"
#include "common/protocol/version.h"

namespace fieldlock {

/// Makes the cluster of `directory` use the protocol version that all its servers have. Every server must
/// answer. An interrupted call can be repeated. Returns the resulting versions.
[[nodiscard]] OrError<ClusterVersions> finalize_version(const std::filesystem::path& directory,
                                                        std::optional<std::uint32_t> min_client_version);

}  // namespace fieldlock
