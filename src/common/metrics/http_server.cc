#include "common/metrics/http_server.h"

#include <fcntl.h>
#include <pthread.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <deque>
#include <thread>

#include "common/base/clock.h"

namespace fieldlock {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using boost::system::error_code;
using Socket = asio::ip::tcp::socket;

/// A further connection displaces the oldest, so that idle ones cannot keep a health check out.
constexpr std::size_t max_connection_count = 32;
constexpr Duration exchange_timeout = 10s;
constexpr Duration accept_retry_delay = 100ms;

/// One connection. The parser refuses a body, and a header above 8 KiB.
class Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(Socket socket, const HttpServer::Handler& handler)
      : socket_(std::move(socket)), timer_(socket_.get_executor(), exchange_timeout), handler_(handler) {}

  void read_request() {
    timer_.async_wait([weak = weak_from_this()](error_code /*error*/) {
      if (const auto exchange = weak.lock()) exchange->close_socket();
    });
    http::async_read(socket_, buffer_, request_, [self = shared_from_this()](error_code error, std::size_t) {
      self->write_response(error ? HttpResponse{400, "malformed request\n"} : self->handle_request());
    });
  }

  void close_socket() {
    error_code error;
    std::ignore = socket_.close(error);
  }

 private:
  [[nodiscard]] HttpResponse handle_request() const {
    if (request_.method() != http::verb::get && request_.method() != http::verb::head)
      return {405, "the method must be GET or HEAD\n"};
    const std::string_view target = request_.target();
    return handler_(target.substr(0, target.find('?')));
  }

  void write_response(HttpResponse response) {
    response_.result(response.status);
    response_.set(http::field::content_type, "text/plain; version=0.0.4; charset=utf-8");
    response_.set(http::field::allow, "GET, HEAD");
    response_.keep_alive(false);
    response_.content_length(response.body.size());
    if (request_.method() != http::verb::head) response_.body() = std::move(response.body);
    http::async_write(socket_, response_, [self = shared_from_this()](error_code, std::size_t) {});
  }

  Socket socket_;
  asio::steady_timer timer_;
  const HttpServer::Handler& handler_;
  boost::beast::flat_buffer buffer_;
  http::request<http::empty_body> request_;
  http::response<http::string_body> response_;
};

}  // namespace

class HttpServer::Service {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  Service(Descriptor listening_socket, Handler handler) : handler_(std::move(handler)) {
    // Asio uses the protocol only to open a socket, so this one may be IPv6.
    acceptor_.assign(asio::ip::tcp::v4(), fcntl(listening_socket.get(), F_DUPFD_CLOEXEC, 0));
    accept_connection();
    thread_ = std::thread{[this] { context_.run(); }};
    pthread_setname_np(thread_.native_handle(), "http");
  }

  ~Service() {
    context_.stop();
    thread_.join();
  }

 private:
  void accept_connection() {
    acceptor_.async_accept([this](error_code error, Socket socket) {
      if (!error) start_exchange(std::move(socket));
      retry_timer_.expires_after(error ? accept_retry_delay : 0s);
      retry_timer_.async_wait([this](error_code /*error*/) { accept_connection(); });
    });
  }

  void start_exchange(Socket socket) {
    std::erase_if(exchanges_, std::mem_fn(&std::weak_ptr<Exchange>::expired));
    if (exchanges_.size() == max_connection_count) {
      exchanges_.front().lock()->close_socket();
      exchanges_.pop_front();
    }
    const auto exchange = std::make_shared<Exchange>(std::move(socket), handler_);
    exchanges_.push_back(exchange);
    exchange->read_request();
  }

  Handler handler_;
  asio::io_context context_{1};
  asio::ip::tcp::acceptor acceptor_{context_};
  asio::steady_timer retry_timer_{context_};
  std::deque<std::weak_ptr<Exchange>> exchanges_;
  std::thread thread_;
};

HttpServer::HttpServer(Descriptor listening_socket, Handler handler)
    : service_(std::make_unique<Service>(std::move(listening_socket), std::move(handler))) {}

HttpServer::~HttpServer() = default;

}  // namespace fieldlock
