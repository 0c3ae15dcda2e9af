#include "common/config/client_config.h"

#include <algorithm>

#include "common/config/config_reader.h"
#include "common/config/files.h"

namespace fieldlock {

bool is_local_cluster(const ClientConfig& config) {
  return std::ranges::all_of(config.servers,
                             [](const Address& address) { return address.host == "127.0.0.1"; });
}

OrError<ClientConfig> read_client_config(const std::filesystem::path& path) {
  ConfigReader reader{path};
  if (reader.has_key("server_id"))
    return make_failure("{} configures a server; expected a client.toml", path.string());
  ClientConfig config{.servers = reader.read_addresses("servers"), .credentials = reader.read_credentials()};
  if (auto finished = reader.finish_reading(); !finished) return std::unexpected(finished.error());
  return config;
}

OrError<> write_client_config(const std::filesystem::path& path, const ClientConfig& config) {
  constexpr auto layout =
      R"(# Fieldlock client configuration. Keep it private: its key has all the rights of its certificate's role.

# The client address of each server, in order of server id.
servers = {}

{})";
  return replace_file(
      path,
      fmt::format(layout, format_toml_addresses(config.servers), format_toml_credentials(config.credentials)),
      private_file_mode);
}

}  // namespace fieldlock
