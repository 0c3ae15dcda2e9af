#pragma once

#include <map>
#include <memory>
#include <optional>

#include "client/direct_caller.h"
#include "client/runtime/cluster_runtime.h"

namespace fieldlock::client {

/// A DirectCaller with TLS connections, on an event loop that runs on the calling thread.
class DirectConnections final : private ClientTransport {
 public:
  explicit DirectConnections(const Cluster& cluster);

  [[nodiscard]] DirectCaller& get_caller() { return caller_; }

  /// Runs the loop until `task` has ended.
  template <class Value>
  Value run_task(Task<Value> task) {
    std::optional<Value> result;
    TaskScope scope;
    loop_.post([&] { scope.spawn(store_result(std::move(task), result)); });
    loop_.run();
    return std::move(*result);
  }

 private:
  template <class Value>
  Task<> store_result(Task<Value> task, std::optional<Value>& result) {
    result.emplace(co_await task);
    loop_.stop();
  }

  void connect(ServerId server) override;
  void send(ServerId server, std::string_view frame) override { connections_.at(server).send(frame); }
  void close(ServerId server) override { connections_.erase(server); }
  [[nodiscard]] NamespaceEpoch get_required_epoch() const override { return runtime_->get_required_epoch(); }
  std::uint32_t learn_addresses(const std::vector<std::string>& addresses) override {
    return runtime_->learn_addresses(addresses);
  }

  std::shared_ptr<Cluster::Runtime> runtime_;
  EventLoop loop_;
  DirectCaller caller_;
  std::map<ServerId, Connection> connections_;
};

}  // namespace fieldlock::client
