#include "contents/store/backends/s3_signature.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/chrono.h>
#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "common/base/check.h"

namespace fieldlock {
namespace {

constexpr auto algorithm = "AWS4-HMAC-SHA256";

std::string compute_hmac(std::string_view key, std::string_view data) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  check(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
             reinterpret_cast<const unsigned char*>(data.data()), data.size(),
             reinterpret_cast<unsigned char*>(digest.data()), nullptr) != nullptr,
        "OpenSSL computes an HMAC");
  return digest;
}

std::string compute_sha256(std::string_view data) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  check(SHA256(reinterpret_cast<const unsigned char*>(data.data()), data.size(),
               reinterpret_cast<unsigned char*>(digest.data())) != nullptr,
        "OpenSSL computes a digest");
  return digest;
}

std::string encode_uri(std::string_view text, std::string_view kept_characters = {}) {
  std::string output;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    if (absl::ascii_isalnum(byte) || std::string_view{"-._~"}.contains(character) ||
        kept_characters.contains(character)) {
      output += character;
    } else {
      output += fmt::format("%{:02X}", byte);
    }
  }
  return output;
}

std::string format_timestamp(std::int64_t time_s) {
  return fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(static_cast<std::time_t>(time_s)));
}

std::string join_names(const HttpFields& headers) {
  std::string names;
  for (const auto& [name, value] : headers) names += (names.empty() ? "" : ";") + name;
  return names;
}

}  // namespace

std::string S3Signer::format_scope(std::int64_t time_s) const {
  return fmt::format("{:.8}/{}/s3/aws4_request", format_timestamp(time_s), region_);
}

std::string S3Signer::format_query(const S3Request& request, const S3Signature& signature) const {
  HttpFields fields = request.query;
  fields.insert({{"X-Amz-Algorithm", algorithm},
                 {"X-Amz-Credential", signature.key_id + "/" + format_scope(signature.time_s)},
                 {"X-Amz-Date", format_timestamp(signature.time_s)},
                 {"X-Amz-Expires", std::to_string(signature.lifetime_s)},
                 {"X-Amz-SignedHeaders", join_names(request.headers)}});
  std::string query;
  for (const auto& [name, value] : fields)
    query += fmt::format("{}{}={}", query.empty() ? "" : "&", name, encode_uri(value));
  return query;
}

std::string S3Signer::get_signing_key(const std::string& scope) const {
  const std::scoped_lock lock{mutex_};
  if (scope == scope_) return signing_key_;
  scope_ = scope;
  signing_key_ = "AWS4" + key_.secret;
  for (const absl::string_view part : absl::StrSplit(scope, '/'))
    signing_key_ = compute_hmac(signing_key_, {part.data(), part.size()});
  return signing_key_;
}

S3Signature S3Signer::sign_request(const S3Request& request, std::int64_t time_s,
                                   std::int64_t lifetime_s) const {
  S3Signature signature{key_.id, time_s, lifetime_s};
  std::string header_lines;
  for (const auto& [name, value] : request.headers) header_lines += fmt::format("{}:{}\n", name, value);
  const std::string canonical_request =
      fmt::format("{}\n{}\n{}\n{}\n{}\nUNSIGNED-PAYLOAD", request.method, encode_uri(request.path, "/"),
                  format_query(request, signature), header_lines, join_names(request.headers));
  const std::string scope = format_scope(time_s);
  signature.digest = compute_hmac(get_signing_key(scope),
                                  fmt::format("{}\n{}\n{}\n{}", algorithm, format_timestamp(time_s), scope,
                                              absl::BytesToHexString(compute_sha256(canonical_request))));
  return signature;
}

std::string S3Signer::format_target(const S3Request& request, const S3Signature& signature) const {
  return fmt::format("{}?{}&X-Amz-Signature={}", encode_uri(request.path, "/"),
                     format_query(request, signature), absl::BytesToHexString(signature.digest));
}

}  // namespace fieldlock
