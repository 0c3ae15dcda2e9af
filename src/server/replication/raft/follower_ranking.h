#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "common/base/clock.h"
#include "common/base/ids.h"

namespace fieldlock {

/// The order in which the groups that a server leads choose their eager followers. They share it, so that
/// their messages share frames. Every server starts with the same order, so that few journals sync eagerly.
class FollowerRanking {
 public:
  explicit FollowerRanking(std::uint32_t server_count)
      : ranks_(server_count), loads_(server_count), is_hot_leader_(server_count), version_(2 * server_count) {
    std::iota(ranks_.begin(), ranks_.end(), 0);
  }

  /// Lower is better.
  [[nodiscard]] std::uint64_t get_rank(ServerId server) const { return ranks_[std::to_underlying(server)]; }
  /// Changes whenever a rank does.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }
  /// Returns whether `server` is among the busiest leaders, whose event loops are slow to acknowledge.
  [[nodiscard]] bool is_hot_leader(ServerId server) const {
    return is_hot_leader_[std::to_underlying(server)];
  }

  /// Counts the payload of an entry that this server proposed.
  void record_proposal(std::size_t byte_count) { unreported_bytes_ += byte_count; }
  /// Returns the mean bytes that `server` proposes in a tick.
  [[nodiscard]] std::uint64_t get_load(ServerId server) const { return loads_[std::to_underlying(server)]; }
  /// Servers report their loads, because no server follows every leader.
  void set_load(ServerId server, std::uint64_t load) { loads_[mark_used(server)] = load; }

  /// Updates the load of `self`, and ranks the hot leaders last. Periodically it restores that order, which
  /// demotions after a stall of a shared disk would scramble for good.
  void tick(ServerId self) {
    constexpr std::uint64_t min_hot_load = std::uint64_t{8} << 10U;
    constexpr std::uint64_t reset_tick_count = 5;
    set_load(self, std::midpoint(get_load(self), std::exchange(unreported_bytes_, 0)));
    const std::uint64_t hot_load =
        std::max(min_hot_load, std::ranges::max(std::span{loads_}.first(used_count_)) / 3);
    bool needs_reset = ++tick_count_ % reset_tick_count == 0;
    for (std::size_t index = 0; index < used_count_; ++index) {
      needs_reset = needs_reset || is_hot_leader_[index] != (loads_[index] >= hot_load);
      is_hot_leader_[index] = loads_[index] >= hot_load;
      // A server that has stopped reporting must not remain the busiest.
      if (index != std::to_underlying(self)) loads_[index] -= loads_[index] / 4;
    }
    if (!needs_reset) return;
    for (std::size_t index = 0; index < used_count_; ++index)
      ranks_[index] = is_hot_leader_[index] ? ranks_.size() + index : index;
    ++version_;
  }
  void demote(ServerId server) { ranks_[mark_used(server)] = ++version_; }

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
  /// Returns the index of `server`.
  std::size_t mark_used(ServerId server) {
    const std::size_t index = std::to_underlying(server);
    used_count_ = std::max(used_count_, index + 1);
    return index;
  }

  std::vector<std::uint64_t> ranks_;
  std::vector<std::uint64_t> loads_;
  std::vector<bool> is_hot_leader_;
  std::size_t used_count_ = 0;  ///< The servers from this index on have their initial rank and no load.
  std::uint64_t unreported_bytes_ = 0;
  std::uint64_t tick_count_ = 0;
  std::uint64_t version_;
  Duration mean_commit_latency_ = 1ms;
  Duration recent_latency_sum_{};
  std::int64_t recent_commit_count_ = 0;
};

}  // namespace fieldlock
