#pragma once

// An open-loop TCP echo, which measures what a network adds to unbatched calls.

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "bench/histogram.h"
#include "common/base/clock.h"
#include "common/net/address.h"

namespace fieldlock::echo {

/// Returns every byte to its sender, from construction to destruction.
class Server {
 public:
  /// Throws if it cannot listen on `address`. Port 0 selects a free port.
  Server(const Address& address, std::uint32_t thread_count);
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  ~Server();

  [[nodiscard]] std::uint16_t get_port() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

struct LoadOptions {
  std::vector<Address> servers;  ///< The connections go to these in turn.
  std::uint32_t connection_count = 1;
  double calls_per_second = 1;
  Duration duration{};
  Duration reply_timeout = std::chrono::seconds{10};  ///< Counts from the end of `duration`.
};

/// Returns the latency of every call, from its scheduled arrival. Throws if a connection fails or a reply is
/// missing.
[[nodiscard]] bench::Histogram run_load(const LoadOptions& options);

/// Returns the lowest p99 among `runs`, which is not empty.
[[nodiscard]] Duration compute_network_tail(std::span<const bench::Histogram> runs);

}  // namespace fieldlock::echo
