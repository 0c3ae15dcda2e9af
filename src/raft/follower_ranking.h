#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <optional>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"

namespace fieldlock {

/// The order in which the groups that a server leads choose their eager followers. They share it, so that
/// their messages share frames. Every server starts with the same order, so that few journals sync eagerly.
class FollowerRanking {
 public:
  explicit FollowerRanking(std::uint32_t server_count)
      : ranks_(server_count), proposed_bytes_(server_count), version_(2 * server_count) {
    std::iota(ranks_.begin(), ranks_.end(), 0);
  }

  /// Lower is better.
  [[nodiscard]] std::uint64_t get_rank(ServerId server) const { return ranks_[std::to_underlying(server)]; }
  /// Changes whenever a rank does.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }
  /// Counts the payload of an entry that `leader` proposed.
  void record_proposal(ServerId leader, std::size_t byte_count) {
    proposed_bytes_[std::to_underlying(leader)] += byte_count;
  }
  /// Restores the common order, which demotions after a stall of a shared disk would scramble for good. The
  /// busiest leaders since the last call come last: their event loops are slow to acknowledge.
  void reset() {
    constexpr std::size_t min_busy_bytes = std::size_t{32} << 10U;
    const std::size_t busy_bytes = std::max(min_busy_bytes, std::ranges::max(proposed_bytes_) / 3);
    for (std::size_t index = 0; index < ranks_.size(); ++index)
      ranks_[index] = std::exchange(proposed_bytes_[index], 0) < busy_bytes ? index : ranks_.size() + index;
    ++version_;
  }
  void demote(ServerId server) { ranks_[std::to_underlying(server)] = ++version_; }

  /// Returns how long an entry may stay uncommitted before the lazy followers are asked to sync it.
  [[nodiscard]] Duration get_hedge_delay() const {
    return std::clamp<Duration>(3 * mean_commit_latency_, 2ms, 50ms);
  }

  void record_commit_latency(Duration latency) {
    constexpr int smoothing_divisor = 16;
    // The cap keeps one stall from delaying the next hedges.
    mean_commit_latency_ += (std::min(latency, get_hedge_delay()) - mean_commit_latency_) / smoothing_divisor;
    recent_latency_sum_ += latency;
    ++recent_commit_count_;
  }

  /// Returns the mean commit latency since the previous call, if anything committed.
  [[nodiscard]] std::optional<Duration> take_recent_commit_latency() {
    if (recent_commit_count_ == 0) return std::nullopt;
    return std::exchange(recent_latency_sum_, {}) / std::exchange(recent_commit_count_, 0);
  }

 private:
  std::vector<std::uint64_t> ranks_;
  std::vector<std::size_t> proposed_bytes_;
  std::uint64_t version_;
  Duration mean_commit_latency_ = 1ms;
  Duration recent_latency_sum_{};
  std::int64_t recent_commit_count_ = 0;
};

}  // namespace fieldlock
