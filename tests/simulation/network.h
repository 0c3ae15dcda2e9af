#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "common/base/ids.h"
#include "simulation/world.h"

namespace fieldlock::simulation {

class ServerEndpoint {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  virtual ~ServerEndpoint() = default;
  [[nodiscard]] virtual bool is_listening() const = 0;
  virtual void receive_from_server(ServerId server, std::string frame) = 0;
  /// Without `frame`, the connection has closed.
  virtual void receive_from_client(ConnectionId connection, std::optional<std::string> frame) = 0;
};

class ClientEndpoint {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  virtual ~ClientEndpoint() = default;
  /// Without `frame`, the connection has closed.
  virtual void receive(ServerId server, ConnectionId connection, std::optional<std::string> frame) = 0;
};

/// What happens to the frames between servers.
struct LinkConditions {
  std::uint32_t loss_percent = 0;
  std::uint32_t duplicate_percent = 0;
  std::uint32_t reorder_percent = 0;
  Duration max_reorder_delay = 5ms;
  Duration extra_latency{};
};

/// A fault of one TCP connection between servers, in each direction.
struct SlowLink {
  Duration extra_latency{};
  /// A lost packet delays its frame, and those behind it, by a retransmission timeout.
  std::uint32_t packet_loss_percent = 0;
};

/// Unreliable frames between servers, and ordered connections between clients and servers.
class Network {
 public:
  /// Servers come first, in the order of their ids, then clients.
  using Host = std::size_t;

  Network(World& world, std::uint64_t seed, Duration max_latency)
      : world_(world), random_(seed), max_latency_(max_latency) {}

  void add_server(ServerEndpoint& server) { servers_.push_back(&server); }
  /// Until the next call, `process` gets some of the frames that servers send to `server`. It may be null. No
  /// frame reaches both processes, because a real one travels on one connection.
  void set_second_process(ServerId server, ServerEndpoint* process);
  /// Sends all frames for that server to its second process.
  void link_second_process();
  /// Partitions the servers into two halves, each with one of the two processes.
  void partition_between_processes();
  [[nodiscard]] Host get_client_host(ConnectionId connection) const {
    return connections_.at(std::to_underlying(connection) - 1).client_host;
  }
  Host add_client() { return servers_.size() + client_count_++; }

  void send_between_servers(ServerId from, ServerId to, std::string_view frame, bool is_from_second_process);

  ConnectionId connect(Host host, ClientEndpoint& client, ServerId server);
  /// Without `frame`, these close the connection after the frames already sent.
  void send_to_server(ConnectionId connection, std::optional<std::string> frame);
  void send_to_client(ConnectionId connection, std::optional<std::string> frame);

  /// Ends the connections of a crashed server. With `is_silent`, a client notices only when it next sends.
  void drop_server_connections(ServerId server, bool is_silent);
  /// Drops the frames in flight of the client `host`, and tells both ends.
  void reset_client_connections(Host host);

  /// Frames between servers are lost on a blocked link; those of a connection wait. Blocks nest.
  void block(Host from, Host to) { blocked_links_.insert({from, to}); }
  void unblock(Host from, Host to);
  void set_conditions(const LinkConditions& conditions) { conditions_ = conditions; }
  void set_slow_link(Host first, Host second, const SlowLink& link) {
    slow_links_[std::minmax(first, second)] = link;
  }
  void heal();

 private:
  struct Stream {
    std::deque<std::pair<Duration, std::optional<std::string>>> frames;  ///< With their arrival times.
    bool is_scheduled = false;
    bool is_closed = false;
  };

  struct Connection {
    Host client_host = 0;
    ClientEndpoint* client = nullptr;
    ServerId server{};
    bool is_accepted = false;
    bool is_dropped = false;  ///< The server process that accepted it is gone.
    Stream to_server;
    Stream to_client;
  };

  struct SecondProcess {
    ServerId server{};
    ServerEndpoint* endpoint = nullptr;
    std::uint32_t relink_percent =
        0;  ///< Of the frames, before which the sender changes to the other process.
    std::map<ServerId, bool> is_linked;
    bool is_partitioned = false;  ///< No frame passes between servers with different `is_linked` values.
  };

  ServerEndpoint& select_process(ServerId from, ServerId to);
  [[nodiscard]] bool is_partitioned(ServerId from, ServerId to, bool is_from_second_process) const;
  Duration draw_slow_link_delay(ServerId from, ServerId to);
  Duration draw_latency() { return random_.draw_duration(max_latency_ / 4, max_latency_); }
  void enqueue(ConnectionId id, bool is_to_server, std::optional<std::string> frame);
  void drain(ConnectionId id, bool is_to_server);
  void deliver_to_server(ConnectionId id, Connection& connection, std::optional<std::string> frame);

  World& world_;
  Random random_;
  Duration max_latency_;
  LinkConditions conditions_;
  std::vector<ServerEndpoint*> servers_;
  SecondProcess second_process_;
  std::size_t client_count_ = 0;
  std::multiset<std::pair<Host, Host>> blocked_links_;
  std::map<std::pair<Host, Host>, SlowLink> slow_links_;  ///< The lower host is first.
  std::map<std::pair<ServerId, ServerId>, Duration> last_arrivals_;
  std::deque<Connection> connections_;  ///< Index + 1 is the ConnectionId.
};

}  // namespace fieldlock::simulation
