#include "server/runtime/peer_hello.h"

#include <charconv>

namespace fieldlock {
namespace {

constexpr std::string_view version_prefix = "protocol_version ";
constexpr std::size_t max_shown_bytes = 512;

}  // namespace

std::string make_peer_hello(const ServerConfig& config) {
  return fmt::format("{}{}, {}, lease_ms {}", version_prefix, protocol_version, describe_cluster(config),
                     config.cluster_map.lease_duration / 1ms);
}

OrError<> check_peer_hello(std::string_view hello, std::string_view own_hello) {
  if (hello.starts_with(version_prefix)) {
    std::uint32_t version = 0;
    const char* settings = std::from_chars(hello.begin() + version_prefix.size(), hello.end(), version).ptr;
    if (auto supported = check_peer_version(version); !supported) return supported;
    if (std::string_view{settings, hello.end()} == own_hello.substr(own_hello.find(','))) return {};
  }
  return make_failure("it has {:?}; this server has {:?}", hello.substr(0, max_shown_bytes), own_hello);
}

}  // namespace fieldlock
