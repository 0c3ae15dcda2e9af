#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "fieldlock/types.h"

namespace fieldlock {

/// The serial number of a certificate. Random.
enum class CertificateSerial : std::uint64_t {};

/// The uid and the gid that replace 0 when root is squashed.
inline constexpr std::uint32_t anonymous_id = 65'534;

/// docs/guide/security.md states what each role may do.
enum class Role : std::uint8_t { single_user, compute_node, admin, server, last = server };

/// The holder of a certificate. The default value has the fewest rights.
struct Principal {
  Role role = Role::single_user;
  std::string name;  ///< Chosen by the operator; not unique.
  CertificateSerial serial{};
  Credentials user{anonymous_id, anonymous_id};  ///< For Role::single_user.
  bool is_root_squashed = true;                  ///< For Role::compute_node.

  /// Returns whether the holder may assert any credentials, root included.
  [[nodiscard]] bool is_unrestricted() const {
    return role == Role::admin || (role == Role::compute_node && !is_root_squashed);
  }
  /// Replaces `credentials` with those that the holder acts under when it asserts them.
  void restrict_credentials(Credentials& credentials) const;
  /// Returns whether restrict_credentials would leave `credentials` unchanged.
  [[nodiscard]] bool can_assert(const Credentials& credentials) const;
};

/// Returns "single-user", "compute-node", "admin" or "server".
[[nodiscard]] std::string_view get_role_name(Role role);
[[nodiscard]] std::optional<Role> parse_role_name(std::string_view name);

/// Returns 16 hexadecimal digits.
[[nodiscard]] std::string format_serial(CertificateSerial serial);

}  // namespace fieldlock
