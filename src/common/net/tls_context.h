#pragma once

#include <memory>
#include <mutex>
#include <string>

#include "common/base/ids.h"
#include "common/base/principal.h"
#include "common/net/or_error.h"

struct ssl_ctx_st;

namespace fieldlock {

/// PEM text.
struct TlsCredentials {
  std::string authority_certificate;  ///< Each cluster has its own authority.
  std::string certificate;
  std::string private_key;
  bool operator==(const TlsCredentials&) const = default;
};

/// Returns the holder of the PEM text `certificate`. It checks no signature.
[[nodiscard]] OrError<Principal> parse_principal(const std::string& certificate);

/// Returns the common name of the certificate of `server`.
[[nodiscard]] std::string get_server_certificate_name(ServerId server);

/// Settings for mutual TLS 1.3, for both ends of a connection. Thread-safe; copies share their state.
class TlsContext {
 public:
  /// Fails unless the key matches the certificate and the authority signed the certificate.
  [[nodiscard]] static OrError<TlsContext> create(const TlsCredentials& credentials);

  /// Makes the later connections of all copies use the credentials of `source`.
  void replace_credentials(const TlsContext& source);

  /// Returns the holder of this end's certificate.
  [[nodiscard]] Principal get_principal() const;
  [[nodiscard]] std::shared_ptr<ssl_ctx_st> get_handle() const;

 private:
  struct State {
    std::mutex mutex;
    std::shared_ptr<ssl_ctx_st> handle;
  };

  explicit TlsContext(std::shared_ptr<ssl_ctx_st> handle) { state_->handle = std::move(handle); }
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace fieldlock
