#pragma once

#include <absl/numeric/int128.h>

#include <algorithm>
#include <cstdint>
#include <string_view>

#include "client/client_transport.h"
#include "common/base/counters.h"
#include "common/base/scheduler.h"

namespace fieldlock::client {

/// What the parts of one SessionCore share.
class SessionContext {
 public:
  SessionContext(Scheduler& scheduler, ClientTransport& transport, std::uint64_t seed, Counters* counters)
      : scheduler_(scheduler), transport_(transport), counters_(counters), random_state_(seed) {
    while (client_id_ == ClientId{}) client_id_ = ClientId{draw_random()};
  }

  [[nodiscard]] Scheduler& get_scheduler() const { return scheduler_; }
  [[nodiscard]] ClientTransport& get_transport() const { return transport_; }
  [[nodiscard]] TimePoint get_time() const { return scheduler_.get_time(); }
  [[nodiscard]] ClientId get_client_id() const { return client_id_; }

  /// Applies to later connections.
  void set_client_id(ClientId client) { client_id_ = client; }

  void record(std::string_view event) const {
    if (counters_ != nullptr) counters_->record(event);
  }

  /// Returns a random number below `bound`.
  std::uint64_t draw_below(std::uint64_t bound) {
    return absl::Uint128High64(absl::uint128{draw_random()} * bound);
  }

  /// Returns `initial` doubled `failure_count` times, limited to `limit`, less a random part of up to half.
  Duration draw_backoff(Duration initial, Duration limit, unsigned failure_count) {
    const Duration delay = std::min(limit, initial * (1U << std::min(failure_count, 16U)));
    return delay - Duration{draw_below(delay.count() / 2)};
  }

 private:
  /// SplitMix64. The standard 64-bit engine has 2.5 KB of state, more than the rest of an idle session.
  std::uint64_t draw_random() {
    std::uint64_t value = random_state_ += 0x9E3779B97F4A7C15U;
    value = (value ^ (value >> 30U)) * 0xBF58476D1CE4E5B9U;
    value = (value ^ (value >> 27U)) * 0x94D049BB133111EBU;
    return value ^ (value >> 31U);
  }

  Scheduler& scheduler_;
  ClientTransport& transport_;
  Counters* counters_;
  std::uint64_t random_state_;
  ClientId client_id_{};
};

}  // namespace fieldlock::client
