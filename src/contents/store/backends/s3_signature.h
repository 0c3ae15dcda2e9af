#pragma once

// AWS Signature Version 4, in the query string and with an unsigned payload.

#include <cstdint>
#include <mutex>
#include <string>

#include "common/protocol/store_location.h"
#include "contents/store/backends/http_client.h"

namespace fieldlock {

/// What a signature covers. Header names are in lower case.
struct S3Request {
  std::string method;
  std::string path;  ///< Not encoded, like `query`.
  HttpFields query;
  HttpFields headers;
};

struct S3Signature {
  std::string key_id;
  std::int64_t time_s = 0;
  std::int64_t lifetime_s = 0;
  std::string digest;
};

/// It is thread-safe.
class S3Signer {
 public:
  S3Signer(StoreKey key, std::string region) : key_(std::move(key)), region_(std::move(region)) {}

  [[nodiscard]] bool has_key() const { return !key_.id.empty(); }
  [[nodiscard]] S3Signature sign_request(const S3Request& request, std::int64_t time_s,
                                         std::int64_t lifetime_s) const;
  /// Returns the path and query that carry `signature`. It needs no key.
  [[nodiscard]] std::string format_target(const S3Request& request, const S3Signature& signature) const;

 private:
  [[nodiscard]] std::string format_scope(std::int64_t time_s) const;
  [[nodiscard]] std::string format_query(const S3Request& request, const S3Signature& signature) const;
  [[nodiscard]] std::string get_signing_key(const std::string& scope) const;

  StoreKey key_;
  std::string region_;
  mutable std::mutex mutex_;
  mutable std::string scope_;  ///< Of `signing_key_`, which changes once a day.
  mutable std::string signing_key_;
};

}  // namespace fieldlock
