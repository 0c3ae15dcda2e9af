#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <list>
#include <map>
#include <mutex>
#include <random>
#include <set>
#include <thread>
#include <utility>

#include "common/net/address.h"
#include "common/net/descriptor.h"

namespace fieldlock {

/// Forwards loopback TCP connections, and partitions them without privileges. A blocked direction delivers
/// neither bytes nor a close until it is unblocked, which is how TCP behaves while packets are dropped.
/// Thread-safe.
class Relay {
 public:
  /// One direction between two hosts. The caller assigns the host numbers.
  struct Direction {
    std::uint32_t sender = 0;
    std::uint32_t receiver = 0;
    auto operator<=>(const Direction&) const = default;
  };

  Relay();
  Relay(const Relay&) = delete;
  Relay& operator=(const Relay&) = delete;
  ~Relay();

  /// Returns the address through which direction.sender reaches `target` on direction.receiver.
  [[nodiscard]] Address add_route(Direction direction, const Address& target);

  /// Calls nest: a direction is open again after as many calls of unblock_direction.
  void block_direction(Direction direction);
  void unblock_direction(Direction direction);
  /// Holds `percent` of the reads in `direction` for `delay`, and the later bytes behind them.
  void delay_direction(Direction direction, std::chrono::milliseconds delay, std::uint32_t percent);

 private:
  struct Route {
    Direction direction;
    SocketAddress target;
    Descriptor listening_socket;
  };

  struct Pipe {
    Descriptor accepted_socket;
    Descriptor target_socket;
    std::atomic<int> finished_thread_count = 0;
    std::jthread forward_thread;
    std::jthread reverse_thread;
  };

  void accept_connections();
  void open_pipe(const Route& route);
  void copy_bytes(Pipe& pipe, Direction direction, int source, int destination);
  void wait_until_open(Direction direction);

  std::mutex mutex_;
  std::condition_variable unblocked_;
  std::multiset<Direction> blocked_directions_;
  std::map<Direction, std::pair<std::chrono::milliseconds, std::uint32_t>>
      delays_;  ///< With their percentages.
  std::minstd_rand random_;
  std::list<Route> routes_;
  std::atomic<bool> is_stopping_ = false;
  std::list<Pipe> pipes_;  ///< Used only by accept_thread_.
  std::jthread accept_thread_;
};

}  // namespace fieldlock
