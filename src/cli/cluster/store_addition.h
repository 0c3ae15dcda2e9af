#pragma once

#include <filesystem>
#include <functional>

#include "common/net/or_error.h"

namespace fieldlock {

/// Makes `store_directory` the content store of the local cluster in `cluster_directory`, unless that has
/// one. It calls `prepare_directory`, adds the store to each server.toml, and makes the running servers
/// restart. It can be repeated after an interruption.
[[nodiscard]] OrError<> add_directory_store(const std::filesystem::path& cluster_directory,
                                            const std::filesystem::path& store_directory,
                                            const std::function<void(uid_t server_uid)>& prepare_directory);

}  // namespace fieldlock
