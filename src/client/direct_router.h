#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <string>
#include <string_view>
#include <vector>

#include "client/channel.h"

namespace fieldlock::client {

/// Sends mutations to the servers that lead their shards, over further connections that carry no lease.
/// A route is a hint: a server forwards what it does not lead. Routes are never refreshed, and the calls on a
/// lost connection time out, so it suits a healthy cluster only. See journal/direct-routing.md.
class DirectRouter {
 public:
  DirectRouter(SessionContext& context, Channel& channel, ChannelObserver& observer)
      : context_(context), channel_(channel), observer_(observer) {}

  /// Returns false if `call` must go through the session server.
  [[nodiscard]] bool send(const Call& call);
  /// Returns false unless `result` answers a request for a route.
  [[nodiscard]] bool learn_route(CallResult& result);
  /// These return false unless `server` has a direct connection.
  [[nodiscard]] bool receive(ServerId server, std::string_view frame);
  [[nodiscard]] bool handle_disconnect(ServerId server) { return frames_.erase(server) != 0; }
  void flush();
  void close();

 private:
  /// Returns null while the answer for `key` is outstanding.
  const LocateResult* find_route(std::uint64_t key, InodeId inode);

  SessionContext& context_;
  Channel& channel_;
  ChannelObserver& observer_;
  /// By the directory of a name, or by the shard of an inode.
  absl::flat_hash_map<std::uint64_t, std::optional<LocateResult>> routes_;
  std::vector<std::uint64_t> requested_keys_;
  absl::btree_map<ServerId, std::string> frames_;  ///< The unsent messages of each connection.
};

}  // namespace fieldlock::client
