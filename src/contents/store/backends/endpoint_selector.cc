#include "contents/store/backends/endpoint_selector.h"

#include <algorithm>
#include <utility>

namespace fieldlock {
namespace {
constexpr Duration min_backoff = 1s;
constexpr Duration max_backoff = 30s;
}  // namespace

std::optional<std::size_t> EndpointSelector::start_request(TimePoint time,
                                                           const std::vector<std::size_t>& excluded_indexes) {
  const std::scoped_lock lock{mutex_};
  // After its backoff, a failed endpoint gets one request at a time.
  const auto get_cost = [&](std::size_t index) {
    const Endpoint& endpoint = endpoints_[index];
    const bool is_avoided =
        endpoint.backoff != Duration{} && (time < endpoint.retry_time || endpoint.running_count > 0);
    return std::pair{is_avoided, endpoint.running_count};
  };
  std::optional<std::size_t> best_index;
  for (std::size_t step = 0; step < endpoints_.size(); ++step) {
    const std::size_t index = (next_index_ + step) % endpoints_.size();
    if (std::ranges::count(excluded_indexes, index) > 0) continue;
    if (!best_index || get_cost(index) < get_cost(*best_index)) best_index = index;
  }
  if (!best_index) return std::nullopt;
  next_index_ = *best_index + 1;
  ++endpoints_[*best_index].running_count;
  return best_index;
}

void EndpointSelector::finish_request(TimePoint time, std::size_t index, bool has_failed) {
  const std::scoped_lock lock{mutex_};
  Endpoint& endpoint = endpoints_[index];
  --endpoint.running_count;
  if (!has_failed) endpoint.backoff = {};
  if (!has_failed || (endpoint.backoff != Duration{} && time < endpoint.retry_time)) return;
  endpoint.backoff = std::clamp(2 * endpoint.backoff, min_backoff, max_backoff);
  endpoint.retry_time = time + endpoint.backoff;
}

}  // namespace fieldlock
