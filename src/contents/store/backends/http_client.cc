#include "contents/store/backends/http_client.h"

// Boost 1.81's awaitable.hpp uses std::exchange without its header.
// clang-format off
#include <utility>
// clang-format on
#include <sys/socket.h>

#include <array>
#include <atomic>
#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <deque>
#include <mutex>
#include <span>
#include <thread>

#include "common/net/address.h"
#include "common/net/random_seed.h"
#include "contents/store/backends/endpoint_selector.h"
#include "contents/store/backends/request_window.h"
#include "contents/store/backends/store_thread.h"

namespace fieldlock {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::awaitable;
using boost::system::error_code;
using TlsStream = beast::ssl_stream<beast::tcp_stream&>;

constexpr auto await_tuple = asio::as_tuple(asio::use_awaitable);
constexpr std::size_t worker_count = 4;
constexpr std::size_t max_idle_connection_count =
    RequestWindow::max_size / worker_count;  ///< Of each worker.
/// Of one request, at different endpoints. More would multiply the load of an overloaded service.
constexpr int max_copy_count = 2;
/// A transfer of at most this size that takes this long has waited in a queue of the service.
constexpr std::size_t max_small_transfer_bytes = 64U << 10U;
constexpr Duration overload_latency = 1s;
/// A request that the service has throttled stays in the window for 1 to 2 times this long.
constexpr Duration min_throttling_pause = 100ms;
constexpr std::uint64_t max_body_bytes = 256U << 20U;
constexpr std::size_t read_buffer_bytes = 64U << 10U;
/// Services close idle connections after about 20 s, and routers forget them silently.
constexpr Duration max_idle_duration = 15s;

/// One TCP connection, with or without TLS.
class HttpConnection {
 public:
  HttpConnection(asio::io_context& context, Duration timeout) : tcp_(context), timeout_(timeout) {
    buffer_.reserve(read_buffer_bytes);
  }

  awaitable<error_code> connect(Address address, asio::ssl::context* tls_context) {
    asio::ip::tcp::resolver resolver{tcp_.get_executor()};
    const auto [resolve_error, candidates] =
        co_await resolver.async_resolve(address.host, std::to_string(address.port), await_tuple);
    if (resolve_error) co_return resolve_error;
    tcp_.expires_after(timeout_);
    error_code error = std::get<0>(co_await tcp_.async_connect(candidates, await_tuple));
    if (error) co_return error;
    fcntl(tcp_.socket().native_handle(), F_SETFD, FD_CLOEXEC);
    std::ignore = tcp_.socket().set_option(asio::ip::tcp::no_delay{true}, error);
    if (error || tls_context == nullptr) co_return error;
    tls_ = std::make_unique<TlsStream>(tcp_, *tls_context);
    tls_->set_verify_mode(asio::ssl::verify_peer);
    tls_->set_verify_callback(asio::ssl::host_name_verification{address.host});
    if (!convert_numeric_address(address))
      SSL_ctrl(tls_->native_handle(), SSL_CTRL_SET_TLSEXT_HOSTNAME, TLSEXT_NAMETYPE_host_name,
               address.host.data());
    co_return std::get<0>(co_await tls_->async_handshake(asio::ssl::stream_base::client, await_tuple));
  }

  awaitable<error_code> exchange(const HttpRequest& request, HttpResponse& response) {
    return tls_ ? exchange_on_stream(*tls_, request, response) : exchange_on_stream(tcp_, request, response);
  }

  [[nodiscard]] bool is_reusable() {
    char byte = 0;
    // An idle connection is readable only if the service has closed it.
    return BootClock::now() < reuse_deadline_ &&
           recv(tcp_.socket().native_handle(), &byte, 1, MSG_PEEK | MSG_DONTWAIT) < 0 && errno == EAGAIN;
  }

 private:
  template <class Stream>
  awaitable<error_code> write_request(Stream& stream, const HttpRequest& request) {
    std::string head = fmt::format("{} {} HTTP/1.1\r\n", request.method, request.target);
    for (const auto& [name, value] : request.headers) head += fmt::format("{}: {}\r\n", name, value);
    head += "\r\n";
    std::vector<asio::const_buffer> buffers{asio::buffer(head)};
    for (const SharedBytes& part : request.body) {
      if (!part->empty()) buffers.push_back(asio::buffer(*part));
    }
    for (std::span remainder{buffers}; !remainder.empty();) {
      tcp_.expires_after(timeout_);
      auto [error, byte_count] = co_await stream.async_write_some(remainder, await_tuple);
      if (error) co_return error;
      for (; !remainder.empty() && byte_count >= remainder.front().size(); remainder = remainder.subspan(1))
        byte_count -= remainder.front().size();
      if (byte_count > 0) remainder.front() += byte_count;
    }
    co_return error_code{};
  }

