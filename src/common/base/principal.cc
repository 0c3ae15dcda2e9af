#include "common/base/principal.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace fieldlock {
namespace {

constexpr std::array<std::string_view, 4> role_names{"single-user", "compute-node", "admin", "server"};

}  // namespace

void Principal::restrict_credentials(Credentials& credentials) const {
  if (is_unrestricted()) return;
  if (role != Role::compute_node) {
    credentials = user;
    return;
  }
  if (credentials.uid == 0) credentials.uid = anonymous_id;
  if (credentials.gid == 0) credentials.gid = anonymous_id;
  std::ranges::replace(credentials.supplementary_gids, 0U, anonymous_id);
}

bool Principal::can_assert(const Credentials& credentials) const {
  if (is_unrestricted()) return true;
  if (role == Role::compute_node) {
    return credentials.uid != 0 && credentials.gid != 0 &&
           std::ranges::count(credentials.supplementary_gids, 0U) == 0;
  }
  return credentials.uid == user.uid && credentials.gid == user.gid &&
         credentials.supplementary_gids == user.supplementary_gids;
}

std::string_view get_role_name(Role role) { return role_names.at(std::to_underlying(role)); }

std::optional<Role> parse_role_name(std::string_view name) {
  const auto* const position = std::ranges::find(role_names, name);
  if (position == role_names.end()) return std::nullopt;
  return static_cast<Role>(position - role_names.begin());
}

std::string format_serial(CertificateSerial serial) {
  return fmt::format("{:016x}", std::to_underlying(serial));
}

}  // namespace fieldlock
