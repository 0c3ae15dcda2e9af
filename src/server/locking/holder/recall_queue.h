#pragma once

#include <deque>
#include <functional>

#include "common/protocol/grant_messages.h"
#include "server/mesh/server_context.h"

namespace fieldlock {

/// Spreads a burst of recalls over several iterations of the event loop, because each one may revoke
/// thousands of client grants. A queued recall is like one that is still on the network, except that later
/// messages of the same lease overtake it; it then drops or narrows a cached value needlessly.
class RecallQueue {
 public:
  /// Handles one recall, and returns how many client grants it revoked.
  using Handler = std::function<std::size_t(Peer sender, const HolderMessage& message)>;

  RecallQueue(ServerContext context, std::size_t max_slice_revoke_count, Handler handler)
      : context_(context), max_slice_revoke_count_(max_slice_revoke_count), handler_(std::move(handler)) {}

  /// Handles the recall in `message` at once, unless the current slice is full.
  void add(Peer sender, const HolderMessage& message);
  /// Handles all queued recalls. It must precede a change of any shard's term or lease epoch.
  void drain();

 private:
  struct Entry {
    Peer sender;
    HolderMessage message;
    TimePoint arrival_time;
  };

  [[nodiscard]] std::size_t get_slice_limit() const;
  void run_slice();
  void handle_oldest();

  ServerContext context_;
  std::size_t max_slice_revoke_count_;
  Handler handler_;
  std::deque<Entry> recalls_;
  TimePoint slice_time_;
  std::size_t slice_revoke_count_ = 0;
  Timer timer_;
};

}  // namespace fieldlock
