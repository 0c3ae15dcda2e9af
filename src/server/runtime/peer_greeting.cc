#include "server/runtime/peer_greeting.h"

#include <charconv>

namespace fieldlock {
namespace {

constexpr std::string_view version_prefix = "protocol_version ";
constexpr std::size_t max_shown_bytes = 512;

}  // namespace

std::string make_greeting(const ServerConfig& config) {
  return fmt::format("{}{}, {}, lease_ms {}", version_prefix, protocol_version, describe_cluster(config),
                     config.cluster_map.lease_duration / 1ms);
}

OrError<> check_greeting(std::string_view greeting, std::string_view own_greeting) {
  if (greeting.starts_with(version_prefix)) {
    std::uint32_t version = 0;
    const char* settings =
        std::from_chars(greeting.begin() + version_prefix.size(), greeting.end(), version).ptr;
    if (auto supported = check_protocol_version(version); !supported) return supported;
    if (std::string_view{settings, greeting.end()} == own_greeting.substr(own_greeting.find(','))) return {};
  }
  return make_failure("it has {:?}; this server has {:?}", greeting.substr(0, max_shown_bytes), own_greeting);
}

}  // namespace fieldlock
