#pragma once

#include <map>
#include <vector>

#include "common/base/future.h"
#include "common/protocol/inspection_messages.h"
#include "server/mesh/server_context.h"

namespace fieldlock {

/// Matches the answers of servers to the broadcasts in progress.
class BroadcastTable {
 public:
  explicit BroadcastTable(ServerContext context) : context_(context) {}
  void receive(ServerId server, PeerAnswer answer);

 private:
  friend class PeerBroadcast;
  struct Round;

  ServerContext context_;
  std::map<std::uint64_t, Round*> rounds_;
  std::uint64_t round_count_ = 0;
};

/// A sequence of queries to all members, this server included. A server that misses one gets no later one, so
/// that it costs one timeout.
class PeerBroadcast {
 public:
  PeerBroadcast(BroadcastTable& table, Duration timeout);

  /// Returns the answers in order of server.
  Task<std::vector<PeerAnswer>> ask_servers(PeerQuery query);
  [[nodiscard]] const std::vector<std::uint32_t>& get_silent_servers() const { return silent_servers_; }

 private:
  BroadcastTable& table_;
  Duration timeout_;
  std::vector<ServerId> servers_;
  std::vector<std::uint32_t> silent_servers_;
};

}  // namespace fieldlock
