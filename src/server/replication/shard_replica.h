#pragma once

#include <memory>
#include <vector>

#include "server/mesh/server_context.h"
#include "server/replication/raft/raft_group.h"
#include "server/replication/replication_messages.h"
#include "server/replication/replication_metrics.h"
#include "server/replication/replication_options.h"
#include "server/replication/retained_log.h"
#include "server/replication/return_backoff.h"
#include "server/replication/shard_log.h"
#include "server/replication/sync_batcher.h"

namespace fieldlock {

class ShardReplica;

/// What the replicas of one server share.
struct ReplicaEnvironment {
  ServerContext context;
  ReplicationOptions options;
  RaftTiming timing;
  LeadershipListener& listener;
  SyncBatcher journal;
  FollowerRanking ranking;
  RetainedLog retained_log;
  std::vector<ShardReplica*> proposing_replicas;  ///< Those with entries that were not flushed.
  std::size_t uncheckpointed_bytes = 0;           ///< Of the committed entries of all shards.
  std::size_t led_bytes = 0;                    ///< Committed as a leader since the last checkpoint started.
  bool has_leadership_changed = false;          ///< Since the last ServerStatus.
  DiskSpace disk_space;                         ///< Of this server, at the last tick.
  bool is_out_of_space = false;                 ///< See Replicator::is_out_of_space.
  bool is_space_critical = false;               ///< See ShardLog::is_space_critical.
  bool is_superseded = false;                   ///< See Replicator::is_superseded.
  bool is_stopped = false;                      ///< See Replicator::stop_groups.
  Degradation degradation = Degradation::none;  ///< Of this server.

  /// Returns the uncheckpointed_bytes above which the server proposes no entries.
  [[nodiscard]] std::size_t get_max_backlog_bytes() const {
    constexpr std::size_t max_pending_checkpoint_count = 4;
    return max_pending_checkpoint_count * options.checkpoint_bytes;
  }

  [[nodiscard]] Backlog get_backlog() const {
    const std::size_t max_bytes = get_max_backlog_bytes();
    if (uncheckpointed_bytes <= max_bytes) return Backlog::none;
    return uncheckpointed_bytes <= 2 * max_bytes ? Backlog::blocks_proposals : Backlog::blocks_appends;
  }

  void send(ServerId server, const ReplicationMessage& message, Urgency urgency = Urgency::immediate) const {
    context.mesh.send(server, Channel::replication, message, urgency);
  }
};

[[nodiscard]] RaftConfiguration make_raft_configuration(const ClusterMap& cluster_map, ShardId shard);

/// Connects the Raft group of one shard to the mesh, the journal and the leadership listener.
class ShardReplica final : public ShardLog, private RaftHost {
 public:
  /// `state` has the recovered term, vote and log.
  ShardReplica(ReplicaEnvironment& environment, ShardId shard, RaftState state);

  [[nodiscard]] ShardId get_shard() const { return shard_; }
  [[nodiscard]] RaftGroup& get_group() { return group_; }
  [[nodiscard]] const RaftGroup& get_group() const { return group_; }
  [[nodiscard]] const RaftState& get_state() const { return group_.get_state(); }
  /// Returns whether the listener holds this shard's leadership.
  [[nodiscard]] bool is_authority() const { return is_authority_; }
  /// Returns whether this server is a voter or a learner. A former one keeps its replica.
  [[nodiscard]] bool is_member() const { return get_state().configuration.is_member(get_state().self); }
  void set_checkpoint_index(LogIndex index) { checkpoint_index_ = index; }
  [[nodiscard]] ReturnBackoff& get_return_backoff() { return return_backoff_; }
  /// Requires is_authority.
  [[nodiscard]] LogProgress get_progress() const;
  /// Sends the proposed entries.
  void flush();
  void add_metrics(ReplicationMetrics& metrics, bool has_leader) const;

  [[nodiscard]] Term get_term() const override { return get_state().term; }
  [[nodiscard]] LogIndex get_last_index() const override { return get_state().log.get_last_index(); }
  [[nodiscard]] LogIndex get_commit_index() const override { return get_state().commit_index; }
  [[nodiscard]] LogIndex get_checkpoint_index() const override { return checkpoint_index_; }
  [[nodiscard]] std::vector<SharedBytes> get_payloads_after_checkpoint() const override;
  [[nodiscard]] bool is_ready_for_proposal() const override;
  [[nodiscard]] bool is_out_of_space() const override { return environment_.is_out_of_space; }
  [[nodiscard]] bool is_space_critical() const override { return environment_.is_space_critical; }
  void propose(SharedBytes payload) override;
  void record_excess_bytes(std::size_t byte_count) override { on_commit(byte_count); }
  void set_awaits_lease_expiry(bool awaits_expiry) override { awaits_lease_expiry_ = awaits_expiry; }
  [[nodiscard]] bool awaits_lease_expiry() const { return awaits_lease_expiry_; }
  [[nodiscard]] bool has_read_lease() const override;
  [[nodiscard]] TimePoint get_quorum_contact_time() const override;
  [[nodiscard]] TimePoint get_predecessor_contact_bound() const override;

 private:
  [[nodiscard]] const Leader& get_leader_role() const;
  /// The listener learns nothing about the membership group.
  [[nodiscard]] bool has_listener() const {
    return shard_ != environment_.context.cluster_map.get_membership_group();
  }

  void send(ServerId server, RaftMessage message, bool is_urgent) override;
  void write_entry(LogIndex index, const LogEntry& entry) override;
  void write_vote(Term term, std::optional<ServerId> voted_for) override;
  void request_sync() override { environment_.journal.request_sync(); }
  void call_when_synced(Action on_synced) override {
    environment_.journal.call_when_synced(std::move(on_synced));
  }
  [[nodiscard]] std::optional<LogPosition> find_retained_base() const override {
    return environment_.retained_log.find_base(shard_);
  }
  [[nodiscard]] LogPosition get_retained_position(LogIndex index) const override {
    return environment_.retained_log.get_position(shard_, index);
  }
  void read_retained_entries(ServerId server, LogIndex index) override;
  [[nodiscard]] Backlog get_backlog() const override { return environment_.get_backlog(); }
  [[nodiscard]] bool is_slow() const override {
    return environment_.journal.is_slow() || environment_.degradation != Degradation::none;
  }
  void on_commit(std::size_t byte_count) override {
    environment_.uncheckpointed_bytes += byte_count;
    if (is_authority_) environment_.led_bytes += byte_count;
  }
  void on_leadership_acquired() override;
  void on_leadership_lost() override;
  void on_progress() override;
  void on_superseded() override { environment_.is_superseded = true; }

  ReplicaEnvironment& environment_;
  ShardId shard_;
  LogIndex checkpoint_index_;
  std::uint64_t& proposal_counter_;
  LatencyHistogram& commit_durations_ = environment_.context.counters.get_histogram("commit");
  /// The index and the proposal time of the one entry whose commit is being timed.
  std::optional<std::pair<LogIndex, TimePoint>> timed_entry_;
  std::uint64_t watched_sync_number_ = 0;
  bool is_authority_ = false;
  bool awaits_lease_expiry_ = false;
  bool has_unflushed_proposals_ = false;
  ReturnBackoff return_backoff_;
  RaftGroup group_;
};

/// The replicas of the groups of which a server is or was a member.
using ShardReplicas = std::vector<std::unique_ptr<ShardReplica>>;

}  // namespace fieldlock
