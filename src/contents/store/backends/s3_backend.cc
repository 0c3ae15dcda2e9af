#include "contents/store/backends/s3_backend.h"

#include <fmt/format.h>

#include "common/base/codec.h"
#include "common/base/overloaded.h"
#include "contents/store/backends/http_client.h"
#include "contents/store/backends/s3_response.h"
#include "contents/store/backends/s3_signature.h"

namespace fieldlock {
namespace {

std::string format_range(std::uint64_t offset, std::uint64_t length) {
  return fmt::format("bytes={}-{}", offset, offset + length - 1);
}

/// Services compute signatures without the scheme's default port.
std::string get_host_header(const StoreLocation& location) {
  const std::string& endpoint = location.endpoints.front();
  const std::string_view default_port = location.uses_tls ? ":443" : ":80";
  return endpoint.ends_with(default_port) ? endpoint.substr(0, endpoint.size() - default_port.size())
                                          : endpoint;
}

class S3Backend final : public StoreBackend {
 public:
  explicit S3Backend(const StoreConfig& config)
      : StoreBackend(format_store_location(config.location)),
        location_(config.location),
        host_(get_host_header(location_)),
        signer_(config.key, location_.region),
        client_({.endpoints = location_.endpoints,
                 .uses_tls = location_.uses_tls,
                 .authority_certificates = location_.authority_certificates,
                 .request_timeout = store_request_timeout}) {}

  [[nodiscard]] RequestSignature sign_get(std::string_view name, std::uint64_t offset,
                                          std::uint64_t length) const override {
    return encode(sign_request(describe_get(name, offset, length)));
  }

  [[nodiscard]] RequestSignature sign_put(std::string_view name, std::uint64_t size) const override {
    return encode(sign_request(describe_put(name, size, PutMode::create_unique)));
  }

 private:
  [[nodiscard]] S3Request describe_object_request(std::string method, std::string_view name) const {
    return {.method = std::move(method),
            .path = fmt::format("/{}/{}{}", location_.bucket, location_.prefix, name),
            .headers = {{"host", host_}}};
  }

  [[nodiscard]] S3Request describe_get(std::string_view name, std::uint64_t offset,
                                       std::uint64_t length) const {
    S3Request request = describe_object_request("GET", name);
    if (length != 0) request.headers["range"] = format_range(offset, length);
    return request;
  }

  [[nodiscard]] S3Request describe_put(std::string_view name, std::uint64_t size, PutMode mode) const {
    S3Request request = describe_object_request("PUT", name);
    request.headers["content-length"] = std::to_string(size);
    if (mode != PutMode::replace) request.headers["if-none-match"] = "*";
    return request;
  }

  [[nodiscard]] S3Request describe_list(const ListRequest& list) const {
    S3Request request{.method = "GET",
                      .path = "/" + location_.bucket,
                      .query = {{"list-type", "2"}, {"prefix", location_.prefix + list.prefix}},
                      .headers = {{"host", host_}}};
    if (!list.start_after.empty()) request.query["start-after"] = location_.prefix + list.start_after;
    return request;
  }

  [[nodiscard]] S3Signature sign_request(const S3Request& request) const {
    return signer_.sign_request(request, Duration{read_wall_time_ns()} / 1s, signature_lifetime / 1s);
  }

  /// Returns nothing if there is neither a key nor a well-formed `signature`.
  [[nodiscard]] std::optional<HttpRequest> make_request(S3Request request,
                                                        const RequestSignature& signature = {}) const {
    const std::optional<S3Signature> parts = signature.empty() && signer_.has_key()
                                                 ? std::optional{sign_request(request)}
                                                 : decode<S3Signature>(signature);
    if (!parts) return std::nullopt;
    std::string target = signer_.format_target(request, *parts);
    return HttpRequest{std::move(request.method), std::move(target), std::move(request.headers)};
  }

  void start_valid_request(StoreRequest request, ReplyHandler on_reply) override {
    const auto make_put = [&](PutRequest& put) {
      auto message = make_request(describe_put(put.name, put.count_bytes(), put.mode), put.signature);
      if (!message) return message;
      message->body = std::move(put.parts);
      // The first copy of a replacement could apply after a later replacement.
      message->may_repeat = put.mode == PutMode::create_unique;
      return message;
    };
    const auto make_get = [&](GetRequest& get) {
      auto message = make_request(describe_get(get.name, get.offset, get.is_object_signed ? 0 : get.length),
                                  get.signature);
      if (message && get.length != 0) message->headers["range"] = format_range(get.offset, get.length);
      return message;
    };
    std::optional<HttpRequest> message =
        std::visit(Overloaded{make_put, make_get,
                              [&](DeleteRequest& deletion) {
                                return make_request(describe_object_request("DELETE", deletion.name));
                              },
                              [&](ListRequest& list) { return make_request(describe_list(list)); }},
                   request);
    if (!message)
      return on_reply(std::unexpected(StoreError{StoreErrorKind::denied, "the request has no signature"}));
    client_.send_request(
        std::move(*message), [this, request = std::move(request),
                              on_reply = std::move(on_reply)](OrError<HttpResponse> response) mutable {
          if (!response)
            return on_reply(std::unexpected(StoreError{StoreErrorKind::unavailable, response.error()}));
          on_reply(parse_s3_response(location_, request, std::move(*response)));
        });
  }

  StoreLocation location_;
  std::string host_;
  S3Signer signer_;
  HttpClient client_;  ///< Last, because its threads use the other members.
};

}  // namespace

std::shared_ptr<StoreBackend> open_s3_backend(const StoreConfig& config) {
  return std::make_shared<S3Backend>(config);
}

}  // namespace fieldlock
