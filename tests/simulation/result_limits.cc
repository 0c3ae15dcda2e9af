#include "simulation/result_limits.h"

namespace fieldlock::simulation {

ResultOptions draw_small_result_limits(Random& random) {
  ResultOptions limits{.min_idle_epoch_count = 1};
  // Each bit selects one limit, so that every limit also occurs alone.
  const std::uint64_t selection = random.draw_between(1, 7);
  if ((selection & 1U) != 0) limits.retention_epoch_count = random.pick({2U, 4U});
  if ((selection & 2U) != 0) limits.max_row_count = random.pick({6U, 12U});
  if ((selection & 4U) != 0) limits.max_client_row_count = random.pick({3U, 6U});
  return limits;
}

bool can_result_expire(const ResultOptions& limits, const Mutation& mutation, std::uint32_t request_epoch,
                       std::uint64_t last_sequence, std::uint32_t first_epoch) {
  const std::uint32_t age = request_epoch - std::min(request_epoch, mutation.epoch);
  // An eviction raises the session's floor above all older sequences, whatever their epochs are now.
  const std::uint32_t sequence_age = request_epoch - std::min(request_epoch, first_epoch);
  // No simulation reaches the default max_row_count.
  const bool can_be_evicted =
      limits.max_row_count < ResultOptions{}.max_row_count && sequence_age >= limits.min_idle_epoch_count;
  // The replaced result is the lowest of max_client_row_count results, and is not below `mutation`.
  const bool can_be_replaced = last_sequence - mutation.sequence + 1 >= limits.max_client_row_count;
  return age > limits.retention_epoch_count || can_be_evicted || can_be_replaced;
}

}  // namespace fieldlock::simulation
