#include "common/net/certificate_authority.h"

#include <openssl/rand.h>

#include "common/base/check.h"
#include "common/net/certificate_subject.h"
#include "common/net/pem.h"

namespace fieldlock {

struct CertificateAuthority::Identity {
  /// Creates a key, and a certificate that lacks a subject, an issuer, extensions and a signature.
  Identity() {
    std::uint64_t serial_number = 0;
    check(key && RAND_bytes(reinterpret_cast<unsigned char*>(&serial_number), sizeof(serial_number)) == 1 &&
              X509_set_version(certificate.get(), X509_VERSION_3) == 1 &&
              ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate.get()), serial_number) == 1 &&
              ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate.get()), "19700101000000Z") == 1 &&
              ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate.get()), "99991231235959Z") == 1 &&
              X509_set_pubkey(certificate.get(), key.get()) == 1,
          "OpenSSL creates a P-256 key and a certificate");
  }

  void add_extension(int identifier, const char* value) const {
    const OpensslPointer<X509_EXTENSION> extension{X509V3_EXT_conf_nid(nullptr, nullptr, identifier, value)};
    check(extension && X509_add_ext(certificate.get(), extension.get(), -1) == 1,
          "OpenSSL adds a certificate extension");
  }

  void sign_certificate(const Identity& issuer) const {
    check(X509_set_issuer_name(certificate.get(), X509_get_subject_name(issuer.certificate.get())) == 1 &&
              X509_sign(certificate.get(), issuer.key.get(), EVP_sha256()) > 0,
          "OpenSSL signs a certificate");
  }

  OpensslPointer<EVP_PKEY> key{EVP_EC_gen("P-256")};
  OpensslPointer<X509> certificate{X509_new()};
};

namespace {

template <class Object, class... Parameters>
std::string format_pem(int (*write)(BIO*, const Object*, Parameters...), const Object* object) {
  const OpensslPointer<BIO> output{BIO_new(BIO_s_mem())};
  check(write(output.get(), object, Parameters{}...) == 1, "OpenSSL writes PEM text");
  char* text = nullptr;
  const auto byte_count = static_cast<std::size_t>(BIO_get_mem_data(output.get(), &text));
  return {text, byte_count};
}

}  // namespace

CertificateAuthority::CertificateAuthority(std::string_view name) : identity_(std::make_unique<Identity>()) {
  add_subject_attribute(identity_->certificate.get(), NID_commonName, name);
  identity_->add_extension(NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  identity_->add_extension(NID_key_usage, "critical,keyCertSign");
  identity_->sign_certificate(*identity_);
}

CertificateAuthority::~CertificateAuthority() = default;

OrError<std::unique_ptr<CertificateAuthority>> CertificateAuthority::load_authority(
    const TlsCredentials& credentials) {
  auto authority = std::make_unique<CertificateAuthority>("loaded");
  auto& [key, certificate] = *authority->identity_;
  certificate = parse_pem(credentials.certificate, PEM_read_bio_X509);
  if (!certificate) return make_failure("certificate is not a PEM certificate");
  key = parse_pem(credentials.private_key, PEM_read_bio_PrivateKey);
  if (!key) return make_failure("private_key is not an unencrypted PEM private key");
  if (X509_check_private_key(certificate.get(), key.get()) != 1)
    return make_failure("the certificate and the private key are not a valid pair: {}", take_openssl_error());
  return authority;
}

TlsCredentials CertificateAuthority::get_own_credentials() const {
  const std::string certificate = format_pem(PEM_write_bio_X509, identity_->certificate.get());
  return {certificate, certificate, format_pem(PEM_write_bio_PrivateKey, identity_->key.get())};
}

TlsCredentials CertificateAuthority::issue_server_credentials(ServerId server) const {
  return issue_credentials({Role::server, get_server_certificate_name(server)});
}

TlsCredentials CertificateAuthority::issue_admin_credentials() const {
  return issue_credentials({Role::admin, "admin"});
}

TlsCredentials CertificateAuthority::issue_credentials(const Principal& principal) const {
  const Identity subject;
  write_subject(subject.certificate.get(), principal);
  subject.add_extension(NID_basic_constraints, "critical,CA:FALSE");
  subject.add_extension(NID_ext_key_usage,
                        principal.role == Role::server ? "serverAuth,clientAuth" : "clientAuth");
  subject.sign_certificate(*identity_);
  return {.authority_certificate = format_pem(PEM_write_bio_X509, identity_->certificate.get()),
          .certificate = format_pem(PEM_write_bio_X509, subject.certificate.get()),
          .private_key = format_pem(PEM_write_bio_PrivateKey, subject.key.get())};
}

bool is_issued_by(const std::string& certificate, const std::string& authority_certificate) {
  const auto subject = parse_pem(certificate, PEM_read_bio_X509);
  const auto issuer = parse_pem(authority_certificate, PEM_read_bio_X509);
  const bool is_signed = subject && issuer && X509_verify(subject.get(), X509_get0_pubkey(issuer.get())) == 1;
  ERR_clear_error();
  return is_signed;
}

}  // namespace fieldlock
