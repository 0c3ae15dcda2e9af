#pragma once

#include <functional>
#include <map>
#include <optional>

#include "server/replication/peer_directory.h"
#include "server/shard/authority.h"

namespace fieldlock {

struct LedShardCounts {
  std::uint32_t led_count = 0;
  std::uint32_t preferred_count = 0;  ///< Led shards whose preferred leader is this server.
};

/// The authorities that run on one loop.
class AuthorityHost {
 public:
  using LeaderFinder = std::function<std::optional<KnownLeader>(ShardId shard)>;

  AuthorityHost(const AuthorityEnvironment& environment, LeaderFinder find_leader)
      : environment_(environment), find_leader_(std::move(find_leader)) {}

  void start_authority(ShardId shard, ShardLog& log);
  void stop_authority(ShardId shard);
  /// Sends nothing, because the server is stopping.
  void destroy_authorities() { authorities_.clear(); }
  [[nodiscard]] Authority* find_authority(ShardId shard);

  void receive(Peer sender, ShardRequest& request);
  void receive(Peer sender, const IssuerMessage& message);
  void flush();

  void query_shards(const PeerQuery& query, PeerAnswer& answer);
  [[nodiscard]] LedShardCounts count_led_shards() const;
  [[nodiscard]] bool is_quiescent() const;

 private:
  AuthorityEnvironment environment_;
  LeaderFinder find_leader_;
  std::map<ShardId, Authority> authorities_;
};

}  // namespace fieldlock
