#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "common/base/future.h"
#include "common/protocol/grant_messages.h"
#include "server/mesh/server_context.h"
#include "server/replication/shard_log.h"

namespace fieldlock {

/// One unbroken lease of one loop of a server process. It is the epoch of its ServerLease.
enum class HolderId : std::uint32_t {};

/// The leases of the servers that hold cached values of one shard, the recalls sent to them, and the recovery
/// of the grants that earlier authorities issued.
class HolderLeases {
 public:
  class Listener {  // NOLINT(cppcoreguidelines-special-member-functions)
   public:
    virtual ~Listener() = default;
    virtual void on_reasserted(HolderId holder, const GrantKey& key) = 0;
    virtual void on_returned(HolderId holder, const GrantKey& key) = 0;
    /// The holder completed the recall, or its lease expired.
    virtual void on_recall_ended(HolderId holder, const Recall& recall) = 0;
  };

  HolderLeases(ServerContext context, ShardId shard, ShardLog& log, Listener& listener);

  /// Announces this authority, once it can serve. Only `registered_processes` may hold earlier grants. The
  /// zero incarnation stands for all processes of its server.
  void start_recovery(const std::vector<Peer>& registered_processes);
  /// Returns whether grants may exist that no holder has reasserted.
  [[nodiscard]] bool is_recovering() const { return is_recovering_; }
  Task<> wait_for_recovery();

  /// Starts or extends the lease of `peer`. Returns nothing if it can have none now.
  [[nodiscard]] std::optional<ServerLease> renew(Peer peer, TimePoint sent_time);
  [[nodiscard]] bool is_live(HolderId holder) const { return holders_.contains(holder); }
  /// `holder` must be live.
  [[nodiscard]] ServerId get_server(HolderId holder) const { return holders_.at(holder).peer.server; }
  /// Returns the incarnations of `server` that have a lease. Others can have one during the recovery.
  [[nodiscard]] std::set<Incarnation> list_leased_incarnations(ServerId server) const;
  /// Returns the number of holders whose lease has expired.
  [[nodiscard]] std::size_t get_expired_count() const { return holder_count_ - holders_.size(); }

  /// `holder` must be live. The listener learns of the end, never inside this call.
  void send_recall(HolderId holder, const GrantKey& key, bool retains_value,
                   KeptPermissions kept_permissions);

  void receive(Peer sender, const IssuerMessage& message);

 private:
  struct OutstandingRecall {
    Recall recall;
    TimePoint send_time;
  };
  struct Holder {
    Peer peer;
    TimePoint expiry;
    bool keeps_reasserted = false;
    absl::btree_map<std::uint64_t, OutstandingRecall> recalls;
    /// For each recall whose receipt is unacknowledged, the holder's expiry when it was first sent.
    absl::btree_map<std::uint64_t, TimePoint> expiry_limits;
  };

  [[nodiscard]] bool is_reassertion_awaited(Peer peer) const;
  Holder& add_holder(Peer peer);
  void handle(Peer sender, const Reassertion& reassertion);
  void handle(Peer sender, const ServerLeaseRenewal& renewal);
  void handle(Peer sender, const ServerLeaseRelease& release);
  void handle(Peer sender, const RecallAcknowledgement& acknowledgement);
  void handle(Peer sender, const GrantReturn& grant_return);
  void send(Peer peer, decltype(HolderMessage::body) body, Duration max_delay = {});
  /// Ends the recovery if it can, and otherwise announces again to the servers that have not answered.
  void continue_recovery();
  /// Expires holders and repeats recalls.
  void check_holders();
  void schedule_check();

  ServerContext context_;
  ShardId shard_;
  ShardLog& log_;
  Listener& listener_;
  std::map<HolderId, Holder> holders_;
  absl::btree_map<Peer, HolderId> holder_ids_;
  std::uint32_t holder_count_ = 0;
  std::uint64_t recall_count_ = 0;
  Timer check_timer_;

  bool is_recovering_ = true;
  /// No incarnation of these has reasserted on all its loops. Each has its registered incarnation.
  std::map<ServerId, Incarnation> silent_servers_;
  std::set<Peer> reasserted_loops_;
  TimePoint inherited_lease_end_;      ///< When every lease of an earlier authority has expired.
  TimePoint earlier_incarnation_end_;  ///< The same, for the restarted servers among those that answered.
  Timer recovery_timer_;
  WaitQueue recovery_waiters_;
};

}  // namespace fieldlock
