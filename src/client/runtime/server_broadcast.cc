#include "client/runtime/server_broadcast.h"

#include <algorithm>

#include "client/message_codec.h"
#include "client/runtime/blocking_call.h"
#include "common/net/random_seed.h"
#include "common/protocol/cluster_map.h"

namespace fieldlock::client {
namespace {

constexpr std::chrono::milliseconds max_timeout = 1h;
/// A server at its connection limit closes its oldest handshakes while many clients connect.
constexpr std::uint32_t max_connect_attempt_count = 8;

/// One broadcast, which runs on an I/O thread and leaves nothing there when it calls back.
class Broadcast {
 public:
  Broadcast(Cluster::Runtime& runtime, EventLoop& loop, const std::vector<ServerId>& servers,
            std::string_view frame)
      : runtime_(runtime),
        loop_(loop),
        servers_(servers),
        frame_(frame),
        connections_(servers.size()),
        answers_(servers.size()) {}

  void start(Duration timeout, Callback<std::vector<ServerAnswer>> callback) {
    callback_ = std::move(callback);
    for (std::size_t index = 0; index < servers_.size(); ++index) connect(index, 1);
    timer_ = Timer{loop_.get_scheduler(), timeout, [this] { finish(); }};
  }

 private:
  void connect(std::size_t index, std::uint32_t attempt_count) {
    const auto handle_close = [this, index, attempt_count](const CloseReason& reason) {
      ServerAnswer& answer = answers_[index];
      const bool was_connected = std::exchange(answer.is_stalled, false);
      if (was_connected && reason.cause == CloseCause::network && attempt_count < max_connect_attempt_count)
        return connect(index, attempt_count + 1);
      if (reason.cause == CloseCause::authentication) answer.rejection = reason.message;
      close(index);
    };
    connections_[index] =
        runtime_.connect(loop_, servers_[index],
                         {.on_frame = [this, index](std::string_view reply) { receive(index, reply); },
                          .on_close = handle_close,
                          .on_tcp_connect = [this, index] { answers_[index].is_stalled = true; }});
    connections_[index].send(frame_);
  }

  void receive(std::size_t index, std::string_view frame) {
    Decoder decoder{frame};
    ServerMessage message;
    while (!decoder.is_at_end() && reader_.read_message(servers_[index], decoder, message)) {
      if (std::holds_alternative<ConnectionLimitNotice>(message))
        answers_[index].is_at_connection_limit = true;
      if (const auto* rejection = std::get_if<Rejection>(&message)) {
        answers_[index].rejection = rejection->reason;
        return close(index);
      }
      if (auto* result = std::get_if<CallResult>(&message)) {
        if (auto* status = std::get_if<StatusResult>(&result->body))
          answers_[index].status = std::move(*status);
        if (auto* inspection = std::get_if<InspectResult>(&result->body))
          answers_[index].inspection = std::move(*inspection);
        connections_[index].send(encode(ClientMessage{Goodbye{}}));
        return close(index);
      }
    }
  }

  void close(std::size_t index) {
    answers_[index].is_stalled = false;
    connections_[index] = {};
    if (std::ranges::all_of(connections_, &Connection::is_empty)) finish();
  }

  void finish() {
    timer_.cancel();
    connections_.clear();
    // The waiting thread destroys this object as soon as the callback has its argument.
    std::exchange(callback_, nullptr)(std::move(answers_));
  }

  Cluster::Runtime& runtime_;
  EventLoop& loop_;
  const std::vector<ServerId>& servers_;
  std::string_view frame_;
  std::vector<Connection> connections_;
  std::vector<ServerAnswer> answers_;
  Callback<std::vector<ServerAnswer>> callback_;
  ServerMessageReader reader_;
  Timer timer_;
};

}  // namespace

Result<std::vector<ServerAnswer>> broadcast_call(Cluster::Runtime& runtime,
                                                 const std::vector<ServerId>& servers, const CallBody& body,
                                                 std::chrono::milliseconds timeout) {
  if (runtime.is_inherited()) return Cluster::Runtime::make_inherited_error();
  timeout = std::clamp(timeout, 1ms, max_timeout);
  std::string frame;
  // Without a host, these calls also work on one that is evicted.
  ClientProcess process = runtime.get_process();
  process.host.clear();
  const Call call{.call_id = 1, .timeout_ms = static_cast<std::uint32_t>(timeout.count()), .body = body};
  const std::uint32_t version = get_initial_version(call);
  append_hello(frame, {.client = ClientId{read_random_seed() | 1U}, .process = process}, version);
  append_message(frame, call, version);
  EventLoop& loop = runtime.select_thread().get_loop();
  Broadcast broadcast{runtime, loop, servers, frame};
  return wait_for_result<std::vector<ServerAnswer>>([&](Callback<std::vector<ServerAnswer>> callback) {
    loop.post(
        [&, callback = std::move(callback)]() mutable { broadcast.start(timeout, std::move(callback)); });
  });
}

}  // namespace fieldlock::client
