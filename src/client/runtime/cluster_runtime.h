#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "client/runtime/io_thread.h"
#include "fieldlock/client.h"
#include "net/connection.h"

namespace fieldlock {

/// What the copies of a Cluster and their sessions share. Thread-safe.
class Cluster::Runtime {
 public:
  Runtime(std::vector<Address> addresses, TlsContext tls, std::uint32_t io_thread_count);
  Runtime(const Runtime&) = delete;
  Runtime& operator=(const Runtime&) = delete;
  ~Runtime();

  [[nodiscard]] const std::vector<Address>& get_addresses() const { return addresses_; }
  /// Returns the I/O threads in turn.
  [[nodiscard]] client::IoThread& select_thread();
  /// Returns the servers in turn, from a random first one.
  [[nodiscard]] ServerId select_server();

  /// Runs on the thread of `loop`.
  [[nodiscard]] Connection connect(EventLoop& loop, ServerId server, ConnectionCallbacks callbacks) const;

 private:
  std::vector<Address> addresses_;
  TlsContext tls_;
  std::atomic<std::uint32_t> next_thread_ = 0;
  std::atomic<std::uint32_t> next_server_;
  std::vector<std::unique_ptr<client::IoThread>> threads_;
};

}  // namespace fieldlock
