#include "mount/kernel_size.h"

#include <algorithm>

namespace fieldlock::mount {
namespace {

constexpr std::size_t max_candidate_count = 64;
/// The time in which the kernel is expected to apply a reply that it has received.
constexpr Duration max_reply_delay = 1s;

}  // namespace

void KernelSize::record_report(const SizeReport& report, TimePoint now) {
  // The kernel discards such a reply, or applies it before the truncation or the write.
  if (report.request_time < truncation_time_) return;
  const std::uint64_t size =
      report.request_time < write_time_ ? std::max(report.size, written_end_offset_) : report.size;
  const auto is_replaced = [&](const Candidate& candidate) {
    if (candidate.min_size == size && candidate.max_size == size) return true;
    return !report.is_open_for_writing &&
           ((candidate.caller_thread_id != 0 && candidate.caller_thread_id == report.caller_thread_id) ||
            candidate.report_time + max_reply_delay < report.request_time);
  };
  candidates_.erase(std::ranges::remove_if(candidates_, is_replaced).begin(), candidates_.end());
  if (candidates_.size() == max_candidate_count) {
    candidates_[1].min_size = std::min(candidates_[0].min_size, candidates_[1].min_size);
    candidates_[1].max_size = std::max(candidates_[0].max_size, candidates_[1].max_size);
    candidates_.erase(candidates_.begin());
  }
  candidates_.push_back({size, size, report.caller_thread_id, now});
  if (size < written_end_offset_) written_end_offset_ = size;
}

void KernelSize::record_write(std::uint64_t end_offset, TimePoint now) {
  written_end_offset_ = std::max(written_end_offset_, end_offset);
  write_time_ = now;
  const auto passed = std::ranges::remove_if(
      candidates_, [&](const Candidate& candidate) { return candidate.max_size <= end_offset; });
  const bool may_extend = !passed.empty();
  candidates_.erase(passed.begin(), passed.end());
  for (Candidate& candidate : candidates_) candidate.min_size = std::max(candidate.min_size, end_offset);
  if (may_extend) candidates_.push_back({.min_size = end_offset, .max_size = end_offset});
}

void KernelSize::record_truncation(std::uint64_t size, TimePoint now) {
  candidates_ = {{.min_size = size, .max_size = size}};
  written_end_offset_ = 0;
  truncation_time_ = now;
}

bool KernelSize::may_equal(std::uint64_t offset) const {
  return std::ranges::any_of(candidates_, [&](const Candidate& candidate) {
    return candidate.min_size <= offset && offset <= candidate.max_size;
  });
}

}  // namespace fieldlock::mount
