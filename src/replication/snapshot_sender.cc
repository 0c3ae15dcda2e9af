#include "replication/snapshot_sender.h"

namespace fieldlock {
namespace {

/// Few, so that each ends before its shard has committed much more.
constexpr std::size_t max_transfer_count = 4;

}  // namespace

bool SnapshotSender::is_needed(ServerId server, const Transfer& transfer) {
  const Leader* leader = transfer.replica->get_group().find_leader_role();
  if (leader == nullptr || transfer.replica->get_term() != transfer.term) return false;
  const auto follower = std::ranges::find(leader->get_followers(), server, &FollowerProgress::server);
  return follower != leader->get_followers().end() && follower->phase == FollowerProgress::Phase::snapshot &&
         follower->generation == transfer.generation;
}

void SnapshotSender::tick() {
  std::erase_if(transfers_, [](const auto& item) { return !is_needed(item.first.first, item.second); });
  throttle_.refill(environment_.ranking.take_recent_commit_latency(),
                   !transfers_.empty() || std::exchange(has_finished_transfer_, false));
  for (auto& [key, transfer] : transfers_) {
    if (transfer.reader) read_next_chunk(key, transfer);
    if (environment_.context.scheduler.get_time() < transfer.resend_time) continue;
    environment_.context.counters.record("replication.snapshot_chunks_resent");
    for (std::size_t index = 0; index < transfer.unacknowledged_chunks.size(); ++index)
      send_chunk(key, transfer, index);
  }
  for (const auto& replica : replicas_) {
    const Leader* leader = replica->get_group().find_leader_role();
    if (leader == nullptr) continue;
    for (const FollowerProgress& follower : leader->get_followers()) {
      if (follower.phase == FollowerProgress::Phase::snapshot) start_transfer(*replica, follower);
    }
  }
}

void SnapshotSender::start_transfer(const ShardReplica& replica, const FollowerProgress& follower) {
  const TransferKey key{follower.server, replica.get_shard()};
  if (transfers_.size() >= max_transfer_count || transfers_.contains(key)) return;
  environment_.context.counters.record("replication.snapshot_started");
  const std::uint64_t id = environment_.context.random();
  transfers_[key] = {
      .id = id, .replica = &replica, .term = replica.get_term(), .generation = follower.generation};
  store_.open_snapshot_reader(replica.get_shard(), [this, key, id](std::unique_ptr<SnapshotReader> reader) {
    const auto position = transfers_.find(key);
    if (position == transfers_.end() || position->second.id != id) return;
    position->second.reader = std::move(reader);
    read_next_chunk(key, position->second);
  });
}

void SnapshotSender::read_next_chunk(TransferKey key, Transfer& transfer) {
  if (transfer.is_reading || transfer.is_read_complete || !throttle_.has_budget() ||
      transfer.unacknowledged_chunks.size() == snapshot_window_chunk_count)
    return;
  transfer.is_reading = true;
  throttle_.charge_chunk();
  transfer.reader->read_chunk(environment_.options.snapshot_chunk_bytes,
                              [this, key, &transfer](SharedBytes bytes) {
                                transfer.is_reading = false;
                                transfer.is_read_complete = !bytes || bytes->empty();
                                transfer.unacknowledged_chunks.push_back(std::move(bytes));
                                send_chunk(key, transfer, transfer.unacknowledged_chunks.size() - 1);
                                read_next_chunk(key, transfer);
                              });
}

void SnapshotSender::send_chunk(TransferKey key, Transfer& transfer, std::size_t window_index) {
  const AppliedPosition position = transfer.reader->get_position();
  environment_.send(key.first, SnapshotChunk{key.second,
                                             transfer.term,
                                             transfer.id,
                                             {position.term, position.index},
                                             transfer.acknowledged_chunk_count + window_index,
                                             transfer.unacknowledged_chunks[window_index]});
  transfer.resend_time = environment_.context.scheduler.get_time() + environment_.timing.promise_duration / 2;
}

void SnapshotSender::handle_acknowledgement(ServerId server, const SnapshotAcknowledgement& acknowledgement) {
  const auto position = transfers_.find({server, acknowledgement.shard});
  if (position == transfers_.end() || position->second.id != acknowledgement.transfer_id) return;
  Transfer& transfer = position->second;
  if (acknowledgement.is_finished || !transfer.reader) {
    transfers_.erase(position);
    has_finished_transfer_ = true;
    return;
  }
  while (transfer.acknowledged_chunk_count < acknowledgement.written_chunk_count &&
         !transfer.unacknowledged_chunks.empty()) {
    transfer.unacknowledged_chunks.pop_front();
    ++transfer.acknowledged_chunk_count;
  }
  if (transfer.unacknowledged_chunks.empty()) transfer.resend_time = TimePoint::max();
  read_next_chunk(position->first, transfer);
}

}  // namespace fieldlock
