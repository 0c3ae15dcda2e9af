#include "common/config/authority_config.h"

#include <limits>

#include "common/config/config_reader.h"
#include "common/config/files.h"
#include "common/protocol/membership.h"

namespace fieldlock {

OrError<AuthorityConfig> read_authority_config(const std::filesystem::path& path) {
  ConfigReader reader{path};
  AuthorityConfig config{
      .base_port = reader.read_integer("base_port", 1, std::numeric_limits<std::uint16_t>::max()),
      .credentials = reader.read_credentials()};
  if (reader.has_key("failure_tolerance"))
    config.failure_tolerance = reader.read_integer("failure_tolerance", 0, max_server_count);
  if (auto finished = reader.finish_reading(); !finished) return std::unexpected(finished.error());
  return config;
}

OrError<> write_authority_config(const std::filesystem::path& path, const AuthorityConfig& config) {
  constexpr auto layout =
      R"(# Fieldlock certificate authority. Keep it private: its key issues all certificates.

# A new server takes clients on base_port + 3 * ID, and peers and metrics on the next two ports.
base_port = {}
# The next change of membership applies failure_tolerance. Without the key, any minority may fail.
{}
{})";
  const std::string tolerance_line =
      config.failure_tolerance ? fmt::format("failure_tolerance = {}\n", *config.failure_tolerance) : "";
  return replace_file(
      path,
      fmt::format(layout, config.base_port, tolerance_line, format_toml_credentials(config.credentials)),
      private_file_mode);
}

}  // namespace fieldlock
