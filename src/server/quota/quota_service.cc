#include "server/quota/quota_service.h"

#include <utility>

#include "server/mesh/routing/quota_requests.h"
#include "server/quota/quota_manager.h"

namespace fieldlock {
namespace {

constexpr std::size_t counted_page_row_count = 1024;
constexpr std::size_t max_owner_page_row_count = 8192;
/// A read of the usage by owner waits this long for the counting, which ends soon in a small namespace.
constexpr Duration max_counting_wait = 2s;

}  // namespace

QuotaService::QuotaService(TransactionEnvironment& environment, Participant& participant)
    : environment_(environment), participant_(participant) {
  if (space_.shard == quota_manager_shard) manager_ = std::make_unique<QuotaManager>(environment);
  space_.allowances.set_demand_observer([this] {
    if (!std::exchange(is_requesting_, true)) tasks_.spawn(request_allowances());
  });
}

QuotaService::~QuotaService() = default;

void QuotaService::restore_row(const KeyValue& row) {
  space_.usage.restore_row(row.key, row.value);
  if (manager_) manager_->restore_row(row);
}

Task<> QuotaService::finish_recovery() {
  if (!is_counting()) co_return;
  space_.state.add_scanned_prefix(std::to_underlying(RowKind::inode));
  co_await count_next_inodes();
}

void QuotaService::start_tasks() {
  if (is_counting()) tasks_.spawn(count_remaining_inodes());
  if (manager_) manager_->start_tasks();
}

bool QuotaService::is_idle() const {
  return tasks_.get_task_count() == 0 && (!manager_ || manager_->is_idle());
}

bool QuotaService::is_counting() const { return space_.usage.get_counted_end() != all_inodes_end; }

Task<> QuotaService::count_next_inodes() {
  const ScanPage page =
      co_await space_.state.scan(make_key(RowKind::inode, space_.usage.get_counted_end()),
                                 make_key(RowKind::inode, all_inodes_end), counted_page_row_count);
  space_.usage.count_inodes(
      page.rows, page.resume_after ? InodeId{std::to_underlying(parse_inode_key(*page.resume_after)) + 1}
                                   : all_inodes_end);
  if (!page.rows.empty()) environment_.context.counters.get("usage.inodes_counted") += page.rows.size();
  if (!is_counting()) space_.state.remove_scanned_prefix(std::to_underlying(RowKind::inode));
}

Task<> QuotaService::count_remaining_inodes() {
  while (is_counting()) {
    co_await environment_.context.scheduler.get_work_queue().wait_in_queue(WorkClass::background, 0,
                                                                           counted_page_row_count / 4);
    co_await space_.state.wait_for_log_space();
    co_await count_next_inodes();
  }
}

Task<> QuotaService::request_allowances() {
  while (true) {
    // The observer runs in the middle of a change of the allowances.
    co_await sleep_for(environment_.context.scheduler, Duration{});
    AllowanceRequest request = space_.allowances.make_request();
    if (request.quotas.empty()) break;
    space_.allowances.refuse_waiters(
        co_await call_quota_service(environment_.router, quota_manager_shard, std::move(request)));
  }
  is_requesting_ = false;
}

Task<RecallReply> QuotaService::handle(AllowanceRecall recall) {
  // They may be acknowledged removals, or growth that an earlier authority had reserved.
  co_await participant_.wait_for_prepared_branches();
  RecallReply reply{{space_.state.get_term(), ++recall_count_}};
  accepts_grant_ = true;
  for (const AllowanceRecall::Item& item : recall.items) {
    reply.reports.push_back(space_.allowances.recall_allowance(item));
    reply.reports.back().usage = space_.usage.get_quota_usage(item.quota);
  }
  co_await space_.state.wait_until_readable(space_.state.get_latest_index());
  co_return reply;
}

Task<bool> QuotaService::handle(AllowanceGrant grant) {
  if (grant.token != RecallToken{space_.state.get_term(), recall_count_} ||
      !std::exchange(accepts_grant_, false))
    co_return false;
  LogIndex required_index = 0;
  for (const auto& [quota, increase] : grant.items) {
    if (space_.usage.has_quota(quota) == increase.has_value()) continue;
    increase ? space_.usage.open_quota(quota) : space_.usage.close_quota(quota);
    required_index = space_.state.get_latest_index();
  }
  space_.allowances.grant_allowances(grant.items);
  co_await space_.state.wait_for_commit(required_index);
  co_return true;
}

Task<std::vector<Usage>> QuotaService::handle(QuotaUsageRead read) {
  co_await participant_.wait_for_prepared_branches();
  std::vector<Usage> usages;
  usages.reserve(read.quotas.size());
  for (const QuotaId quota : read.quotas) usages.push_back(space_.usage.get_quota_usage(quota));
  co_await space_.state.wait_until_readable(space_.state.get_latest_index());
  co_return usages;
}

Task<OwnerUsagePage> QuotaService::handle(OwnerUsageRead read) {
  Scheduler& scheduler = environment_.context.scheduler;
  const TimePoint deadline = scheduler.get_time() + max_counting_wait;
  while (read.first == Owner{} && is_counting() && scheduler.get_time() < deadline)
    co_await sleep_for(scheduler, 20ms);
  co_await participant_.wait_for_prepared_branches();
  OwnerUsagePage page = space_.usage.list_owners(read.first, max_owner_page_row_count);
  co_await space_.state.wait_until_readable(space_.state.get_latest_index());
  co_return page;
}

Task<InodePlacement> QuotaService::handle(PlacementRead read) {
  // A transaction that creates, moves or removes an inode holds its link group.
  co_await space_.locks.wait_for_prepared_holders(LockKey::for_group(read.inode, Groups::link));
  Workspace workspace{space_};
  InodePlacement placement = co_await compute_with_rows(workspace, [&](Workspace& rows) -> InodePlacement {
    const std::optional<InodeRow> row = rows.read_inode(read.inode);
    if (!row) return {Status::stale};
    if (row->type != FileType::directory) return {Status::ok, row->type, row->link.parent};
    return {Status::ok, row->type, row->link.parent,
            rows.read_directory(read.inode).value_or(DirectoryRow{}).name, rows.read_quotas(read.inode)};
  });
  co_await space_.state.wait_until_readable(workspace.get_required_index());
  co_return placement;
}

template <class Request>
Task<ShardQuotaResult> QuotaService::answer_request(Request request) {
  ShardQuotaResult result;
  if constexpr (OneOf<Request, QuotaChange, DefinitionsRead, AllowanceRequest>) {
    check(manager_ != nullptr, "a request for the quota manager goes to its shard");
    result.reply = co_await manager_->handle(std::move(request));
  } else {
    result.reply = co_await handle(std::move(request));
  }
  co_return result;
}

Task<ShardQuotaResult> QuotaService::handle(ShardQuotaCall call) {
  return std::visit([this](auto& request) { return answer_request(std::move(request)); }, call.request);
}

}  // namespace fieldlock
