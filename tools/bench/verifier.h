#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "fieldlock/status.h"

namespace fieldlock::bench {

/// The result of a check: a description of the wrong answer, or nothing.
using Violation = std::optional<std::string>;

/// What a reply says about a mutation.
enum class Outcome : std::uint8_t { applied, rejected, unknown };

constexpr Outcome get_outcome(Status status) {
  if (status == Status::ok) return Outcome::applied;
  return status == Status::unknown ? Outcome::unknown : Outcome::rejected;
}

/// Returns whether `status` reports that the service is unavailable, which is a failure but no wrong answer.
constexpr bool is_service_failure(Status status) {
  return status == Status::retry || status == Status::unknown || status == Status::no_space ||
         status == Status::quota_exceeded;
}

/// Counts checks and violations. Thread-safe.
class Verifier {
 public:
  static constexpr std::size_t max_message_count = 20;

  /// Counts one check of an answer about `path`.
  void record(std::string_view path, const Violation& violation);

  [[nodiscard]] std::uint64_t get_checked_count() const;
  [[nodiscard]] std::uint64_t get_violation_count() const { return violation_count_; }
  /// Returns the first violations.
  [[nodiscard]] std::vector<std::string> get_messages() const;

 private:
  struct alignas(64) Stripe {
    std::atomic<std::uint64_t> count{0};
  };

  std::array<Stripe, 64> checked_counts_;  ///< By thread, because tight loops add millions a second.
  std::atomic<std::uint64_t> violation_count_{0};
  mutable std::mutex mutex_;
  std::vector<std::string> messages_;
};

}  // namespace fieldlock::bench
