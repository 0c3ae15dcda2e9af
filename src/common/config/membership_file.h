#pragma once

#include <filesystem>

#include "common/net/or_error.h"
#include "common/protocol/cluster_map.h"

namespace fieldlock {

/// A server has the file in its own directory and in its data directory, so that it knows the voters after
/// the loss of either.
[[nodiscard]] std::filesystem::path get_membership_path(const std::filesystem::path& directory);

/// Returns `initial_map` with the membership that `directory` holds, if any.
[[nodiscard]] OrError<ClusterMap> read_current_map(const std::filesystem::path& directory,
                                                   ClusterMap initial_map);

/// `name_hash_seed` is that of the cluster; a cluster with another one rejects the file.
[[nodiscard]] OrError<> write_membership_file(const std::filesystem::path& directory,
                                              std::uint64_t name_hash_seed, const Membership& membership);

}  // namespace fieldlock
