#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "server/locking/lock_table.h"
#include "server/mesh/server_context.h"

namespace fieldlock {

/// Shared locks on names, for callers that looked a name up and then found its inode removed. While the name
/// is reserved, the inode that it is bound to exists, so their next attempt succeeds. A reservation only
/// delays writers: no result depends on it, and it may end at any time.
class NameReservations {
 public:
  NameReservations(ServerContext context, LockTable& locks, Duration duration)
      : context_(context), locks_(locks), duration_(duration) {}

  /// Ends when `name` is reserved or `id` is released. It may be repeated.
  Task<> reserve_name(Peer sender, std::uint64_t id, LockKey name);
  void release_name(Peer sender, std::uint64_t id) { reservations_.erase({sender, id}); }

 private:
  struct Reservation {
    explicit Reservation(LockTable& table) : owner(table) {}
    LockOwner owner;
    Timer timeout;
  };

  ServerContext context_;
  LockTable& locks_;
  Duration duration_;
  std::map<std::pair<Peer, std::uint64_t>, Reservation> reservations_;
};

}  // namespace fieldlock
