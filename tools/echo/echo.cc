#include "echo/echo.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <deque>
#include <random>
#include <ranges>
#include <stdexcept>
#include <thread>
#include <utility>

#include "bench/arrivals.h"

namespace fieldlock::echo {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using Clock = asio::steady_timer::clock_type;

constexpr std::size_t call_size_bytes = 96;
using Buffer = std::array<char, 64 * call_size_bytes>;

tcp::endpoint resolve_endpoint(const Address& address) {
  const OrError<SocketAddress> resolved = resolve_address(address);
  if (!resolved) throw std::runtime_error{resolved.error()};
  return {asio::ip::make_address(get_numeric_address(*resolved).host), address.port};
}

struct ServerConnection : std::enable_shared_from_this<ServerConnection> {
  explicit ServerConnection(tcp::socket accepted) : socket(std::move(accepted)) {}

  void echo_bytes() {
    socket.async_read_some(asio::buffer(buffer),
                           [self = shared_from_this()](error_code error, std::size_t size) {
                             if (error) return;
                             asio::async_write(self->socket, asio::buffer(self->buffer, size),
                                               [self](error_code write_error, std::size_t) {
                                                 if (!write_error) self->echo_bytes();
                                               });
                           });
  }

  tcp::socket socket;
  Buffer buffer{};
};

/// Replies arrive in the order of the calls, so the bytes carry nothing.
class ClientConnection {
 public:
  ClientConnection(asio::io_context& context, const tcp::endpoint& server, bench::Histogram& latencies)
      : socket_(context), server_(server), latencies_(&latencies) {
    error_code error;
    check_error(socket_.connect(server, error));
    socket_.set_option(tcp::no_delay{true});
    receive_replies();
  }

  void send_call(Clock::time_point arrival_time) {
    arrival_times_.push_back(arrival_time);
    unsent_byte_count_ += call_size_bytes;
    if (unsent_byte_count_ == call_size_bytes) send_bytes();
  }

 private:
  void check_error(error_code error) const {
    if (!error) return;
    throw std::runtime_error{fmt::format("the connection to {} failed: {}",
                                         format_address({server_.address().to_string(), server_.port()}),
                                         error.message())};
  }

  void send_bytes() {
    static constexpr Buffer zeros{};
    socket_.async_write_some(asio::buffer(zeros, unsent_byte_count_),
                             [this](error_code error, std::size_t size) {
                               check_error(error);
                               unsent_byte_count_ -= size;
                               if (unsent_byte_count_ > 0) send_bytes();
                             });
  }

  void receive_replies() {
    socket_.async_read_some(asio::buffer(buffer_), [this](error_code error, std::size_t size) {
      check_error(error);
      for (received_byte_count_ += size; received_byte_count_ >= call_size_bytes;
           received_byte_count_ -= call_size_bytes) {
        if (arrival_times_.empty()) check_error(make_error_code(boost::system::errc::protocol_error));
        latencies_->record(Clock::now() - arrival_times_.front());
        arrival_times_.pop_front();
      }
      receive_replies();
    });
  }

  tcp::socket socket_;
  tcp::endpoint server_;
  bench::Histogram* latencies_;
  std::deque<Clock::time_point> arrival_times_;
  std::size_t unsent_byte_count_ = 0;
  std::size_t received_byte_count_ = 0;  ///< Of an incomplete reply.
  Buffer buffer_{};
};

}  // namespace

struct Server::State {
  State(const Address& address, std::uint32_t thread_count)
      : contexts(thread_count), acceptor(accept_context, resolve_endpoint(address)) {}

  void accept_connections() {
    asio::io_context& context = contexts[accepted_count++ % contexts.size()];
    acceptor.async_accept(context, [this](error_code error, tcp::socket socket) {
      if (!error && !socket.set_option(tcp::no_delay{true}, error))
        std::make_shared<ServerConnection>(std::move(socket))->echo_bytes();
      accept_connections();
    });
  }

  void start_thread(asio::io_context& context) {
    threads.emplace_back([&context](const std::stop_token& token) {
      const auto work_guard = asio::make_work_guard(context);
      const std::stop_callback stop_context{token, [&context] { context.stop(); }};
      context.run();
    });
  }

  std::deque<asio::io_context> contexts;
  asio::io_context
      accept_context;  ///< Destroyed before `contexts`: a pending accept owns one of their sockets.
  tcp::acceptor acceptor;
  std::size_t accepted_count = 0;
  std::vector<std::jthread> threads;
};

Server::Server(const Address& address, std::uint32_t thread_count)
    : state_(std::make_unique<State>(address, thread_count)) {
  state_->accept_connections();
  for (asio::io_context& context : state_->contexts) state_->start_thread(context);
  state_->start_thread(state_->accept_context);
}

Server::~Server() = default;

std::uint16_t Server::get_port() const { return state_->acceptor.local_endpoint().port(); }

bench::Histogram run_load(const LoadOptions& options) {
  std::random_device random;
  std::vector<tcp::endpoint> servers;
  for (const Address& address : options.servers) servers.push_back(resolve_endpoint(address));
  std::ranges::shuffle(servers, random);

  asio::io_context context{1};
  bench::Histogram latencies;
  std::deque<ClientConnection> connections;
  while (connections.size() < options.connection_count)
    connections.emplace_back(context, servers[connections.size() % servers.size()], latencies);

  const bench::ActorSpec callers{.session_count = options.connection_count};
  bench::Arrivals arrivals{callers, {options.calls_per_second}, {random(), 0}};
  const Clock::time_point start_time = Clock::now();
  std::uint64_t call_count = 0;
  // The timeout of run_one_until has a resolution of 1 ms, and a timer one of nanoseconds.
  asio::steady_timer timer{context};
  for (; arrivals.get_offset() < options.duration; arrivals.advance(), ++call_count) {
    const Clock::time_point arrival_time = start_time + arrivals.get_offset();
    if (Clock::now() < arrival_time) {
      timer.expires_at(arrival_time);
      timer.async_wait([](error_code) {});
      while (Clock::now() < arrival_time) context.run_one();
    }
    connections[arrivals.get_session_index()].send_call(arrival_time);
    context.poll();
  }
  while (latencies.get_count() < call_count) {
    if (context.run_one_until(start_time + options.duration + options.reply_timeout) > 0) continue;
    throw std::runtime_error{
        fmt::format("{} of {} calls got no reply", call_count - latencies.get_count(), call_count)};
  }
  return latencies;
}

Duration compute_network_tail(std::span<const bench::Histogram> runs) {
  return std::ranges::min(
      runs | std::views::transform([](const bench::Histogram& run) { return run.get_quantile(0.99); }));
}

}  // namespace fieldlock::echo
