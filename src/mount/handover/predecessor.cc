#include "mount/handover/predecessor.h"

#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <thread>

#include "client/runtime/session_handover.h"
#include "common/base/codec.h"
#include "common/json/terminal_escape.h"
#include "common/protocol/version.h"
#include "mount/handover/mount_pause.h"

namespace fieldlock::mount {
namespace {

/// The successor connects to the cluster within it.
constexpr Duration successor_timeout = 60s;
constexpr Duration attempt_interval = 1s;
/// Below the time after which a recall gives up on an inode lock, whose holder the pause may be delaying.
constexpr Duration max_drain_duration = 3s;
constexpr Duration first_stall_timeout = 10ms;
/// A request can be slow without waiting for another. So attempts try stall timeouts of up to 320 ms.
constexpr unsigned stall_timeout_count = 6;
/// Lets the sessions' last messages leave, which the reset of a connection could discard.
constexpr Duration exit_delay = 100ms;

class Handover {
 public:
  Handover(const Predecessor& predecessor, ControlSocket socket, std::stop_token stop_token)
      : predecessor_(predecessor), socket_(std::move(socket)), stop_token_(std::move(stop_token)) {}

  /// Returns only if this process continues to serve.
  std::string run_exchange() {
    const OrError<HandoverRequest> request = receive_request();
    if (!request) return request.error();
    const TimePoint deadline = BootClock::now() + request->timeout;
    const Duration drain_duration = std::min(request->max_pause / 2, max_drain_duration);
    for (unsigned attempt = 0;; ++attempt) {
      if (OrError<> result = prepare_pause(predecessor_.file_system, deadline, stop_token_); !result)
        return report_failure(result.error());
      std::string reason;
      {
        const TimePoint start_time = BootClock::now();
        MountPause pause{predecessor_.file_system, request->max_pause};
        OrError<SavedMount> saved =
            pause.drain_and_save(start_time + drain_duration,
                                 first_stall_timeout * (1U << (attempt % stall_timeout_count)), stop_token_);
        // The successor needs the rest to connect.
        if (saved)
          return offer_state({.mount = std::move(*saved)}, start_time + (request->max_pause * 7 / 8));
        reason = std::move(saved.error());
      }
      if (stop_token_.stop_requested()) return report_failure("the mount is stopping");
      if (BootClock::now() + attempt_interval >= deadline) {
        return report_failure(fmt::format("in {} attempts, the mount did not become idle within {} ms: {}",
                                          attempt + 1, drain_duration / 1ms, reason));
      }
      if (!is_successor_waiting()) return "the other process has closed the connection";
    }
  }

 private:
  template <class Message>
  [[nodiscard]] OrError<Message> receive_message() const {
    const OrError<ControlMessage> received =
        socket_.receive_message(BootClock::now() + successor_timeout, stop_token_);
    if (!received) return std::unexpected(received.error());
    const std::optional<Message> message = decode<Message>(received->bytes, version_);
    if (!message) return make_failure("the other process has sent a malformed message");
    return *message;
  }

  [[nodiscard]] OrError<HandoverRequest> receive_request() {
    const HandoverGreeting greeting{{}, previous_protocol_version, protocol_version};
    if (OrError<> sent = socket_.send_message(encode(greeting)); !sent) return std::unexpected(sent.error());
    const OrError<HandoverVersion> selection = receive_message<HandoverVersion>();
    if (!selection) return std::unexpected(selection.error());
    version_ = selection->version;
    if (version_ < greeting.min_version || version_ > greeting.max_version)
      return make_failure("the other process has selected the unsupported version {}", version_);
    if (OrError<> sent =
            socket_.send_message(encode(predecessor_.description, version_), predecessor_.descriptors);
        !sent)
      return std::unexpected(sent.error());
    return receive_message<HandoverRequest>();
  }

  /// Waits for attempt_interval. The successor sends nothing meanwhile.
  [[nodiscard]] bool is_successor_waiting() const {
    const TimePoint end_time = BootClock::now() + attempt_interval;
    std::ignore = socket_.receive_message(end_time, stop_token_);
    return BootClock::now() >= end_time;
  }

  [[nodiscard]] std::string report_failure(std::string reason) const {
    std::ignore = socket_.send_message(encode(HandoverState{reason}, version_));
    return reason;
  }

  [[nodiscard]] std::string offer_state(const HandoverState& state, TimePoint deadline) {
    if (OrError<> sent = socket_.send_message(encode(state, version_)); !sent) return sent.error();
    if (socket_.receive_last_message(deadline, stop_token_)) exit_process();
    return "the other process did not accept the mount's state";
  }

  /// Destructors would unmount, and release the locks and leases that the successor now holds.
  [[noreturn]] void exit_process() {
    predecessor_.on_takeover();
    const pid_t successor_id = socket_.read_peer_credentials().pid;
    SessionHandover{predecessor_.file_system.client}.detach_session();
    SessionHandover{predecessor_.file_system.lock_client}.detach_session();
    notify_service_manager(predecessor_.description.notify_socket, fmt::format("MAINPID={}", successor_id));
    socket_ = ControlSocket{Descriptor{}};
    std::this_thread::sleep_for(exit_delay);
    std::_Exit(EXIT_SUCCESS);
  }

  const Predecessor& predecessor_;
  ControlSocket socket_;
  const std::stop_token stop_token_;
  std::uint32_t version_ = protocol_version;
};

}  // namespace

void Predecessor::serve_successors(const ControlListener& listener, const std::stop_token& stop_token) const {
  while (std::optional<ControlSocket> socket = listener.accept_connection(stop_token)) {
    const ucred peer = socket->read_peer_credentials();
    if (peer.uid != 0 && peer.uid != ::geteuid()) {
      std::ignore = socket->send_message(encode(HandoverGreeting{fmt::format(
          "only root and its owner, uid {}, may replace it, and this is uid {}", ::geteuid(), peer.uid)}));
      continue;
    }
    const std::string reason = Handover{*this, std::move(*socket), stop_token}.run_exchange();
    print_diagnostic(
        "fieldlock",
        fmt::format("the mount continues, because process {} did not take it over: {}", peer.pid, reason));
  }
}

}  // namespace fieldlock::mount
