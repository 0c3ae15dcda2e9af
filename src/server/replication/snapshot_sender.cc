#include "server/replication/snapshot_sender.h"

#include <ranges>

namespace fieldlock {
namespace {

/// A reader keeps the store from compacting away any row of any shard that existed when it was opened. The
/// limit is long enough for the follower's host to reboot.
constexpr Duration max_stall_duration = 30min;
/// Replaces it while this server needs the space of deleted rows.
constexpr Duration max_stall_duration_on_low_disk = 20s;
/// After this time without progress, a transfer takes no slot from the other followers.
constexpr Duration max_stall_duration_in_slot = 3s;

}  // namespace

std::optional<FollowerProgress::Phase> SnapshotSender::find_phase(ServerId server, const Transfer& transfer) {
  const Leader* leader = transfer.replica->get_group().find_leader_role();
  if (leader == nullptr || transfer.replica->get_term() != transfer.term) return std::nullopt;
  const auto follower = std::ranges::find(leader->get_followers(), server, &FollowerProgress::server);
  return follower == leader->get_followers().end() ? std::nullopt : std::optional{follower->phase};
}

// A follower that is silent or has restarted is probed, and its transfer is suspended meanwhile. A snapshot
// is useless once the log no longer continues it.
bool SnapshotSender::is_needed(ServerId server, const Transfer& transfer) {
  const auto phase = find_phase(server, transfer);
  return phase && phase != FollowerProgress::Phase::streaming &&
         (!transfer.reader || transfer.reader->get_position().index >=
                                  transfer.replica->get_group().find_leader_role()->get_oldest_index());
}

bool SnapshotSender::is_active(const Transfers::value_type& item) {
  return find_phase(item.first.first, item.second) == FollowerProgress::Phase::snapshot;
}

bool SnapshotSender::is_sending(ShardId shard) const {
  return std::ranges::any_of(transfers_,
                             [&](const auto& item) { return item.first.second == shard && is_active(item); });
}

Duration SnapshotSender::get_stall_duration(const Transfer& transfer) const {
  return environment_.context.scheduler.get_time() - transfer.progress_time;
}

// A follower with a hung disk still answers heartbeats, so its transfers stay active.
bool SnapshotSender::has_free_slot(ServerId server) const {
  return std::ranges::count_if(transfers_, [&](const auto& item) {
           return is_active(item) && (item.first.first == server ||
                                      get_stall_duration(item.second) < max_stall_duration_in_slot);
         }) < max_snapshot_transfer_count;
}

void SnapshotSender::cancel_unneeded_transfers() {
  const bool is_disk_low = environment_.disk_space.state != DiskState::normal;
  std::erase_if(transfers_, [&](const auto& item) {
    const auto& [key, transfer] = item;
    // The follower acknowledges the last chunk only after it has verified and installed the whole snapshot.
    const bool is_installing =
        is_active(item) && transfer.is_read_complete && transfer.unacknowledged_chunks.size() <= 1;
    const Duration timeout =
        is_disk_low && !is_installing ? max_stall_duration_on_low_disk : max_stall_duration;
    // A follower with a full disk would occupy a transfer slot, and its reader pin deleted rows,
    // indefinitely.
    return !is_needed(key.first, transfer) || peers_.get_disk_state(key.first) == DiskState::full ||
           get_stall_duration(transfer) > timeout;
  });
}

void SnapshotSender::tick() {
  cancel_unneeded_transfers();
  throttle_.refill(
      environment_.ranking.take_recent_commit_latency(),
      std::ranges::any_of(transfers_, is_active) || std::exchange(has_finished_transfer_, false));
  for (auto& [key, transfer] : transfers_ | std::views::filter(is_active)) {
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
      if (follower.phase == FollowerProgress::Phase::snapshot) start_transfer(*replica, follower.server);
    }
  }
}

void SnapshotSender::start_transfer(const ShardReplica& replica, ServerId server) {
  const TransferKey key{server, replica.get_shard()};
  if (peers_.get_disk_state(server) == DiskState::full) return;
  if (transfers_.contains(key) || !has_free_slot(server)) return;
  environment_.context.counters.record("replication.snapshot_started");
  const std::uint64_t id = environment_.context.random();
  transfers_[key] = {.id = id,
                     .snapshot_id = id,
                     .replica = &replica,
                     .term = replica.get_term(),
                     .progress_time = environment_.context.scheduler.get_time()};
  store_.open_snapshot_reader(replica.get_shard(), [this, key, id](std::unique_ptr<SnapshotReader> reader) {
    const auto position = transfers_.find(key);
    if (position == transfers_.end() || position->second.snapshot_id != id) return;
    position->second.reader = std::move(reader);
    read_next_chunk(key, position->second);
  });
}

void SnapshotSender::read_next_chunk(TransferKey key, Transfer& transfer) {
  if (transfer.is_reading || transfer.is_read_complete || !throttle_.has_budget() ||
      transfer.unacknowledged_chunks.size() == snapshot_window_chunk_count)
    return;
  if (std::exchange(transfer.must_seek, false)) transfer.reader->seek_segment(transfer.first_segment_index);
  transfer.is_reading = true;
  throttle_.charge_chunk();
  transfer.reader->read_chunk(environment_.options.snapshot_chunk_bytes,
                              [this, key, &transfer](SharedBytes bytes) {
                                transfer.is_reading = false;
                                if (!transfer.must_seek) {
                                  transfer.is_read_complete = !bytes || bytes->empty();
                                  transfer.unacknowledged_chunks.push_back(std::move(bytes));
                                  send_chunk(key, transfer, transfer.unacknowledged_chunks.size() - 1);
                                }
                                read_next_chunk(key, transfer);
                              });
}

// The new id keeps delayed chunks of the previous transfer out of this one.
void SnapshotSender::resume_transfer(Transfer& transfer, std::uint64_t segment_index) {
  if (segment_index > 0) environment_.context.counters.record("replication.snapshot_resumed");
  transfer.id = environment_.context.random();
  transfer.first_segment_index = segment_index;
  transfer.must_seek = true;
  transfer.progress_time = environment_.context.scheduler.get_time();
  transfer.is_read_complete = false;
  transfer.acknowledged_chunk_count = 0;
  transfer.unacknowledged_chunks.clear();
}

void SnapshotSender::send_chunk(TransferKey key, Transfer& transfer, std::size_t window_index) {
  const AppliedPosition position = transfer.reader->get_position();
  environment_.send(key.first, SnapshotChunk{key.second,
                                             transfer.term,
                                             transfer.snapshot_id,
                                             transfer.id,
                                             {position.term, position.index},
                                             transfer.first_segment_index,
                                             transfer.acknowledged_chunk_count + window_index,
                                             transfer.unacknowledged_chunks[window_index],
                                             transfer.reader->get_segment_count()});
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
  if (acknowledgement.resume_segment_index) resume_transfer(transfer, *acknowledgement.resume_segment_index);
  while (transfer.acknowledged_chunk_count < acknowledgement.written_chunk_count &&
         !transfer.unacknowledged_chunks.empty()) {
    transfer.unacknowledged_chunks.pop_front();
    ++transfer.acknowledged_chunk_count;
    transfer.progress_time = environment_.context.scheduler.get_time();
  }
  if (transfer.unacknowledged_chunks.empty()) transfer.resend_time = TimePoint::max();
  read_next_chunk(position->first, transfer);
}

}  // namespace fieldlock
