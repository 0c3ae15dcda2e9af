#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "client/handle_signatures.h"
#include "client/runtime/client_process.h"
#include "client/runtime/io_thread.h"
#include "common/net/connection.h"
#include "common/net/process_lifetime.h"
#include "fieldlock/client.h"

namespace fieldlock {

/// What the copies of a Cluster and their sessions share. Thread-safe.
class Cluster::Runtime {
 public:
  Runtime(std::vector<Address> addresses, TlsContext tls, std::uint32_t io_thread_count);
  Runtime(const Runtime&) = delete;
  Runtime& operator=(const Runtime&) = delete;
  ~Runtime();

  [[nodiscard]] static std::shared_ptr<Runtime> get_shared(const Cluster& cluster) {
    return cluster.runtime_;
  }

  /// Returns whether this process is the child of a fork, in which the I/O threads do not exist.
  [[nodiscard]] bool is_inherited() const { return fork_generation_ != get_fork_generation(); }
  [[nodiscard]] static std::unexpected<Error> make_inherited_error();

  /// It grows when the cluster does.
  [[nodiscard]] std::uint32_t get_server_count() const;
  [[nodiscard]] Address get_address(ServerId server) const;
  /// Adds those of `addresses`, which are indexed by ServerId, that are new. Returns the server count.
  std::uint32_t learn_addresses(const std::vector<std::string>& addresses);
  [[nodiscard]] const Principal& get_principal() const { return principal_; }
  [[nodiscard]] const std::shared_ptr<client::HandleSignatures>& get_handle_signatures() const {
    return handle_signatures_;
  }
  /// Returns the I/O threads in turn.
  [[nodiscard]] client::IoThread& select_thread();
  /// Returns the servers in turn, from a random first one.
  [[nodiscard]] ServerId select_server();
  [[nodiscard]] const ClientProcess& get_process() const { return process_; }
  /// Applies to all later connections. See Hello::required_epoch.
  void require_epoch(NamespaceEpoch epoch) { required_epoch_ = epoch; }
  [[nodiscard]] NamespaceEpoch get_required_epoch() const { return required_epoch_; }

  /// Runs on the thread of `loop`.
  [[nodiscard]] Connection connect(EventLoop& loop, ServerId server, ConnectionCallbacks callbacks) const;

 private:
  const std::uint32_t fork_generation_ = get_fork_generation();
  mutable std::mutex addresses_mutex_;
  std::vector<Address> addresses_;
  TlsContext tls_;
  ClientProcess process_ = client::read_client_process();
  Principal principal_ = tls_.get_principal();
  std::shared_ptr<client::HandleSignatures> handle_signatures_ = std::make_shared<client::HandleSignatures>();
  std::atomic<NamespaceEpoch> required_epoch_;
  std::atomic<std::uint32_t> next_thread_ = 0;
  std::atomic<std::uint32_t> next_server_;
  std::vector<std::unique_ptr<client::IoThread>> threads_;
};

}  // namespace fieldlock
