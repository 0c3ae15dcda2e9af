#pragma once

#include <string>
#include <vector>

namespace fieldlock {

/// Where the content store is: a directory, or a bucket of an S3 service. It holds no secret, and servers
/// send it to clients.
struct StoreLocation {
  std::string directory;  ///< An absolute path. It is empty for S3, and the other fields for a directory.
  std::vector<std::string> endpoints;  ///< "HOST:PORT" of one service.
  bool uses_tls = false;
  std::string bucket;
  std::string prefix;  ///< Empty, or ending with a slash.
  std::string region;
  std::string authority_certificates;  ///< PEM text. If it is empty, the host's authorities are trusted.

  [[nodiscard]] bool is_directory() const { return !directory.empty(); }
  bool operator==(const StoreLocation&) const = default;
};

/// Returns the value of --store that selects `location`.
[[nodiscard]] std::string format_store_location(const StoreLocation& location);

/// The key of an S3 service. Only servers and the commands that read server.toml have it.
struct StoreKey {
  std::string id;
  std::string secret;
  bool operator==(const StoreKey&) const = default;
};

struct StoreConfig {
  StoreLocation location;
  StoreKey key;  ///< Empty for a directory, and in clients.
  bool operator==(const StoreConfig&) const = default;
};

}  // namespace fieldlock
