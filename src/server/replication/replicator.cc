#include "server/replication/replicator.h"

#include <set>

#include "common/base/overloaded.h"
#include "common/protocol/server_health.h"
#include "server/replication/checkpointer.h"
#include "server/replication/clean_restart.h"
#include "server/replication/damage_restart_policy.h"
#include "server/replication/health_monitor.h"
#include "server/replication/log_recovery.h"
#include "server/replication/membership_coordinator.h"
#include "server/replication/participation_monitor.h"
#include "server/replication/shard_replica.h"
#include "server/replication/snapshot_receiver.h"
#include "server/replication/snapshot_sender.h"
#include "server/replication/status_peers.h"
#include "server/replication/store_stall_policy.h"

namespace fieldlock {
namespace {

/// Below the silence timeout, after which the membership coordinator disregards a status.
constexpr std::uint64_t progress_report_tick_count = 4;
/// A sync that the followers have passed is regarded as hung from this age on.
constexpr Duration min_hang_duration = 3s;

/// Returns twice the time of a membership write on a disk whose syncs take `sync_duration`.
constexpr Duration get_membership_write_timeout(Duration sync_duration) {
  constexpr int membership_write_sync_count = 4;
  return 2 * membership_write_sync_count * sync_duration;
}

}  // namespace

class Replicator::Components {
 public:
  Components(ServerContext context, Storage storage, LeadershipListener& listener,
             const ReplicationOptions& options)
      : context_(context),
        self_(context.mesh.get_self().server),
        store_(storage.store),
        environment_{context,
                     options,
                     RaftTiming::from_lease(context.cluster_map.lease_duration),
                     listener,
                     SyncBatcher{context, storage.journal},
                     FollowerRanking{max_server_count},
                     RetainedLog{storage.spill_files, context.counters, options.retained_log_percent,
                                 options.pipeline.max_message_bytes}},
        replicas_by_shard_(context.cluster_map.shard_count + (storage.membership_store != nullptr ? 1 : 0)),
        peers_(context, environment_.timing, replicas_by_shard_.size()),
        status_peers_(context, peers_, environment_.timing),
        participation_(environment_, replicas_, peers_, replicas_by_shard_.size()),
        checkpointer_(environment_, replicas_, storage.store),
        stall_policy_(context, checkpointer_, peers_, status_peers_),
        damage_policy_(context, replicas_, peers_, storage.store),
        health_(environment_, peers_, storage.store),
        clean_restart_(environment_, replicas_, peers_, status_peers_),
        snapshot_sender_(environment_, replicas_, peers_, storage.store),
        snapshot_receiver_(environment_, checkpointer_, storage.store),
        learner_(environment_, storage.membership_store,
                 std::bind_front(&Components::adopt_membership, this)),
        coordinator_(context, storage.store, learner_, [this] { return are_groups_settled(); }),
        has_lost_data_(storage.is_rebuilding),
        lost_shards_(std::move(storage.lost_shards)) {
    RecoveredLogs logs = recover_raft_states(std::move(storage.recovered_journal), storage.recovered_store);
    // Later entries would join the dropped ones in the journal, and the next start would drop them too.
    for (const ShardId shard : logs.mismatched_shards) {
      context.counters.record("replication.journal_mismatched");
      environment_.journal.append(ResetRecord{shard});
    }
    configure_replicas(std::move(logs.states));
    clean_restart_.load_record(storage.stop_record);
    tick_timer_ = {context.scheduler, Duration{}, [this] { tick(); }};
  }

