#include "server/shard/fragment_move.h"

#include <algorithm>
#include <utility>

#include "server/shard/parallel_move.h"
#include "server/shard/stem_range.h"

namespace fieldlock {
namespace {

Task<std::uint64_t> count_rows(ShardNamespace& space, std::string begin, std::string end) {
  constexpr std::size_t page_size = 4096;
  std::uint64_t row_count = 0;
  while (true) {
    const ScanPage page = co_await space.state.scan(begin, end, page_size);
    row_count += page.rows.size();
    if (!page.resume_after) co_return row_count;
    begin = *page.resume_after + '\0';
  }
}

}  // namespace

FragmentMove::FragmentMove(ShardNamespace& space, const AuthorityOptions& options, Kind kind,
                           InodeId directory, HashRange fragment)
    : space_(space),
      options_(options),
      kind_(kind),
      directory_(directory),
      fragment_(fragment),
      moved_(is_split() ? fragment.get_half(1) : fragment) {}

ShardId FragmentMove::choose_split_destination(const Layout& layout) const {
  const ClusterMap& cluster_map = space_.cluster_map;
  std::vector<std::size_t> fragment_counts(cluster_map.server_count);
  for (const Fragment& fragment : layout.fragments) {
    ++fragment_counts[std::to_underlying(cluster_map.get_preferred_leader(fragment.shard))];
  }
  // As in a layout that mkdir makes, the candidates are the consecutive shards from the home, one on each
  // server.
  std::optional<std::pair<std::size_t, ShardId>> best;
  for (std::uint32_t offset = 0; offset < cluster_map.server_count; ++offset) {
    const auto shard = static_cast<ShardId>((std::to_underlying(get_home_shard(directory_)) + offset) %
                                            cluster_map.shard_count);
    const std::size_t count = fragment_counts[std::to_underlying(cluster_map.get_preferred_leader(shard))];
    if (shard != space_.shard && (!best || count < best->first)) best = {count, shard};
  }
  return best ? best->second : space_.shard;
}

std::optional<ShardId> FragmentMove::choose_destination(const Layout& layout) const {
  const auto fragment = std::ranges::find(layout.fragments, Fragment{fragment_, space_.shard});
  if (fragment == layout.fragments.end()) return std::nullopt;
  switch (kind_) {
    case Kind::split:
      return choose_split_destination(layout);
    case Kind::stem_split:
      return choose_stem_destination(space_, get_home_shard(directory_), layout, {moved_, space_.shard});
    case Kind::local_split:
      return space_.shard;
    case Kind::parallel_split:
    case Kind::migration: {
      const auto move = find_parallel_move(space_.cluster_map, layout, space_.shard, space_.shard_loop_count);
      if (!move || move->fragment != fragment_ || move->is_split != is_split()) return std::nullopt;
      return move->destination;
    }
    case Kind::merge:
      if (fragment_.depth <= layout.min_depth || fragment_.prefix % 2 == 0) return std::nullopt;
      if ((fragment - 1)->range != fragment_.get_sibling()) return std::nullopt;
      return (fragment - 1)->shard;
  }
  std::unreachable();
}

std::uint8_t FragmentMove::change_layout(Layout& layout, const Slice& slice) const {
  std::vector<Fragment>& fragments = layout.fragments;
  auto moved = fragments.begin() + (&layout.find_fragment(slice.range.get_begin()) - fragments.data());
  if (slice.is_half) {
    moved->range = slice.range.get_sibling();
    moved = fragments.insert(moved + 1, {slice.range, space_.shard});
  }
  if (slice.is_local) return 0;
  moved->shard = slice.destination;
  const int min_depth = kind_ == Kind::merge ? moved_.depth - 1 : moved_.depth;
  std::uint8_t merge_count = 0;
  for (; moved->range.depth > min_depth; ++merge_count) {
    const auto sibling = moved->range.prefix % 2 == 0 ? moved + 1 : moved - 1;
    if (*sibling != Fragment{moved->range.get_sibling(), slice.destination}) break;
    moved = fragments.erase(std::min(moved, sibling));
    moved->range = moved->range.get_parent();
  }
  return merge_count;
}

void FragmentMove::plan_departure(Workspace& workspace, const Slice& slice, ExtendPartStep& arrival) const {
  auto part = workspace.read_existing<PartRow>(make_key(RowKind::part, directory_));
  if (!workspace.is_complete() || !entry_count_) return;
  for (const auto& [key, value] : entries_) {
    arrival.entries.push_back({parse_entry_key(key).name, decode_row<EntryRow>(value)});
    workspace.defer_write(key, std::nullopt);
  }
  PartRow::OwnedFragment* fragment = part.find_fragment(slice.range.get_begin());
  if (slice.is_half) {
    *fragment = {slice.range.get_sibling(), fragment->entry_count - *entry_count_};
    if (slice.is_local) part.fragments.push_back({slice.range, *entry_count_});
  } else {
    part.fragments.erase(part.fragments.begin() + (fragment - part.fragments.data()));
  }
  workspace.put_part(directory_, part);
}

void FragmentMove::plan(Planner& planner) {
  slice_.reset();
  const ShardId home = get_home_shard(directory_);
  planner.lock(LockKey::for_layout(directory_), LockMode::exclusive);
  Layout layout = planner.read(home, LayoutQuery{directory_});
  const std::optional<ShardId> destination = destination_ ? destination_ : choose_destination(layout);
  if (!destination || layout.fragments.empty()) return;
  planner.lock(LockKey::for_part(directory_, space_.shard), LockMode::exclusive);
  const auto owned = planner.get_workspace().find_fragment(directory_, remaining_end_ - 1);
  if (!owned || layout.find_fragment(remaining_end_ - 1) != Fragment{owned->range, space_.shard}) return;
  const bool is_first_half = owned->range.depth < moved_.depth;
  // Between two slices, a merge can undo the first split.
  if (is_first_half && destination_) return;
  if (kind_ != Kind::local_split && owned->entry_count > options_.max_moved_fragment_entry_count) return;

  const bool is_local =
      is_in_place(*destination) ||
      (owned->range.depth < HashRange::max_depth && owned->entry_count > options_.max_move_slice_entry_count);
  const bool is_half = is_local || is_first_half;
  const Slice& slice =
      slice_.emplace(is_half ? owned->range.get_half(1) : owned->range, is_half, is_local, *destination);
  ExtendPartStep arrival{
      .directory = directory_, .ranges = {slice.range}, .merge_count = change_layout(layout, slice)};
  plan_departure(planner.get_workspace(), slice, arrival);
  if (!is_local) {
    planner.lock(LockKey::for_part(directory_, *destination), LockMode::exclusive);
    planner.lock(LockKey::for_group(directory_, Groups::dirstat), LockMode::update);
    planner.add_step(*destination, std::move(arrival));
    if (QuotaIds quotas = planner.get_workspace().read_quotas(directory_); !quotas.empty())
      planner.add_step(*destination, TagPartStep{directory_, std::move(quotas)});
    planner.add_step(*destination, AddResultSourcesStep{directory_, result_sources_});
    planner.add_step(home, AddContributorStep{directory_, *destination});
  }
  planner.add_step(home, SetLayoutStep{directory_, std::move(layout)});
}

Task<bool> FragmentMove::read_under_locks() {
  if (!slice_ || entry_count_) co_return false;
  const std::string begin = make_entry_key(directory_, slice_->range.get_begin(), {});
  const std::string end = make_entry_key(directory_, slice_->range.get_end(), {});
  entries_.clear();
  if (slice_->is_local) {
    entry_count_ = co_await count_rows(space_, begin, end);
    co_return true;
  }
  entries_ = co_await space_.state.scan_all(begin, end);
  entry_count_ = entries_.size();
  result_sources_ = space_.result_sources.list_for_move(directory_);
  co_return true;
}

bool FragmentMove::finish_slice() {
  if (!slice_) return false;
  destination_ = slice_->destination;
  if (!slice_->is_local || is_in_place(slice_->destination)) remaining_end_ = slice_->range.get_begin();
  forget_reads();
  return true;
}

}  // namespace fieldlock
