#pragma once

#include <map>
#include <random>

#include "client/client_transport.h"
#include "client/message_codec.h"
#include "common/base/future.h"
#include "common/protocol/client_messages.h"
#include "fieldlock/client.h"

namespace fieldlock::client {

/// Sends administrative calls to chosen servers, on one lasting connection to each. It holds no lease and
/// never resends. Like SessionCore, it is deterministic and performs no I/O.
class DirectCaller {
 public:
  /// `seed` must differ between callers.
  DirectCaller(Scheduler& scheduler, ClientTransport& transport, std::uint64_t seed)
      : scheduler_(scheduler), transport_(transport), random_(seed) {}

  /// Fails with Status::access_denied if the server rejects this client, and otherwise with Status::unknown.
  Task<Result<ResultBody>> call(ServerId server, CallBody body, Duration timeout);

  void receive(ServerId server, std::string_view frame);
  void handle_disconnect(ServerId server, std::string_view reason, bool is_rejection = false);

  [[nodiscard]] Scheduler& get_scheduler() const { return scheduler_; }
  [[nodiscard]] ClientTransport& get_transport() const { return transport_; }
  [[nodiscard]] std::uint64_t draw_id() { return random_() | 1U; }

 private:
  struct PendingCall {
    ServerId server{};
    Future<Result<ResultBody>> result;
  };

  void complete_call(std::uint64_t call_id, Result<ResultBody> result);

  Scheduler& scheduler_;
  ClientTransport& transport_;
  std::mt19937_64 random_;
  std::map<ServerId, std::uint32_t> send_versions_;  ///< Of the connected servers.
  ServerMessageReader reader_;
  std::map<std::uint64_t, PendingCall> calls_;
  std::uint64_t last_call_id_ = 0;
};

}  // namespace fieldlock::client
