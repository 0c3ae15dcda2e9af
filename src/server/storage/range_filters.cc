#include "server/storage/range_filters.h"

#include <xxhash.h>

#include <algorithm>
#include <span>
#include <string>
#include <utility>

#include "server/storage/store_keys.h"

namespace fieldlock {
namespace {

constexpr std::size_t min_filter_bytes = std::size_t{64} << 10U;
/// A stored name takes about 30 bytes, so a new filter has room for the range to triple.
constexpr std::size_t stored_bytes_per_filter_byte = 10;
/// Bounds the scans by the lookups that they would have saved: about 20 keys for each.
constexpr std::size_t filter_bytes_per_absent_lookup = 64;

/// Returns the bounds of the database's keys that start with `prefix` in `shard`.
std::pair<std::string, std::string> make_key_bounds(ShardId shard, std::span<const char> prefix) {
  std::string begin = make_data_key(shard, {prefix.data(), prefix.size()});
  std::string end = make_prefix_end_key(begin);
  return {std::move(begin), std::move(end)};
}

}  // namespace

std::size_t RangeFilters::RangeHash::operator()(const Range& range) const {
  return XXH3_64bits_withSeed(range.prefix.data(), range.prefix.size(), std::to_underlying(range.shard));
}

RangeFilters::~RangeFilters() {
  if (build_.filter) build_.filter->is_dropped = true;
  drop_filters_if([](const Range& /*range*/, Filter& /*filter*/) { return true; });
}

std::optional<RangeFilters::Range> RangeFilters::find_range(ShardId shard, std::string_view key) {
  if (key.size() <= range_prefix_size) return std::nullopt;
  Range range{.shard = shard};
  key.copy(range.prefix.data(), range_prefix_size);
  return range;
}

RangeFilters::Stripe& RangeFilters::get_stripe(const Range& range) {
  return stripes_[std::to_underlying(range.shard) % stripe_count];
}

bool RangeFilters::excludes_key(ShardId shard, std::string_view key) {
  const std::optional<Range> range = find_range(shard, key);
  if (!range) return false;
  Stripe& stripe = get_stripe(*range);
  const std::scoped_lock lock{stripe.mutex};
  const auto position = stripe.filters.find(*range);
  if (position == stripe.filters.end()) return false;
  Filter& filter = *position->second;
  if (!filter.is_used.load(std::memory_order_relaxed)) filter.is_used = true;
  return filter.keys && !filter.keys->may_contain(key);
}

RangeFilters::Candidate& RangeFilters::get_candidate(const Range& range) {
  auto& candidates = get_stripe(range).candidates;
  return candidates.at(RangeHash{}(range) % candidates.size());
}

void RangeFilters::record_absent_key(ShardId shard, std::string_view key) {
  const std::optional<Range> range = find_range(shard, key);
  if (!range) return;
  Stripe& stripe = get_stripe(*range);
  const std::scoped_lock lock{stripe.mutex};
  if (stripe.filters.contains(*range)) return;
  // Of the ranges that share a slot, one with the majority of the lookups keeps it.
  Candidate& candidate = get_candidate(*range);
  if (candidate.absent_count == 0) candidate = {.range = *range};
  if (candidate.range != *range) {
    --candidate.absent_count;
  } else if (++candidate.absent_count >= candidate.next_attempt_count && !is_building_.exchange(true)) {
    candidate.next_attempt_count = 2 * candidate.absent_count;
    dispatcher_.post_from_any_thread([this, candidate] {
      allocate_filter(
          candidate.range,
          std::min(get_free_byte_count(), candidate.absent_count * filter_bytes_per_absent_lookup), false);
    });
  }
}

std::size_t RangeFilters::get_free_byte_count() const {
  return context_.max_byte_count - std::min(context_.max_byte_count, get_byte_count());
}

void RangeFilters::allocate_filter(const Range& range, std::size_t max_byte_count,
                                   bool accepts_smaller_filter) {
  build_ = {range, std::make_shared<Filter>()};
  const auto allocate = [database = context_.database, build = build_, max_byte_count,
                         accepts_smaller_filter] {
    const auto [begin, end] = make_key_bounds(build.range.shard, build.range.prefix);
    const std::size_t byte_count =
        min_filter_bytes + (database->estimate_stored_bytes(begin, end) / stored_bytes_per_filter_byte);
    if (byte_count <= max_byte_count || accepts_smaller_filter)
      build.filter->keys.emplace(std::min(byte_count, max_byte_count));
  };
  dispatcher_.dispatch(*context_.checkpoint_thread, allocate, [this] { fill_filter(); });
}

void RangeFilters::fill_filter() {
  if (!build_.filter->keys) return finish_build();
  const auto scan = [database = context_.database, range = build_.range, filter = build_.filter] {
    const auto [begin, end] = make_key_bounds(range.shard, range.prefix);
    const auto add_key = [&](std::string_view key, std::string_view /*value*/) {
      filter->keys->add_key(key.substr(shard_prefix_size));
      return !filter->is_dropped.load(std::memory_order_relaxed);
    };
    rocksdb::ReadOptions options;
    options.fill_cache = false;
    database->scan(begin, end, add_key, options);
  };
  dispatcher_.dispatch(*context_.scan_threads, scan, [this] { finish_build(); });
}

void RangeFilters::finish_build() {
  auto [range, filter] = std::exchange(build_, {});
  if (filter->keys && !filter->is_dropped) {
    Stripe& stripe = get_stripe(range);
    const std::scoped_lock lock{stripe.mutex};
    if (Candidate& candidate = get_candidate(range); candidate.range == range) candidate = {};
    stripe.filters[range].swap(filter);
  }
  is_building_ = false;
  replace_full_filter();
}

void RangeFilters::replace_full_filter() {
  for (const Stripe& stripe : stripes_) {
    for (const auto& [range, filter] : stripe.filters) {
      const std::optional<KeyFilter>& keys = filter->keys;
      if (!filter->is_replaceable || !keys || !keys->is_full()) continue;
      if (is_building_.exchange(true)) return;
      filter->is_replaceable = false;
      const std::size_t free_byte_count = get_free_byte_count();
      // A filter with less growth would soon be full again.
      return allocate_filter(range, free_byte_count, free_byte_count >= keys->get_byte_count() * 3 / 2);
    }
  }
}

RangeFilters::KeyAdder RangeFilters::make_key_adder() const {
  Filters all_filters;
  for (const Stripe& stripe : stripes_) all_filters.insert(stripe.filters.begin(), stripe.filters.end());
  return [filters = std::move(all_filters), build = build_](ShardId shard, std::string_view key) {
    const std::optional<Range> range =
        filters.empty() && !build.filter ? std::nullopt : find_range(shard, key);
    if (!range) return;
    const auto add_key = [key](Filter& filter) {
      if (filter.keys) filter.keys->add_key(key);
    };
    if (const auto position = filters.find(*range); position != filters.end()) add_key(*position->second);
    if (build.filter && build.range == *range) add_key(*build.filter);
  };
}

void RangeFilters::drop_ineffective_filters() {
  drop_filters_if([](const Range& /*range*/, Filter& filter) {
    return filter.keys && (!filter.is_used.exchange(false) || filter.keys->is_saturated());
  });
  replace_full_filter();
}

void RangeFilters::drop_filters(ShardId shard) {
  if (build_.filter && build_.range.shard == shard) build_.filter->is_dropped = true;
  drop_filters_if([shard](const Range& range, Filter& /*filter*/) { return range.shard == shard; });
}

void RangeFilters::drop_filters_if(absl::FunctionRef<bool(const Range&, Filter&)> predicate) {
  for (Stripe& stripe : stripes_) {
    const std::scoped_lock lock{stripe.mutex};
    absl::erase_if(stripe.filters, [&](const Filters::value_type& item) {
      const bool is_dropped = predicate(item.first, *item.second);
      if (is_dropped) item.second->is_dropped = true;
      return is_dropped;
    });
  }
}

std::size_t RangeFilters::get_byte_count() const {
  std::size_t byte_count = 0;
  for (const Stripe& stripe : stripes_) {
    for (const auto& [range, filter] : stripe.filters) {
      if (filter->keys) byte_count += filter->keys->get_byte_count();
    }
  }
  return byte_count;
}

}  // namespace fieldlock
