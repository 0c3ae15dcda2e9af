#include "server/totals/ancestor_cache.h"

#include <xxhash.h>

#include <utility>

namespace fieldlock {
namespace {

constexpr std::size_t max_segment_level_count = 256;

}  // namespace

bool is_sampled(InodeId directory, std::uint32_t sample_interval) {
  return XXH3_64bits(&directory, sizeof(directory)) % sample_interval == 0;
}

std::optional<InodeId> AncestorCache::find_parent(InodeId directory) const {
  const auto position = parents_.find(directory);
  return position != parents_.end() ? std::optional{position->second} : std::nullopt;
}

bool AncestorCache::store_parent(InodeId directory, InodeId parent) {
  // A search that cannot keep its own path leaves a gap in the pass, and each gap starts another search.
  if (parents_.size() >= options_.max_cached_parent_count + options_.max_excess_parent_count)
    parents_.clear();
  return std::exchange(parents_[directory], parent) != parent;
}

void AncestorCache::evict_if_idle() {
  if (search_count_ == 0 && parents_.size() > options_.max_cached_parent_count / 2) parents_.clear();
}

Task<> AncestorCache::load_ancestors(InodeId directory) {
  ++search_count_;
  followed_pointer_limit_ = followed_pointer_count_ +
                            (search_count_ * options_.max_rollup_directory_count / options_.sample_interval) +
                            1;
  std::optional<std::int64_t> scan_threshold;
  std::size_t serial_read_count = 0;  // Since a skip pointer was last followed.
  bool trusts_cache = false;
  for (std::size_t level = 0; level < options_.max_rollup_directory_count && directory != root_inode;
       ++level) {
    const std::optional<InodeId> cached_parent = find_parent(directory);
    if (cached_parent && trusts_cache) {
      directory = *cached_parent;
      continue;
    }
    const std::uint64_t pointer_count = followed_pointer_count_;
    const auto [totals, is_new] = co_await load_parent(directory);
    if (totals.parent == InodeId{} || (level == 0 && !is_new)) break;
    trusts_cache = !cached_parent || !is_new;
    directory = totals.parent;
    serial_read_count = pointer_count == followed_pointer_count_ ? serial_read_count + 1 : 0;
    if (serial_read_count < options_.max_serial_read_count) continue;
    serial_read_count = 0;
    if (scan_threshold) scan_thresholds_.extract(*scan_threshold);
    scan_threshold = *scan_thresholds_.insert(totals.counts.subdirectory_count);
    start_scans();
  }
  if (scan_threshold) scan_thresholds_.extract(*scan_threshold);
  --search_count_;
}

auto AncestorCache::load_parent(InodeId directory) -> Task<ParentRead> {
  RollupRequest request{.step = RollupStep::read, .directories = {{directory}}};
  const RollupResult result = co_await router_.call(get_home_shard(directory), std::move(request));
  const DirectoryTotals& totals = result.directories.at(0);
  const bool is_new = totals.parent != InodeId{} && store_parent(directory, totals.parent);
  // After an eviction every read is new again, and stale pointers can form a cycle. Only the two limits then
  // end the searches.
  if (is_new && totals.skip_pointer != InodeId{} && followed_pointer_count_ < followed_pointer_limit_ &&
      segment_searches_.get_task_count() < 2 * options_.max_segment_search_count) {
    ++followed_pointer_count_;
    segment_searches_.spawn(load_segment(totals.skip_pointer));
  }
  co_return ParentRead{totals, is_new};
}

Task<> AncestorCache::load_segment(InodeId directory) {
  for (std::size_t count = 0;
       count < max_segment_level_count && directory != root_inode && search_count_ != 0; ++count) {
    const ParentRead read = co_await load_parent(directory);
    if (!read.is_new) break;
    directory = read.totals.parent;
  }
  if (segment_searches_.get_task_count() <= (options_.max_segment_search_count + 1) / 2)
    blocked_scans_.notify_all();
}

void AncestorCache::start_scans() {
  if (scans_.get_task_count() != 0) return;
  context_.counters.record("rollup.scan_started");
  for (std::uint32_t index = 0; index < context_.cluster_map.shard_count; ++index)
    scans_.spawn(scan_shard(static_cast<ShardId>(index)));
}

Task<> AncestorCache::scan_shard(ShardId shard) {
  for (std::optional<InodeId> position = InodeId{}; position && !scan_thresholds_.empty();) {
    RollupRequest request{.step = RollupStep::scan,
                          .directories = {{*position, {.subdirectory_count = *scan_thresholds_.begin()}}}};
    const RollupResult result = co_await router_.call(shard, std::move(request));
    for (const DirectoryTotals& candidate : result.directories) {
      while (segment_searches_.get_task_count() >= options_.max_segment_search_count)
        co_await blocked_scans_.wait(context_.scheduler);
      segment_searches_.spawn(load_segment(candidate.directory));
    }
    position = result.scan_position;
  }
}

}  // namespace fieldlock
