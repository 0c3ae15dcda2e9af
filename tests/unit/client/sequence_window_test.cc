#include "client/sequence_window.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

#include "client/pending_mutation.h"
#include "common/protocol/validation.h"

namespace fieldlock::client {
namespace {

bool contains_sequence(const SequenceWindow& window, std::uint64_t sequence) {
  const auto range =
      std::ranges::upper_bound(window.get_retained_ranges(), sequence, {}, &SequenceRange::end);
  return sequence >= window.get_floor() ||
         (range != window.get_retained_ranges().end() && range->begin <= sequence);
}

TEST(SequenceWindowTest, TheFloorPassesASlowMutation) {
  SequenceWindow window;
  const std::uint64_t slow_sequence = window.allocate();
  for (std::uint64_t count = 0; count < SequenceWindow::max_overtaking_count; ++count) {
    ASSERT_EQ(window.get_floor(), slow_sequence);
    window.release(window.allocate());
    window.advance_floor();
  }
  EXPECT_EQ(window.get_floor(), window.get_last_sequence() + 1);
  EXPECT_EQ(window.get_retained_ranges(), (std::vector<SequenceRange>{{1, 2}}));
  window.release(slow_sequence);
  window.advance_floor();
  EXPECT_TRUE(window.get_retained_ranges().empty());
}

TEST(SequenceWindowTest, ItContainsEveryPendingMutationAndNoSequenceReturns) {
  constexpr std::uint64_t sequence_count = 1500;
  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  SequenceWindow window;
  std::map<std::uint64_t, std::shared_ptr<PendingMutation>> pending;
  std::vector<bool> has_left(sequence_count + 1);
  std::size_t max_range_count = 0;
  while (window.get_last_sequence() < sequence_count) {
    const std::uint64_t latest = window.allocate();
    if (random() % 4 == 0) {
      window.release(latest);
    } else {
      window.release_with(latest,
                          pending[latest] = std::make_shared<PendingMutation>(ClientId{1}, Create{"/f"}));
    }
    pending.erase(random() % latest);
    window.advance_floor();
    ASSERT_TRUE(is_valid_sequence_window(window.get_floor(), window.get_retained_ranges()));
    max_range_count = std::max(max_range_count, window.get_retained_ranges().size());
    for (std::uint64_t sequence = 1; sequence <= latest; ++sequence) {
      const bool is_contained = contains_sequence(window, sequence);
      ASSERT_TRUE(is_contained ? !has_left[sequence] : !pending.contains(sequence)) << sequence;
      has_left[sequence] = !is_contained;
    }
  }
  EXPECT_EQ(max_range_count, max_retained_range_count);
}

}  // namespace
}  // namespace fieldlock::client
