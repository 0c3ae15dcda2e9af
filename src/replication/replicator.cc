#include "replication/replicator.h"

#include <set>

#include "base/overloaded.h"
#include "replication/checkpointer.h"
#include "replication/log_recovery.h"
#include "replication/shard_replica.h"
#include "replication/snapshot_receiver.h"
#include "replication/snapshot_sender.h"

namespace fieldlock {

class Replicator::Components {
 public:
  Components(ServerContext context, Storage storage, LeadershipListener& listener,
             const ReplicationOptions& options)
      : context_(context),
        self_(context.mesh.get_self().server),
        environment_{context,
                     options,
                     RaftTiming::from_lease(context.cluster_map.lease_duration),
                     listener,
                     SyncBatcher{context, storage.journal},
                     FollowerRanking{context.cluster_map.server_count}},
        peers_(context, environment_.timing),
        checkpointer_(environment_, replicas_, storage.store),
        snapshot_sender_(environment_, replicas_, storage.store),
        snapshot_receiver_(environment_, checkpointer_, storage.store) {
    create_replicas(recover_raft_states(std::move(storage.recovered_journal), storage.recovered_store));
    tick_timer_ = {context.scheduler, Duration{}, [this] { tick(); }};
  }

  bool receive(Peer sender, Decoder& decoder) {
    ReplicationMessage decoded;
    if (!decoder.read(decoded)) return false;
    return std::visit(Overloaded{[&](GroupMessage& message) {
                                   ShardReplica* replica = find_replica(message.shard);
                                   if (replica == nullptr) return false;
                                   replica->get_group().receive(sender.server, sender.incarnation,
                                                                std::move(message.message));
                                   return true;
                                 },
                                 [&](ServerStatus& status) {
                                   for (const auto& replica : replicas_)
                                     replica->get_group().handle_server_heard(sender.server);
                                   return peers_.handle_status(sender.server, status);
                                 },
                                 [&](SnapshotChunk& chunk) {
                                   ShardReplica* replica = find_replica(chunk.shard);
                                   if (replica == nullptr) return false;
                                   snapshot_receiver_.handle_chunk(sender.server, *replica, std::move(chunk));
                                   return true;
                                 },
                                 [&](SnapshotAcknowledgement& acknowledgement) {
                                   snapshot_sender_.handle_acknowledgement(sender.server, acknowledgement);
                                   return true;
                                 }},
                      decoded);
  }

  void flush() {
    for (ShardReplica* replica : environment_.proposing_replicas) replica->flush();
    environment_.proposing_replicas.clear();
    if (environment_.has_leadership_changed) broadcast_status();
    checkpointer_.flush();
    environment_.journal.flush();
  }

  [[nodiscard]] std::optional<KnownLeader> find_leader(ShardId shard) const {
    const std::optional<KnownLeader> announced = peers_.find_leader(shard);
    const ShardReplica* replica = find_replica(shard);
    if (replica == nullptr || !replica->is_authority() ||
        (announced && announced->term > replica->get_term()))
      return announced;
    return KnownLeader{self_, replica->get_term()};
  }

  [[nodiscard]] bool is_confirmed() const {
    return std::ranges::all_of(replicas_,
                               [](const auto& replica) { return replica->get_state().is_confirmed; });
  }

  [[nodiscard]] std::vector<ServerId> get_awaited_servers() const {
    std::set<ServerId> servers;
    for (const auto& replica : replicas_) {
      const RaftGroup& group = replica->get_group();
      if (!group.is_awaiting_recovery()) continue;
      for (const ServerId voter : group.get_state().voters) {
        if (is_silent(voter) && !group.is_declared_lost(voter)) servers.insert(voter);
      }
    }
    return {servers.begin(), servers.end()};
  }

  void declare_lost(const std::vector<ServerId>& servers) {
    for (const auto& replica : replicas_) {
      for (const ServerId voter : replica->get_state().voters) {
        if (is_silent(voter) && std::ranges::count(servers, voter) != 0)
          replica->get_group().declare_lost(voter);
      }
    }
  }

 private:
  void create_replicas(std::map<ShardId, RaftState> states) {
    replicas_by_shard_.resize(context_.cluster_map.shard_count);
    for (std::uint32_t index = 0; index < context_.cluster_map.shard_count; ++index) {
      const auto shard = static_cast<ShardId>(index);
      if (std::ranges::count(context_.cluster_map.get_voters(shard), self_) == 0) continue;
      replicas_.push_back(std::make_unique<ShardReplica>(environment_, shard, std::move(states[shard])));
      replicas_by_shard_[index] = replicas_.back().get();
    }
  }

