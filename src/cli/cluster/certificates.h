#pragma once

// The functions behind `fieldlock certificate`. An error is a message for people.

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "common/base/principal.h"
#include "common/net/or_error.h"

namespace fieldlock {

struct CertificateRecord {
  Principal principal;
  bool is_revoked = false;
};

/// Writes a client.toml for `principal` to `output_path`, which must not exist.
[[nodiscard]] OrError<CertificateSerial> issue_client_certificate(const std::filesystem::path& directory,
                                                                  const Principal& principal,
                                                                  const std::filesystem::path& output_path);

/// Puts a new certificate and key in the server.toml of `server`. If the server runs from `directory`, it
/// reloads them. The old certificate stays valid.
[[nodiscard]] OrError<CertificateSerial> renew_server_certificate(const std::filesystem::path& directory,
                                                                  std::uint32_t server);

/// Returns the current authority's certificates in `directory`, by role and name. It contacts no server.
[[nodiscard]] OrError<std::vector<CertificateRecord>> list_certificates(
    const std::filesystem::path& directory);

/// Commits the revocation, and waits until every server that answers enforces it. Returns the ids of the
/// others, which enforce it when they rejoin.
[[nodiscard]] OrError<std::vector<std::uint32_t>> revoke_certificates(
    const std::filesystem::path& directory, const std::vector<CertificateSerial>& serials);

/// Adds the PEM text `certificate` to those that list_certificates returns.
[[nodiscard]] OrError<CertificateSerial> record_certificate(const std::filesystem::path& directory,
                                                            const std::string& certificate);

}  // namespace fieldlock
