#include "client/direct_caller.h"

#include <fmt/format.h>

#include "client/errors.h"
#include "common/protocol/cluster_map.h"

namespace fieldlock::client {

Task<Result<ResultBody>> DirectCaller::call(ServerId server, CallBody body, Duration timeout) {
  const std::uint64_t call_id = ++last_call_id_;
  const auto timeout_ms = static_cast<std::uint32_t>(timeout / 1ms);
  std::string frame;
  const Call call{.call_id = call_id, .timeout_ms = timeout_ms, .body = std::move(body)};
  const std::uint32_t version = get_initial_version(call);
  const auto [connection, is_new] = send_versions_.try_emplace(server, version);
  if (is_new) {
    transport_.connect(server);
    append_hello(frame, {{}, ClientId{draw_id()}, transport_.get_process(), transport_.get_required_epoch()},
                 version);
  } else if (version > connection->second) {
    connection->second = version;
    append_message(frame, SelectVersion{version});
  }
  append_message(frame, call, connection->second);
  transport_.send(server, frame);
  const Future<Result<ResultBody>> result{scheduler_};
  calls_.emplace(call_id, PendingCall{server, result});
  const Timer timer{
      scheduler_, timeout, [this, call_id, timeout_ms] {
        complete_call(call_id, make_error(Status::unknown, fmt::format("no answer in {} ms", timeout_ms)));
      }};
  co_return co_await result;
}

void DirectCaller::complete_call(std::uint64_t call_id, Result<ResultBody> result) {
  if (const auto call = calls_.extract(call_id)) call.mapped().result.set(std::move(result));
}

void DirectCaller::receive(ServerId server, std::string_view frame) {
  for (Decoder decoder{frame}; !decoder.is_at_end();) {
    ServerMessage message;
    if (!reader_.read_message(server, decoder, message))
      message = Rejection{"the server's frame is malformed"};
    if (auto* result = std::get_if<CallResult>(&message)) {
      complete_call(result->call_id, std::move(result->body));
    } else if (const auto* rejection = std::get_if<Rejection>(&message)) {
      transport_.close(server);
      return handle_disconnect(server, rejection->reason, true);
    }
  }
}

void DirectCaller::handle_disconnect(ServerId server, std::string_view reason, bool is_rejection) {
  send_versions_.erase(server);
  const Status status = is_rejection ? Status::access_denied : Status::unknown;
  for (auto next = calls_.begin(); next != calls_.end();) {
    const auto& [call_id, call] = *next++;
    if (call.server == server) complete_call(call_id, make_error(status, std::string{reason}));
  }
}

}  // namespace fieldlock::client
