#include "server/transaction/write_barrier.h"

#include <algorithm>

#include "fieldlock/limits.h"

namespace fieldlock {
namespace {

constexpr std::size_t max_interrupted_wait_count = 1024;

/// Returns how many of the oldest `holds` must end before `client` can add one. Holds of dead clients end in
/// no other way while nobody writes. Many end together, so that few lockers wait for a lease.
std::size_t get_excess_hold_count(std::span<const ExplicitHold> holds, ClientId client) {
  const bool is_full = holds.size() >= max_inode_lock_holder_count &&
                       std::ranges::find(holds, client, &ExplicitHold::client) == holds.end();
  return is_full ? max_inode_lock_holder_count / 8 : 0;
}

/// Takes from `holds` whatever conflicts with `locks`. Returns whether there was any such hold.
bool drop_conflicting_holds(std::vector<ExplicitHold>& holds, ClientId client,
                            std::span<const LockRequest> locks) {
  bool has_conflict = false;
  const std::size_t excess_count = get_excess_hold_count(holds, client);
  for (std::size_t index = 0; index < holds.size(); ++index) {
    if (std::ranges::none_of(locks, [&](const LockRequest& request) {
          return conflicts(holds[index], client, request) ||
                 (index < excess_count && request.intent == LockIntent::hold_shared);
        }))
      continue;
    holds[index].groups = Groups::none;
    has_conflict = true;
  }
  return has_conflict;
}

}  // namespace

bool concerns_explicit_locks(const LockRequest& request) {
  return request.intent != LockIntent::none && request.key.get_group() != Groups::none;
}

bool conflicts(const ExplicitHold& hold, ClientId client, const LockRequest& request) {
  return hold.client != client && has_any(hold.groups, request.key.get_group()) &&
         (hold.is_exclusive || request.intent != LockIntent::hold_shared);
}

class WriteBarrier::QueuePosition {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  QueuePosition(WriteBarrier& barrier, InodeId inode, Groups groups)
      : barrier_(barrier),
        inode_(inode),
        queue_(barrier.queues_[inode]),
        waiter_(queue_.emplace(queue_.end(), groups)) {}
  ~QueuePosition() {
    queue_.erase(waiter_);
    barrier_.notify_waiters(inode_);
    if (queue_.empty()) barrier_.queues_.erase(inode_);
  }

  [[nodiscard]] bool is_first() const {
    return std::none_of(queue_.begin(), waiter_,
                        [&](const Waiter& earlier) { return has_any(earlier.groups, waiter_->groups); });
  }
  [[nodiscard]] Future<> wait() { return waiter_->wakeups.wait(barrier_.context_.scheduler); }

 private:
  WriteBarrier& barrier_;
  InodeId inode_;
  std::list<Waiter>& queue_;
  std::list<Waiter>::iterator waiter_;
};

class WriteBarrier::BreakDeadline {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  /// `tokens` identify the conflicting holds.
  BreakDeadline(WriteBarrier& barrier, InodeId inode, Groups groups, std::vector<FencingToken> tokens)
      : barrier_(barrier),
        key_(inode, groups),
        tokens_(std::move(tokens)),
        start_time_(barrier.context_.scheduler.get_time()) {
    std::ranges::sort(tokens_);
    const auto earlier = barrier.interrupted_waits_.extract(key_);
    if (earlier && std::ranges::includes(earlier.mapped().tokens, tokens_))
      start_time_ -= earlier.mapped().duration;
  }
  ~BreakDeadline() {
    if (tokens_.empty()) return;
    auto& waits = barrier_.interrupted_waits_;
    if (waits.size() >= max_interrupted_wait_count)
      waits.erase(
          std::next(waits.begin(), static_cast<std::ptrdiff_t>(barrier_.context_.random() % waits.size())));
    waits[key_] = {std::move(tokens_), barrier_.context_.scheduler.get_time() - start_time_};
  }

  [[nodiscard]] TimePoint get_time() const {
    return start_time_ + add_drift(barrier_.context_.cluster_map.lease_duration);
  }
  /// The wait was not interrupted.
  void finish_wait() { tokens_.clear(); }

