#include "bench/verifier.h"

#include <fmt/format.h>

#include "bench/thread_index.h"

namespace fieldlock::bench {

void Verifier::record(std::string_view path, const Violation& violation) {
  checked_counts_.at(get_thread_index() % checked_counts_.size())
      .count.fetch_add(1, std::memory_order_relaxed);
  if (!violation || violation_count_++ >= max_message_count) return;
  const std::lock_guard lock{mutex_};
  messages_.push_back(fmt::format("{}: {}", path, *violation));
}

std::uint64_t Verifier::get_checked_count() const {
  std::uint64_t count = 0;
  for (const Stripe& stripe : checked_counts_) count += stripe.count;
  return count;
}

std::vector<std::string> Verifier::get_messages() const {
  const std::lock_guard lock{mutex_};
  return messages_;
}

}  // namespace fieldlock::bench
