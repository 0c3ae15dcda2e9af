#include "client/runtime/server_survey.h"

#include <algorithm>

#include "client/message_codec.h"
#include "client/runtime/blocking_call.h"
#include "common/net/random_seed.h"
#include "common/protocol/cluster_map.h"

namespace fieldlock::client {
namespace {

constexpr std::chrono::milliseconds max_timeout = 1h;

/// One survey, which runs on an I/O thread and leaves nothing there when it calls back.
class Survey {
 public:
  void start(Cluster::Runtime& runtime, EventLoop& loop, const std::vector<ServerId>& servers,
             std::string_view frame, Duration timeout, Callback<std::vector<ServerAnswer>> callback) {
    callback_ = std::move(callback);
    answers_.resize(servers.size());
    for (std::size_t index = 0; index < servers.size(); ++index) {
      ConnectionCallbacks callbacks{
          .on_frame = [this, index](std::string_view reply) { receive(index, reply); },
          .on_close =
              [this, index](const CloseReason& reason) {
                if (reason.cause == CloseCause::authentication) answers_[index].rejection = reason.message;
                close(index);
              },
      };
      connections_.push_back(runtime.connect(loop, servers[index], std::move(callbacks)));
      connections_.back().send(frame);
    }
    timer_ = Timer{loop.get_scheduler(), timeout, [this] { finish(); }};
  }

 private:
  void receive(std::size_t index, std::string_view frame) {
    Decoder decoder{frame};
    ServerMessage message;
    while (!decoder.is_at_end() && decoder.read(message)) {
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
    connections_[index] = {};
    if (std::ranges::all_of(connections_, &Connection::is_empty)) finish();
  }

  void finish() {
    timer_.cancel();
    connections_.clear();
    // The waiting thread destroys this object as soon as the callback has its argument.
    std::exchange(callback_, nullptr)(std::move(answers_));
  }

  std::vector<Connection> connections_;
  std::vector<ServerAnswer> answers_;
  Callback<std::vector<ServerAnswer>> callback_;
  Timer timer_;
};

}  // namespace

Result<std::vector<ServerAnswer>> survey_servers(Cluster::Runtime& runtime,
                                                 const std::vector<ServerId>& servers, const CallBody& body,
                                                 std::chrono::milliseconds timeout) {
  timeout = std::clamp(timeout, 1ms, max_timeout);
  std::string frame;
  append_message(frame, Hello{protocol_version, ClientId{read_random_seed() | 1U}, runtime.get_process()});
  append_message(frame,
                 Call{.call_id = 1, .timeout_ms = static_cast<std::uint32_t>(timeout.count()), .body = body});
  EventLoop& loop = runtime.select_thread().get_loop();
  Survey survey;
  return wait_for_result<std::vector<ServerAnswer>>([&](Callback<std::vector<ServerAnswer>> callback) {
    loop.post([&, callback = std::move(callback)]() mutable {
      survey.start(runtime, loop, servers, frame, timeout, std::move(callback));
    });
  });
}

}  // namespace fieldlock::client
