#pragma once

#include "common/config/server_config.h"
#include "common/net/tls_context.h"

namespace fieldlock {

/// Fails unless the credentials of `config` are valid, and are those of its server.
[[nodiscard]] OrError<TlsContext> create_server_tls_context(const ServerConfig& config);

/// Makes `tls` use the credentials of `stored`, the result of reading the file again. After an error, which
/// it logs, `tls` keeps the old ones. `config` is the running configuration.
void reload_credentials(const OrError<ServerConfig>& stored, const ServerConfig& config, TlsContext tls);

}  // namespace fieldlock
