#include "server/shard/fragment_balancer.h"

#include <algorithm>
#include <bit>

#include "server/totals/directory_sums.h"

namespace fieldlock {
namespace {

constexpr std::uint32_t max_automatic_fragment_count = 64;
constexpr Duration change_window = 1s;
constexpr Duration declined_move_pause = 1s;

/// Returns a fragment that can merge into the one before it.
std::optional<Fragment> find_mergeable_fragment(const Layout& layout) {
  const auto lower =
      std::ranges::adjacent_find(layout.fragments, [&](const Fragment& left, const Fragment& right) {
        return left.range.depth > layout.min_depth && left.range.depth == right.range.depth &&
               left.range.prefix % 2 == 0;
      });
  return lower == layout.fragments.end() ? std::nullopt : std::optional{*(lower + 1)};
}

}  // namespace

FragmentBalancer::FragmentBalancer(TransactionEnvironment& environment, GrantTable& grants,
                                   const AuthorityOptions& options)
    : environment_(environment), grants_(grants), options_(options) {}

// Follows the membership, so that directories spread over the servers that a cluster gains.
int FragmentBalancer::get_max_split_depth() const {
  const std::uint32_t server_count = environment_.context.cluster_map.get_active_server_count();
  return std::bit_width(std::min(server_count, max_automatic_fragment_count) - 1);
}

bool FragmentBalancer::count_change(InodeId directory) {
  const TimePoint time = environment_.context.scheduler.get_time();
  if (time - change_window_start_ > change_window) {
    change_window_start_ = time;
    change_counts_.clear();
  }
  return ++change_counts_[directory] >= options_.split_changes_per_second;
}

void FragmentBalancer::consider_split(InodeId directory, const PartRow::OwnedFragment& fragment) {
  if (fragment.range.depth >= get_max_split_depth()) return;
  const bool is_hot = count_change(directory);
  if (!is_hot && fragment.entry_count < options_.split_entry_count) return;
  // All concurrent splits together do no more work than the largest one. A later change starts this one.
  if (splitting_entry_count_ + fragment.entry_count > FragmentMove::max_fragment_entry_count) return;
  if (moving_.insert(directory).second) tasks_.spawn(split_fragment(directory, fragment));
}

Task<> FragmentBalancer::split_fragment(InodeId directory, PartRow::OwnedFragment fragment) {
  splitting_entry_count_ += fragment.entry_count;
  co_await move_fragment(FragmentMove::Kind::split, directory, fragment.range);
  splitting_entry_count_ -= fragment.entry_count;
}

Task<> FragmentBalancer::move_fragment(FragmentMove::Kind kind, InodeId directory, HashRange fragment) {
  const ServerContext& context = environment_.context;
  const bool is_split = kind == FragmentMove::Kind::split;
  co_await sleep_for(context.scheduler, Duration{});
  FragmentMove move{environment_.space, kind, directory, fragment};
  {
    const GrantTable::NameGrantBlock block{grants_, directory};
    context.counters.record(is_split ? "split.started" : "merge.started");
    co_await grants_.recall_names(directory, move.get_moved_range());
    co_await Transaction{environment_, move, ClientId{}, Transaction::Acquisition::ordered}.run();
  }
  if (move.is_planned()) {
    ++environment_.space.layout_change_count;
    context.counters.record(is_split ? "split.proposed" : "merge.proposed");
    change_counts_.erase(directory);
    co_await environment_.space.state.wait_for_commit(environment_.space.state.get_latest_index());
    context.counters.record(is_split ? "split.committed" : "merge.committed");
  } else {
    co_await sleep_for(context.scheduler, declined_move_pause);
  }
  moving_.erase(directory);
}

Task<Completion> FragmentBalancer::handle(MergeRequest request) {
  if (moving_.insert(request.directory).second) {
    co_await move_fragment(FragmentMove::Kind::merge, request.directory, request.range);
  }
  co_return Completion{};
}

bool FragmentBalancer::is_nearly_empty(const DirectoryRow& row) const {
  const DirstatGroup statistics = sum_statistics(row);
  return statistics.file_count + statistics.subdirectory_count < options_.merge_entry_count;
}

void FragmentBalancer::consider_merge(InodeId directory, const DirectoryRow& row, const PartRow& home_part) {
  // A restore into fewer shards can put all fragments on the home shard.
  const bool may_be_split = row.contributors.size() > 1 || home_part.fragments.size() > 1;
  if (!may_be_split || (!is_nearly_empty(row) && !merge_times_.contains(directory))) return;
  const TimePoint merge_time = environment_.context.scheduler.get_time() + options_.merge_delay;
  if (merge_times_.insert_or_assign(directory, merge_time).second) tasks_.spawn(merge_when_idle(directory));
}

Task<> FragmentBalancer::merge_when_idle(InodeId directory) {
  Scheduler& scheduler = environment_.context.scheduler;
  std::optional<Fragment> previous;
  while (true) {
    while (scheduler.get_time() < merge_times_.at(directory))
      co_await sleep_until(scheduler, merge_times_.at(directory));
    co_await environment_.space.locks.wait_for_prepared_holders(LockKey::for_layout(directory));
    Workspace workspace{environment_.space};
    const auto fragment =
        co_await compute_with_rows(workspace, [&](Workspace& rows) -> std::optional<Fragment> {
          const std::optional<DirectoryRow> row = read_contributions(rows, directory);
          if (!row || !is_nearly_empty(*row)) return std::nullopt;
          return find_mergeable_fragment(QueryEvaluator{rows, nullptr}(LayoutQuery{directory}));
        });
    if (!fragment) break;
    // A declined merge is retried after another delay.
    if (std::exchange(previous, fragment) == fragment) co_await sleep_for(scheduler, options_.merge_delay);
    co_await environment_.router.call(fragment->shard, MergeRequest{directory, fragment->range});
  }
  merge_times_.erase(directory);
}

}  // namespace fieldlock
