#pragma once

#include <functional>
#include <map>
#include <string>
#include <thread>
#include <vector>

#include "common/net/address.h"

namespace fieldlock {

class EventLoop;

/// Looks host names up outside the event loop. Each address in progress has its own thread, so that a slow
/// name delays no other, and concurrent requests for one address share the lookup.
class Resolver {
 public:
  using Callback = std::move_only_function<void(const OrError<SocketAddress>&)>;

  explicit Resolver(EventLoop& loop) : loop_(loop) {}

  /// Calls `callback` later, on the loop.
  void resolve(const Address& address, Callback callback);

 private:
  struct Lookup {
    std::vector<Callback> callbacks;
    std::jthread thread;
  };

  EventLoop& loop_;
  std::map<std::string, Lookup> lookups_;
};

}  // namespace fieldlock
