#include "server/shard/fragment_move.h"

#include <algorithm>

#include "server/shard/parallel_move.h"
#include "server/shard/stem_range.h"

namespace fieldlock {
namespace {

HashRange get_half(HashRange range, std::uint32_t half) {
  return {(range.prefix << 1U) | half, static_cast<std::uint8_t>(range.depth + 1)};
}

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

FragmentMove::FragmentMove(ShardNamespace& space, Kind kind, InodeId directory, HashRange fragment,
                           std::uint64_t max_entry_count)
    : space_(space),
      kind_(kind),
      directory_(directory),
      fragment_(fragment),
      moved_(is_split() ? get_half(fragment, 1) : fragment),
      max_entry_count_(max_entry_count) {}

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

std::optional<ShardId> FragmentMove::change_layout(Layout& layout) const {
  const auto fragment = std::ranges::find(layout.fragments, Fragment{fragment_, space_.shard});
  if (fragment == layout.fragments.end()) return std::nullopt;
  if (kind_ != Kind::merge) {
    ShardId destination = space_.shard;
    if (kind_ == Kind::parallel_split || kind_ == Kind::migration) {
      const auto move = find_parallel_move(space_.cluster_map, layout, space_.shard, space_.shard_loop_count);
      if (!move || move->fragment != fragment_ || move->is_split != is_split()) return std::nullopt;
      destination = move->destination;
    }
    if (kind_ == Kind::migration) return fragment->shard = destination;
    if (kind_ == Kind::split) destination = choose_split_destination(layout);
    if (kind_ == Kind::stem_split)
      destination =
          choose_stem_destination(space_, get_home_shard(directory_), layout, {moved_, space_.shard});
    fragment->range = get_half(fragment_, 0);
    layout.fragments.insert(fragment + 1, {moved_, destination});
    return destination;
  }
  if (fragment_.depth <= layout.min_depth || fragment_.prefix % 2 == 0) return std::nullopt;
  Fragment& sibling = *(fragment - 1);
  if (sibling.range.depth != fragment_.depth) return std::nullopt;
  sibling.range = {fragment_.prefix >> 1U, static_cast<std::uint8_t>(fragment_.depth - 1)};
  const ShardId destination = sibling.shard;
  layout.fragments.erase(fragment);
  return destination;
}

void FragmentMove::plan_departure(Workspace& workspace, ExtendPartStep& arrival) const {
  auto part = workspace.read_existing<PartRow>(make_key(RowKind::part, directory_));
  if (!workspace.is_complete() || !moved_entry_count_) return;
  for (const auto& [key, value] : entries_) {
    arrival.entries.push_back({parse_entry_key(key).name, decode_row<EntryRow>(value)});
    workspace.defer_write(key, std::nullopt);
  }
  PartRow::OwnedFragment* fragment = part.find_fragment(fragment_.get_begin());
  if (is_split()) {
    *fragment = {get_half(fragment_, 0), fragment->entry_count - *moved_entry_count_};
    if (kind_ == Kind::local_split) part.fragments.push_back({moved_, *moved_entry_count_});
  } else {
    part.fragments.erase(part.fragments.begin() + (fragment - part.fragments.data()));
  }
  workspace.put_part(directory_, part);
}

void FragmentMove::plan(Planner& planner) {
  is_planned_ = false;
  const ShardId home = get_home_shard(directory_);
  planner.lock(LockKey::for_layout(directory_), LockMode::exclusive);
  Layout layout = planner.read(home, LayoutQuery{directory_});
  const std::optional<ShardId> destination = change_layout(layout);
  if (!destination) return;
  planner.lock(LockKey::for_part(directory_, space_.shard), LockMode::exclusive);
  const auto owned = planner.get_workspace().find_fragment(directory_, fragment_.get_begin());
  if (!owned || owned->range != fragment_) return;
  if (kind_ != Kind::local_split && owned->entry_count > max_entry_count_) return;

  ExtendPartStep arrival{
      .directory = directory_, .ranges = {moved_}, .merges_with_sibling = kind_ == Kind::merge};
  plan_departure(planner.get_workspace(), arrival);
  if (kind_ != Kind::local_split) {
    planner.lock(LockKey::for_part(directory_, *destination), LockMode::exclusive);
    planner.lock(LockKey::for_group(directory_, Groups::dirstat), LockMode::update);
    planner.add_step(*destination, std::move(arrival));
    planner.add_step(*destination, AddResultSourcesStep{directory_, result_sources_});
    planner.add_step(home, AddContributorStep{directory_, *destination});
  }
  planner.add_step(home, SetLayoutStep{directory_, std::move(layout)});
  is_planned_ = true;
}

Task<bool> FragmentMove::read_under_locks() {
  if (!is_planned_ || moved_entry_count_) co_return false;
  const std::string begin = make_entry_key(directory_, moved_.get_begin(), {});
  const std::string end = make_entry_key(directory_, moved_.get_end(), {});
  if (kind_ == Kind::local_split) {
    moved_entry_count_ = co_await count_rows(space_, begin, end);
    co_return true;
  }
  entries_ = co_await space_.state.scan_all(begin, end);
  moved_entry_count_ = entries_.size();
  result_sources_ = space_.result_sources.list_for_move(directory_);
  co_return true;
}

}  // namespace fieldlock
