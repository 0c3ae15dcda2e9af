#include "mount/operations/scan_predictor.h"

#include <algorithm>
#include <iterator>

namespace fieldlock::mount {

void ScanPredictor::add_entries(InodeId directory, std::span<const DirectoryEntry> entries, TimePoint now) {
  if (entries.empty()) return;
  const std::scoped_lock lock{mutex_};
  const Listing& listing = *listings_.push_back(Listing{directory}).first;
  entry_count_ -= listing.entries.size();
  for (const DirectoryEntry& entry : entries) {
    // The directory is being listed again.
    if (listing.entries.get<name_order>().erase(entry.name) != 0 && entry.name == listing.previous_name)
      listing.previous_name.clear();
    listing.entries.push_back({entry.name, entry.attributes.inode});
  }
  while (listing.entries.size() > options_.max_entry_count) listing.entries.pop_front();
  entry_count_ += listing.entries.size();
  mark_used(listing, now);
  evict_listings(now);
}

template <std::size_t Order>
void ScanPredictor::update_run_length(const Listing& listing, const Entry* previous,
                                      const Entry& current) const {
  const auto& entries = listing.entries.get<Order>();
  const auto position = entries.iterator_to(current);
  auto expected = previous != nullptr ? std::next(entries.iterator_to(*previous)) : entries.begin();
  for (std::size_t count = 0;
       count < options_.max_skipped_count && expected != position && expected != entries.end(); ++count)
    ++expected;
  std::size_t& run_length = std::get<Order>(listing.run_lengths);
  run_length = expected == position ? run_length + 1 : 0;
}

template <std::size_t Order>
void ScanPredictor::predict_names(const Listing& listing, const Entry& current,
                                  std::vector<std::string>& names) const {
  const auto& entries = listing.entries.get<Order>();
  const std::size_t run_length = std::get<Order>(listing.run_lengths);
  if (run_length < std::ranges::max(listing.run_lengths)) return;
  // The window is refilled in batches, which share frames.
  const std::size_t batch_size = std::max<std::size_t>(options_.min_window / 2, 1);
  if (run_length == 0 || (run_length - 1) % batch_size != 0) return;
  std::size_t window =
      std::min(options_.min_window + ((run_length - 1) * options_.window_growth), options_.max_window);
  for (auto next = std::next(entries.iterator_to(current)); window != 0 && next != entries.end();
       --window, ++next) {
    if (listing.lookup_count < next->prediction_end) continue;
    next->prediction_end = listing.lookup_count + (2 * options_.max_window);
    names.push_back(next->name);
  }
}

std::vector<std::string> ScanPredictor::record_lookup(InodeId directory, std::string_view name,
                                                      TimePoint now) {
  if (entry_count_ == 0) return {};
  const std::scoped_lock lock{mutex_};
  evict_listings(now);
  const auto listing = listings_.get<1>().find(directory);
  if (listing == listings_.get<1>().end() || name == listing->previous_name) return {};
  auto& entries = listing->entries.get<name_order>();
  const auto current = entries.find(name);
  if (current == entries.end()) return {};
  ++listing->lookup_count;
  const auto previous_position = entries.find(listing->previous_name);
  const Entry* previous = previous_position != entries.end() ? &*previous_position : nullptr;
  update_run_length<listing_order>(*listing, previous, *current);
  update_run_length<inode_order>(*listing, previous, *current);
  update_run_length<name_order>(*listing, previous, *current);
  std::vector<std::string> names;
  predict_names<listing_order>(*listing, *current, names);
  predict_names<inode_order>(*listing, *current, names);
  predict_names<name_order>(*listing, *current, names);
  if (previous != nullptr) {
    entries.erase(previous_position);
    --entry_count_;
  }
  listing->previous_name = name;
  mark_used(*listing, now);
  return names;
}

void ScanPredictor::mark_used(const Listing& listing, TimePoint now) {
  listing.last_use_time = now;
  listings_.relocate(listings_.end(), listings_.iterator_to(listing));
}

void ScanPredictor::evict_listings(TimePoint now) {
  while (!listings_.empty() &&
         (entry_count_ > options_.max_entry_count || listings_.size() > options_.max_listing_count ||
          now - listings_.front().last_use_time > options_.listing_lifetime)) {
    entry_count_ -= listings_.front().entries.size();
    listings_.pop_front();
  }
}

}  // namespace fieldlock::mount
