#include "simulation/network.h"

namespace fieldlock::simulation {
namespace {

constexpr Duration retransmission_interval = 40ms;
constexpr Duration retransmission_timeout = 200ms;

}  // namespace

ServerEndpoint& Network::select_process(ServerId from, ServerId to) {
  ServerEndpoint& first = *servers_.at(std::to_underlying(to));
  if (second_process_.endpoint == nullptr || second_process_.server != to) return first;
  bool& is_linked = second_process_.is_linked[from];
  if (random_.draw_percent(second_process_.relink_percent)) is_linked = !is_linked;
  return is_linked ? *second_process_.endpoint : first;
}

void Network::set_second_process(ServerId server, ServerEndpoint* process) {
  second_process_ = {server, process, random_.pick({0U, 1U, 10U, 50U})};
  for (std::size_t index = 0; index < servers_.size(); ++index)
    second_process_.is_linked[static_cast<ServerId>(index)] = random_.draw_percent(75);
}

void Network::link_second_process() {
  second_process_.relink_percent = 0;
  for (auto& [server, is_linked] : second_process_.is_linked) is_linked = true;
}

void Network::partition_between_processes() {
  second_process_.is_partitioned = true;
  bool is_next_linked = random_.draw_percent(50);
  for (auto& [server, is_linked] : second_process_.is_linked) {
    if (server != second_process_.server) is_linked = std::exchange(is_next_linked, !is_next_linked);
  }
}

bool Network::is_partitioned(ServerId from, ServerId to, bool is_from_second_process) const {
  if (!second_process_.is_partitioned || to == second_process_.server) return false;
  const std::map<ServerId, bool>& is_linked = second_process_.is_linked;
  return is_linked.at(to) != (from == second_process_.server ? is_from_second_process : is_linked.at(from));
}

Duration Network::draw_slow_link_delay(ServerId from, ServerId to) {
  const auto link = slow_links_.find(std::minmax<Host>({std::to_underlying(from), std::to_underlying(to)}));
  if (link == slow_links_.end()) return {};
  return link->second.extra_latency +
         (random_.draw_percent(link->second.packet_loss_percent) ? retransmission_timeout : 0s);
}

void Network::send_between_servers(ServerId from, ServerId to, std::string_view frame,
                                   bool is_from_second_process) {
  world_.add_to_digest(frame);
  if (is_partitioned(from, to, is_from_second_process)) return;
  if (blocked_links_.contains({std::to_underlying(from), std::to_underlying(to)})) return;
  if (random_.draw_percent(conditions_.loss_percent)) return world_.get_counters().record("fault.frame_lost");
  ServerEndpoint& destination = select_process(from, to);
  const auto deliver_after = [&](Duration delay) {
    world_.schedule(delay, [&destination, from, copy = std::string{frame}]() mutable {
      destination.receive_from_server(from, std::move(copy));
    });
  };
  const auto draw_reorder_delay = [&] { return random_.draw_duration(0s, conditions_.max_reorder_delay); };
  Duration& last_arrival = last_arrivals_[{from, to}];
  last_arrival = std::max(last_arrival, world_.get_time() + draw_latency() + conditions_.extra_latency +
                                            draw_slow_link_delay(from, to));
  Duration delay = last_arrival - world_.get_time();
  if (random_.draw_percent(conditions_.duplicate_percent)) {
    world_.get_counters().record("fault.frame_duplicated");
    deliver_after(delay + draw_reorder_delay());
  }
  if (random_.draw_percent(conditions_.reorder_percent)) {
    world_.get_counters().record("fault.frame_delayed");
    delay += draw_reorder_delay();
  }
  deliver_after(delay);
}

ConnectionId Network::connect(Host host, ClientEndpoint& client, ServerId server) {
  connections_.push_back({host, &client, server});
  return ConnectionId{connections_.size()};
}

void Network::send_to_server(ConnectionId connection, std::optional<std::string> frame) {
  enqueue(connection, true, std::move(frame));
}

void Network::send_to_client(ConnectionId connection, std::optional<std::string> frame) {
  enqueue(connection, false, std::move(frame));
}

void Network::enqueue(ConnectionId id, bool is_to_server, std::optional<std::string> frame) {
  Connection& connection = connections_.at(std::to_underlying(id) - 1);
  Stream& stream = is_to_server ? connection.to_server : connection.to_client;
  if (stream.is_closed) return;
  if (frame) world_.add_to_digest(*frame);
  stream.is_closed = !frame;
  const Duration latency = draw_latency();
  stream.frames.emplace_back(world_.get_time() + latency, std::move(frame));
  if (std::exchange(stream.is_scheduled, true)) return;
  world_.schedule(latency, [this, id, is_to_server] { drain(id, is_to_server); });
}

void Network::drain(ConnectionId id, bool is_to_server) {
  Connection& connection = connections_.at(std::to_underlying(id) - 1);
  Stream& stream = is_to_server ? connection.to_server : connection.to_client;
  std::pair<Host, Host> link{connection.client_host, std::to_underlying(connection.server)};
  if (!is_to_server) std::swap(link.first, link.second);
  const bool is_blocked = blocked_links_.contains(link);
  while (!is_blocked && !stream.frames.empty() && stream.frames.front().first <= world_.get_time()) {
    std::optional<std::string> frame = std::move(stream.frames.front().second);
    stream.frames.pop_front();
    if (is_to_server) {
      deliver_to_server(id, connection, std::move(frame));
    } else {
      connection.client->receive(connection.server, id, std::move(frame));
    }
  }
  stream.is_scheduled = !stream.frames.empty();
  if (!stream.is_scheduled) return;
  world_.schedule(is_blocked ? retransmission_interval : stream.frames.front().first - world_.get_time(),
                  [this, id, is_to_server] { drain(id, is_to_server); });
}

void Network::deliver_to_server(ConnectionId id, Connection& connection, std::optional<std::string> frame) {
  ServerEndpoint& server = *servers_.at(std::to_underlying(connection.server));
  if (!connection.is_accepted && !server.is_listening()) connection.is_dropped = true;
  if (connection.is_dropped) {
    if (!connection.is_accepted || server.is_listening()) send_to_client(id, std::nullopt);
    return;
  }
  // A host delivers nothing more once the server has closed the connection.
  if (frame ? connection.to_client.is_closed : !connection.is_accepted) return;
  connection.is_accepted = true;
  server.receive_from_client(id, std::move(frame));
}

void Network::drop_server_connections(ServerId server, bool is_silent) {
  for (std::size_t index = 0; index < connections_.size(); ++index) {
    Connection& connection = connections_[index];
    if (connection.server != server || !connection.is_accepted || connection.is_dropped) continue;
    connection.is_dropped = true;
    if (!is_silent) send_to_client(ConnectionId{index + 1}, std::nullopt);
  }
}

void Network::reset_client_connections(Host host) {
  for (std::size_t index = 0; index < connections_.size(); ++index) {
    Connection& connection = connections_[index];
    if (connection.client_host != host) continue;
    for (const bool is_to_server : {true, false}) {
      Stream& stream = is_to_server ? connection.to_server : connection.to_client;
      std::erase_if(stream.frames, [](const auto& frame) { return frame.second.has_value(); });
      enqueue(ConnectionId{index + 1}, is_to_server, std::nullopt);
    }
  }
}

void Network::unblock(Host from, Host to) {
  const auto position = blocked_links_.find({from, to});
  if (position != blocked_links_.end()) blocked_links_.erase(position);
}

void Network::heal() {
  blocked_links_.clear();
  slow_links_.clear();
  conditions_ = {};
}

}  // namespace fieldlock::simulation
