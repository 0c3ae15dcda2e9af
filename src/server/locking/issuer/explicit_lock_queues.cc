#include "server/locking/issuer/explicit_lock_queues.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <optional>
#include <ranges>
#include <set>

namespace fieldlock {
namespace {

constexpr std::size_t max_interrupted_wait_count = 1024;

}  // namespace

class ExplicitLockQueues::QueuePosition {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  QueuePosition(ExplicitLockQueues& owner, InodeId inode, Groups groups, ClientId client,
                std::span<const LockRequest> locks)
      : owner_(owner), inode_(inode), client_(client), locks_(locks) {
    for (const Groups group : simple_groups) {
      if (!has_any(groups, group)) continue;
      Queue& queue = owner.queues_[inode][group];
      elements_.push_back({group, &queue, queue.insert(queue.end(), this)});
    }
  }
  ~QueuePosition() {
    for (const auto& [group, queue, position] : elements_) {
      queue->erase(position);
      if (!queue->empty()) continue;
      const auto queues = owner_.queues_.find(inode_);
      queues->second.erase(group);
      if (queues->second.empty()) owner_.queues_.erase(queues);
    }
    owner_.notify_waiters(inode_);
  }

  [[nodiscard]] bool is_first() const {
    return std::ranges::all_of(elements_,
                               [this](const Element& element) { return element.queue->front() == this; });
  }
  [[nodiscard]] bool is_blocked_by(const ExplicitHold& hold) const {
    return std::ranges::any_of(locks_,
                               [&](const LockRequest& request) { return conflicts(hold, client_, request); });
  }
  [[nodiscard]] Future<> wait() { return wakeups_.wait(owner_.context_.scheduler); }
  void notify() { wakeups_.notify_all(); }

 private:
  struct Element {
    Groups group = Groups::none;
    Queue* queue = nullptr;
    Queue::iterator position;
  };

  ExplicitLockQueues& owner_;
  InodeId inode_;
  ClientId client_;
  std::span<const LockRequest> locks_;
  absl::InlinedVector<Element, 1> elements_;
  WaitQueue wakeups_;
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
    // A wait for the same holds counts whatever its groups were.
    auto& waits = owner.interrupted_waits_;
    Duration earlier_duration{};
    for (const auto& [key, wait] : std::ranges::subrange{waits.lower_bound({inode, Groups::none}),
                                                         waits.upper_bound({inode, Groups::all})}) {
      if (std::ranges::includes(wait.tokens, tokens_))
        earlier_duration = std::max(earlier_duration, wait.duration);
    }
    waits.erase(key_);
    start_time_ -= earlier_duration;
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

ExplicitLockQueues::ExplicitLockQueues(ServerContext context, ShardNamespace& space, PlanAdmission& admission)
    : context_(context), space_(space), admission_(admission) {
  space.blocks_all_waiters = std::bind_front(&ExplicitLockQueues::blocks_all_waiters, this);
}

bool ExplicitLockQueues::blocks_all_waiters(InodeId inode, const ExplicitHold& hold, Groups groups) const {
  const auto queues = queues_.find(inode);
  if (queues == queues_.end() || is_reserved(inode, groups)) return false;
  // The later waiters of a queue wait for its first.
  return std::ranges::all_of(queues->second, [&](const auto& element) {
    return !has_any(groups, element.first) || element.second.front()->is_blocked_by(hold);
  });
}

Task<> ExplicitLockQueues::wait_for_holds(ClientId client, InodeId inode, std::vector<LockRequest> locks,
                                          BarrierMode mode) {
  Groups groups = Groups::none;
  for (const LockRequest& request : locks) groups = groups | request.key.get_group();
  QueuePosition position{*this, inode, groups, client, locks};
  std::optional<BreakDeadline> deadline;
  const bool is_write = locks.front().intent >= LockIntent::write;
  const ReservationKey reservation{inode, mode == BarrierMode::reserve ? client : ClientId{}};
  bool needs_reservation = mode == BarrierMode::reserve;
  while (true) {
    co_await admission_.wait_for_turn(client);
    bool is_own_lock = false;
    bool has_conflict = false;
    std::vector<FencingToken> conflicting_tokens;
    Workspace workspace{space_};
    if (const std::optional<InodeRow> row = workspace.read_inode(inode)) {
      std::vector<ExplicitHold> holds = workspace.read_holds(inode, *row);
      is_own_lock = std::ranges::any_of(holds, [&](const ExplicitHold& hold) {
        return hold.client == client && has_any(hold.groups, groups);
      });
      has_conflict = drop_conflicting_holds(holds, client, locks);
      if (has_conflict && position.is_first()) {
        // Only the oldest hold of a client counts, so that its nested locks restart no interrupted wait.
        std::set<ClientId> holders;
        for (const ExplicitHold& hold : holds) {
          if (hold.groups == Groups::none && holders.insert(hold.client).second)
            conflicting_tokens.push_back(hold.token);
        }
        workspace.put_holds(inode, *row, std::move(holds));
      }
    }
    admission_.charge_rows(workspace);
    if (!workspace.is_complete()) {
      co_await workspace.load_missing_rows();
      continue;
    }
    // A write takes nothing from the earlier waiters, unless it reserves groups that its client does not
    // hold.
    const bool may_overtake = is_write && (is_own_lock || mode != BarrierMode::reserve);
    const bool is_first = position.is_first() && (is_write || !is_reserved(inode, groups));
    if (!has_conflict && (is_first || may_overtake)) {
      if (deadline) deadline->finish_wait();
      if (is_write && needs_reservation) reserve_groups(reservation, groups);
      co_return;
    }
    needs_reservation = true;
    if (is_first && !deadline) deadline.emplace(*this, inode, groups, std::move(conflicting_tokens));
    if (deadline && context_.scheduler.get_time() >= deadline->get_time()) {
      deadline->finish_wait();
      deadline.reset();
      if (!has_conflict) continue;
      context_.counters.record("recall.explicit_lock_expired");
      workspace.commit();
      // A successor would wait for another lease if this leader failed under the work of the waiters.
      co_await space_.state.wait_for_commit(space_.state.get_latest_index());
      continue;
    }
    workspace.discard_changes();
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
  const auto queues = queues_.find(inode);
  if (queues == queues_.end()) return;
  for (const auto& [group, queue] : queues->second) {
    if (queue.front()->is_first()) queue.front()->notify();
  }
}

void ExplicitLockQueues::record_write(ClientId client, InodeId inode, Groups group) {
  for (const ClientId owner : {ClientId{}, client}) release_reservation({inode, owner}, group);
  notify_waiters(inode);
}

}  // namespace fieldlock
