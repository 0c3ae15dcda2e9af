#include "server/totals/ancestor_cache.h"

#include <xxhash.h>

#include "server/namespace/rows.h"
#include "server/namespace/state/row_batch.h"

namespace fieldlock {
namespace {

/// The stored sample has at most one row for each slot, so a smaller count would leak rows.
constexpr std::uint64_t sample_slot_count = 4096;
/// A search that is still incomplete after this many levels starts those from the sample.
constexpr std::size_t max_serial_level_count = 32;
constexpr std::size_t max_sampled_level_count = 256;
constexpr Duration min_sample_search_interval = 500ms;

std::uint64_t hash_directory(InodeId directory) { return XXH3_64bits(&directory, sizeof(directory)); }

std::uint64_t get_sample_slot(InodeId directory) { return hash_directory(directory) % sample_slot_count; }

}  // namespace

bool is_sample_candidate(InodeId directory, std::uint32_t sample_interval) {
  return hash_directory(directory) / sample_slot_count % sample_interval == 0;
}

std::optional<InodeId> AncestorCache::find_parent(InodeId directory) const {
  const auto position = parents_.find(directory);
  return position != parents_.end() ? std::optional{position->second} : std::nullopt;
}

bool AncestorCache::store_parent(InodeId directory, InodeId parent) {
  add_to_sample(directory);
  if (parents_.size() >= options_.max_cached_parent_count) parents_.clear();
  return std::exchange(parents_[directory], parent) != parent;
}

Task<> AncestorCache::load_ancestors(InodeId directory) {
  for (std::size_t count = 0; count < options_.max_rollup_directory_count; count += max_serial_level_count) {
    const std::optional<InodeId> ancestor = co_await load_segment(directory, max_serial_level_count);
    if (!ancestor) break;
    directory = *ancestor;
    start_sample_searches();
  }
}

Task<std::optional<InodeId>> AncestorCache::load_segment(InodeId directory, std::size_t max_count) {
  for (std::size_t count = 0; count < max_count; ++count) {
    RollupRequest request{.step = RollupStep::read, .directories = {{directory}}};
    const RollupResult result = co_await router_.call(get_home_shard(directory), std::move(request));
    const InodeId parent = result.directories.at(0).parent;
    if (parent == InodeId{} || !store_parent(directory, parent) || parent == root_inode)
      co_return std::nullopt;
    directory = parent;
  }
  co_return directory;
}

Task<> AncestorCache::load_sampled_segment(InodeId directory) {
  co_await load_segment(directory, max_sampled_level_count);
}

void AncestorCache::start_sample_searches() {
  const TimePoint now = context_.scheduler.get_time();
  if (sample_searches_.get_task_count() != 0 || now < next_sample_search_time_) return;
  next_sample_search_time_ = now + min_sample_search_interval;
  context_.counters.record("rollup.sample_searched");
  for (const auto& [slot, directory] : sample_) sample_searches_.spawn(load_sampled_segment(directory));
}

void AncestorCache::add_to_sample(InodeId directory) {
  if (!is_sample_candidate(directory, options_.sample_interval)) return;
  const InodeId replaced = std::exchange(sample_[get_sample_slot(directory)], directory);
  if (replaced == directory) return;
  RowBatch rows{state_};
  if (replaced != InodeId{}) rows.erase(make_key(RowKind::sampled_directory, replaced));
  rows.put(make_key(RowKind::sampled_directory, directory), std::monostate{});
  rows.apply();
}

void AncestorCache::restore_sample_row(InodeId directory) { sample_[get_sample_slot(directory)] = directory; }

}  // namespace fieldlock
