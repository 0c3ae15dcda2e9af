#pragma once

#include <deque>
#include <map>
#include <memory>

#include "server/replication/peer_directory.h"
#include "server/replication/shard_replica.h"
#include "server/replication/snapshot_throttle.h"
#include "server/storage/store.h"

namespace fieldlock {

/// Streams snapshots to the followers that need one.
class SnapshotSender {
 public:
  SnapshotSender(ReplicaEnvironment& environment, const ShardReplicas& replicas, const PeerDirectory& peers,
                 Store& store)
      : environment_(environment), replicas_(replicas), peers_(peers), store_(store) {}

  /// Starts and cancels transfers, and resends chunks that may have been lost.
  void tick();
  void handle_acknowledgement(ServerId server, const SnapshotAcknowledgement& acknowledgement);
  /// Returns whether a change of the leader of `shard` would restart a snapshot.
  [[nodiscard]] bool is_sending(ShardId shard) const;

 private:
  using TransferKey = std::pair<ServerId, ShardId>;

  struct Transfer {
    std::uint64_t id = 0;
    std::uint64_t snapshot_id = 0;
    std::uint64_t first_segment_index = 0;
    bool must_seek = false;  ///< The reader is not at `first_segment_index` yet.
    const ShardReplica* replica = nullptr;
    Term term{};
    TimePoint progress_time;  ///< Of the start, or of the latest acknowledgement of a new chunk.
    std::unique_ptr<SnapshotReader> reader;
    bool is_reading = false;
    bool is_read_complete = false;
    std::uint64_t acknowledged_chunk_count = 0;
    std::deque<SharedBytes> unacknowledged_chunks;
    TimePoint resend_time = TimePoint::max();
  };

  using Transfers = std::map<TransferKey, Transfer>;

  /// Returns nothing unless this server still leads `server` in the transfer's term.
  static std::optional<FollowerProgress::Phase> find_phase(ServerId server, const Transfer& transfer);
  static bool is_active(const Transfers::value_type& item);
  static bool is_needed(ServerId server, const Transfer& transfer);
  [[nodiscard]] Duration get_stall_duration(const Transfer& transfer) const;
  [[nodiscard]] bool has_free_slot(ServerId server) const;
  void cancel_unneeded_transfers();
  void start_transfer(const ShardReplica& replica, ServerId server);
  void resume_transfer(Transfer& transfer, std::uint64_t segment_index);
  void read_next_chunk(TransferKey key, Transfer& transfer);
  void send_chunk(TransferKey key, Transfer& transfer, std::size_t window_index);

  ReplicaEnvironment& environment_;
  const ShardReplicas& replicas_;
  const PeerDirectory& peers_;
  Store& store_;
  Transfers transfers_;
  SnapshotThrottle throttle_;
  bool has_finished_transfer_ = false;  ///< Since the last tick.
};

}  // namespace fieldlock
