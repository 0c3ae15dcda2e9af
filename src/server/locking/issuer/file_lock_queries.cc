// The requests of a FileLockService that change no lock of their sender.

#include "common/protocol/inspection_calls.h"
#include "common/protocol/permissions.h"
#include "server/locking/issuer/file_lock_service.h"
#include "server/namespace/workspace.h"

namespace fieldlock {
namespace {

constexpr std::size_t max_reported_entry_count = 1000;
constexpr Duration confirmation_timeout = 1s;
constexpr Duration confirmation_check_interval = 5ms;

}  // namespace

auto FileLockService::read_permission(LockedFile file, const FileAccess& access) -> Task<Permission> {
  if (!access.is_reachable) co_return std::unexpected(Status::access_denied);
  if (access.is_open && access.open_file_scope == OpenFileScope::all_files) co_return FileLockMode::exclusive;
  Workspace workspace{space_};
  const std::optional<InodeRow> row =
      co_await compute_with_rows(workspace, [&](Workspace& rows) { return rows.read_inode(file.inode); });
  co_await space_.state.wait_until_readable(workspace.get_required_index());
  if (!row) co_return std::unexpected(Status::stale);
  if (row->type != FileType::file)
    co_return std::unexpected(row->type == FileType::directory ? Status::is_directory
                                                               : Status::invalid_argument);
  const auto is_permitted = [&](std::uint32_t mask) {
    return has_access(access.credentials, row->type, row->ownership, mask);
  };
  if ((access.is_open && is_in_scope(access.open_file_scope, access.credentials, row->ownership)) ||
      is_permitted(write_access)) {
    co_return FileLockMode::exclusive;
  }
  if (!is_permitted(read_access)) co_return std::unexpected(Status::access_denied);
  co_return file.kind == FileLockKind::flock ? FileLockMode::exclusive : FileLockMode::shared;
}

auto FileLockService::find_blocked_wait(ClientId client, std::uint64_t wait_id) const -> const Wait* {
  const auto lease = leases_.find(client);
  if (lease == leases_.end()) return nullptr;
  const auto wait = lease->second.waits.find(wait_id);
  if (wait == lease->second.waits.end()) return nullptr;
  return get_waiter(wait->second).offer_time ? nullptr : &wait->second;
}

Task<FileLockResult> FileLockService::handle_request(ClientId client, FileLockPoll poll) {
  const Wait* wait = find_blocked_wait(client, poll.wait_id);
  if (wait != nullptr && !get_waiter(*wait).needs_confirmation) {
    const Future<> end{context_.scheduler};
    const Timer timer{context_.scheduler, options_.max_poll_duration, [end] { end.set(); }};
    tables_.at(wait->file).set_poll(wait->key, end);
    co_await end;
    wait = find_blocked_wait(client, poll.wait_id);
  }
  if (wait == nullptr) co_return FileLockResult{};
  if (!get_waiter(*wait).needs_confirmation) co_return FileLockResult{Status::busy};
  tables_.at(wait->file).record_prompt(wait->key, ++last_event_index_);
  co_return FileLockResult{};
}

Task<FileLockResult> FileLockService::handle_request(ClientId client, FileLockWaitQuery query) {
  const ClientId waiting_client = query.client != ClientId{} ? query.client : client;
  const std::uint64_t start_index = last_event_index_;
  const TimePoint deadline = context_.scheduler.get_time() + confirmation_timeout;
  while (const Wait* wait = find_blocked_wait(waiting_client, query.wait_id)) {
    if (!query.needs_confirmation || get_waiter(*wait).history.confirmation_index > start_index)
      co_return FileLockResult{.blocking_waits = list_blocking_waits(*wait, client)};
    if (context_.scheduler.get_time() >= deadline) break;
    tables_.at(wait->file).request_confirmation(wait->key);
    co_await sleep_for(context_.scheduler, confirmation_check_interval);
  }
  co_return FileLockResult{Status::not_found};
}

std::vector<FileLockWait> FileLockService::list_blocking_waits(const Wait& wait, ClientId receiver) const {
  std::vector<FileLockWait> waits;
  const auto conflict = tables_.at(wait.file).find_conflict(get_waiter(wait));
  if (!conflict) return waits;
  const FileLockOwner owner = conflict->hold->owner;
  for (const FileLockWait& announced : std::ranges::equal_range(leases_.at(owner.client).announced_waits,
                                                                owner.number, {}, &FileLockWait::owner))
    waits.emplace_back(announced).client = owner.client != receiver ? owner.client : ClientId{};
  return waits;
}

Task<FileLockResult> FileLockService::handle_request(ClientId client, FileLockReleaseNotice notice) {
  if (const auto table = tables_.find(notice.file); table != tables_.end()) {
    table->second.record_release_notice({client, notice.owner},
                                        context_.scheduler.get_time() + release_notice_duration);
  }
  co_return FileLockResult{};
}

Task<FileLockResult> FileLockService::handle_request(ClientId client, FileLockQuery query) {
  const Permission permission = co_await read_permission(query.file, query.access);
  if (!permission) co_return FileLockResult{permission.error()};
  if (!query.range) co_return FileLockResult{.report = make_report(query.file.inode)};
  const OwnedRanges request{{client, query.owner}, 0, {*query.range}};
  while (true) {
    std::set<ClientId> overdue_holders;
    list_overdue_holders(query.file, request, overdue_holders);
    if (end_leases(overdue_holders)) break;
    co_await yield_background_work(context_.scheduler);
  }
  FileLockResult result;
  const auto table = tables_.find(query.file);
  if (table == tables_.end()) co_return result;
  if (const auto conflict = table->second.find_conflict(request)) {
    result.outcomes.push_back(
        {Status::busy, context_.scheduler.get_time() < conflict->hold->release_notice_end_time});
    result.report.holders.push_back(make_entry(query.file, *conflict->hold, conflict->range));
  }
  co_return result;
}

FileLockEntry FileLockService::make_entry(LockedFile file, const OwnedRanges& owned,
                                          const LockRange& range) const {
  const ClientProcess& process = leases_.at(owned.owner.client).row.process;
  FileLock lock{.inode = file.inode,
                .kind = file.kind,
                .owner = owned.owner.number,
                .pid = owned.pid != 0 ? owned.pid : process.pid};
  set_range(lock, range);
  return {lock, {std::to_underlying(owned.owner.client), process}};
}

FileLockReport FileLockService::make_report(InodeId inode) const {
  FileLockReport report;
  for (auto table = tables_.lower_bound({inode}); table != tables_.end() && table->first.inode == inode;
       ++table) {
    const auto add_entries = [&](std::vector<FileLockEntry>& entries, const OwnedRanges& owned,
                                 Duration wait_duration) {
      for (const LockRange& range : owned.ranges) {
        if (entries.size() == max_reported_entry_count) break;
        entries.emplace_back(make_entry(table->first, owned, range)).wait_ms = convert_to_ms(wait_duration);
      }
    };
    for (const auto& [owner, hold] : table->second.get_holds()) {
      report.holder_count += hold.ranges.size();
      add_entries(report.holders, hold, {});
    }
    for (const auto& [key, waiter] : table->second.get_waiters()) {
      report.waiter_count += waiter.ranges.size();
      add_entries(report.waiters, waiter, context_.scheduler.get_time() - key.start_time);
    }
  }
  return report;
}

}  // namespace fieldlock
