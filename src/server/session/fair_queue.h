#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <cstdint>

#include "common/base/clock.h"
#include "common/base/ids.h"
#include "common/base/intrusive_list.h"

namespace fieldlock {

class FairQueue;

/// One call's position in a FairQueue, and then its share of that queue's window.
struct AdmissionTicket {
  std::uint32_t uid = 0;
  ConnectionId connection{};
  std::uint64_t sequence = 0;  ///< Unique, and ascending in the order of arrival.
  std::size_t weight = 1;
  TimePoint refusal_time;  ///< The call is refused if it is still queued then.

  // The rest belongs to FairQueue.
  FairQueue* queue = nullptr;  ///< Set while the ticket is queued or counts against the window.
  TimePoint admission_time;
  ListHook admitted_hook;
};

/// Limits the weight of the calls in flight to one server. Queued calls are admitted in round robin order:
/// by weight over users, and by count over the sessions of a user.
class FairQueue {
 public:
  /// Returns true if `ticket` is admitted, and false if it is queued.
  [[nodiscard]] bool add(AdmissionTicket& ticket, std::size_t window, TimePoint now);
  /// Removes a queued or admitted ticket.
  void remove(AdmissionTicket& ticket);

  /// Admits and returns the next queued ticket, if `window` has capacity.
  [[nodiscard]] AdmissionTicket* admit_next(std::size_t window, TimePoint now);
  /// Returns a queued ticket whose refusal_time has passed, if there is one.
  [[nodiscard]] AdmissionTicket* find_overdue(TimePoint now) const;
  /// Removes the tickets that were admitted before `time`.
  void remove_admitted_before(TimePoint time);

  [[nodiscard]] bool has_queued_tickets() const { return !queued_.empty(); }
  [[nodiscard]] std::size_t get_admitted_weight() const { return admitted_weight_; }

 private:
  struct User {
    std::size_t admitted_weight = 0;
    std::size_t queued_count = 0;
    std::size_t skipped_turn_count = 0;  ///< Turns that the user still owes for its latest call.
    ConnectionId last_connection{};
  };
  using QueueKey = std::tuple<std::uint32_t, ConnectionId, std::uint64_t>;

  void admit(AdmissionTicket& ticket, User& user, TimePoint now);
  void dequeue(const AdmissionTicket& ticket, User& user);
  [[nodiscard]] User& select_user();

  absl::btree_map<std::uint32_t, User> users_;          ///< Those with a ticket, by uid.
  absl::btree_map<QueueKey, AdmissionTicket*> queued_;  ///< By uid, connection and sequence.
  absl::btree_map<std::pair<TimePoint, std::uint64_t>, AdmissionTicket*> refusal_order_;
  IntrusiveList<AdmissionTicket, &AdmissionTicket::admitted_hook> admitted_;  ///< Oldest first.
  std::size_t admitted_weight_ = 0;
  std::uint32_t last_uid_ = 0;
};

}  // namespace fieldlock
