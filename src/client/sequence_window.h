#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "common/protocol/mutation.h"
#include "fieldlock/client.h"

namespace fieldlock::client {

/// The sequence numbers whose results the session may still request: all from the floor on, and the retained
/// ranges below it. The floor passes mutations that are unknown or slow, so that they retain no later result.
/// A sequence that has left the window never returns to it.
class SequenceWindow {
 public:
  /// The floor passes a mutation in flight after this many later ones have ended.
  static constexpr std::uint64_t max_overtaking_count = 32'768;

  /// Returns a new sequence number, which stays in the window until it is released.
  [[nodiscard]] std::uint64_t allocate();
  /// Later numbers exceed `sequence`.
  void skip_to(std::uint64_t sequence) { last_sequence_ = std::max(last_sequence_, sequence); }
  void release(std::uint64_t sequence);
  /// Releases `sequence` when `pending` is destroyed, on whichever thread.
  void release_with(std::uint64_t sequence, const std::shared_ptr<PendingMutation>& pending);

  /// Updates the floor and the retained ranges, in amortized constant time.
  void advance_floor();
  /// Removes all released sequences from the retained ranges, as far as max_retained_range_count allows.
  void shrink_retained_ranges();

  [[nodiscard]] std::uint64_t get_floor() const {
    return holders_.empty() ? last_sequence_ + 1 : holders_.begin()->first;
  }
  [[nodiscard]] const std::vector<SequenceRange>& get_retained_ranges() const { return retained_ranges_; }
  [[nodiscard]] std::uint64_t get_last_sequence() const { return last_sequence_; }

 private:
  /// By sequence. A mutation without a PendingMutation is in flight.
  using HolderMap = absl::btree_map<std::uint64_t, std::optional<std::weak_ptr<PendingMutation>>>;

  HolderMap& get_holders(std::uint64_t sequence) {
    return sequence < get_floor() ? retained_holders_ : holders_;
  }
  /// Returns false if `sequence` needs a range beyond max_retained_range_count.
  bool retain_sequence(std::uint64_t sequence);

  HolderMap holders_;
  HolderMap retained_holders_;
  std::vector<SequenceRange> retained_ranges_;
  std::uint64_t last_sequence_ = 0;
  std::uint64_t next_shrink_sequence_ = 0;
};

}  // namespace fieldlock::client
