#include "cli/maintenance/scrub.h"

#include <algorithm>

#include "cli/maintenance/ancestry.h"
#include "cli/maintenance/problem_text.h"
#include "cli/maintenance/replica_comparison.h"

namespace fieldlock {
namespace {

/// The second pass keeps every key of its buckets in memory. These limit the buckets that it reads.
constexpr std::uint64_t max_selected_row_count = 500'000;
constexpr std::uint64_t max_selected_bucket_count = 2048;

class Scrubber {
 public:
  explicit Scrubber(MaintenanceSession& session) : session_(session), cut_(session), ancestry_(cut_) {}

  Task<OrError<ScrubReport>> run_scrub() {
    const OrError<> result = co_await cut_.run_with_cut([this] { return check_cut(); });
    if (!result) co_return std::unexpected(result.error());
    report_.totals = counts_.clamp_for_reply();
    report_.decided_transaction_count = cut_.get_notes().committed_transactions.size();
    report_.unreported_part_count = cut_.get_notes().unreported_parts.size();
    report_.longest_pause = cut_.get_longest_pause();
    std::ranges::sort(report_.problems, {}, [](const ScrubProblem& problem) {
      return std::tie(problem.replica, problem.inode, problem.message);
    });
    std::ranges::sort(report_.skipped_replicas);
    co_return std::move(report_);
  }

 private:
  /// The names and the inodes of a shard are scanned in parallel.
  [[nodiscard]] std::size_t get_stream_count() const { return 2 * cut_.get_shard_count(); }
  static ShardId get_stream_shard(std::size_t stream) { return static_cast<ShardId>(stream / 2); }
  static RowRange get_stream_range(std::size_t stream) {
    const std::string boundary = RowRange::for_kind(RowKind::entry).end;
    return stream % 2 == 0 ? RowRange{"", boundary} : RowRange{boundary, "\xff"};
  }

  Task<OrError<>> check_cut() {
    OrError<> result = co_await cut_.resolve_transactions();
    if (result) result = co_await cut_.mark_unreported_parts();
    // An entry has a name and an inode. Every replica reads them, and the leader twice.
    session_.limit_row_rate(2 * (1 + cut_.get_replicas(ShardId{}).size()));
    if (result) result = co_await cut_.mark_counted_usage();
    if (result) {
      result = co_await session_.run_tasks(3 * cut_.get_shard_count(), session_.get_concurrency(),
                                           std::bind_front(&Scrubber::run_first_pass_task, this));
    }
    if (result) result = co_await report_imbalances();
    if (result) result = co_await report_cycles();
    co_return result;
  }

  /// Each shard has two streams and a comparison.
  Task<OrError<>> run_first_pass_task(std::size_t index) {
    const auto shard = static_cast<ShardId>(index / 3);
    if (index % 3 == 2) return compare_replicas(cut_, shard, report_);
    return cut_.read_pages(shard, SketchQuery{get_stream_range(index % 3)},
                           std::bind_front(&Scrubber::add_sketch, this));
  }

  OrError<> add_sketch(const SketchQuery::Result& page) {
    for (std::size_t bucket = 0; bucket < std::min(page.sums.size(), sums_.size()); ++bucket)
      sums_[bucket] += page.sums[bucket];
    counts_.add(page.counts);
    row_count_ += page.row_count;
    session_.add_progress(page.counts.file_count + page.counts.subdirectory_count);
    return {};
  }

  std::vector<std::uint32_t> select_unbalanced_buckets() {
    const std::uint64_t max_count = std::clamp<std::uint64_t>(
        max_selected_row_count * sketch_bucket_count / (row_count_ + 1), 1, max_selected_bucket_count);
    std::vector<std::uint32_t> buckets;
    for (std::uint32_t bucket = 0; bucket < sketch_bucket_count; ++bucket) {
      if (sums_[bucket] != 0) buckets.push_back(bucket);
    }
    report_.has_more_problems = buckets.size() > max_count;
    if (report_.has_more_problems) buckets.resize(max_count);
    return buckets;
  }

  Task<OrError<>> report_imbalances() {
    const std::vector<std::uint32_t> buckets = select_unbalanced_buckets();
    if (buckets.empty()) co_return {};
    std::map<EquationKey, EquationBalance> balances;
    const auto add_page = [&](const BalanceQuery::Result& page) -> OrError<> {
      for (const EquationBalance& balance : page.balances) balances[balance.key].add(balance);
      return {};
    };
    OrError<> result =
        co_await session_.run_tasks(get_stream_count(), session_.get_concurrency(), [&](std::size_t stream) {
          return cut_.read_pages(get_stream_shard(stream), BalanceQuery{get_stream_range(stream), buckets},
                                 add_page);
        });
    if (!result) co_return result;
    const std::vector<EquationBalance> imbalances = select_imbalances(balances);
    std::vector<InodeId> directories;
    for (const EquationBalance& balance : imbalances)
      directories.push_back(balance.name.empty() ? balance.key.inode : balance.parent);
    result = co_await ancestry_.load_ancestors(std::move(directories));
    for (const EquationBalance& balance : imbalances) {
      report_.problems.push_back(describe_imbalance(balance));
      report_.problems.back().path = balance.name.empty() ? ancestry_.find_path(balance.key.inode)
                                                          : ancestry_.find_path(balance.parent, balance.name);
    }
    co_return result;
  }

  std::vector<EquationBalance> select_imbalances(const std::map<EquationKey, EquationBalance>& balances) {
    std::vector<EquationBalance> imbalances;
    for (const auto& [key, balance] : balances) {
      if (balance.counted == balance.stored) continue;
      // A wrong link count implies a wrong link.
      if (key.kind == EquationKind::link && !imbalances.empty() && imbalances.back().key.inode == key.inode &&
          imbalances.back().key.kind == EquationKind::link_count) {
        continue;
      }
      if (imbalances.size() == max_problem_count) {
        report_.has_more_problems = true;
        break;
      }
      imbalances.push_back(balance);
    }
    return imbalances;
  }

  /// A reported directory has more subdirectories than its child, so a cycle has an imbalance or an
  /// unreported member.
  Task<OrError<>> report_cycles() {
    std::vector<InodeId> directories;
    for (const PartId& part : cut_.get_notes().unreported_parts) directories.push_back(part.directory);
    const OrError<> result = co_await ancestry_.load_ancestors(std::move(directories));
    for (const InodeId directory : ancestry_.find_cycles()) {
      report_.problems.push_back(
          {.kind = "detached_cycle", .inode = directory, .message = "the directory is its own ancestor"});
    }
    co_return result;
  }

  MaintenanceSession& session_;
  Cut cut_;
  Ancestry ancestry_;
  std::vector<std::uint64_t> sums_ = std::vector<std::uint64_t>(sketch_bucket_count);
  Counts counts_;
  std::uint64_t row_count_ = 0;
  ScrubReport report_;
};

}  // namespace

Task<OrError<ScrubReport>> scrub_cluster(MaintenanceSession& session) {
  Scrubber scrubber{session};
  co_return co_await scrubber.run_scrub();
}

}  // namespace fieldlock
