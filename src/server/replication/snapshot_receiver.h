#pragma once

#include <deque>
#include <map>
#include <memory>

#include "server/replication/checkpointer.h"
#include "server/replication/shard_replica.h"
#include "server/storage/store.h"

namespace fieldlock {

/// Stages and installs the snapshots that leaders stream to this server, at most one for each shard.
class SnapshotReceiver {
 public:
  SnapshotReceiver(ReplicaEnvironment& environment, Checkpointer& checkpointer, Store& store)
      : environment_(environment), checkpointer_(checkpointer), store_(store) {}

  void handle_chunk(ServerId server, ShardReplica& replica, SnapshotChunk chunk);
  /// Frees the log and the stored state of `replica`, which is no member, by installing an empty snapshot.
  void erase_replica_state(ShardReplica& replica);
  /// Discards the transfers that their senders have abandoned.
  void tick();

 private:
  struct Transfer {
    std::uint64_t id = 0;
    ShardReplica* replica = nullptr;
    ServerId sender{};  ///< This server for an empty snapshot.
    Term term{};
    LogPosition position;
    std::unique_ptr<SnapshotWriter> writer;
    bool is_accepted = false;  ///< The transfer starts where the stored segments end.
    std::uint64_t written_chunk_count = 0;
    std::deque<SharedBytes> unwritten_chunks;  ///< The first one is being written or installed.
    TimePoint last_chunk_time;
    std::uint64_t segment_count = 0;  ///< From the last chunk.
  };

  /// Returns the transfer of `chunk`, which may be new; null if the sender must stop or wait.
  Transfer* find_or_start_transfer(ServerId server, ShardReplica& replica, const SnapshotChunk& chunk);
  void accept_or_redirect(Transfer& transfer, const SnapshotChunk& first_chunk, std::size_t segment_count);
  /// Ends `transfer`, and asks its sender for another that starts at `segment_index`.
  void redirect_transfer(Transfer& transfer, std::size_t segment_index);
  void remove_transfer(Transfer& transfer);
  void write_next_chunk(Transfer& transfer);
  void verify_and_install(Transfer& transfer);
  void begin_installation(Transfer& transfer);
  void reset_journal_and_install(Transfer& transfer);
  void install(Transfer& transfer);
  void acknowledge(const Transfer& transfer, bool is_finished);
  void finish_transfer(Transfer& transfer);

  ReplicaEnvironment& environment_;
  Checkpointer& checkpointer_;
  Store& store_;
  std::map<ShardId, Transfer> transfers_;
  /// Writers are destroyed at the next tick, outside their own callbacks.
  std::vector<std::unique_ptr<SnapshotWriter>> finished_writers_;
};

}  // namespace fieldlock
