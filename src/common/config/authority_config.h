#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "common/net/or_error.h"
#include "common/net/tls_context.h"

namespace fieldlock {

/// The contents of authority.toml, which only the commands that issue certificates read.
struct AuthorityConfig {
  std::uint32_t base_port = 0;
  std::optional<std::uint32_t> failure_tolerance;  ///< If absent, it follows the server count.
  TlsCredentials credentials;                      ///< Of the certificate authority.
};

/// The error names the file and the key.
[[nodiscard]] OrError<AuthorityConfig> read_authority_config(const std::filesystem::path& path);

/// Replaces `path` atomically with a file of mode 0600.
[[nodiscard]] OrError<> write_authority_config(const std::filesystem::path& path,
                                               const AuthorityConfig& config);

}  // namespace fieldlock
