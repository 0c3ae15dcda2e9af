#pragma once

#include <deque>
#include <functional>

#include "common/base/task.h"
#include "common/protocol/grant_messages.h"
#include "server/mesh/server_context.h"

namespace fieldlock {

/// Holds recalls until their turn in the work queue, because each one may revoke
/// thousands of client grants. A queued recall is like one that is still on the network, except that later
/// messages of the same lease overtake it; it then drops or narrows a cached value needlessly.
class RecallQueue {
 public:
  using Handler = std::function<void(Peer sender, const HolderMessage& message)>;

  RecallQueue(ServerContext context, Handler handler) : context_(context), handler_(std::move(handler)) {}

  /// Handles the recall in `message`, which revokes about `revoke_count` grants, at once if the budget
  /// allows.
  void add(Peer sender, const HolderMessage& message, std::size_t revoke_count);
  /// Handles all queued recalls. It must precede a change of any shard's term or lease epoch.
  void drain();

 private:
  struct Entry {
    Peer sender;
    HolderMessage message;
    std::size_t revoke_count = 0;
    TimePoint arrival_time;
  };

  [[nodiscard]] std::size_t get_cost(const Entry& entry) const;
  Task<> handle_recalls();
  void handle_oldest();

  ServerContext context_;
  Handler handler_;
  std::deque<Entry> recalls_;
  TaskScope task_;
};

}  // namespace fieldlock
