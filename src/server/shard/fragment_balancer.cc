#include "server/shard/fragment_balancer.h"

#include <algorithm>
#include <bit>

#include "common/protocol/name_stem.h"
#include "server/shard/parallel_move.h"
#include "server/shard/stem_range.h"
#include "server/totals/directory_sums.h"

namespace fieldlock {
namespace {

/// Limits the fragments that stem splits add to a part, because each change of a name rewrites their list.
constexpr std::ptrdiff_t max_stem_fragment_count = 128;
/// The slices of different directories can fall into one iteration of the loop.
constexpr std::uint64_t max_concurrent_slice_count = 4;
/// A slice moves about a third of its limit on average, because every second one only halves a fragment.
constexpr std::uint64_t slice_entries_per_insertion = 16;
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
  return std::bit_width(std::min(server_count, max_automatic_server_count) - 1);
}

std::uint64_t FragmentBalancer::count_change(InodeId directory) {
  const TimePoint time = environment_.context.scheduler.get_time();
  if (time - change_window_start_ > change_window) {
    change_window_start_ = time;
    change_counts_.clear();
  }
  return ++change_counts_[directory];
}

std::uint64_t FragmentBalancer::get_slice_entry_count(const PartRow::OwnedFragment& fragment) const {
  return std::min(fragment.entry_count, options_.max_move_slice_entry_count);
}

bool FragmentBalancer::can_start_move(const PartRow::OwnedFragment& fragment) const {
  return fragment.entry_count <= options_.max_moved_fragment_entry_count &&
         slice_entry_count_ + get_slice_entry_count(fragment) <=
             max_concurrent_slice_count * options_.max_move_slice_entry_count;
}

void FragmentBalancer::consider_split(InodeId directory, const PartRow::OwnedFragment& fragment) {
  if (fragment.range.depth >= get_max_split_depth()) return consider_parallel_move(directory);
  const bool is_hot = count_change(directory) >= options_.split_changes_per_second;
  if (!is_hot && fragment.entry_count < options_.split_entry_count) return;
  // A later change starts this split.
  if (!can_start_move(fragment)) return;
  if (moving_.insert(directory).second) tasks_.spawn(split_fragment(directory, fragment));
}

Task<> FragmentBalancer::split_fragment(InodeId directory, PartRow::OwnedFragment fragment) {
  slice_entry_count_ += get_slice_entry_count(fragment);
  co_await move_fragment(FragmentMove::Kind::split, directory, fragment.range);
  slice_entry_count_ -= get_slice_entry_count(fragment);
  moving_.erase(directory);
}

void FragmentBalancer::consider_parallel_move(InodeId directory) {
  if (options_.shard_loop_count == 1 || count_change(directory) < options_.parallel_changes_per_second)
    return;
  change_counts_.erase(directory);
  // Leaders with different counts of loops could move a fragment back and forth.
  const ServerContext& context = environment_.context;
  if (context.cluster_map.get_preferred_leader(environment_.space.shard) != context.mesh.get_self().server)
    return;
  if (moving_.insert(directory).second) tasks_.spawn(move_to_parallel_shard(directory));
}

Task<> FragmentBalancer::move_to_parallel_shard(InodeId directory) {
  ShardNamespace& space = environment_.space;
  const ShardLayoutResult result = co_await environment_.router.refresh_layout(directory);
  if (const auto move =
          find_parallel_move(space.cluster_map, result.layout, space.shard, space.shard_loop_count)) {
    Workspace workspace{space};
    const auto fragment = co_await compute_with_rows(workspace, [&](Workspace& rows) {
      return rows.find_fragment(directory, move->fragment.get_begin());
    });
    if (fragment && can_start_move(*fragment)) {
      const auto kind = move->is_split ? FragmentMove::Kind::parallel_split : FragmentMove::Kind::migration;
      slice_entry_count_ += get_slice_entry_count(*fragment);
      if (co_await move_fragment(kind, directory, move->fragment))
        environment_.context.counters.record(move->is_split ? "split.parallel" : "split.migrated");
      slice_entry_count_ -= get_slice_entry_count(*fragment);
    }
  }
  moving_.erase(directory);
}

void FragmentBalancer::consider_stem_split(const PartChange& change) {
  if (change.temporary_name_change < 0) return stems_.remove_name(change.stem_hash);
  if (stems_.add_name(change.stem_hash) < options_.stem_split_name_count || is_spreading_stem_) return;
  if (moving_.insert(change.directory).second) tasks_.spawn(spread_stem(change.directory, change.stem_hash));
}

Task<> FragmentBalancer::spread_stem(InodeId directory, std::uint64_t stem_hash) {
  is_spreading_stem_ = true;
  stems_.reset_count(stem_hash);
  const auto is_in_stem_range = [](const PartRow::OwnedFragment& fragment) {
    return fragment.range.depth > stem_hash_bit_count;
  };
  co_await sleep_for(environment_.context.scheduler, Duration{});
  while (true) {
    Workspace workspace{environment_.space};
    const std::optional<PartRow> part =
        co_await compute_with_rows(workspace, [&](Workspace& rows) { return rows.read_part(directory); });
    if (!part || std::ranges::count_if(part->fragments, is_in_stem_range) >= max_stem_fragment_count) break;
    const auto fragment = find_stem_fragment_to_split(environment_.space, *part, stem_hash);
    if (!fragment) break;
    // The other names of the directory stay where they are, once they are spread over the servers.
    FragmentMove::Kind kind = FragmentMove::Kind::local_split;
    if (fragment->entry_count <= options_.max_moved_fragment_entry_count) {
      if (fragment->range.depth < get_max_split_depth()) kind = FragmentMove::Kind::split;
      if (fragment->range.depth >= stem_hash_bit_count) kind = FragmentMove::Kind::stem_split;
    }
    if (!co_await move_fragment(kind, directory, fragment->range)) break;
    if (kind == FragmentMove::Kind::local_split) environment_.context.counters.record("split.local");
    if (kind == FragmentMove::Kind::stem_split) environment_.context.counters.record("split.within_stem");
  }
  is_spreading_stem_ = false;
  moving_.erase(directory);
}

Task<bool> FragmentBalancer::move_fragment(FragmentMove::Kind kind, InodeId directory, HashRange fragment) {
  const ServerContext& context = environment_.context;
  const bool is_split = kind != FragmentMove::Kind::merge;
  co_await sleep_for(context.scheduler, Duration{});
  FragmentMove move{environment_.space, options_, kind, directory, fragment};
  ShardState& state = environment_.space.state;
  {
    const GrantTable::NameGrantBlock block{grants_, directory};
    context.counters.record(is_split ? "split.started" : "merge.started");
    if (kind != FragmentMove::Kind::local_split)
      co_await grants_.recall_names(directory, move.get_moved_range());
    while (true) {
      co_await Transaction{environment_, move, ClientId{}, Transaction::Acquisition::ordered}.run();
      if (!move.finish_slice()) break;
      ++environment_.space.layout_change_count;
      environment_.space.name_watches.notify_directory(directory);
      if (move.is_complete()) break;
      insertion_throttle_.begin_slice(
          directory,
          std::max<std::uint64_t>(options_.max_move_slice_entry_count / slice_entries_per_insertion, 1));
      context.counters.record(is_split ? "split.slice_proposed" : "merge.slice_proposed");
      co_await state.wait_for_commit(state.get_latest_index());
    }
    insertion_throttle_.end_move(directory);
  }
  if (move.is_complete()) {
    context.counters.record(is_split ? "split.proposed" : "merge.proposed");
    change_counts_.erase(directory);
    co_await state.wait_for_commit(state.get_latest_index());
    context.counters.record(is_split ? "split.committed" : "merge.committed");
  } else {
    co_await sleep_for(context.scheduler, declined_move_pause);
  }
  co_return move.is_complete();
}

Task<Completion> FragmentBalancer::handle(MergeRequest request) {
  if (moving_.insert(request.directory).second) {
    co_await move_fragment(FragmentMove::Kind::merge, request.directory, request.range);
    moving_.erase(request.directory);
  }
  co_return Completion{};
}

bool FragmentBalancer::is_nearly_empty(const DirectoryRow& row) const {
  const DirstatGroup statistics = sum_statistics(row);
  // The merge of a fragment that is too large to move would be retried forever.
  return statistics.file_count + statistics.subdirectory_count <
         std::min(options_.merge_entry_count, options_.max_moved_fragment_entry_count);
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
