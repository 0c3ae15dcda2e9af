// The leases and changes of a FileLockService. file_lock_queries.cc has its other requests.

#include "server/locking/issuer/file_lock_service.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <string>
#include <utility>

#include "server/namespace/workspace.h"

namespace fieldlock {
namespace {

/// Follows RowKind::file_lock in a key.
struct HoldKey {
  LockedFile file;
  FileLockOwner owner;
};
struct HoldRow {
  std::uint32_t pid = 0;
  LockRanges ranges;
};

std::string make_lease_key(ClientId client) { return make_key(RowKind::file_lock_lease) + encode(client); }

}  // namespace

FileLockService::FileLockService(ServerContext context, ShardNamespace& space, const FileLockOptions& options)
    : context_(context),
      space_(space),
      options_(options),
      lease_duration_(std::max(options.min_lease_duration,
                               options.min_grant_lease_count * context.cluster_map.lease_duration)) {
  space_.has_lost_file_locks = [this](std::uint64_t lease) { return has_lost_locks(LockLeaseId{lease}); };
}

bool FileLockService::has_lost_locks(LockLeaseId lease) const {
  return !live_lease_ids_.contains(lease) && lost_leases_.may_be_lost(lease);
}

void FileLockService::restore_row(const KeyValue& row) {
  const std::string_view key_suffix = std::string_view{row.key}.substr(1);
  const auto kind = static_cast<RowKind>(row.key.front());
  if (kind == RowKind::lost_lock_lease) return lost_leases_.restore_row(row);
  if (kind == RowKind::file_lock_lease) {
    Lease& lease = leases_[decode_row<ClientId>(key_suffix)];
    lease.row = decode_row<LeaseRow>(row.value);
    lease.inherited_end_time = context_.scheduler.get_time() + add_drift(lease.row.duration);
    if (lease.row.id != LockLeaseId{}) live_lease_ids_.insert(lease.row.id);
    return;
  }
  const auto key = decode_row<HoldKey>(key_suffix);
  auto hold = decode_row<HoldRow>(row.value);
  set_hold(leases_.at(key.owner.client), key.file, {key.owner, hold.pid, std::move(hold.ranges)});
  finish_changes();
}

void FileLockService::start_expiry() {
  if (leases_.empty()) return;
  remaining_requeue_duration_ = options_.requeue_duration;
  for (const LockedFile file : std::views::keys(tables_)) requeued_files_.insert(file);
  schedule_sweep();
}

Task<FileLockResult> FileLockService::handle(FileLockCall call) {
  ++context_.counters.get("file_lock.calls");
  if (context_.cluster_map.membership.is_revoked(call.certificate)) co_return FileLockResult{Status::retry};
  Task<FileLockResult> task = std::visit(
      [&](auto& request) { return handle_request(call.client, std::move(request)); }, call.request);
  FileLockResult result = co_await task;
  // A poll reveals nothing, so the next holder's change can share the commit of the release.
  if (!std::holds_alternative<FileLockPoll>(call.request))
    co_await space_.state.wait_until_readable(last_write_index_);
  co_return result;
}

Task<FileLockResult> FileLockService::handle_request(ClientId client, FileLockBatch batch) {
  std::vector<Permission> permissions;
  for (const FileLockChange& change : batch.changes) {
    permissions.emplace_back(FileLockMode::unlocked);
    if (change.access) permissions.back() = co_await read_permission(change.file, *change.access);
  }
  // No suspension follows the last pass, so each change finds only conflicts with confirmed or pinned leases.
  while (has_new_changes(client, batch)) {
    std::set<ClientId> ending_clients;
    // A batch without a lease replaces the client's earlier one.
    if (batch.lease == LockLeaseId{} && leases_.contains(client)) {
      if (is_pinned(leases_.at(client))) co_return FileLockResult{Status::retry};
      ending_clients.insert(client);
    }
    for (std::size_t index = 0; index < batch.changes.size() && !overdue_clients_.empty(); ++index) {
      const FileLockChange& change = batch.changes[index];
      if (get_strongest_mode(change.ranges) <= permissions[index].value_or(FileLockMode::unlocked))
        list_overdue_holders(change.file, {{client, change.owner}, change.pid, change.ranges},
                             ending_clients);
    }
    if (ending_clients.empty()) break;
    if (!end_leases(ending_clients)) co_await yield_background_work(context_.scheduler);
  }
  if (batch.lease == LockLeaseId{} && !leases_.contains(client) && space_.numbers.is_exhausted())
    co_return FileLockResult{Status::no_locks};
  if (!batch.changes.empty()) space_.state.begin_change();
  Lease* lease = find_or_start_lease(client, batch);
  if (lease == nullptr)
    co_return FileLockResult{.status = Status::lock_lost, .has_lost_locks = has_lost_locks(batch.lease)};
  if (overdue_clients_.erase(client) != 0) context_.counters.record("file_lock.overdue_lease_renewed");
  lease->blocks_waiter = false;
  lease->age = {};
  lease->is_renewed = true;
  // After lease_ms was lowered, the client may rely on the reply of an earlier authority until it has
  // expired.
  if (lease->row.duration < lease_duration_ ||
      (lease->row.duration > lease_duration_ && context_.scheduler.get_time() >= lease->inherited_end_time)) {
    lease->row.duration = lease_duration_;
    write_row(make_lease_key(client), encode(lease->row));
  }
  for (const std::uint64_t wait_id : batch.cancelled_wait_ids) remove_wait(*lease, wait_id);
  lease->announced_waits = std::move(batch.waits);
  std::ranges::sort(lease->announced_waits, {}, &FileLockWait::owner);
  LeaseRow& row = lease->row;
  if (!batch.changes.empty() && batch.sequence > row.sequence) {
    row.sequence = batch.sequence;
    row.outcomes.clear();
    for (std::size_t index = 0; index < batch.changes.size(); ++index)
      row.outcomes.push_back(apply_change(client, *lease, batch.changes[index], permissions[index]));
    write_row(make_lease_key(client), encode(row));
  }
  finish_changes();
  FileLockResult result{.lease = row.id, .lease_duration = lease_duration_};
  if (batch.sequence == row.sequence) result.outcomes = row.outcomes;
  co_return result;
}

bool FileLockService::has_new_changes(ClientId client, const FileLockBatch& batch) const {
  if (batch.changes.empty()) return false;
  const auto lease = leases_.find(client);
  if (lease == leases_.end()) return batch.lease == LockLeaseId{};
  const LeaseRow& row = lease->second.row;
  return batch.sequence > row.sequence && (batch.lease == LockLeaseId{} || batch.lease == row.id);
}

auto FileLockService::find_or_start_lease(ClientId client, const FileLockBatch& batch) -> Lease* {
  const auto position = leases_.find(client);
  Lease* lease = position != leases_.end() ? &position->second : nullptr;
  if (batch.lease != LockLeaseId{}) return lease != nullptr && lease->row.id == batch.lease ? lease : nullptr;
  if (batch.changes.empty()) return nullptr;
  if (lease != nullptr) return lease->row.id != LockLeaseId{} ? lease : nullptr;
  schedule_sweep();
  lease = &leases_[client];
  lease->row = {LockLeaseId{space_.numbers.allocate()}, lease_duration_, batch.process};
  live_lease_ids_.insert(lease->row.id);
  return lease;
}

FileLockOutcome FileLockService::apply_change(ClientId client, Lease& lease, const FileLockChange& change,
                                              const Permission& permission) {
  const FileLockOwner owner{client, change.owner};
  const LockRanges& held = modify_table(change.file).get_held_ranges(owner);
  LockRanges acquired = get_acquired_ranges(held, change.ranges);
  // A release that splits a range may exceed the limits by a factor of two, so that it rarely fails.
  const std::size_t factor = acquired.empty() ? 2 : 1;
  const std::size_t added_count =
      std::max(acquired.size(), change.ranges.size() - std::min(change.ranges.size(), held.size()));
  // So may a client with few ranges, whatever others hold.
  const std::size_t total_factor =
      factor + (lease.range_count + added_count <= options_.light_client_range_count ? 1 : 0);
  FileLockOutcome outcome;
  if (get_strongest_mode(acquired) > permission.value_or(FileLockMode::unlocked)) {
    outcome.status = permission ? Status::access_denied : permission.error();
  } else if (added_count != 0 &&
             (lease.range_count + added_count > factor * options_.max_client_range_count ||
              range_count_ + leases_.size() + added_count > total_factor * options_.max_range_count)) {
    outcome.status = Status::no_locks;
  } else if (!acquired.empty()) {
    outcome = request_ranges(lease, change, {owner, change.pid, std::move(acquired)});
  }
  if (outcome.status != Status::busy) remove_wait(lease, change.wait_id);
  if (outcome.status == Status::ok) store_hold(lease, change.file, {owner, change.pid, change.ranges});
  return outcome;
}

FileLockOutcome FileLockService::request_ranges(Lease& lease, const FileLockChange& change,
                                                OwnedRanges request) {
  const TimePoint now = context_.scheduler.get_time();
  FileLockTable& table = modify_table(change.file);
  if (needs_offers(change.file) && !searched_files_.contains(change.file)) table.make_offers(now);
  std::optional<TimePoint> start_time;
  FileLockTable::WaitHistory history{.arrival_index = ++last_event_index_};
  if (const auto wait = lease.waits.find(change.wait_id); wait != lease.waits.end()) {
    const FileLockTable::Waiter& waiter = get_waiter(wait->second);
    const bool is_offered = waiter.offer_time && wait->second.file == change.file &&
                            waiter.owner == request.owner && waiter.ranges == request.ranges;
    start_time = wait->second.key.start_time;
    history = waiter.history;
    history.confirmation_index = history.prompt_index;
    remove_wait(lease, change.wait_id, is_offered);
    if (is_offered) {
      check(!table.find_conflict(request), "no lock conflicts with an offer");
      return {};
    }
  } else if (change.wait_id != 0) {
    start_time = now - std::clamp<Duration>(change.wait_duration, 0s, std::chrono::years{1});
  }
  if (start_time && *start_time < start_time_ && remaining_requeue_duration_ > 0s &&
      !searched_files_.contains(change.file))
    requeued_files_.insert(change.file);
  const bool is_deferred = start_time && !change.is_last_attempt && requeued_files_.contains(change.file) &&
                           table.get_held_ranges(request.owner).empty();
  if (!is_deferred && table.is_grantable(request, start_time, now)) return {};
  if (!start_time) {
    const auto conflict = table.find_conflict(request);
    return {Status::busy, conflict && now < conflict->hold->release_notice_end_time};
  }
  // The latest wait of a cycle is its victim.
  const auto is_earlier = [&](const auto& other) { return other.arrival_index < history.arrival_index; };
  const auto is_confirmed = [&](const auto& other) {
    return is_earlier(other) && other.confirmation_index > history.arrival_index;
  };
  const std::vector<FileLockTable::WaitKey> cycle = table.find_cycle(request, is_earlier);
  if (!cycle.empty() && !table.find_cycle(request, is_confirmed).empty()) return {Status::deadlock};
  // Only now, because signals can make every repeated attempt a last one.
  if (change.is_last_attempt) return {Status::busy};
  context_.counters.record("file_lock.queued");
  const FileLockTable::WaitKey key{*start_time, request.owner.client, change.wait_id};
  lease.waits[change.wait_id] = {change.file, key};
  count_ranges(lease, 0, request.ranges.size());
  table.add_waiter(key, std::move(request), history);
  table.watch_cycle(key, cycle);
  return {Status::busy};
}

void FileLockService::set_hold(Lease& lease, LockedFile file, OwnedRanges hold) {
  FileLockTable& table = modify_table(file);
  count_ranges(lease, table.get_held_ranges(hold.owner).size(), hold.ranges.size());
  if (hold.ranges.empty()) {
    lease.holds.erase({file, hold.owner.number});
  } else {
    lease.holds.emplace(file, hold.owner.number);
  }
  table.set_hold(std::move(hold));
}

void FileLockService::store_hold(Lease& lease, LockedFile file, OwnedRanges hold) {
  const std::string key = make_key(RowKind::file_lock) + encode(HoldKey{file, hold.owner});
  if (hold.ranges.empty()) {
    write_row(key, std::nullopt);
  } else {
    write_row(key, encode(HoldRow{hold.pid, hold.ranges}));
  }
  set_hold(lease, file, std::move(hold));
}

void FileLockService::remove_wait(Lease& lease, std::uint64_t wait_id, bool is_granted) {
  const auto node = lease.waits.extract(wait_id);
  if (!node) return;
  FileLockTable& table = modify_table(node.mapped().file);
  count_ranges(lease, table.get_waiters().at(node.mapped().key).ranges.size(), 0);
  table.remove_waiter(node.mapped().key, is_granted);
}

auto FileLockService::end_lease(ClientId client, std::size_t& remaining_count) -> EndProgress {
  Lease& lease = leases_.at(client);
  if (is_pinned(lease)) return EndProgress::pinned;
  space_.state.begin_change();
  const LockLeaseId id = std::exchange(lease.row.id, {});
  live_lease_ids_.erase(id);
  if (id != LockLeaseId{} && !lease.holds.empty()) {
    context_.counters.record("file_lock.lease_ended_with_locks");
    lease.row.lost_id = id;
    lost_leases_.add_lease(id);
    overdue_clients_.insert(client);
  }
  if (is_pinned(lease)) {
    write_row(make_lease_key(client), encode(lease.row));
    context_.counters.record("file_lock.lease_pinned");
    return EndProgress::pinned;
  }
  const std::size_t count = std::min(remaining_count, lease.waits.size() + lease.holds.size());
  for (std::size_t index = 0; index < count; ++index) {
    if (!lease.waits.empty()) {
      remove_wait(lease, lease.waits.begin()->first);
    } else {
      const auto [file, owner] = *lease.holds.begin();
      store_hold(lease, file, {.owner = {client, owner}});
    }
  }
  remaining_count -= std::min(remaining_count, count + 1);
  context_.counters.get("shard.background_rows") += count;
  const bool is_erased = lease.waits.empty() && lease.holds.empty();
  if (is_erased) {
    write_row(make_lease_key(client), std::nullopt);
    leases_.erase(client);
    overdue_clients_.erase(client);
  } else {
    // Without its id, the next authority cannot renew a lease that has lost some of its locks.
    write_row(make_lease_key(client), encode(lease.row));
    context_.counters.record("file_lock.lease_partly_erased");
  }
  finish_changes();
  return is_erased ? EndProgress::erased : EndProgress::partly_erased;
}

bool FileLockService::is_pinned(const Lease& lease) const {
  return lease.row.lost_id != LockLeaseId{} &&
         space_.locks.is_held(LockKey::for_lock_lease(space_.shard, std::to_underlying(lease.row.lost_id)));
}

void FileLockService::list_overdue_holders(LockedFile file, const OwnedRanges& request,
                                           std::set<ClientId>& clients) const {
  const auto table = tables_.find(file);
  if (overdue_clients_.empty() || table == tables_.end() || !table->second.find_conflict(request)) return;
  for (const ClientId client : overdue_clients_) {
    if (client != request.owner.client && table->second.blocks_request(client, request) &&
        !is_pinned(leases_.at(client)))
      clients.insert(client);
  }
}

bool FileLockService::end_leases(const std::set<ClientId>& clients) {
  std::size_t remaining_count = options_.slice_lock_count;
  return std::ranges::all_of(clients, [&](ClientId client) {
    return remaining_count != 0 && end_lease(client, remaining_count) != EndProgress::partly_erased;
  });
}

Duration FileLockService::get_overdue_duration(const Lease& lease) const {
  // The first sweep after a renewal may follow it at once.
  return lease.age - options_.sweep_interval - add_drift(lease.row.duration);
}

bool FileLockService::is_expired(const Lease& lease) const {
  return lease.row.id == LockLeaseId{} || lease.blocks_waiter ||
         get_overdue_duration(lease) >= (lease.holds.empty() ? 0s : options_.max_overdue_duration);
}

void FileLockService::mark_overdue(ClientId client, Lease& lease) {
  if (lease.holds.empty() || !overdue_clients_.insert(client).second) return;
  context_.counters.record("file_lock.lease_overdue");
  // The call that queues a later waiter ends the lease itself.
  lease.blocks_waiter = std::ranges::any_of(awaited_files_, [&](LockedFile file) {
    for (auto hold = lease.holds.lower_bound({file, 0}); hold != lease.holds.end() && hold->first == file;
         ++hold) {
      if (tables_.at(file).blocks_waiter({client, hold->second})) return true;
    }
    return false;
  });
  lease.announced_waits.clear();
  while (!lease.waits.empty()) remove_wait(lease, lease.waits.begin()->first);
}

void FileLockService::store_age(ClientId client, Lease& lease) {
  const Duration age = lease.age - options_.sweep_interval;
  // A client renews after a fifth of the duration.
  if (age < (lease.is_renewed ? lease.row.duration / 4 : 2 * options_.sweep_interval)) return;
  lease.row.duration -= std::min(lease.row.duration, subtract_drift(age));
  lease.age -= age;
  lease.is_renewed = false;
  space_.state.begin_change();
  // No reply depends on this write.
  space_.state.write(make_lease_key(client), encode(lease.row));
}

void FileLockService::end_expired_leases() {
  for (std::size_t remaining_count = options_.slice_lock_count;
       remaining_count != 0 && !expired_clients_.empty();) {
    const auto lease = leases_.find(expired_clients_.back());
    if (lease == leases_.end() || !is_expired(lease->second) ||
        end_lease(lease->first, remaining_count) != EndProgress::partly_erased)
      expired_clients_.pop_back();
  }
  if (!expired_clients_.empty()) expiry_timer_ = {context_.scheduler, 1us, [this] { end_expired_leases(); }};
}

void FileLockService::count_ranges(Lease& lease, std::size_t old_count, std::size_t new_count) {
  lease.range_count = lease.range_count - old_count + new_count;
  range_count_ = range_count_ - old_count + new_count;
}

void FileLockService::write_row(std::string_view key, RowValue value) {
  space_.state.write(key, value);
  last_write_index_ = space_.state.get_latest_index();
}

FileLockTable& FileLockService::modify_table(LockedFile file) {
  modified_files_.insert(file);
  return tables_.try_emplace(file, options_).first->second;
}

bool FileLockService::needs_offers(LockedFile file) const {
  return tables_.at(file).needs_offers() && !requeued_files_.contains(file);
}

void FileLockService::finish_changes() {
  for (const LockedFile file : std::exchange(modified_files_, {})) {
    FileLockTable& table = tables_.at(file);
    if (needs_offers(file) && !searched_files_.contains(file))
      table.make_offers(context_.scheduler.get_time());
    if (!table.get_waiters().empty()) {
      awaited_files_.insert(file);
      if (needs_offers(file)) searched_files_.insert(file);
      continue;
    }
    awaited_files_.erase(file);
    searched_files_.erase(file);
    if (table.get_holds().empty()) tables_.erase(file);
  }
  if (!searched_files_.empty() && searches_.get_task_count() == 0) searches_.spawn(make_remaining_offers());
}

Task<> FileLockService::make_remaining_offers() {
  for (LockedFile file{};;) {
    co_await yield_background_work(context_.scheduler);
    if (searched_files_.empty()) co_return;
    const auto next = searched_files_.upper_bound(file);
    file = next != searched_files_.end() ? *next : *searched_files_.begin();
    FileLockTable& table = tables_.at(file);
    table.make_offers(context_.scheduler.get_time());
    if (!table.needs_offers()) searched_files_.erase(file);
  }
}

void FileLockService::schedule_sweep() {
  if (!sweep_timer_.is_pending())
    sweep_timer_ = {context_.scheduler, options_.sweep_interval, [this] { run_sweep(); }};
}

void FileLockService::run_sweep() {
  const TimePoint now = context_.scheduler.get_time();
  if (space_.state.is_readable(0)) {
    remaining_requeue_duration_ -= std::min(remaining_requeue_duration_, options_.sweep_interval);
    if (remaining_requeue_duration_ == 0s) {
      for (const LockedFile file : std::exchange(requeued_files_, {})) {
        if (awaited_files_.contains(file)) modify_table(file).request_offers();
      }
    }
    expired_clients_.clear();
    for (auto& [client, lease] : leases_) {
      lease.age += options_.sweep_interval;
      const bool is_overdue = get_overdue_duration(lease) >= 0s;
      if (is_overdue) mark_overdue(client, lease);
      if (is_expired(lease)) {
        expired_clients_.push_back(client);
      } else if (!is_overdue && !lease.holds.empty()) {
        store_age(client, lease);
      }
    }
    end_expired_leases();
  }
  for (const LockedFile file : awaited_files_) {
    FileLockTable& table = tables_.at(file);
    for (const FileLockTable::WaitKey& key : table.list_expired_offers(now)) {
      context_.counters.record("file_lock.offer_expired");
      remove_wait(leases_.at(key.client), key.wait_id);
    }
    table.review_yielding_waiters();
    if (needs_offers(file)) searched_files_.insert(file);
  }
  finish_changes();
  if (!leases_.empty() || remaining_requeue_duration_ > 0s) schedule_sweep();
}

}  // namespace fieldlock
