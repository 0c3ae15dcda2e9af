#pragma once

#include "common/protocol/client_messages.h"
#include "simulation/network.h"

namespace fieldlock::simulation {

/// A client that does not run the library. It repeats the calls of others, mostly with one byte changed, and
/// ignores all answers.
class AlteringClient final : private ClientEndpoint {
 public:
  AlteringClient(World& world, Network& network, std::uint64_t seed, std::size_t server_count);

  /// Does nothing unless it is started.
  void repeat_call(const Call& call);
  void start() { is_started_ = true; }
  void stop();

 private:
  void receive(ServerId server, ConnectionId connection, std::optional<std::string> frame) override;
  /// Returns nothing if the changed bytes are no call.
  std::optional<CallBody> alter_body(const CallBody& body);
  void send_call(Call call);

  World& world_;
  Network& network_;
  Random random_;
  Network::Host host_;
  std::size_t server_count_;
  std::uint32_t repetition_percent_;
  std::optional<ConnectionId> connection_;
  std::uint64_t last_call_id_ = 0;
  bool is_started_ = false;
};

}  // namespace fieldlock::simulation
