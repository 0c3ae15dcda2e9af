#include "common/net/tls_context.h"

#include "common/base/check.h"
#include "common/net/certificate_subject.h"
#include "common/net/pem.h"
#include "common/net/process_lifetime.h"

namespace fieldlock {
namespace {

void configure_protocol(SSL_CTX* context) {
  check(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
            SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
            SSL_CTX_set1_groups_list(context, "P-256:X25519") == 1,
        "OpenSSL supports TLS 1.3 with AES-128-GCM and P-256");
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  // The peer has the authority's certificate, and parsing a copy is a large part of a handshake.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
}

OrError<> verify_certificate(X509_STORE* store, X509* certificate) {
  const OpensslPointer<X509_STORE_CTX> verification{X509_STORE_CTX_new()};
  X509_STORE_CTX_init(verification.get(), store, certificate, nullptr);
  if (X509_verify_cert(verification.get()) == 1) return {};
  ERR_clear_error();
  return make_failure("certificate is not valid under authority_certificate: {}",
                      X509_verify_cert_error_string(X509_STORE_CTX_get_error(verification.get())));
}

void free_context(SSL_CTX* context) {
  const ForkGuard fork_guard;
  SSL_CTX_free(context);
}

}  // namespace

std::string get_server_certificate_name(ServerId server) {
  return fmt::format("server-{}", std::to_underlying(server));
}

OrError<Principal> parse_principal(const std::string& certificate) {
  const auto parsed = parse_pem(certificate, PEM_read_bio_X509);
  if (!parsed) return make_failure("certificate is not a PEM certificate");
  std::optional<Principal> principal = read_principal(parsed.get());
  if (!principal)
    return make_failure("certificate has no role: it names {:?}", get_common_name(parsed.get()));
  return std::move(*principal);
}

OrError<TlsContext> TlsContext::create(const TlsCredentials& credentials) {
  const ForkGuard fork_guard;
  const auto authority = parse_pem(credentials.authority_certificate, PEM_read_bio_X509);
  if (!authority) return make_failure("authority_certificate is not a PEM certificate");
  if (auto principal = parse_principal(credentials.certificate); !principal)
    return std::unexpected(principal.error());
  const auto certificate = parse_pem(credentials.certificate, PEM_read_bio_X509);
  const auto key = parse_pem(credentials.private_key, PEM_read_bio_PrivateKey);
  if (!key) return make_failure("private_key is not an unencrypted PEM private key");

  std::shared_ptr<SSL_CTX> context{SSL_CTX_new(TLS_method()), free_context};
  if (!context) return make_failure("cannot initialize TLS: {}", take_openssl_error());
  configure_protocol(context.get());
  if (SSL_CTX_use_cert_and_key(context.get(), certificate.get(), key.get(), nullptr, 1) != 1) {
    return make_failure("cannot use private_key with certificate: {}", take_openssl_error());
  }
  X509_STORE* store = SSL_CTX_get_cert_store(context.get());
  X509_STORE_add_cert(store, authority.get());
  if (auto verified = verify_certificate(store, certificate.get()); !verified) {
    return std::unexpected(verified.error());
  }
  return TlsContext{std::move(context)};
}

void TlsContext::replace_credentials(const TlsContext& source) {
  std::shared_ptr<SSL_CTX> handle = source.get_handle();
  const std::scoped_lock lock{state_->mutex};
  state_->handle = std::move(handle);
}

Principal TlsContext::get_principal() const {
  return read_principal(SSL_CTX_get0_certificate(get_handle().get())).value_or(Principal{});
}

std::shared_ptr<SSL_CTX> TlsContext::get_handle() const {
  const std::scoped_lock lock{state_->mutex};
  return state_->handle;
}

}  // namespace fieldlock
