#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "common/net/descriptor.h"

namespace fieldlock {

struct HttpResponse {
  unsigned status = 200;
  std::string body;  ///< Plain text.
};

/// Answers GET and HEAD on a thread of its own, one request for each connection. The number of connections,
/// the size of a request and its time are bounded.
class HttpServer {
 public:
  /// Runs on the server's thread. `path` has no query.
  using Handler = std::function<HttpResponse(std::string_view path)>;

  HttpServer(Descriptor listening_socket, Handler handler);
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;
  HttpServer(HttpServer&&) = delete;
  HttpServer& operator=(HttpServer&&) = delete;
  ~HttpServer();

 private:
  class Service;
  std::unique_ptr<Service> service_;
};

}  // namespace fieldlock
