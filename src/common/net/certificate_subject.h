#pragma once

// A certificate's subject holds its Principal. The common name is the role, or server-ID for a server, so no
// name that an operator chooses can stand for a server. The organizational unit is the name, and the
// description holds the limits of the role.

#include <optional>
#include <string>

#include "common/base/principal.h"
#include "common/net/openssl.h"

namespace fieldlock {

/// Sets the subject of `certificate`. For Role::server, principal.name is get_server_certificate_name.
void write_subject(X509* certificate, const Principal& principal);

/// Returns nothing unless write_subject wrote the subject.
[[nodiscard]] std::optional<Principal> read_principal(const X509* certificate);

/// Adds one attribute to the subject of `certificate`.
void add_subject_attribute(X509* certificate, int identifier, std::string_view text);

}  // namespace fieldlock
