#include "common/net/certificate_authority.h"

#include <gtest/gtest.h>

#include "common/net/pem.h"

namespace fieldlock {
namespace {

std::string encrypt_private_key(const std::string& private_key) {
  const std::string password = "password";
  const OpensslPointer<BIO> output{BIO_new(BIO_s_mem())};
  EXPECT_EQ(PEM_write_bio_PKCS8PrivateKey(output.get(), parse_pem(private_key, PEM_read_bio_PrivateKey).get(),
                                          EVP_aes_128_cbc(), password.data(),
                                          static_cast<int>(password.size()), nullptr, nullptr),
            1);
  char* text = nullptr;
  const auto byte_count = static_cast<std::size_t>(BIO_get_mem_data(output.get(), &text));
  return {text, byte_count};
}

TEST(CertificateAuthorityTest, RefusesAnEncryptedKeyWithoutAPasswordPrompt) {
  TlsCredentials credentials = CertificateAuthority{"test"}.get_own_credentials();
  ASSERT_TRUE(CertificateAuthority::load_authority(credentials));
  credentials.private_key = encrypt_private_key(credentials.private_key);
  const auto authority = CertificateAuthority::load_authority(credentials);
  ASSERT_FALSE(authority);
  EXPECT_EQ(authority.error(), "private_key is not an unencrypted PEM private key");
}

}  // namespace
}  // namespace fieldlock
