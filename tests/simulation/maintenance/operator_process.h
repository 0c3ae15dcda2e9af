#pragma once

#include "cli/maintenance/maintenance_session.h"
#include "simulation/network.h"
#include "simulation/process.h"

namespace fieldlock::simulation {

/// Hosts one maintenance command at a time.
class OperatorProcess final : public Process, public ClientEndpoint, private ClientTransport {
 public:
  using Job = std::function<Task<>(MaintenanceSession& session)>;

  OperatorProcess(World& world, Network& network, std::uint64_t seed, std::uint32_t server_count)
      : Process(world, seed), network_(network), host_(network.add_client()), server_count_(server_count) {}

  /// The process runs until `job` ends.
  void start(Job job, MaintenanceOptions options = {}) {
    job_ = std::move(job);
    caller_.emplace(start_loop(), static_cast<ClientTransport&>(*this), get_random().draw_seed());
    session_.emplace(*caller_, server_count_, std::move(options));
    deliver([this] { tasks_.spawn(job_(*session_)); });
  }

  [[nodiscard]] Network::Host get_host() const { return host_; }

  /// The servers are not told, as after a power loss.
  void crash() {
    tasks_.cancel_all();
    session_.reset();
    caller_.reset();
    connections_.clear();
    if (is_running()) stop_loop();
  }

  void receive(ServerId server, ConnectionId connection, std::optional<std::string> frame) override {
    deliver([=, this] {
      if (!connections_.contains(server) || connections_.at(server) != connection) return;
      if (frame) return caller_->receive(server, *frame);
      close(server);
      caller_->handle_disconnect(server, "connection closed");
    });
  }

 private:
  void flush() override {
    get_scheduler().run_ready();
    if (tasks_.get_task_count() == 0) crash();
  }
  void connect(ServerId server) override { connections_[server] = network_.connect(host_, *this, server); }
  void send(ServerId server, std::string_view frame) override {
    network_.send_to_server(connections_.at(server), std::string{frame});
  }
  void close(ServerId server) override { network_.send_to_server(connections_.extract(server).mapped(), {}); }

  Network& network_;
  Network::Host host_;
  std::uint32_t server_count_;
  std::map<ServerId, ConnectionId> connections_;
  Job job_;
  std::optional<client::DirectCaller> caller_;
  std::optional<MaintenanceSession> session_;
  TaskScope tasks_;
};

}  // namespace fieldlock::simulation
