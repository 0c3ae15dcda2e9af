#pragma once

#include <cstddef>
#include <mutex>
#include <optional>
#include <vector>

#include "common/base/clock.h"

namespace fieldlock {

/// Spreads requests over the endpoints of a service, and avoids those that have failed. It is thread-safe.
class EndpointSelector {
 public:
  /// Among equal endpoints, the first request goes to `first_index` modulo `endpoint_count`.
  EndpointSelector(std::size_t endpoint_count, std::size_t first_index)
      : endpoints_(endpoint_count), next_index_(first_index % endpoint_count) {}

  /// Returns the endpoint for a request, or nothing if all are `excluded_indexes`.
  [[nodiscard]] std::optional<std::size_t> start_request(TimePoint time,
                                                         const std::vector<std::size_t>& excluded_indexes);
  void finish_request(TimePoint time, std::size_t index, bool has_failed);

 private:
  struct Endpoint {
    std::size_t running_count = 0;
    Duration backoff{};  ///< Zero unless its latest request failed.
    TimePoint retry_time;
  };

  std::mutex mutex_;
  std::vector<Endpoint> endpoints_;
  std::size_t next_index_;
};

}  // namespace fieldlock
