#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/net/address.h"
#include "common/net/or_error.h"
#include "common/net/tls_context.h"

namespace fieldlock {

/// The contents of client.toml.
struct ClientConfig {
  std::vector<Address> servers;  ///< Indexed by ServerId; never empty.
  TlsCredentials credentials;    ///< For TlsContext::create.
  bool operator==(const ClientConfig&) const = default;
};

/// Returns whether all servers run on this machine, as those of `fieldlock cluster start` do.
[[nodiscard]] bool is_local_cluster(const ClientConfig& config);

/// The error names the file and the key.
[[nodiscard]] OrError<ClientConfig> read_client_config(const std::filesystem::path& path);

/// Replaces `path` atomically with a file of mode 0600.
[[nodiscard]] OrError<> write_client_config(const std::filesystem::path& path, const ClientConfig& config);

}  // namespace fieldlock
