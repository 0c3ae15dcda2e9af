#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "server/mesh/server_context.h"
#include "server/namespace/state/shard_state.h"

namespace fieldlock {

/// Divides one task's work on a shard's rows into slices, between which the event loop handles other input.
class WorkSlicer {
 public:
  WorkSlicer(const ServerContext& context, ShardState& state, std::size_t slice_row_count)
      : scheduler_(context.scheduler),
        state_(state),
        slice_row_count_(slice_row_count),
        remaining_row_count_(slice_row_count),
        total_row_count_(context.counters.get("shard.background_rows")) {}

  /// Returns the rows that still fit the current slice, which are at least 1.
  [[nodiscard]] std::size_t get_remaining_row_count() const { return remaining_row_count_; }

  /// Accounts for `row_count` processed rows, and yields if they complete the slice.
  Task<> charge_rows(std::size_t row_count) {
    total_row_count_ += row_count;
    remaining_row_count_ -= std::min(row_count, remaining_row_count_);
    if (remaining_row_count_ != 0) co_return;
    remaining_row_count_ = slice_row_count_;
    if (++slice_count_ % max_uncommitted_slice_count == 0)
      co_await state_.wait_for_commit(state_.get_latest_index());
    co_await yield_background_work(scheduler_);
  }

 private:
  static constexpr std::size_t max_uncommitted_slice_count = 16;

  Scheduler& scheduler_;
  ShardState& state_;
  std::size_t slice_row_count_;
  std::size_t remaining_row_count_;
  std::size_t slice_count_ = 0;
  std::uint64_t& total_row_count_;
};

}  // namespace fieldlock
