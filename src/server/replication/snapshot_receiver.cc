#include "server/replication/snapshot_receiver.h"

namespace fieldlock {
namespace {

constexpr Duration idle_timeout = 30s;
constexpr std::uint64_t empty_snapshot_id = 0;

}  // namespace

SnapshotReceiver::Transfer* SnapshotReceiver::find_or_start_transfer(ServerId server, ShardReplica& replica,
                                                                     const SnapshotChunk& chunk) {
  RaftGroup& group = replica.get_group();
  const auto position = transfers_.find(chunk.shard);
  if (position != transfers_.end() && position->second.id == chunk.transfer_id) return &position->second;
  // After a restart, a chunk can precede the leader's first heartbeat. A refusal would discard the snapshot.
  if (group.is_installing_snapshot() || !group.is_following(server, chunk.term)) return nullptr;
  if (!group.offer_snapshot(chunk.position)) {
    environment_.send(server, SnapshotAcknowledgement{chunk.shard, chunk.transfer_id, 0, true});
    return nullptr;
  }
  transfers_.erase(chunk.shard);
  Transfer& transfer = transfers_[chunk.shard];
  transfer = {chunk.transfer_id, &replica,       server,
              chunk.term,        chunk.position, store_.open_snapshot_writer(chunk.shard, chunk.snapshot_id)};
  transfer.writer->count_segments([this, &transfer, chunk](std::size_t segment_count) {
    accept_or_redirect(transfer, chunk, segment_count);
  });
  return &transfer;
}

void SnapshotReceiver::accept_or_redirect(Transfer& transfer, const SnapshotChunk& first_chunk,
                                          std::size_t segment_count) {
  transfer.is_accepted = first_chunk.chunk_index == 0 && first_chunk.first_segment_index == segment_count;
  if (transfer.is_accepted) {
    write_next_chunk(transfer);
    return;
  }
  redirect_transfer(transfer, segment_count);
}

void SnapshotReceiver::redirect_transfer(Transfer& transfer, std::size_t segment_index) {
  environment_.send(transfer.sender, SnapshotAcknowledgement{.shard = transfer.replica->get_shard(),
                                                             .transfer_id = transfer.id,
                                                             .resume_segment_index = segment_index});
  remove_transfer(transfer);
}

void SnapshotReceiver::handle_chunk(ServerId server, ShardReplica& replica, SnapshotChunk chunk) {
  Transfer* transfer = find_or_start_transfer(server, replica, chunk);
  if (transfer == nullptr) return;
  transfer->last_chunk_time = environment_.context.scheduler.get_time();
  std::deque<SharedBytes>& chunks = transfer->unwritten_chunks;
  if (chunk.chunk_index != transfer->written_chunk_count + chunks.size() ||
      chunks.size() == snapshot_window_chunk_count) {
    acknowledge(*transfer, false);
    return;
  }
  transfer->segment_count = chunk.segment_count;
  chunks.push_back(std::move(chunk.bytes));
  if (chunks.size() == 1 && transfer->is_accepted) write_next_chunk(*transfer);
}

void SnapshotReceiver::write_next_chunk(Transfer& transfer) {
  if (transfer.unwritten_chunks.front()->empty()) {
    verify_and_install(transfer);
    return;
  }
  transfer.writer->write_chunk(transfer.unwritten_chunks.front(), [this, &transfer] {
    transfer.unwritten_chunks.pop_front();
    ++transfer.written_chunk_count;
    environment_.context.counters.record("replication.snapshot_chunk_written");
    acknowledge(transfer, false);
    if (!transfer.unwritten_chunks.empty()) write_next_chunk(transfer);
  });
}

void SnapshotReceiver::verify_and_install(Transfer& transfer) {
  transfer.writer->verify_segments([this, &transfer](std::size_t intact_count) {
    if (intact_count == transfer.segment_count) {
      begin_installation(transfer);
      return;
    }
    environment_.context.counters.record("replication.snapshot_incomplete");
    redirect_transfer(transfer, intact_count);
  });
}

void SnapshotReceiver::begin_installation(Transfer& transfer) {
  RaftGroup& group = transfer.replica->get_group();
  if (!group.is_following(transfer.sender, transfer.term) || !group.offer_snapshot(transfer.position)) {
    finish_transfer(transfer);
    return;
  }
  group.begin_snapshot_installation();
  reset_journal_and_install(transfer);
}

void SnapshotReceiver::erase_replica_state(ShardReplica& replica) {
  if (replica.get_last_index() == 0 || replica.get_group().is_installing_snapshot()) return;
  environment_.context.counters.record("membership.replica_erased");
  const ShardId shard = replica.get_shard();
  transfers_.erase(shard);
  Transfer& transfer = transfers_[shard];
  transfer = {.replica = &replica,
              .sender = replica.get_state().self,
              .writer = store_.open_snapshot_writer(shard, empty_snapshot_id)};
  replica.get_group().begin_log_removal();
  reset_journal_and_install(transfer);
}

// The log is dropped first: after a crash, its entries must not appear to continue the snapshot.
void SnapshotReceiver::reset_journal_and_install(Transfer& transfer) {
  SyncBatcher& journal = environment_.journal;
  journal.append(ResetRecord{transfer.replica->get_shard()});
  journal.request_sync();
  journal.call_when_synced(
      [this, &transfer] { checkpointer_.call_when_idle([this, &transfer] { install(transfer); }); });
}

void SnapshotReceiver::install(Transfer& transfer) {
  environment_.context.counters.record("replication.snapshot_installing");
  transfer.writer->install({transfer.position.index, transfer.position.term}, [this, &transfer] {
    environment_.context.counters.record("replication.snapshot_installed");
    transfer.replica->set_checkpoint_index(transfer.position.index);
    environment_.retained_log.drop_shard(transfer.replica->get_shard());
    transfer.replica->get_group().finish_snapshot_installation(transfer.position);
    checkpointer_.recount_bytes();
    finish_transfer(transfer);
  });
}

void SnapshotReceiver::acknowledge(const Transfer& transfer, bool is_finished) {
  environment_.send(transfer.sender, SnapshotAcknowledgement{transfer.replica->get_shard(), transfer.id,
                                                             transfer.written_chunk_count, is_finished});
}

void SnapshotReceiver::finish_transfer(Transfer& transfer) {
  if (transfer.sender != transfer.replica->get_state().self) acknowledge(transfer, true);
  remove_transfer(transfer);
}

void SnapshotReceiver::remove_transfer(Transfer& transfer) {
  finished_writers_.push_back(std::move(transfer.writer));
  transfers_.erase(transfer.replica->get_shard());
}

void SnapshotReceiver::tick() {
  finished_writers_.clear();
  std::erase_if(transfers_, [&](const auto& item) {
    const Transfer& transfer = item.second;
    const RaftGroup& group = transfer.replica->get_group();
    return !group.is_installing_snapshot() &&
           (!group.is_following(transfer.sender, transfer.term) ||
            environment_.context.scheduler.get_time() > transfer.last_chunk_time + idle_timeout);
  });
}

}  // namespace fieldlock
