#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/clock.h"
#include "common/net/or_error.h"

namespace fieldlock {

using HttpFields = std::map<std::string, std::string>;

struct HttpRequest {
  std::string method;
  std::string target;
  HttpFields headers;  ///< With Host, and with Content-Length if there is a body.
  std::vector<SharedBytes> body;
  bool may_repeat = true;  ///< Another copy may follow one that the service may have executed.
};

struct HttpResponse {
  unsigned status = 0;
  std::string content_range;
  std::string date;
  std::string body;
  bool is_repeated = false;  ///< The service may have executed an earlier copy of the request.
};

struct HttpClientOptions {
  std::vector<std::string> endpoints;  ///< "HOST:PORT" of one service.
  bool uses_tls = false;
  std::string authority_certificates;  ///< PEM text. If it is empty, the host's authorities are trusted.
  /// An endpoint that transfers no byte of a request for this long has failed.
  Duration progress_timeout = 10s;
  Duration request_timeout = 60s;  ///< No copy of a request starts later.
};

/// Sends requests over persistent HTTP/1.1 connections, from threads of its own. Each goes to the endpoint
/// with the fewest running requests, and to another after a failure or a 5xx. A RequestWindow bounds them. It
/// is thread-safe.
class HttpClient {
 public:
  using ResponseHandler = std::move_only_function<void(OrError<HttpResponse>)>;

  explicit HttpClient(HttpClientOptions options);
  HttpClient(const HttpClient&) = delete;
  HttpClient& operator=(const HttpClient&) = delete;
  /// Drops the running requests.
  ~HttpClient();

  void send_request(HttpRequest request, ResponseHandler on_response);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace fieldlock
