#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <utility>

#include "common/base/intrusive_list.h"
#include "server/mesh/server_context.h"
#include "server/transaction/cancellation.h"

namespace fieldlock {

struct Requester {
  Peer peer;
  std::uint64_t request_id = 0;
};

/// The requests that an authority is serving. It cancels each one whose deadline has passed, whose sender has
/// cancelled it, or whose sender has restarted or is silent.
class UnansweredRequests {
 public:
  /// It leaves the list when it is destroyed. A copy is not in the list.
  struct Entry {
    Requester requester;
    Cancellation cancellation;
    ListHook hook;
  };

  UnansweredRequests(ServerContext context, Duration silence_timeout)
      : context_(context), silence_timeout_(silence_timeout) {}

  void add(Entry& entry) {
    entries_.push_back(entry);
    if (sweep_time_ == TimePoint::max()) schedule_sweep(sweep_interval);
  }
  /// Handles a CancelRequest.
  void cancel(Requester requester);
  /// Oldest first.
  [[nodiscard]] const auto& get_all() const { return entries_; }

 private:
  static constexpr Duration sweep_interval = 50ms;

  [[nodiscard]] bool is_abandoned(const Requester& requester) const;
  void schedule_sweep(Duration delay);
  void sweep();

  ServerContext context_;
  Duration silence_timeout_;
  IntrusiveList<Entry, &Entry::hook> entries_;
  /// The latest id that was cancelled since the last sweep, by sender and slot of its RequestTable.
  absl::btree_map<std::pair<Peer, std::uint64_t>, std::uint64_t> cancelled_ids_;
  TimePoint sweep_time_ = TimePoint::max();
  Timer sweep_timer_;
};

}  // namespace fieldlock
