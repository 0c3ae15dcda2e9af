#include "server/locking/issuer/explicit_lock_queues.h"

#include <algorithm>
#include <limits>
#include <optional>

namespace fieldlock {
namespace {

constexpr std::size_t max_interrupted_wait_count = 1024;

}  // namespace

class ExplicitLockQueues::QueuePosition {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  QueuePosition(ExplicitLockQueues& owner, InodeId inode, Groups groups)
      : owner_(owner),
        inode_(inode),
        queue_(owner.queues_[inode]),
        waiter_(queue_.emplace(queue_.end(), groups)) {}
  ~QueuePosition() {
    queue_.erase(waiter_);
    owner_.notify_waiters(inode_);
    if (queue_.empty()) owner_.queues_.erase(inode_);
  }

  [[nodiscard]] bool is_first() const {
    return std::none_of(queue_.begin(), waiter_,
                        [&](const Waiter& earlier) { return has_any(earlier.groups, waiter_->groups); });
  }
  [[nodiscard]] Future<> wait() { return waiter_->wakeups.wait(owner_.context_.scheduler); }

 private:
  ExplicitLockQueues& owner_;
  InodeId inode_;
  std::list<Waiter>& queue_;
  std::list<Waiter>::iterator waiter_;
};

class ExplicitLockQueues::BreakDeadline {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  /// `tokens` identify the conflicting holds.
  BreakDeadline(ExplicitLockQueues& owner, InodeId inode, Groups groups, std::vector<FencingToken> tokens)
      : owner_(owner),
        key_(inode, groups),
        tokens_(std::move(tokens)),
        start_time_(owner.context_.scheduler.get_time()) {
    std::ranges::sort(tokens_);
    const auto earlier = owner.interrupted_waits_.extract(key_);
    if (earlier && std::ranges::includes(earlier.mapped().tokens, tokens_))
      start_time_ -= earlier.mapped().duration;
  }
  ~BreakDeadline() {
    if (tokens_.empty()) return;
    auto& waits = owner_.interrupted_waits_;
    if (waits.size() >= max_interrupted_wait_count)
      waits.erase(
          std::next(waits.begin(), static_cast<std::ptrdiff_t>(owner_.context_.random() % waits.size())));
    waits[key_] = {std::move(tokens_), owner_.context_.scheduler.get_time() - start_time_};
  }

  [[nodiscard]] TimePoint get_time() const {
    return start_time_ + add_drift(owner_.context_.cluster_map.lease_duration);
  }
  /// The wait was not interrupted.
  void finish_wait() { tokens_.clear(); }

 private:
  ExplicitLockQueues& owner_;
  std::pair<InodeId, Groups> key_;
  std::vector<FencingToken> tokens_;
  TimePoint start_time_;
};

Task<> ExplicitLockQueues::wait_for_holds(ClientId client, InodeId inode, std::vector<LockRequest> locks,
                                          BarrierMode mode) {
  Groups groups = Groups::none;
  for (const LockRequest& request : locks) groups = groups | request.key.get_group();
  QueuePosition position{*this, inode, groups};
  std::optional<BreakDeadline> deadline;
  Workspace workspace{space_};
  const bool is_write = locks.front().intent >= LockIntent::write;
  const ReservationKey reservation{inode, mode == BarrierMode::reserve ? client : ClientId{}};
  for (bool needs_reservation = mode == BarrierMode::reserve;; needs_reservation = true) {
    bool is_own_lock = false;
    std::vector<FencingToken> conflicting_tokens;
    const bool has_conflict = co_await compute_with_rows(workspace, [&](Workspace& rows) {
      const std::optional<InodeRow> row = rows.read_inode(inode);
      if (!row) return false;
      std::vector<ExplicitHold> holds = rows.read_holds(inode, *row);
      is_own_lock = std::ranges::any_of(holds, [&](const ExplicitHold& hold) {
        return hold.client == client && has_any(hold.groups, groups);
      });
      if (!drop_conflicting_holds(holds, client, locks)) return false;
      for (const ExplicitHold& hold : holds) {
        if (hold.groups == Groups::none) conflicting_tokens.push_back(hold.token);
      }
      rows.put_holds(inode, *row, std::move(holds));
      return true;
    });
    // A holder's writes do not queue behind those who wait for its lock.
    const bool is_holder_write = is_own_lock && is_write;
    const bool is_first = position.is_first() && (is_write || !is_reserved(inode, groups));
    if (!has_conflict && (is_first || is_holder_write)) {
      if (deadline) deadline->finish_wait();
      if (is_write && needs_reservation) reserve_groups(reservation, groups);
      co_return;
    }
    if (is_first && !deadline) deadline.emplace(*this, inode, groups, std::move(conflicting_tokens));
    if (deadline && context_.scheduler.get_time() >= deadline->get_time()) {
      deadline->finish_wait();
      context_.counters.record("recall.explicit_lock_expired");
      workspace.commit();
      if (is_write) reserve_groups(reservation, groups);
      co_return;
    }
    const Future<> wakeup = position.wait();
    const Timer timeout =
        deadline ? Timer{context_.scheduler, deadline->get_time(), [wakeup] { wakeup.set(); }} : Timer{};
    co_await wakeup;
  }
}

void ExplicitLockQueues::reserve_groups(ReservationKey key, Groups groups) {
  context_.counters.record("recall.groups_reserved");
  Reservation& reservation = reservations_[key];
  reservation.groups = reservation.groups | groups;
  reservation.timeout = {context_.scheduler, reservation_duration, [this, key] {
                           notify_waiters(key.first);
                           release_reservation(key, Groups::all);
                         }};
}

bool ExplicitLockQueues::is_reserved(InodeId inode, Groups groups) const {
  return std::any_of(reservations_.lower_bound({inode, ClientId{}}),
                     reservations_.upper_bound({inode, ClientId{std::numeric_limits<std::uint64_t>::max()}}),
                     [&](const auto& element) { return has_any(element.second.groups, groups); });
}

void ExplicitLockQueues::release_reservation(ReservationKey key, Groups written_groups) {
  const auto position = reservations_.find(key);
  if (position != reservations_.end() && has_any(position->second.groups, written_groups))
    reservations_.erase(position);
}

bool ExplicitLockQueues::has_earlier_waiters(std::span<const LockRequest> locks) const {
  if (queues_.empty() && reservations_.empty()) return false;
  return std::ranges::any_of(locks, [&](const LockRequest& request) {
    return concerns_explicit_locks(request) && request.intent < LockIntent::write &&
           (queues_.contains(request.key.inode) || is_reserved(request.key.inode, Groups::all));
  });
}

void ExplicitLockQueues::notify_waiters(InodeId inode) {
  const auto queue = queues_.find(inode);
  if (queue == queues_.end()) return;
  Groups earlier_groups = Groups::none;
  for (Waiter& waiter : queue->second) {
    if (!has_any(earlier_groups, waiter.groups)) waiter.wakeups.notify_all();
    earlier_groups = earlier_groups | waiter.groups;
  }
}

void ExplicitLockQueues::record_write(ClientId client, InodeId inode, Groups group) {
  for (const ClientId owner : {ClientId{}, client}) release_reservation({inode, owner}, group);
  notify_waiters(inode);
  if (group == Groups::size) space_.writer_recalls.notify_waiters(inode);
}

}  // namespace fieldlock
