#include "server/session/fair_queue.h"

#include <limits>

namespace fieldlock {
namespace {

constexpr auto max_sequence = std::numeric_limits<std::uint64_t>::max();
constexpr ConnectionId max_connection{std::numeric_limits<std::underlying_type_t<ConnectionId>>::max()};

}  // namespace

bool FairQueue::add(AdmissionTicket& ticket, std::size_t window, TimePoint now) {
  ticket.queue = this;
  User& user = users_[ticket.uid];
  const bool has_capacity = queued_.empty() && admitted_weight_ < window;
  // A user below its share does not wait for another user's call to end.
  const bool is_below_share = user.queued_count == 0 && user.admitted_weight * users_.size() < window;
  if (has_capacity || (is_below_share && admitted_weight_ < 2 * window)) {
    admit(ticket, user, now);
    return true;
  }
  ++user.queued_count;
  queued_.emplace(QueueKey{ticket.uid, ticket.connection, ticket.sequence}, &ticket);
  refusal_order_.emplace(std::pair{ticket.refusal_time, ticket.sequence}, &ticket);
  return false;
}

void FairQueue::remove(AdmissionTicket& ticket) {
  const auto position = users_.find(ticket.uid);
  User& user = position->second;
  if (ticket.admitted_hook.is_linked()) {
    ticket.admitted_hook.unlink();
    user.admitted_weight -= ticket.weight;
    admitted_weight_ -= ticket.weight;
  } else {
    dequeue(ticket, user);
  }
  ticket.queue = nullptr;
  if (user.admitted_weight == 0 && user.queued_count == 0) users_.erase(position);
}

AdmissionTicket* FairQueue::admit_next(std::size_t window, TimePoint now) {
  if (queued_.empty() || admitted_weight_ >= window) return nullptr;
  User& user = select_user();
  auto next = queued_.upper_bound({last_uid_, user.last_connection, max_sequence});
  if (next == queued_.end() || next->second->uid != last_uid_) next = queued_.lower_bound({last_uid_, {}, 0});
  AdmissionTicket& ticket = *next->second;
  user.last_connection = ticket.connection;
  user.skipped_turn_count = ticket.weight - 1;
  dequeue(ticket, user);
  admit(ticket, user, now);
  return &ticket;
}

AdmissionTicket* FairQueue::find_overdue(TimePoint now) const {
  if (refusal_order_.empty()) return nullptr;
  AdmissionTicket* ticket = refusal_order_.begin()->second;
  return ticket->refusal_time <= now ? ticket : nullptr;
}

void FairQueue::remove_admitted_before(TimePoint time) {
  while (!admitted_.empty() && admitted_.front().admission_time < time) remove(admitted_.front());
}

void FairQueue::admit(AdmissionTicket& ticket, User& user, TimePoint now) {
  ticket.admission_time = now;
  admitted_.push_back(ticket);
  user.admitted_weight += ticket.weight;
  admitted_weight_ += ticket.weight;
}

void FairQueue::dequeue(const AdmissionTicket& ticket, User& user) {
  --user.queued_count;
  queued_.erase({ticket.uid, ticket.connection, ticket.sequence});
  refusal_order_.erase({ticket.refusal_time, ticket.sequence});
}

FairQueue::User& FairQueue::select_user() {
  while (true) {
    const auto next = queued_.upper_bound({last_uid_, max_connection, max_sequence});
    last_uid_ = (next != queued_.end() ? next : queued_.begin())->second->uid;
    User& user = users_.at(last_uid_);
    if (user.skipped_turn_count == 0) return user;
    --user.skipped_turn_count;
  }
}

}  // namespace fieldlock
