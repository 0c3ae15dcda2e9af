#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "server/maintenance/maintenance_environment.h"
#include "server/replication/peer_directory.h"
#include "server/shard/authority.h"

namespace fieldlock {

/// The authorities that run on one loop.
class AuthorityHost final : public ShardLogListener {
 public:
  /// They run on the peer loop.
  struct Callbacks {
    std::function<std::optional<KnownLeader>(ShardId shard)> find_leader;
    std::function<void(ShardId shard, Term term, AuthorityState state)> on_recovered;
  };

  AuthorityHost(const AuthorityEnvironment& environment, Callbacks callbacks)
      : environment_(environment), callbacks_(std::move(callbacks)) {}

  [[nodiscard]] const ServerContext& get_context() const { return environment_.context; }

  void on_leadership_acquired(ShardId shard, ShardLog& log) override;
  void on_leadership_lost(ShardId shard) override;
  void on_progress(ShardId shard) override;
  /// Sends nothing, because the server is stopping.
  void destroy_authorities() { authorities_.clear(); }

  void receive(Peer sender, ShardRequest& request);
  void receive(Peer sender, const IssuerMessage& message);
  void flush();
  /// Posts on_recovered for each authority that has read its state since the last call.
  void report_recovered_authorities();

  void query_shards(const PeerQuery& query, PeerAnswer& answer);
  [[nodiscard]] std::vector<std::string> list_store_warnings();
  [[nodiscard]] bool is_quiescent() const;

 private:
  [[nodiscard]] Authority* find_authority(ShardId shard);

  AuthorityEnvironment environment_;
  Callbacks callbacks_;
  std::map<ShardId, Authority> authorities_;
  std::vector<ShardId> recovering_shards_;
};

}  // namespace fieldlock
