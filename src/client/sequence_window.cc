#include "client/sequence_window.h"

#include <utility>

namespace fieldlock::client {

std::uint64_t SequenceWindow::allocate() {
  holders_.emplace_hint(holders_.end(), ++last_sequence_, std::nullopt);
  return last_sequence_;
}

void SequenceWindow::release(std::uint64_t sequence) { get_holders(sequence).erase(sequence); }

void SequenceWindow::release_with(std::uint64_t sequence, const std::shared_ptr<PendingMutation>& pending) {
  get_holders(sequence).at(sequence) = pending;
}

bool SequenceWindow::retain_sequence(std::uint64_t sequence) {
  if (retained_ranges_.empty() || retained_ranges_.back().end != sequence) {
    if (retained_ranges_.size() == max_retained_range_count) return false;
    retained_ranges_.push_back({sequence, sequence});
  }
  ++retained_ranges_.back().end;
  return true;
}

void SequenceWindow::advance_floor() {
  if (!retained_ranges_.empty() && last_sequence_ >= next_shrink_sequence_) shrink_retained_ranges();
  for (auto first = holders_.begin(); first != holders_.end(); first = holders_.erase(first)) {
    const auto& [sequence, pending] = *first;
    if (pending && pending->expired()) continue;
    if (!pending && last_sequence_ - sequence + 1 - holders_.size() < max_overtaking_count) return;
    if (!retain_sequence(sequence)) return;
    retained_holders_.insert(*first);
  }
}

void SequenceWindow::shrink_retained_ranges() {
  absl::erase_if(retained_holders_,
                 [](const auto& holder) { return holder.second && holder.second->expired(); });
  next_shrink_sequence_ = last_sequence_ + retained_holders_.size();
  const std::vector<SequenceRange> old_ranges = std::exchange(retained_ranges_, {});
  std::size_t spare_range_count = max_retained_range_count - old_ranges.size();
  auto holder = retained_holders_.begin();
  for (const SequenceRange& old_range : old_ranges) {
    for (bool is_first = true; holder != retained_holders_.end() && holder->first < old_range.end; ++holder) {
      const std::uint64_t sequence = holder->first;
      if (std::exchange(is_first, false)) {
        retained_ranges_.push_back({sequence});
      } else if (retained_ranges_.back().end != sequence && spare_range_count != 0) {
        --spare_range_count;
        retained_ranges_.push_back({sequence});
      }
      retained_ranges_.back().end = sequence + 1;
    }
  }
}

}  // namespace fieldlock::client
