#include "server/runtime/server_credentials.h"

#include "server/runtime/log.h"

namespace fieldlock {
namespace {

OrError<TlsContext> create_replacement_context(const OrError<ServerConfig>& stored, ServerConfig config) {
  if (!stored) return std::unexpected(stored.error());
  // With another authority, this server could connect to nobody.
  if (stored->credentials.authority_certificate != config.credentials.authority_certificate)
    return make_failure("tls.authority_certificate has changed, which needs a restart of all servers");
  config.credentials = stored->credentials;
  return create_server_tls_context(config);
}

}  // namespace

OrError<TlsContext> create_server_tls_context(const ServerConfig& config) {
  auto tls = TlsContext::create(config.credentials);
  if (!tls) return tls;
  const Principal principal = tls->get_principal();
  const std::string expected_name = get_server_certificate_name(config.server);
  if (principal.role == Role::server && principal.name == expected_name) return tls;
  return make_failure("certificate names {:?}, but server_id requires {:?}",
                      principal.role == Role::server ? principal.name : get_role_name(principal.role),
                      expected_name);
}

void reload_credentials(const OrError<ServerConfig>& stored, const ServerConfig& config, TlsContext tls) {
  const auto replacement = create_replacement_context(stored, config);
  if (!replacement) return log_warning("kept the old certificate: " + replacement.error());
  tls.replace_credentials(*replacement);
  log_info("reloaded the credentials: certificate " + format_serial(tls.get_principal().serial));
}

}  // namespace fieldlock
