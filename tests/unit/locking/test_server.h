#pragma once

#include "server/mesh/server_context.h"
#include "unit/state/manual_scheduler.h"

namespace fieldlock {

/// The context of server 0. Frames to other servers are dropped.
struct TestServer : Transport {
  explicit TestServer(const ClusterMap& test_cluster_map) : cluster_map(test_cluster_map) {}

  void send_to_server(ServerId /*server*/, std::string_view /*frame*/) override {}
  void send_to_client(ConnectionId /*connection*/, std::string_view /*frame*/) override {}
  void close_client(ConnectionId /*connection*/) override {}

  /// Returns the messages that the server has sent to itself since the last call; all must be `Message`s.
  template <class Message>
  std::vector<Message> take_messages() {
    std::vector<Message> messages;
    mesh.deliver_local([&](Peer /*sender*/, Channel /*channel*/, Decoder& decoder) {
      return decoder.read(messages.emplace_back());
    });
    return messages;
  }

  ClusterMap cluster_map;
  ManualScheduler scheduler;
  Mesh mesh{scheduler, *this, {ServerId{0}, Incarnation{1}}, cluster_map.server_count};
  Counters counters;
  std::mt19937_64 random{1};
  ServerContext context{cluster_map, scheduler, mesh, counters, random};
};

}  // namespace fieldlock