  bool receive(Peer sender, Decoder& decoder) {
    ReplicationMessage decoded;
    if (!decoder.read(decoded)) return false;
    if (environment_.is_stopped && !std::holds_alternative<StopReceipt>(decoded) &&
        !std::holds_alternative<ServerStatus>(decoded))
      return true;
    return std::visit(Overloaded{[&](GroupMessage& message) {
                                   ShardReplica* replica = find_replica(message.shard);
                                   if (replica == nullptr) return is_group(message.shard);
                                   replica->get_group().receive(sender.server, sender.incarnation,
                                                                std::move(message.message));
                                   return true;
                                 },
                                 [&](ServerStatus& status) { return handle_status(sender.server, status); },
                                 [&](MembershipRequest& /*request*/) {
                                   environment_.send(sender.server, context_.cluster_map.get_membership());
                                   return true;
                                 },
                                 [&](Membership& membership) {
                                   if (!membership.is_valid()) return false;
                                   learner_.learn_membership(membership);
                                   return true;
                                 },
                                 [&](MembershipProofRequest& /*request*/) {
                                   send_membership_proof(sender);
                                   return true;
                                 },
                                 [&](MembershipProof& proof) {
                                   handle_membership_proof(sender.server, proof);
                                   return true;
                                 },
                                 [&](SnapshotChunk& chunk) {
                                   ShardReplica* replica = find_replica(chunk.shard);
                                   if (replica == nullptr) return is_group(chunk.shard);
                                   snapshot_receiver_.handle_chunk(sender.server, *replica, std::move(chunk));
                                   return true;
                                 },
                                 [&](SnapshotAcknowledgement& acknowledgement) {
                                   snapshot_sender_.handle_acknowledgement(sender.server, acknowledgement);
                                   return true;
                                 },
                                 [&](auto& message) {
                                   clean_restart_.handle_message(sender, message);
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

  [[nodiscard]] ReplicationMetrics get_metrics() const {
    ReplicationMetrics metrics{environment_.journal.get_sync_age(), environment_.uncheckpointed_bytes};
    for (const auto& replica : replicas_)
      replica->add_metrics(metrics, find_leader(replica->get_shard()).has_value());
    health_.add_metrics(metrics);
    metrics.retained_log_bytes = environment_.retained_log.get_byte_count();
    return metrics;
  }

  [[nodiscard]] ShardReplica* find_replica(ShardId shard) const {
    return is_group(shard) ? replicas_by_shard_[std::to_underlying(shard)] : nullptr;
  }

  [[nodiscard]] const FollowerRanking& get_ranking() const { return environment_.ranking; }

  [[nodiscard]] bool is_confirmed() const {
    // An old or empty disk can have a membership in which this server belongs to no group.
    if (!is_membership_current_ && !has_confirmed_replica()) return false;
    return std::ranges::all_of(replicas_, [](const auto& replica) {
      return replica->get_state().is_confirmed || !replica->is_member();
    });
  }

  [[nodiscard]] bool is_out_of_space() const { return environment_.is_out_of_space; }

  [[nodiscard]] bool is_superseded() const { return environment_.is_superseded; }

  [[nodiscard]] bool is_rebuilding() const {
    return std::ranges::any_of(replicas_, [](const auto& replica) {
      return replica->is_member() && replica->get_state().is_rebuilding;
    });
  }

  [[nodiscard]] bool is_participating() const {
    return is_confirmed() && participation_.is_participating() && !checkpointer_.is_stalled() &&
           learner_.get_write_age() <= max_participation_lag;
  }

  void probe_journal() { participation_.probe_journal(); }

  [[nodiscard]] std::vector<ServerId> get_awaited_servers() const {
    std::set<ServerId> servers;
    for (const auto& replica : replicas_) {
      const RaftGroup& group = replica->get_group();
      if (!group.is_awaiting_recovery()) continue;
      for (const ServerId voter : group.get_state().configuration.get_all_voters()) {
        if (is_silent(voter) && !group.is_declared_lost(voter)) servers.insert(voter);
      }
    }
    return {servers.begin(), servers.end()};
  }

  void declare_lost(const std::vector<ServerId>& servers) {
    for (const auto& replica : replicas_) {
      for (const ServerId voter : replica->get_state().configuration.get_all_voters()) {
        if (is_silent(voter) && std::ranges::count(servers, voter) != 0)
          replica->get_group().declare_lost(voter);
      }
    }
  }

  void begin_stop() {
    health_.begin_stop();
    tick();
  }

  [[nodiscard]] bool has_transferable_group() const {
    const auto can_lead = [&](ServerId voter) {
      return voter != self_ && peers_.find_sync_duration(voter).has_value();
    };
    return std::ranges::any_of(replicas_, [&](const auto& replica) {
      return replica->get_group().find_leader_role() != nullptr &&
             std::ranges::any_of(replica->get_state().configuration.voters, can_lead);
    });
  }

  void stop_groups() {
    environment_.is_stopped = true;
    for (const auto& replica : replicas_) replica->get_group().step_down();
    environment_.journal.request_sync();
  }

  [[nodiscard]] bool is_stop_record_complete() const {
    return environment_.journal.is_synced() && clean_restart_.has_all_tokens();
  }
  [[nodiscard]] std::string make_stop_record() const { return clean_restart_.make_record(); }

  void set_demoted(bool is_demoted) { health_.set_demoted(is_demoted); }
  void set_store_access(StoreAccess access) { health_.set_store_access(access); }
  [[nodiscard]] bool has_peer_without_store() const { return health_.has_peer_without_store(); }

  void request_membership_change(const MembershipChange& change) {
    if (ShardReplica* replica = find_replica(context_.cluster_map.get_membership_group()))
      coordinator_.request_change(*replica, change);
  }

 private:
  /// A group with a recovered state gets a replica even on a former member, which keeps its vote durable.
  void configure_replicas(std::map<ShardId, RaftState> recovered_states) {
    for (std::size_t index = 0; index < replicas_by_shard_.size(); ++index) {
      const auto shard = static_cast<ShardId>(index);
      RaftConfiguration configuration = make_raft_configuration(context_.cluster_map, shard);
      if (ShardReplica* replica = replicas_by_shard_[index]) {
        replica->get_group().reconfigure(std::move(configuration));
      } else if (configuration.is_member(self_) || recovered_states.contains(shard)) {
        drop_unsendable_entries(recovered_states[shard].log, configuration);
        recovered_states[shard].is_rebuilding =
            has_lost_data_ && (!lost_shards_ || lost_shards_->contains(shard));
        replicas_.push_back(
            std::make_unique<ShardReplica>(environment_, shard, std::move(recovered_states[shard])));
        replicas_by_shard_[index] = replicas_.back().get();
      }
    }
    status_peers_.configure(replicas_);
  }

  void adopt_membership(const Membership& membership) {
    const bool is_change_complete = context_.cluster_map.membership.phase == MembershipPhase::retiring &&
                                    membership.phase == MembershipPhase::stable &&
                                    membership.version == context_.cluster_map.membership.version + 1;
    environment_.listener.on_membership_learned(membership);
    configure_replicas({});
    // A server that skipped versions may have learned an outdated one, in which it lacks shards that it
    // holds.
    if (is_change_complete && context_.cluster_map.is_active(self_)) {
      for (const auto& replica : replicas_) {
        if (!replica->is_member()) snapshot_receiver_.erase_replica_state(*replica);
      }
    }
    broadcast_status();
  }

  [[nodiscard]] bool has_confirmed_replica() const {
    return std::ranges::any_of(replicas_,
                               [](const auto& replica) { return replica->get_state().is_confirmed; });
  }

  /// A replica is confirmed only with its leader's membership, so only a server without one needs a proof.
  void verify_membership() {
    is_membership_current_ = has_confirmed_replica();
    if (is_membership_current_ || std::ranges::any_of(replicas_, &ShardReplica::is_member)) return;
    const std::vector<ServerId> members = context_.cluster_map.get_members();
    environment_.send(members[context_.random() % members.size()], MembershipProofRequest{});
  }

  void send_membership_proof(Peer requester) {
    const auto has_read_lease = [](const auto& replica) {
      return replica->is_authority() && replica->has_read_lease();
    };
    if (std::ranges::none_of(replicas_, has_read_lease)) return;
    environment_.send(requester.server,
                      MembershipProof{requester.incarnation, context_.cluster_map.membership.version});
  }

  void handle_membership_proof(ServerId server, const MembershipProof& proof) {
    learner_.handle_version(server, proof.version);
    if (proof.incarnation != context_.mesh.get_self().incarnation ||
        proof.version > context_.cluster_map.membership.version)
      return;
    is_membership_current_ = true;
    context_.counters.record("membership.verified");
  }

  bool handle_status(ServerId server, const ServerStatus& status) {
    for (const auto& replica : replicas_) replica->get_group().handle_server_heard(server);
    environment_.ranking.set_load(server, status.proposal_load);
    learner_.handle_version(server, status.membership_version);
    health_.handle_report(server, status.health);
    if (status.expects_reply && !status_peers_.contains(server)) send_status(server, make_status());
    return peers_.handle_status(server, status);
  }

  [[nodiscard]] bool is_leaving(const ShardReplica& replica) const {
    return !RaftConfiguration::contains_server(replica.get_state().configuration.voters, self_);
  }

  /// A leader that is leaving transfers first, because the next configuration would depose it.
  [[nodiscard]] bool is_settled(const ShardReplica& replica) const {
    return context_.cluster_map.membership.phase != MembershipPhase::stable && replica.is_authority() &&
           !is_leaving(replica) && replica.get_group().find_leader_role()->is_configuration_settled();
  }

  [[nodiscard]] bool are_groups_settled() const {
    for (std::size_t index = 0; index < replicas_by_shard_.size(); ++index) {
      const ShardReplica* replica = replicas_by_shard_[index];
      if ((replica == nullptr || !is_settled(*replica)) &&
          !peers_.is_settled(static_cast<ShardId>(index), context_.cluster_map.membership.version))
        return false;
    }
    return true;
  }

  [[nodiscard]] bool is_group(ShardId shard) const {
    return std::to_underlying(shard) < replicas_by_shard_.size();
  }

  [[nodiscard]] bool is_silent(ServerId server) const { return server != self_ && !peers_.is_heard(server); }

  [[nodiscard]] bool is_mute() const {
    std::uint32_t heard_count = 0;
    std::uint32_t connected_count = 0;
    for (const ServerId server : status_peers_.get_servers()) {
      if (peers_.is_heard(server)) ++heard_count;
      if (peers_.is_connected(server)) ++connected_count;
    }
    return connected_count < std::min(heard_count, context_.cluster_map.failure_tolerance);
  }

  /// One timer serves all groups, so that their heartbeats share frames.
  void tick() {
    tick_timer_ = {context_.scheduler, environment_.timing.heartbeat_interval, [this] { tick(); }};
    ++tick_count_;
    environment_.ranking.tick(self_);
    participation_.tick();
    context_.mesh.set_mute(is_mute());
    stall_policy_.tick();
    damage_policy_.tick();
    health_.tick();
    update_disk_space();
    const bool is_journal_behind = is_journal_behind_followers();
    const bool cannot_continue =
        (is_journal_behind && environment_.journal.get_sync_age() > min_hang_duration) || is_disk_full() ||
        learner_.is_stalled() || is_degraded();
    for (const auto& replica : replicas_) {
      replica->get_group().tick();
      if (!replica->is_authority()) continue;
      replica->get_return_backoff().record_leadership(replica->get_term(), context_.scheduler.get_time());
      const bool must_give_up = cannot_continue || is_leaving(*replica);
      // A new leader starts each snapshot again, so occasional slow syncs could keep one from ever ending.
      if (must_give_up || stall_policy_.is_outlier() || !snapshot_sender_.is_sending(replica->get_shard()))
        rebalance_leadership(*replica, must_give_up || is_journal_behind);
    }
    if (ShardReplica* replica = find_replica(context_.cluster_map.get_membership_group()))
      coordinator_.tick(*replica);
    snapshot_sender_.tick();
    snapshot_receiver_.tick();
    status_peers_.tick();
    if (!is_membership_current_) verify_membership();
    if (has_lost_data_ && is_confirmed()) has_lost_data_ = false;
    broadcast_status();
    clean_restart_.tick();
    if (tick_count_ % progress_report_tick_count == 0) report_membership_progress();
  }

  [[nodiscard]] bool is_degraded() const { return environment_.degradation != Degradation::none; }
  [[nodiscard]] bool is_disk_full() const { return environment_.disk_space.state == DiskState::full; }

  void update_disk_space() {
    environment_.disk_space = store_.get_disk_space();
    environment_.retained_log.enforce_limit(environment_.disk_space);
    environment_.is_out_of_space = lacks_quorum_below(DiskState::low);
    environment_.is_space_critical = environment_.is_out_of_space && lacks_quorum_below(DiskState::critical);
  }

  /// A minority of low disks stops nothing, like any other failure of a minority.
  [[nodiscard]] bool lacks_quorum_below(DiskState state) const {
    const auto is_low = [&](ServerId server) {
      return (server == self_ ? environment_.disk_space.state : peers_.get_disk_state(server)) >= state;
    };
    const auto has_space = [&](ServerId server) { return !is_silent(server) && !is_low(server); };
    return std::ranges::any_of(replicas_, [&](const auto& replica) {
      const RaftConfiguration& configuration = replica->get_state().configuration;
      return replica->is_member() &&
             (std::ranges::any_of(configuration.voters, is_low) ||
              std::ranges::any_of(configuration.outgoing_voters, is_low)) &&
             !configuration.has_quorum(has_space);
    });
  }

  /// A stall that also delays the followers, as on a shared device, is no reason to move leadership.
  [[nodiscard]] bool is_journal_behind_followers() const {
    return environment_.journal.is_stalled() && std::ranges::any_of(replicas_, [](const auto& replica) {
             return replica->get_commit_index() > replica->get_state().log.get_durable_index();
           });
  }

  /// Until the inherited leases have expired and their rows are updated, a successor would wait a whole lease
  /// for the previous process of a restarted server.
  [[nodiscard]] bool may_return_to_preferred_leader(ShardReplica& replica) const {
    // The first `cluster start` waits for the preferred leaders.
    constexpr Duration max_delay = 10s;
    const Duration full_delay = context_.cluster_map.lease_duration * 5 / 4;
    const Duration delay = replica.awaits_lease_expiry() ? full_delay : std::min(full_delay, max_delay);
    return replica.get_return_backoff().allows_return(context_.scheduler.get_time()) &&
           context_.scheduler.get_time() >= replica.get_predecessor_contact_bound() + delay;
  }

  /// Transfers to the preferred voter if it can lead, and with `must_give_up` to the best one that can.
  /// A server with a stalled store transfers as its StoreStallPolicy allows.
  void rebalance_leadership(ShardReplica& replica, bool must_give_up) {
    Leader& leader = *replica.get_group().find_leader_role();
    const std::vector<ServerId>& voters = replica.get_state().configuration.voters;
    for (const ServerId voter : voters) {
      if (voter != self_ && peers_.can_lead(voter) && leader.is_caught_up(voter) &&
          (must_give_up || (voter == voters.front() && may_return_to_preferred_leader(replica)) ||
           stall_policy_.try_reserve_transfer(voter))) {
        leader.prepare_transfer(voter);
        if (voter == voters.front())
          replica.get_return_backoff().record_return(context_.scheduler.get_time());
        return;
      }
      if (!must_give_up && !stall_policy_.is_outlier()) return;
    }
    if (transfer_to_slow_voter(replica)) return;
    // This leader would never confirm the learners of the newer membership, which therefore cannot report
    // can_lead.
    if (!learner_.is_stalled()) return;
    const std::optional<ServerId> voter = leader.find_voter_with_newer_configuration();
    // An equally slow voter may only have started its write earlier.
    if (voter && learner_.get_write_age() >
                     get_membership_write_timeout(peers_.find_sync_duration(*voter).value_or(Duration{})))
      leader.prepare_transfer(*voter);
  }

  /// Relieves a leader that cannot continue, although no voter has had only fast syncs. Returns whether it
  /// tries.
  bool transfer_to_slow_voter(ShardReplica& replica) {
    constexpr Duration sync_tolerance = 300ms;
    const std::vector<ServerId>& voters = replica.get_state().configuration.voters;
    const auto find_sync_duration = [&](ServerId voter) {
      return voter == self_ ? std::nullopt : peers_.find_sync_duration(voter);
    };
    std::optional<Duration> min_duration;
    for (const ServerId voter : voters) {
      if (const std::optional<Duration> duration = find_sync_duration(voter))
        min_duration = std::min(*duration, min_duration.value_or(*duration));
    }
    if (!min_duration) return false;
    const Duration max_duration = (2 * *min_duration) + sync_tolerance;
    // Disks that are about equally slow must not pass the leadership back and forth.
    const bool is_hung = is_journal_behind_followers() &&
                         environment_.journal.get_sync_age() > std::max(min_hang_duration, 2 * max_duration);
    const bool is_membership_hung =
        learner_.get_write_age() > std::max(min_hang_duration, get_membership_write_timeout(max_duration));
    const bool must_give_up =
        is_hung || is_membership_hung || is_disk_full() || is_leaving(replica) || is_degraded();
    Leader& leader = *replica.get_group().find_leader_role();
    for (const ServerId voter : voters) {
      if (find_sync_duration(voter).value_or(Duration::max()) > max_duration || !leader.is_caught_up(voter) ||
          !(must_give_up || stall_policy_.try_reserve_transfer(voter)))
        continue;
      leader.prepare_transfer(voter);
      return true;
    }
    return false;
  }

  [[nodiscard]] bool can_lead_with_slow_syncs() const {
    const auto reaches_quorum = [&](const auto& replica) {
      const RaftConfiguration& configuration = replica->get_state().configuration;
      const auto is_connected = [&](ServerId voter) { return voter == self_ || peers_.is_connected(voter); };
      return configuration.voters.front() != self_ || configuration.has_quorum(is_connected);
    };
    return is_confirmed() && !checkpointer_.is_stalled() && !learner_.is_stalled() && !is_disk_full() &&
           !is_degraded() && !stall_policy_.is_outlier() && std::ranges::all_of(replicas_, reaches_quorum);
  }

  [[nodiscard]] ServerStatus make_status() const {
    const bool is_operable = can_lead_with_slow_syncs();
    ServerStatus status{.can_lead = is_operable && !environment_.journal.is_slow(),
                        .membership_version = context_.cluster_map.membership.version,
                        .is_store_lagging = checkpointer_.is_lagging()};
    if (is_operable) status.sync_duration = environment_.journal.get_recent_sync_duration();
    status.disk_state = environment_.disk_space.state;
    status.has_deferred_damage = store_.has_deferred_damage();
    status.proposal_load = environment_.ranking.get_load(self_);
    for (const auto& replica : replicas_) {
      if (replica->is_authority())
        status.led_shards.push_back({replica->get_shard(), replica->get_term(), is_settled(*replica)});
    }
    return status;
  }

  void send_status(ServerId server, ServerStatus status) {
    status.health = health_.make_report(server);
    environment_.send(server, std::move(status));
  }

  void broadcast_status() {
    environment_.has_leadership_changed = false;
    ServerStatus status = make_status();
    status.expects_reply = true;
    for (const ServerId server : status_peers_.get_servers()) {
      status.hears_receiver = peers_.is_heard(server);
      send_status(server, status);
    }
  }

  /// During a change of membership, its coordinator must learn from every leader that its groups are settled.
  void report_membership_progress() {
    const ClusterMap& cluster_map = context_.cluster_map;
    if (std::ranges::none_of(replicas_, [&](const auto& replica) { return is_settled(*replica); })) return;
    const ServerStatus status = make_status();
    for (const ServerId voter : cluster_map.get_voters(cluster_map.get_membership_group())) {
      if (voter != self_ && !status_peers_.contains(voter)) send_status(voter, status);
    }
  }

  ServerContext context_;
  ServerId self_;
  const Store& store_;
  ReplicaEnvironment environment_;
  ShardReplicas replicas_;
  std::vector<ShardReplica*> replicas_by_shard_;
  PeerDirectory peers_;
  StatusPeers status_peers_;
  ParticipationMonitor participation_;
  Checkpointer checkpointer_;
  StoreStallPolicy stall_policy_;
  DamageRestartPolicy damage_policy_;
  HealthMonitor health_;
  CleanRestart clean_restart_;
  SnapshotSender snapshot_sender_;
  SnapshotReceiver snapshot_receiver_;
  MembershipLearner learner_;
  MembershipCoordinator coordinator_;
  /// Until the server is confirmed, it also applies to the groups of a membership that is learned later.
  bool has_lost_data_;
  std::optional<std::set<ShardId>> lost_shards_;  ///< See Storage.
  Timer tick_timer_;
  std::uint64_t tick_count_ = 0;
  bool is_membership_current_ = false;  ///< It was verified at some time since the start.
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

ReplicationMetrics Replicator::get_metrics() const { return components_->get_metrics(); }

ShardReplica* Replicator::find_replica(ShardId shard) const { return components_->find_replica(shard); }

bool Replicator::is_hot_leader(ServerId server) const {
  return components_->get_ranking().is_hot_leader(server);
}

bool Replicator::is_out_of_space() const { return components_->is_out_of_space(); }

bool Replicator::is_rebuilding() const { return components_->is_rebuilding(); }

bool Replicator::is_superseded() const { return components_->is_superseded(); }

bool Replicator::is_confirmed() const { return components_->is_confirmed(); }

bool Replicator::is_participating() const { return components_->is_participating(); }

void Replicator::probe_journal() { components_->probe_journal(); }

std::vector<ServerId> Replicator::get_awaited_servers() const { return components_->get_awaited_servers(); }

void Replicator::declare_lost(const std::vector<ServerId>& servers) { components_->declare_lost(servers); }

void Replicator::begin_stop() { components_->begin_stop(); }

bool Replicator::has_transferable_group() const { return components_->has_transferable_group(); }

void Replicator::stop_groups() { components_->stop_groups(); }

bool Replicator::is_stop_record_complete() const { return components_->is_stop_record_complete(); }

std::string Replicator::make_stop_record() const { return components_->make_stop_record(); }

void Replicator::set_demoted(bool is_demoted) { components_->set_demoted(is_demoted); }

void Replicator::set_store_access(StoreAccess access) { components_->set_store_access(access); }

bool Replicator::has_peer_without_store() const { return components_->has_peer_without_store(); }

void Replicator::request_membership_change(const MembershipChange& change) {
  components_->request_membership_change(change);
}

}  // namespace fieldlock