  template <class Stream>
  awaitable<error_code> exchange_on_stream(Stream& stream, const HttpRequest& request,
                                           HttpResponse& response) {
    reuse_deadline_ = {};
    // A service that refuses a request may answer, and close the connection, before it has read the body.
    const error_code write_error = co_await write_request(stream, request);
    if (write_error == beast::error::timeout) co_return write_error;
    http::response_parser<http::string_body> parser;
    parser.body_limit(max_body_bytes);
    while (!parser.is_done()) {
      tcp_.expires_after(timeout_);
      const auto [error, byte_count] = co_await http::async_read_some(stream, buffer_, parser, await_tuple);
      if (error) co_return write_error ? write_error : error;
    }
    auto& message = parser.get();
    if (write_error && message.result_int() < 300) co_return write_error;
    // Without a length, a broken connection would look like the end of the body.
    if (parser.need_eof() && message.result_int() < 300) co_return http::error::bad_content_length;
    // After refusing a body, MinIO closes the connection without announcing that.
    const bool is_body_refused = !request.body.empty() && message.result_int() >= 300;
    if (parser.keep_alive() && !write_error && !is_body_refused && buffer_.size() == 0)
      reuse_deadline_ = BootClock::now() + max_idle_duration;
    response.status = message.result_int();
    response.content_range = message[http::field::content_range];
    response.date = message[http::field::date];
    response.body = std::move(message.body());
    co_return error_code{};
  }

  beast::tcp_stream tcp_;
  std::unique_ptr<TlsStream> tls_;
  beast::flat_buffer buffer_;
  Duration timeout_;
  TimePoint reuse_deadline_;
};

struct Exchange {
  HttpRequest request;
  HttpClient::ResponseHandler on_response;
  TimePoint deadline;
  int copy_count = 0;  ///< The endpoints that may have received it.
  bool has_timed_out = false;
};

bool is_throttled(const OrError<HttpResponse>& response) {
  return response && (response->status == 429 || response->status == 503);
}

bool is_small_transfer(const HttpRequest& request, const HttpResponse& response) {
  std::size_t byte_count = response.body.size();
  for (const SharedBytes& part : request.body) byte_count += part->size();
  return byte_count <= max_small_transfer_bytes;
}

/// What the workers of a client share.
struct Service {
  explicit Service(HttpClientOptions client_options)
      : options(std::move(client_options)), selector(options.endpoints.size(), read_random_seed()) {
    if (!options.uses_tls) return;
    tls_context = std::make_unique<asio::ssl::context>(asio::ssl::context::tls_client);
    // After an error here, no authority is trusted, and each handshake reports that.
    error_code error;
    std::ignore =
        options.authority_certificates.empty()
            ? tls_context->set_default_verify_paths(error)
            : tls_context->add_certificate_authority(asio::buffer(options.authority_certificates), error);
  }

  HttpClientOptions options;
  EndpointSelector selector;
  RequestWindow window;
  std::unique_ptr<asio::ssl::context> tls_context;
};

/// One thread and its connections.
class Worker {
 public:
  explicit Worker(Service& service) : service_(service) {}
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  ~Worker() = default;

  /// Afterwards it runs no exchange, also none that is added later.
  void stop_thread() {
    context_.stop();
    std::call_once(start_flag_, [] {});
    if (thread_.joinable()) thread_.join();
  }

  /// Thread-safe, like add_exchange.
  [[nodiscard]] std::size_t count_exchanges() const { return exchange_count_; }

  void add_exchange(Exchange exchange) {
    ++exchange_count_;
    std::call_once(start_flag_, [this] {
      thread_ = std::jthread{[this] {
        prepare_store_thread();
        const auto work = asio::make_work_guard(context_);
        context_.run();
      }};
    });
    asio::post(context_, [this, exchange = std::move(exchange)]() mutable {
      asio::co_spawn(context_, run_exchange(std::move(exchange)), asio::detached);
    });
  }

 private:
  struct IdleConnection {
    std::size_t endpoint_index = 0;
    std::unique_ptr<HttpConnection> connection;
  };

  awaitable<void> run_exchange(Exchange exchange) {
    const TimePoint start_time = BootClock::now();
    OrError<HttpResponse> response = co_await try_endpoints(exchange);
    const bool needs_pause = is_throttled(response);
    const bool is_overloaded = needs_pause || exchange.has_timed_out ||
                               (response && BootClock::now() - start_time >= overload_latency &&
                                is_small_transfer(exchange.request, *response));
    // The caller may reuse the buffers.
    exchange.request = {};
    --exchange_count_;
    exchange.on_response(std::move(response));
    if (needs_pause) {
      const Duration jitter = min_throttling_pause * static_cast<int>(read_random_seed() % 100) / 100;
      asio::steady_timer timer{context_, min_throttling_pause + jitter};
      co_await timer.async_wait(await_tuple);
    }
    service_.window.finish_request(start_time, BootClock::now(), is_overloaded);
  }

