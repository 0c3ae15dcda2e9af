#pragma once

#include <memory>
#include <string_view>

#include "common/base/ids.h"
#include "common/net/tls_context.h"

namespace fieldlock {

/// A new self-signed authority with an ECDSA P-256 key. Its certificates never expire, because the hosts'
/// wall clocks need not agree.
class CertificateAuthority {
 public:
  explicit CertificateAuthority(std::string_view name);
  /// Continues the authority whose get_own_credentials returned `credentials`.
  [[nodiscard]] static OrError<std::unique_ptr<CertificateAuthority>> load_authority(
      const TlsCredentials& credentials);
  CertificateAuthority(const CertificateAuthority&) = delete;
  CertificateAuthority& operator=(const CertificateAuthority&) = delete;
  ~CertificateAuthority();

  [[nodiscard]] TlsCredentials get_own_credentials() const;
  /// The certificate is valid for both ends of a connection.
  [[nodiscard]] TlsCredentials issue_server_credentials(ServerId server) const;
  /// The certificate is valid only for the connecting end.
  [[nodiscard]] TlsCredentials issue_admin_credentials() const;
  /// principal.name has 1 to 64 ASCII characters. The certificate gets a new serial number.
  [[nodiscard]] TlsCredentials issue_credentials(const Principal& principal) const;

 private:
  struct Identity;
  std::unique_ptr<Identity> identity_;
};

/// Returns whether the key of `authority_certificate` has signed `certificate`. Both are PEM text.
[[nodiscard]] bool is_issued_by(const std::string& certificate, const std::string& authority_certificate);

}  // namespace fieldlock
