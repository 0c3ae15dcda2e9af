#include "server/shard/contents/nameless_files.h"

#include "server/namespace/extent_maps.h"
#include "server/transaction/transaction.h"

namespace fieldlock {
namespace {

/// A retention lasts this many passes. Clients report at the same interval.
constexpr std::uint64_t passes_per_retention = 10;
/// After this many passes without a report of a file, the authority asks the session servers.
constexpr std::uint64_t max_quiet_pass_count = 2;
constexpr std::size_t scan_page_size = 256;
/// The retention of further files starts when these are erased.
constexpr std::size_t max_retention_count = 1'048'576;
constexpr std::size_t max_erasure_count = 4096;

class PlannableErasure : public Plannable {
 public:
  PlannableErasure(InodeId inode, std::function<bool()> is_due) : inode_(inode), is_due_(std::move(is_due)) {}

  void plan(Planner& planner) override {
    std::optional<InodeRow> row = planner.get_workspace().read_inode(inode_);
    is_nameless = row && row->link.link_count == 0;
    is_erased = is_nameless && is_due_();
    if (!is_erased) return;
    for (const Groups group : simple_groups)
      planner.lock(LockKey::for_group(inode_, group), LockMode::exclusive, LockIntent::write);
    erase_nameless_file(planner.get_workspace(), inode_, std::move(*row));
  }

  bool is_nameless = false;
  bool is_erased = false;

 private:
  InodeId inode_;
  std::function<bool()> is_due_;
};

}  // namespace

NamelessFiles::NamelessFiles(TransactionEnvironment& environment, LeaseRecaller& recaller, Duration retention,
                             const ContentOptions& options)
    : environment_(environment),
      space_(environment.space),
      recaller_(recaller),
      pass_interval_(retention / passes_per_retention),
      options_(options) {
  space_.pending_work_observers.emplace_back([this](std::string_view key) {
    if (parse_work_kind(key) != WorkKind::nameless_file) return;
    may_have_files_ = true;
    // It may have been linked and removed since the latest pass.
    if (const auto retention = retentions_.find(parse_work_inode(key)); retention != retentions_.end())
      record_presence(retention->second);
  });
}

void NamelessFiles::record_presence(Retention& retention) const {
  retention.presence_pass = pass_count_;
  retention.presence_report_pass = report_pass_count_;
}

std::vector<InodeId> NamelessFiles::handle_report(const RetentionReport& report) {
  std::vector<InodeId> nameless_files;
  has_report_ = true;
  // The retention of any other file starts later.
  for (const InodeId inode : report.inodes) {
    const auto position = retentions_.find(inode);
    if (position == retentions_.end()) continue;
    position->second.report_pass = pass_count_;
    position->second.was_reported = true;
    record_presence(position->second);
    nameless_files.push_back(inode);
  }
  return nameless_files;
}

void NamelessFiles::handle_presence(InodeId inode, ClientId client) {
  const auto position = retentions_.find(inode);
  if (position == retentions_.end() || position->second.holder != client) return;
  position->second.was_reported = true;
  record_presence(position->second);
}

bool NamelessFiles::is_due(const Retention& retention) const {
  const auto quiet_pass_count = static_cast<std::int64_t>(pass_count_ - retention.report_pass);
  if (quiet_pass_count * pass_interval_ > options_.max_retention &&
      std::cmp_greater(quiet_pass_count, passes_per_retention))
    return true;
  return passes_per_retention < (retention.was_reported ? report_pass_count_ - retention.presence_report_pass
                                                        : pass_count_ - retention.presence_pass);
}

Task<> NamelessFiles::run_passes() {
  while (true) {
    co_await sleep_for(environment_.context.scheduler, pass_interval_);
    ++pass_count_;
    if (std::exchange(has_report_, false)) ++report_pass_count_;
    // A scan sorts the shard's recent rows, which a shard without such files should not pay for.
    if (std::exchange(may_have_files_, false)) co_await run_pass();
    if (std::exchange(needs_reports_, false))
      recaller_.broadcast(PresenceQuery{.max_age = 2 * pass_interval_});
  }
}

Task<> NamelessFiles::run_pass() {
  const std::string end_key = make_work_end_key(WorkKind::nameless_file);
  auto next_inode = InodeId{};
  // Drops the retentions of the files below `end` that have got a name.
  const auto forget_linked_files = [&](InodeId end) {
    for (auto file = retentions_.lower_bound(next_inode); file != retentions_.end() && file->first < end;)
      file = file->second.is_being_erased ? std::next(file) : retentions_.erase(file);
    next_inode = InodeId{std::to_underlying(end) + 1};
  };
  for (std::optional<std::string> last_key = make_work_key(WorkKind::nameless_file); last_key;) {
    const ScanPage page = co_await space_.state.scan(*last_key + '\0', end_key, scan_page_size);
    for (const KeyValue& row : page.rows) {
      may_have_files_ = true;
      const InodeId inode = parse_work_inode(row.key);
      forget_linked_files(inode);
      const auto retention = retentions_.find(inode);
      const bool was_reported = decode_row<NamelessRow>(row.value).was_reported;
      if (retention == retentions_.end()) {
        if (retentions_.size() < max_retention_count)
          retentions_[inode] = {pass_count_, pass_count_, report_pass_count_, was_reported};
      } else if (retention->second.was_reported && !was_reported) {
        space_.state.begin_change();
        space_.state.write(row.key, encode(NamelessRow{true}));
      }
    }
    for (const KeyValue& row : page.rows) co_await visit_file(parse_work_inode(row.key));
    last_key = page.resume_after;
    co_await yield_background_work(environment_.context.scheduler);
    co_await space_.state.wait_for_log_space();
  }
  forget_linked_files(InodeId{std::numeric_limits<std::uint64_t>::max()});
}

Task<> NamelessFiles::visit_file(InodeId inode) {
  while (erasures_.get_task_count() >= max_erasure_count)
    co_await sleep_for(environment_.context.scheduler, 10ms);
  auto position = retentions_.find(inode);
  if (position == retentions_.end() || position->second.is_being_erased) co_return;
  const Retention retention = position->second;
  if (is_due(retention)) {
    position->second.is_being_erased = true;
    co_return erasures_.spawn(erase_file(inode));
  }
  if (pass_count_ - retention.presence_pass <= max_quiet_pass_count) co_return;
  needs_reports_ = needs_reports_ || retention.was_reported;
  // Most files have no holder. One that gets a holder later is reported by it.
  if (retention.holder == ClientId{} && pass_count_ - retention.presence_pass > max_quiet_pass_count + 1)
    co_return;
  Workspace workspace{space_};
  const ClientId holder = co_await compute_with_rows(workspace, [&](Workspace& rows) {
    return get_map_state(rows.read_inode(inode).value_or(InodeRow{})).holder;
  });
  retentions_.at(inode).holder = holder;
  if (holder != ClientId{}) recaller_.broadcast(PresenceQuery{holder, inode});
}

Task<> NamelessFiles::erase_file(InodeId inode) {
  // A report may arrive while the erasure waits for grants.
  PlannableErasure erasure{inode, [this, inode] { return is_due(retentions_.at(inode)); }};
  Transaction transaction{environment_, erasure, ClientId{}};
  co_await transaction.run();
  if (erasure.is_erased) environment_.context.counters.record("contents.nameless_file_erased");
  if (erasure.is_nameless && !erasure.is_erased) {
    retentions_.at(inode).is_being_erased = false;
  } else {
    retentions_.erase(inode);
  }
}

}  // namespace fieldlock
