#include "bench/history_clock.h"

#include <poll.h>

#include <atomic>
#include <mutex>
#include <optional>
#include <thread>

#include "bench/service.h"
#include "common/base/codec.h"
#include "common/net/descriptor.h"

namespace fieldlock::bench {
namespace {

/// The best of these removes the delay of a first packet.
constexpr int initial_sample_count = 8;
/// Drift adds 2 ms of uncertainty in this time. 1,000 processes send process 0 as many datagrams a second.
constexpr Duration sample_interval = 1s;
constexpr int poll_timeout_ms = 50;

/// A reply is the request with `reference_ns` set.
struct ClockMessage {
  std::string run_id;
  std::int64_t send_ns = 0;
  std::int64_t reference_ns = 0;
};

class ClockSocket {
 public:
  explicit ClockSocket(const ClockOptions& options) : run_id_(options.run_id) {
    const OrError<SocketAddress> address = resolve_address(options.address);
    if (!address) throw RunError{"--clock-address: " + address.error()};
    address_ = *address;
    descriptor_ = Descriptor{::socket(address_.storage.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
    if (!descriptor_.is_open()) throw RunError{"cannot open a UDP socket: " + describe_errno()};
  }

  /// A host name may resolve to a loopback address on its own machine, so it stands for all interfaces.
  void bind_address(const Address& address) {
    const Address wildcard{address_.storage.ss_family == AF_INET ? "0.0.0.0" : "::", address.port};
    const SocketAddress local =
        convert_numeric_address(address).value_or(convert_numeric_address(wildcard).value_or(address_));
    if (::bind(descriptor_.get(), local.get(), local.length) != 0)
      throw RunError{fmt::format("cannot listen on {}: {}", format_address(address), describe_errno())};
  }

  [[nodiscard]] const SocketAddress& get_address() const { return address_; }

  /// A failure equals the loss of the datagram.
  void send_message(const ClockMessage& message, const SocketAddress& receiver) const {
    const std::string bytes = encode(message);
    ::sendto(descriptor_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT, receiver.get(), receiver.length);
  }

  /// Waits up to poll_timeout_ms for a message of this run.
  std::optional<ClockMessage> receive_message(SocketAddress& sender) const {
    pollfd request{.fd = descriptor_.get(), .events = POLLIN};
    if (::poll(&request, 1, poll_timeout_ms) <= 0) return std::nullopt;
    std::array<char, 512> buffer{};
    const ssize_t size = ::recvfrom(descriptor_.get(), buffer.data(), buffer.size(), MSG_DONTWAIT,
                                    sender.get(), &sender.length);
    if (size <= 0) return std::nullopt;
    auto message = decode<ClockMessage>(std::string_view{buffer.data(), static_cast<std::size_t>(size)});
    return message && message->run_id == run_id_ ? message : std::nullopt;
  }

 private:
  std::string run_id_;
  SocketAddress address_;
  Descriptor descriptor_;
};

class ClockServer final : public HistoryClock {
 public:
  explicit ClockServer(const ClockOptions& options) : socket_(options) {
    socket_.bind_address(options.address);
    thread_ = std::jthread{[this](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) answer_request();
    }};
  }

 private:
  void answer_request() const {
    SocketAddress sender;
    std::optional<ClockMessage> message = socket_.receive_message(sender);
    if (!message) return;
    message->reference_ns = read_monotonic_ns();
    socket_.send_message(*message, sender);
  }

  ClockSocket socket_;
  std::jthread thread_;
};

class ClockFollower final : public HistoryClock {
 public:
  explicit ClockFollower(const ClockOptions& options)
      : options_(options), socket_(options), bounds_(wait_for_sample()) {
    for (int count = 1; count < initial_sample_count; ++count) add_sample(wait_for_sample());
    thread_ = std::jthread{[this](const std::stop_token& stop_token) { take_samples(stop_token); }};
  }

  TimeInterval read_time() const override {
    const std::lock_guard lock{mutex_};
    return bounds_.convert_time(options_.read_local_ns());
  }
  bool is_consistent() const override { return is_consistent_; }

 private:
  void send_request() const {
    socket_.send_message({options_.run_id, options_.read_local_ns()}, socket_.get_address());
  }

  [[nodiscard]] std::optional<ClockSample> receive_sample() const {
    SocketAddress sender;
    return socket_.receive_message(sender).transform([&](const ClockMessage& reply) {
      return ClockSample{reply.send_ns, reply.reference_ns, options_.read_local_ns()};
    });
  }

  [[nodiscard]] ClockSample wait_for_sample() const {
    for (const TimePoint deadline = BootClock::now() + options_.timeout; BootClock::now() < deadline;) {
      send_request();
      for (const TimePoint end = std::min(BootClock::now() + sample_interval, deadline);
           BootClock::now() < end;) {
        if (const std::optional<ClockSample> sample = receive_sample()) return *sample;
      }
    }
    throw RunError{fmt::format("process 0 did not answer at --clock-address {} within {:g} s",
                               format_address(options_.address),
                               std::chrono::duration<double>{options_.timeout}.count())};
  }

  void add_sample(const ClockSample& sample) {
    const std::lock_guard lock{mutex_};
    if (!bounds_.add_sample(sample)) is_consistent_ = false;
  }

  void take_samples(const std::stop_token& stop_token) {
    for (TimePoint send_time = BootClock::now(); !stop_token.stop_requested();) {
      if (BootClock::now() >= send_time) {
        send_request();
        send_time = BootClock::now() + sample_interval;
      }
      if (const std::optional<ClockSample> sample = receive_sample()) add_sample(*sample);
    }
  }

  ClockOptions options_;
  ClockSocket socket_;
  mutable std::mutex mutex_;
  ClockBounds bounds_;
  std::atomic<bool> is_consistent_{true};
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<HistoryClock> serve_clock(const ClockOptions& options) {
  return std::make_unique<ClockServer>(options);
}

std::unique_ptr<HistoryClock> follow_clock(const ClockOptions& options) {
  return std::make_unique<ClockFollower>(options);
}

}  // namespace fieldlock::bench
