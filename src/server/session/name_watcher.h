#pragma once

#include <map>
#include <vector>

#include "server/mesh/routing/router.h"

namespace fieldlock {

/// Waits for changes of names. All waiters for one name share one request to its authority.
class NameWatcher {
 public:
  NameWatcher(ServerContext context, Router& router) : context_(context), router_(router) {}

  /// Ends when one of `names` may have changed, or at `deadline`.
  Task<> wait_for_change(std::vector<ShardWatch> names, TimePoint deadline);

 private:
  struct Watch {
    std::uint64_t request_id = 0;
    std::map<std::uint64_t, Future<>> waiters;  ///< By waiter id.
  };

  void add_waiter(const ShardWatch& name, std::uint64_t waiter_id, const Future<>& change);
  void remove_waiter(const ShardWatch& name, std::uint64_t waiter_id);

  ServerContext context_;
  Router& router_;
  std::map<ShardWatch, Watch> watches_;
  std::uint64_t last_waiter_id_ = 0;
};

}  // namespace fieldlock
