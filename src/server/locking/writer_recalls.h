#pragma once

#include <map>

#include "common/base/future.h"
#include "fieldlock/types.h"

namespace fieldlock {

/// The write locks of one shard that a request is waiting for. A holder learns of its recall from its next
/// read of the size group. Nothing here is journaled, so a new authority gives each holder a full lease
/// again.
class WriterRecalls {
 public:
  /// Recalls `writer` with `timeout`, unless it is recalled already. If it `has_unanswered_request` for a
  /// publication, the age of that request counts towards the timeout. The result is set at the next
  /// notify_waiters for `inode`, or once the recall has expired.
  [[nodiscard]] Future<> start_recall(Scheduler& scheduler, InodeId inode, WriterId writer, Duration timeout,
                                      bool has_unanswered_request);
  /// Follows the commit of a request for a publication, which arrived at `arrival_time`.
  void record_publication_request(Scheduler& scheduler, InodeId inode, TimePoint arrival_time,
                                  Duration timeout);
  /// Follows a change of the size group of `inode`.
  void notify_waiters(InodeId inode);

  [[nodiscard]] bool is_recalled(InodeId inode, WriterId writer) const;
  [[nodiscard]] bool is_expired(InodeId inode, WriterId writer) const;

 private:
  struct Entry {
    WriterId writer{};
    bool is_expired = false;
    WaitQueue waiters;
    Timer timer;  ///< Expires the recall, and later erases it.
  };

  struct PublicationRequest {
    TimePoint arrival_time;
    Timer timer;  ///< Erases it.
  };

  std::map<InodeId, Entry> entries_;
  std::map<InodeId, PublicationRequest> publication_requests_;  ///< The latest of each file.
};

}  // namespace fieldlock