  [[nodiscard]] ShardReplica* find_replica(ShardId shard) const {
    const std::size_t index = std::to_underlying(shard);
    return index < replicas_by_shard_.size() ? replicas_by_shard_[index] : nullptr;
  }

  [[nodiscard]] bool is_silent(ServerId server) const { return server != self_ && !peers_.is_heard(server); }

  /// One timer serves all groups, so that their heartbeats share frames.
  void tick() {
    tick_timer_ = {context_.scheduler, environment_.timing.heartbeat_interval, [this] { tick(); }};
    const bool must_give_up_leadership = is_disk_behind_followers();
    for (const auto& replica : replicas_) {
      replica->get_group().tick();
      if (replica->is_authority()) rebalance_leadership(*replica, must_give_up_leadership);
    }
    snapshot_sender_.tick();
    snapshot_receiver_.tick();
    broadcast_status();
  }

  /// A stall that also delays the followers, as on a shared device, is no reason to move leadership.
  [[nodiscard]] bool is_disk_behind_followers() const {
    return checkpointer_.is_stalled() ||
           (environment_.journal.is_stalled() && std::ranges::any_of(replicas_, [](const auto& replica) {
              return replica->get_commit_index() > replica->get_state().log.get_durable_index();
            }));
  }

  /// Transfers to the preferred voter if it can lead, and with `must_give_up` to the best one that can.
  void rebalance_leadership(ShardReplica& replica, bool must_give_up) {
    Leader& leader = *replica.get_group().find_leader_role();
    for (const ServerId voter : replica.get_state().voters) {
      if (voter != self_ && peers_.can_lead(voter) && leader.is_caught_up(voter)) {
        leader.prepare_transfer(voter);
        return;
      }
      if (!must_give_up) return;
    }
  }

  [[nodiscard]] bool can_lead() const {
    const auto reaches_quorum = [&](const auto& replica) {
      const RaftState& state = replica->get_state();
      const auto is_connected = [&](ServerId voter) { return voter == self_ || peers_.is_connected(voter); };
      return state.voters.front() != self_ ||
             std::cmp_greater_equal(std::ranges::count_if(state.voters, is_connected),
                                    state.get_quorum_size());
    };
    return is_confirmed() && !environment_.journal.is_slow() && !checkpointer_.is_stalled() &&
           std::ranges::all_of(replicas_, reaches_quorum);
  }

  void broadcast_status() {
    environment_.has_leadership_changed = false;
    ServerStatus status{.can_lead = can_lead()};
    for (const auto& replica : replicas_) {
      if (replica->is_authority()) status.led_shards.push_back({replica->get_shard(), replica->get_term()});
    }
    for (std::uint32_t index = 0; index < context_.cluster_map.server_count; ++index) {
      const auto server = static_cast<ServerId>(index);
      if (server == self_) continue;
      status.hears_receiver = peers_.is_heard(server);
      environment_.send(server, status);
    }
  }

  ServerContext context_;
  ServerId self_;
  ReplicaEnvironment environment_;
  ShardReplicas replicas_;
  std::vector<ShardReplica*> replicas_by_shard_;
  PeerDirectory peers_;
  Checkpointer checkpointer_;
  SnapshotSender snapshot_sender_;
  SnapshotReceiver snapshot_receiver_;
  Timer tick_timer_;
};

Replicator::Replicator(ServerContext context, Storage storage, LeadershipListener& listener,
                       const ReplicationOptions& options)
    : components_(std::make_unique<Components>(context, std::move(storage), listener, options)) {}

Replicator::~Replicator() = default;

bool Replicator::receive(Peer sender, Decoder& decoder) { return components_->receive(sender, decoder); }

void Replicator::flush() { components_->flush(); }

std::optional<KnownLeader> Replicator::find_leader(ShardId shard) const {
  return components_->find_leader(shard);
}

bool Replicator::is_confirmed() const { return components_->is_confirmed(); }

std::vector<ServerId> Replicator::get_awaited_servers() const { return components_->get_awaited_servers(); }

void Replicator::declare_lost(const std::vector<ServerId>& servers) { components_->declare_lost(servers); }

}  // namespace fieldlock
