#pragma once

#include <filesystem>

#include "common/config/server_config.h"

namespace fieldlock {

/// A server has the file in its own directory and in its data directory, so that it knows the voters after
/// the loss of either.
[[nodiscard]] std::filesystem::path get_membership_path(const std::filesystem::path& directory);

/// Returns the cluster map of `config` with the membership that `directory` holds, if any.
[[nodiscard]] OrError<ClusterMap> read_current_map(const std::filesystem::path& directory,
                                                   const ServerConfig& config);

/// Returns whether a release before 0.3.0 wrote the file. Its checksum then does not cover the cluster id,
/// but only the name hash seed, which a restored cluster shares with the cluster of its backup.
[[nodiscard]] bool lacks_cluster_id(const std::filesystem::path& directory, const ServerConfig& config);

/// A cluster other than that of `config` rejects the file.
[[nodiscard]] OrError<> write_membership_file(const std::filesystem::path& directory,
                                              const ServerConfig& config, const Membership& membership);

}  // namespace fieldlock
