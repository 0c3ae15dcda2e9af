#pragma once

#include <vector>

#include "common/protocol/grant_messages.h"
#include "common/protocol/returned_keys.h"
#include "server/locking/holder/recall_queue.h"
#include "server/locking/holder/server_cache.h"
#include "server/mesh/routing/router.h"

namespace fieldlock {

/// An authority's answer, and the cached values that hold the same values.
struct FetchResult {
  ShardReadResult result;
  CachedValueReference cached_name;
  CachedGroups cached_groups;
};

/// The holder's side of protocol/grant_messages.h: it obtains cached values, and renews and reasserts them.
class GrantHolder {
 public:
  /// Without `clients`, it caches only for its own server, and completes each recall at once.
  GrantHolder(ServerContext context, Router& router, const HolderOptions& options,
              ClientChannel* clients = nullptr);

  /// Reads from the authority with a request for grants, and records those as the reply arrives.
  Router::Pending<FetchResult> fetch(const Target& target, Selection selection,
                                     std::uint64_t reservation_id = 0);

  /// Reads the non-directory `inode`, whose name the caller has looked up without getting a grant. It
  /// requests none either: the name may be about to be replaced, which would have to recall it.
  Router::Pending<FetchResult> fetch_after_lookup(InodeId inode, Selection selection);

  /// Must be read when a request for grants is sent.
  [[nodiscard]] ReturnedKeys::Position get_return_position() const { return returned_keys_.get_position(); }
  /// Caches what `shard` has granted in its reply to a read of `target`. It must run as that reply arrives.
  [[nodiscard]] FetchResult record_grants(ShardId shard, Target target, ReturnedKeys::Position position,
                                          ShardReadResult&& reply);
  /// Ends the grants of `client`, and returns the keys that no other client holds to their authorities.
  void accept_return(const LeasedClient& client, const GrantReturn& grant_return);

  void receive(Peer sender, const HolderMessage& message);

  /// Discards all cached values, and accepts no more. Releases the lease of each shard whose grants no client
  /// holds any longer, so that no write waits for this process after its exit. Call it repeatedly.
  void release_leases();

  [[nodiscard]] ServerCache& get_cache() { return cache_; }
  [[nodiscard]] ClientLeases& get_client_leases() { return leases_; }

 private:
  struct ShardLease {
    Term term{};  ///< Leases of older terms are rejected.
    Term lease_term{};
    std::uint64_t lease_epoch = 0;
  };

  void handle_recall(Peer sender, const HolderMessage& message);
  /// Returns whether grants that accompany `lease` may be recorded.
  bool adopt_lease(ShardId shard, const ServerLease& lease);
  void discard_if_lapsed(ShardId shard);
  [[nodiscard]] GrantKey make_name_key(const Target& target) const;
  CachedValueReference record_name(ShardId shard, const GrantKey& key, std::string name,
                                   std::optional<Binding> binding);
  CachedValueReference record_group(ShardId shard, const InodeValue& value, Groups group,
                                    bool is_retained_only);
  void send_reassertion(ServerId leader, ShardId shard, Term term);
  void renew_leases();
  void schedule_renewal();

  ServerContext context_;
  Router& router_;
  ClientLeases leases_;
  ServerCache cache_;
  TimePoint start_time_;
  std::vector<ShardLease> shards_;
  RecallQueue recalls_;
  ReturnedKeys returned_keys_;
  std::size_t leased_shard_count_ = 0;  ///< At the last renewal.
  bool is_releasing_leases_ = false;
  Timer renewal_timer_;
};

}  // namespace fieldlock