 private:
  WriteBarrier& barrier_;
  std::pair<InodeId, Groups> key_;
  std::vector<FencingToken> tokens_;
  TimePoint start_time_;
};

bool WriteBarrier::is_blocked(Workspace& workspace, ClientId client,
                              std::span<const LockRequest> locks) const {
  return std::ranges::any_of(locks, [&](const LockRequest& request) {
    if (const auto key = request.get_written_key()) {
      const bool is_new_inode = key->group != Groups::none && space_.is_created_in_term(key->inode);
      if (grants_.needs_recall(*key, is_new_inode ? PriorValue::created_in_term : request.prior_value,
                               request.kept_permissions))
        return true;
    }
    if (request.intent == LockIntent::recall_writer) return true;
    if (!concerns_explicit_locks(request)) return false;
    const std::optional<InodeRow> row = workspace.read_inode(request.key.inode);
    if (!row) return false;
    std::vector<ExplicitHold> holds = workspace.read_holds(request.key.inode, *row);
    return drop_conflicting_holds(holds, client, {&request, 1});
  });
}

Task<> WriteBarrier::clear(ClientId client, std::vector<LockRequest> locks, BarrierMode mode) {
  if (mode == BarrierMode::renew) {
    for (const LockRequest& request : locks)
      reserve_groups({request.key.inode, client}, request.key.get_group());
    co_return;
  }
  Wait wait{client, locks, context_.scheduler.get_time()};
  waits_.push_back(wait);
  const auto is_written = [](const LockRequest& request) { return request.get_written_key().has_value(); };
  if (std::ranges::any_of(locks, is_written)) co_await grants_.get_leases().wait_for_recovery();
  std::optional<Future<>> writer_recall;
  if (const auto request = std::ranges::find(locks, LockIntent::recall_writer, &LockRequest::intent);
      request != locks.end() && mode != BarrierMode::reserve) {
    writer_recall = co_await start_writer_recall(request->key.inode);
  }
  std::vector<GrantKey> keys;
  std::map<InodeId, std::vector<LockRequest>> locks_by_inode;
  for (const LockRequest& request : locks) {
    if (mode != BarrierMode::recall && concerns_explicit_locks(request))
      locks_by_inode[request.key.inode].push_back(request);
    if (const auto key = request.get_written_key(); key && mode != BarrierMode::reserve) {
      grants_.start_recall(keys.emplace_back(*key), request.intent == LockIntent::write_retained,
                           request.kept_permissions);
    }
  }
  // The leases of grants, explicit locks and the write lock run out together.
  for (auto& [inode, inode_locks] : locks_by_inode) {
    co_await wait_for_explicit_locks(client, inode, std::move(inode_locks), mode);
  }
  for (const GrantKey& key : keys) co_await grants_.wait_for_recall(key);
  if (writer_recall) co_await *writer_recall;
}

Task<std::optional<Future<>>> WriteBarrier::start_writer_recall(InodeId inode) {
  Workspace workspace{space_};
  const std::optional<InodeRow> row =
      co_await compute_with_rows(workspace, [&](Workspace& rows) { return rows.read_inode(inode); });
  if (!row || row->content.writer == WriterId{}) co_return std::nullopt;
  context_.counters.record("recall.writer_awaited");
  co_return space_.writer_recalls.start_recall(context_.scheduler, inode, row->content.writer,
                                               add_drift(context_.cluster_map.lease_duration));
}

Task<> WriteBarrier::wait_for_explicit_locks(ClientId client, InodeId inode, std::vector<LockRequest> locks,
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

void WriteBarrier::reserve_groups(ReservationKey key, Groups groups) {
  context_.counters.record("recall.groups_reserved");
  Reservation& reservation = reservations_[key];
  reservation.groups = reservation.groups | groups;
  reservation.timeout = {context_.scheduler, reservation_duration, [this, key] {
                           notify_waiters(key.first);
                           release_reservation(key, Groups::all);
                         }};
}

bool WriteBarrier::is_reserved(InodeId inode, Groups groups) const {
  return std::any_of(reservations_.lower_bound({inode, ClientId{}}),
                     reservations_.upper_bound({inode, ClientId{std::numeric_limits<std::uint64_t>::max()}}),
                     [&](const auto& element) { return has_any(element.second.groups, groups); });
}

void WriteBarrier::release_reservation(ReservationKey key, Groups written_groups) {
  const auto position = reservations_.find(key);
  if (position != reservations_.end() && has_any(position->second.groups, written_groups))
    reservations_.erase(position);
}

bool WriteBarrier::has_earlier_waiters(std::span<const LockRequest> locks) const {
  if (queues_.empty() && reservations_.empty()) return false;
  return std::ranges::any_of(locks, [&](const LockRequest& request) {
    return concerns_explicit_locks(request) && request.intent < LockIntent::write &&
           (queues_.contains(request.key.inode) || is_reserved(request.key.inode, Groups::all));
  });
}

void WriteBarrier::record_writes(ClientId client, std::span<const LockRequest> locks,
                                 bool predates_recovery) {
  for (const LockRequest& request : locks) {
    if (request.key.shard != space_.shard) continue;
    if (const auto key = request.get_written_key())
      grants_.record_write(*key, request.kept_permissions, predates_recovery);
    if (request.key.kind != LockKey::Kind::inode) continue;
    for (const ClientId owner : {ClientId{}, client})
      release_reservation({request.key.inode, owner}, request.key.get_group());
    notify_waiters(request.key.inode);
    if (request.key.get_group() == Groups::size) space_.writer_recalls.notify_waiters(request.key.inode);
  }
}

void WriteBarrier::notify_waiters(InodeId inode) {
  const auto queue = queues_.find(inode);
  if (queue == queues_.end()) return;
  Groups earlier_groups = Groups::none;
  for (Waiter& waiter : queue->second) {
    if (!has_any(earlier_groups, waiter.groups)) waiter.wakeups.notify_all();
    earlier_groups = earlier_groups | waiter.groups;
  }
}

}  // namespace fieldlock
