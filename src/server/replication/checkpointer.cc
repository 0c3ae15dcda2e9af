#include "server/replication/checkpointer.h"

namespace fieldlock {
namespace {

constexpr Duration retry_delay = 10ms;
constexpr Duration stall_duration = 5s;
/// The journal is trimmed without a checkpoint after this many syncs, each of which takes at least 4 KiB.
constexpr std::uint64_t max_idle_sync_count = 64;
/// A leader keeps the decoded rows of its uncheckpointed entries in memory, and its successor replays them.
constexpr std::size_t led_bytes_divisor = 4;
/// A burst has committed checkpoint_bytes / burst_divisor. It has ended once less than checkpoint_bytes /
/// trickle_divisor is committed in burst_end_duration, which is longer than the pause of a failover.
constexpr std::size_t burst_divisor = 8;
constexpr std::size_t trickle_divisor = 256;
constexpr Duration burst_end_duration = 2s;

/// Returns a fraction of `period` that differs between servers, so that a quorum does not write its
/// checkpoints at once.
template <class Period>
Period stagger_period(Period period, const ServerContext& context) {
  const std::uint32_t server_count = context.cluster_map.server_count;
  return period * ((std::to_underlying(context.mesh.get_self().server) % server_count) + 1) / server_count;
}

/// Returns the committed bytes that start the next checkpoint, between 0.5 and 1.5 times `period_bytes`. It
/// keeps the server's phase, whether this checkpoint, of `covered_bytes`, starts early or late.
std::size_t get_next_threshold(std::size_t threshold_bytes, std::size_t covered_bytes,
                               std::size_t period_bytes) {
  const std::size_t remainder =
      (threshold_bytes + period_bytes - (covered_bytes % period_bytes)) % period_bytes;
  return remainder > period_bytes / 2 ? remainder : remainder + period_bytes;
}

/// Returns the last entry that may be checkpointed. A store that is ahead of the journal could meet stale
/// entries above its position after a crash.
LogIndex get_target_index(const ShardReplica& replica) {
  const RaftState& state = replica.get_state();
  return std::max(replica.get_checkpoint_index(),
                  std::min(state.commit_index, state.log.get_durable_index()));
}

std::size_t get_retained_bytes(const ShardReplica& replica) {
  return replica.get_state().log.get_byte_count(0, replica.get_checkpoint_index());
}

/// Returns whether a responsive follower lacks checkpointed entries. Compacting the log would make it start
/// again. Its phase is irrelevant: a follower whose backlog pauses its appends is probed while it catches up.
bool has_recovering_follower(const ShardReplica& replica) {
  const Leader* leader = replica.get_group().find_leader_role();
  return leader != nullptr &&
         std::ranges::any_of(leader->get_followers(), [&](const FollowerProgress& follower) {
           return leader->is_responsive(follower) && follower.match_index < replica.get_checkpoint_index();
         });
}

/// Moves entries to `retained_log`. It shortens only the longest logs, so that a hot shard does not force
/// snapshots of the quiet ones.
void limit_retained_bytes(const std::vector<ShardReplica*>& replicas, std::size_t max_total_bytes,
                          RetainedLog& retained_log) {
  std::size_t max_log_bytes = max_total_bytes;
  const auto get_total_bytes = [&] {
    std::size_t total_bytes = 0;
    for (const ShardReplica* replica : replicas)
      total_bytes += std::min(get_retained_bytes(*replica), max_log_bytes);
    return total_bytes;
  };
  while (get_total_bytes() > max_total_bytes) max_log_bytes = max_log_bytes * 7 / 8;
  for (ShardReplica* replica : replicas) {
    const RaftLog& log = replica->get_state().log;
    LogIndex index = log.get_base().index;
    while (log.get_byte_count(index, replica->get_checkpoint_index()) > max_log_bytes) ++index;
    retained_log.retain_entries(replica->get_shard(), log, index);
    replica->get_group().compact_through(index);
  }
}

}  // namespace

Checkpointer::Checkpointer(ReplicaEnvironment& environment, const ShardReplicas& replicas, Store& store)
    : environment_(environment),
      replicas_(replicas),
      store_(store),
      threshold_bytes_(stagger_period(environment.options.checkpoint_bytes, environment.context)),
      deadline_(environment.context.scheduler.get_time() +
                stagger_period(environment.options.checkpoint_interval, environment.context)) {}

void Checkpointer::flush() {
  const TimePoint now = environment_.context.scheduler.get_time();
  if (pending_step_count_ > 0 || now < next_attempt_time_) return;
  if (now >= deadline_ || environment_.uncheckpointed_bytes >= threshold_bytes_ ||
      environment_.led_bytes >= environment_.options.checkpoint_bytes / led_bytes_divisor ||
      has_burst_ended(now) || is_journal_filling_disk())
    start_checkpoint();
}

bool Checkpointer::has_burst_ended(TimePoint now) {
  const std::size_t bytes = environment_.uncheckpointed_bytes;
  const std::size_t checkpoint_bytes = environment_.options.checkpoint_bytes;
  if (bytes < last_burst_bytes_ || bytes > last_burst_bytes_ + (checkpoint_bytes / trickle_divisor)) {
    last_burst_bytes_ = bytes;
    last_burst_time_ = now;
  }
  return bytes > checkpoint_bytes / burst_divisor && now >= last_burst_time_ + burst_end_duration;
}

bool Checkpointer::is_journal_filling_disk() const {
  constexpr std::uint64_t padding_bytes_per_sync = 4096;
  constexpr std::uint64_t min_journal_bytes = std::uint64_t{1} << 20U;
  constexpr std::uint64_t available_space_divisor = 8;
  const std::uint64_t sync_count = environment_.journal.get_next_sync_number() - start_sync_number_;
  return environment_.uncheckpointed_bytes + (sync_count * padding_bytes_per_sync) >
         std::max(min_journal_bytes, environment_.disk_space.available_bytes / available_space_divisor);
}

void Checkpointer::start_checkpoint() {
  const TimePoint now = environment_.context.scheduler.get_time();
  const Duration interval = environment_.options.checkpoint_interval;
  // Whole intervals keep the phase of an idle server.
  deadline_ = now < deadline_ ? now + interval : deadline_ + ((now - deadline_) / interval + 1) * interval;
  std::vector<ShardCheckpoint> checkpoints;
  for (const auto& replica : replicas_) {
    const LogIndex index = get_target_index(*replica);
    if (index == replica->get_checkpoint_index() || replica->get_group().is_installing_snapshot()) continue;
    const RaftLog& log = replica->get_state().log;
    checkpoints.push_back({replica->get_shard(),
                           {index, log.get_position(index).term},
                           log.get_payloads(replica->get_checkpoint_index(), index)});
    targets_.push_back({replica.get(), index});
  }
  if (checkpoints.empty()) {
    next_attempt_time_ = now + retry_delay;
    // Probes of the journal and elections add records without a commit.
    if (environment_.journal.get_next_sync_number() - start_sync_number_ >= max_idle_sync_count)
      start_trim(1);
    return;
  }
  environment_.context.counters.record("replication.checkpoint_started");
  threshold_bytes_ = get_next_threshold(threshold_bytes_, environment_.uncheckpointed_bytes,
                                        environment_.options.checkpoint_bytes);
  environment_.led_bytes = 0;
  start_time_ = now;
  const JournalSequence sequence = start_trim(2);
  store_.write_checkpoint(std::move(checkpoints), [this, sequence] {
    finish_checkpoint();
    trim_when_complete(sequence);
  });
}

JournalSequence Checkpointer::start_trim(int step_count) {
  start_sync_number_ = environment_.journal.get_next_sync_number();
  pending_step_count_ = step_count;
  const JournalSequence sequence = rewrite_uncovered_records();
  environment_.journal.call_when_synced([this, sequence] { trim_when_complete(sequence); });
  return sequence;
}

// Copying these few records lets the journal be trimmed even if some shard has no leader to commit them.
JournalSequence Checkpointer::rewrite_uncovered_records() {
  SyncBatcher& journal = environment_.journal;
  JournalSequence first_sequence = std::numeric_limits<JournalSequence>::max();
  for (const auto& replica : replicas_) {
    const RaftState& state = replica->get_state();
    const ShardId shard = replica->get_shard();
    first_sequence = std::min(first_sequence, journal.append(VoteRecord{shard, state.term, state.voted_for}));
    if (replica->get_group().is_installing_snapshot()) continue;
    for (LogIndex index = get_target_index(*replica) + 1; index <= state.log.get_last_index(); ++index) {
      const LogEntry& entry = state.log.get_entry(index);
      journal.append(EntryRecord{shard, index, entry.term, entry.payload});
    }
  }
  return first_sequence;
}

void Checkpointer::finish_checkpoint() {
  environment_.context.counters.record("replication.checkpoint_finished");
  start_time_.reset();
  for (const Target& target : std::exchange(targets_, {})) target.replica->set_checkpoint_index(target.index);
  recount_bytes();
  compact_logs();
  for (Action& action : std::exchange(idle_actions_, {})) action();
}

void Checkpointer::trim_when_complete(JournalSequence sequence) {
  if (--pending_step_count_ == 0) environment_.journal.trim(sequence);
}

void Checkpointer::compact_logs() {
  std::vector<ShardReplica*> recovery_replicas;
  std::vector<ShardReplica*> other_replicas;
  for (const auto& replica : replicas_) {
    const LogIndex index = std::min(replica->get_checkpoint_index(), replica->get_state().replicated_index);
    environment_.retained_log.drop_through(replica->get_shard(), index);
    replica->get_group().compact_through(index);
    (has_recovering_follower(*replica) ? recovery_replicas : other_replicas).push_back(replica.get());
  }
  limit_retained_bytes(recovery_replicas, environment_.options.recovery_log_bytes, environment_.retained_log);
  limit_retained_bytes(other_replicas, environment_.options.retained_log_bytes, environment_.retained_log);
}

void Checkpointer::call_when_idle(Action action) {
  if (start_time_) {
    idle_actions_.push_back(std::move(action));
  } else {
    action();
  }
}

void Checkpointer::recount_bytes() {
  environment_.uncheckpointed_bytes = 0;
  for (const auto& replica : replicas_) {
    environment_.uncheckpointed_bytes +=
        replica->get_state().log.get_byte_count(replica->get_checkpoint_index(), replica->get_commit_index());
  }
}

bool Checkpointer::is_lagging() const {
  return environment_.uncheckpointed_bytes > environment_.get_max_backlog_bytes() / 2;
}

bool Checkpointer::is_stalled() const {
  return start_time_ && environment_.get_backlog() != Backlog::none &&
         environment_.context.scheduler.get_time() - *start_time_ > stall_duration;
}

}  // namespace fieldlock