  awaitable<OrError<HttpResponse>> try_endpoints(Exchange& exchange) {
    OrError<HttpResponse> response = make_failure("earlier requests have not ended");
    std::vector<std::size_t> failed_indexes;
    while (BootClock::now() < exchange.deadline &&
           exchange.copy_count < (exchange.request.may_repeat ? max_copy_count : 1)) {
      const auto index = service_.selector.start_request(BootClock::now(), failed_indexes);
      if (!index) break;
      response = co_await try_endpoint(*index, exchange);
      const bool has_failed = !response || response->status >= 500;
      service_.selector.finish_request(BootClock::now(), *index, has_failed);
      if (!has_failed) break;
      failed_indexes.push_back(*index);
    }
    co_return response;
  }

  awaitable<OrError<HttpResponse>> try_endpoint(std::size_t index, Exchange& exchange) {
    const HttpRequest& request = exchange.request;
    const int earlier_copy_count = exchange.copy_count;
    const std::string& endpoint = service_.options.endpoints[index];
    // The service may close an idle connection at any time. Only a request that can be repeated risks that.
    std::unique_ptr<HttpConnection> connection = request.may_repeat ? take_idle_connection(index) : nullptr;
    for (;; connection.reset()) {
      const bool is_reused = connection != nullptr;
      if (!is_reused) {
        const OrError<Address> address = parse_address(endpoint);
        if (!address) co_return std::unexpected(address.error());
        connection = std::make_unique<HttpConnection>(context_, service_.options.progress_timeout);
        if (const error_code error = co_await connection->connect(*address, service_.tls_context.get()))
          co_return make_failure("cannot connect to {}: {}", endpoint, error.message());
      }
      HttpResponse response{.is_repeated = std::exchange(exchange.copy_count, earlier_copy_count + 1) != 0};
      const error_code error = co_await connection->exchange(request, response);
      exchange.has_timed_out = exchange.has_timed_out || error == beast::error::timeout;
      if (error && is_reused && error != beast::error::timeout) continue;
      if (error) co_return make_failure("the connection to {} failed: {}", endpoint, error.message());
      if (idle_connections_.size() == max_idle_connection_count) idle_connections_.pop_front();
      idle_connections_.push_back({index, std::move(connection)});
      co_return response;
    }
  }

  std::unique_ptr<HttpConnection> take_idle_connection(std::size_t endpoint_index) {
    for (std::size_t position = idle_connections_.size(); position-- > 0;) {
      if (idle_connections_[position].endpoint_index != endpoint_index) continue;
      std::unique_ptr<HttpConnection> connection = std::move(idle_connections_[position].connection);
      idle_connections_.erase(idle_connections_.begin() + static_cast<std::ptrdiff_t>(position));
      if (connection->is_reusable()) return connection;
    }
    return nullptr;
  }

  Service& service_;
  asio::io_context context_{1};
  std::deque<IdleConnection> idle_connections_;
  std::atomic<std::size_t> exchange_count_ = 0;
  std::once_flag start_flag_;
  std::jthread thread_;
};

}  // namespace

class HttpClient::Implementation {
 public:
  explicit Implementation(HttpClientOptions options) : service_(std::move(options)) {
    for (std::size_t index = 0; index < worker_count; ++index) workers_.emplace_back(service_);
  }

  Implementation(const Implementation&) = delete;
  Implementation& operator=(const Implementation&) = delete;
  // Each worker starts exchanges on the others.
  ~Implementation() {
    for (Worker& worker : workers_) worker.stop_thread();
  }

  void send_request(HttpRequest request, ResponseHandler on_response) {
    Exchange exchange{std::move(request), std::move(on_response),
                      BootClock::now() + service_.options.request_timeout};
    service_.window.start_request([this, exchange = std::move(exchange)]() mutable {
      // The first idle worker gets it, so a serial caller uses one thread and one connection.
      std::ranges::min_element(workers_, {}, &Worker::count_exchanges)->add_exchange(std::move(exchange));
    });
  }

 private:
  Service service_;
  std::deque<Worker> workers_;
};

HttpClient::HttpClient(HttpClientOptions options)
    : implementation_(std::make_unique<Implementation>(std::move(options))) {}

HttpClient::~HttpClient() = default;

void HttpClient::send_request(HttpRequest request, ResponseHandler on_response) {
  implementation_->send_request(std::move(request), std::move(on_response));
}

}  // namespace fieldlock
