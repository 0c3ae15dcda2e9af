#pragma once

#include <filesystem>

#include "common/config/server_config.h"
#include "common/net/tls_context.h"

namespace fieldlock {

/// Fails unless the credentials of `config` are valid, and are those of its server.
[[nodiscard]] OrError<TlsContext> create_server_tls_context(const ServerConfig& config);

/// Makes `tls` use the credentials that `config_path` now holds. After an error, which it logs, `tls` keeps
/// the old ones. `config` is the running configuration.
void reload_credentials(const std::filesystem::path& config_path, const ServerConfig& config, TlsContext tls);

}  // namespace fieldlock
