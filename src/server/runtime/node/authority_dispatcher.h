#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "server/replication/shard_log_bridge.h"
#include "server/runtime/node/authority_host.h"

namespace fieldlock {

struct LedShardCounts {
  std::uint32_t led_count = 0;
  std::uint32_t preferred_count = 0;  ///< Led shards whose preferred leader is this server.
};

/// Runs on the peer loop. Passes each shard's leadership events to the AuthorityHost of its loop, and tracks
/// the states of all authorities.
class AuthorityDispatcher final : public AuthorityControl {
 public:
  /// `hosts` is indexed by LoopId.
  AuthorityDispatcher(ServerContext context, const std::vector<AuthorityHost*>& hosts);

  void start_authority(ShardReplica& replica);
  void stop_authority(ShardId shard) override;
  void handle_progress(ShardId shard);
  /// Proposes the due changes of this loop's authorities, and those that other loops have sent.
  void flush_proposals();
  /// Follows the last change of any log in an iteration.
  void publish_progress();

  /// Does nothing if the authority of `term` has been stopped.
  void set_authority_state(ShardId shard, Term term, AuthorityState state);
  [[nodiscard]] AuthorityState get_authority_state(ShardId shard) override;
  [[nodiscard]] LedShardCounts count_led_shards() const;

 private:
  struct StartedAuthority {
    Term term{};
    AuthorityState state = AuthorityState::unavailable;
  };

  /// Returns null for a shard of the peer loop.
  [[nodiscard]] ShardLogBridge* find_bridge(ShardId shard);

  ServerContext context_;
  AuthorityHost& local_host_;
  std::map<LoopId, ShardLogBridge> bridges_;
  std::map<ShardId, StartedAuthority> authorities_;
};

}  // namespace fieldlock
