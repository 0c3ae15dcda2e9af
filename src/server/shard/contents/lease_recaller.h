#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <map>

#include "common/protocol/grant_messages.h"
#include "server/namespace/extent_rows.h"
#include "server/shard/contents/content_options.h"
#include "server/shard/contents/shard_store.h"

namespace fieldlock {

/// Pushes recalls to the holders of write leases, and decides when one has had its time. Nothing here is
/// journaled, so a new authority gives each holder its full time again. No safety depends on these times,
/// because the generation fences every publication.
class LeaseRecaller {
 public:
  LeaseRecaller(ServerContext context, ShardNamespace& space, ShardStore& store,
                const ContentOptions& options);

  /// Records the loop that has forwarded a request of `client`. A recall goes there first.
  void record_session(ClientId client, Peer peer);
  /// These two enclose the time for which a publication waits for this shard.
  void begin_publication(InodeId inode, ClientId client);
  void end_publication(InodeId inode, ClientId client, bool has_committed);

  void handle_answer(ClientId client, const RecallAnswer& answer);
  /// Ends when the holder, unless that is `requester`, has published its writes or has had its time.
  Task<> request_flush(InodeId inode, ClientId requester);
  /// Sends `body` to every loop of every server.
  void broadcast(const decltype(HolderMessage::body)& body);

 private:
  struct Lease {
    ClientId holder{};
    std::uint64_t generation = 0;
    bool operator==(const Lease&) const = default;
  };

  struct Release {
    Lease lease;
    std::vector<Future<>> waiters;
    TimePoint last_waiter_time;
    Duration silence{};       ///< Since the latest answer.
    Duration used_time{};     ///< Of ContentOptions::release_timeout.
    bool is_answered = true;  ///< The latest recall.
    /// A publication that has not committed counts as waiting for this shard until then.
    TimePoint publication_wait_end = TimePoint::min();
    bool has_published = false;  ///< Since the latest tick.
    std::optional<Future<>> wakeup;
  };

  struct Flush {
    Lease lease;
    std::uint64_t answered_id = 0;
    bool is_overdue = false;
    TimePoint next_recall_time;  ///< While it is overdue.
    std::size_t request_count = 0;
    WaitQueue waiters;
  };

  /// The holder is zero if there is none.
  Task<Lease> read_lease(InodeId inode, bool is_committed = false);
  [[nodiscard]] Future<> recall_lease(InodeId inode);
  [[nodiscard]] bool is_expired(const Release& release) const;
  Task<> run_release(InodeId inode);
  void charge_time(InodeId inode, Release& release, Duration duration, bool is_overdue);
  Task<> wait_for_flush(InodeId inode, Flush& flush);
  void handle_size_change(InodeId inode);
  /// A broadcast also reaches a session that has moved.
  void send_recall(ClientId holder, const LeaseRecall& recall, bool is_broadcast);
  [[nodiscard]] std::uint64_t make_recall_id();

  ServerContext context_;
  ShardNamespace& space_;
  ShardStore& store_;
  const ContentOptions& options_;
  std::map<InodeId, Release> releases_;
  std::map<InodeId, Flush> flushes_;
  absl::btree_map<std::pair<InodeId, ClientId>, std::size_t> publication_counts_;
  absl::flat_hash_map<ClientId, Peer> session_loops_;
  std::uint64_t recall_count_ = 0;
  TaskScope tasks_;
};

}  // namespace fieldlock
