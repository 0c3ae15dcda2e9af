#include "mount/directory_path/kernel_size.h"

#include <algorithm>
#include <utility>

namespace fieldlock::mount {
namespace {

constexpr std::size_t max_candidate_count = 64;
/// The time in which the kernel is expected to apply a reply that it has received.
constexpr Duration max_reply_delay = 1s;

}  // namespace

void KernelSize::record_report(const SizeReport& report, TimePoint now) {
  // The kernel discards such a reply, or applies it before the forced report or the write.
  if (report.request_time < forced_report_time_) return;
  lower_bounds(report.size);
  max_size_ = std::max(max_size_, report.size);
  const bool overlaps_write = report.request_time < write_time_;
  const std::uint64_t size = overlaps_write ? std::max(report.size, written_end_offset_) : report.size;
  if (!report.is_open_for_writing) expire_candidates(report);
  // The two sizes differ if another client has truncated the file, or if the reply is discarded.
  if (const std::uint64_t lower_size = std::max(report.size, latest_end_offset_); lower_size < size)
    add_candidate({.min_size = lower_size, .max_size = lower_size, .is_expired = true, .report_time = now});
  add_candidate(
      {.min_size = size, .max_size = size, .caller_thread_id = report.caller_thread_id, .report_time = now});
  if (size < written_end_offset_) written_end_offset_ = size;
}

void KernelSize::lower_bounds(std::uint64_t size) {
  if (size < max_size_) ++decrease_count_;
  unpadded_size_ = min_size_ ? std::min(unpadded_size_, size) : size;
  min_size_ = std::min(min_size_.value_or(size), size);
}

// The kernel discards the reply if it has set a size since it made the request. So a report replaces only the
// sizes that were certainly set before then.
void KernelSize::expire_candidates(const SizeReport& report) {
  for (Candidate& candidate : candidates_) {
    if ((candidate.caller_thread_id != 0 && candidate.caller_thread_id == report.caller_thread_id) ||
        candidate.report_time + max_reply_delay < report.request_time)
      candidate.is_expired = true;
    if (std::exchange(candidate.is_from_writer, false)) candidate.caller_thread_id = report.caller_thread_id;
  }
}

void KernelSize::add_candidate(Candidate added) {
  const auto is_replaced = [&](const Candidate& candidate) {
    return candidate.min_size == added.min_size && candidate.max_size == added.max_size &&
           (candidate.is_expired || candidate.caller_thread_id == added.caller_thread_id);
  };
  candidates_.erase(std::ranges::remove_if(candidates_, is_replaced).begin(), candidates_.end());
  if (candidates_.size() == max_candidate_count) {
    const Candidate first = candidates_.front();
    candidates_.erase(candidates_.begin());
    Candidate& second = candidates_.front();
    second = {.min_size = std::min(first.min_size, second.min_size),
              .max_size = std::max(first.max_size, second.max_size),
              .is_expired = first.is_expired && second.is_expired,
              .report_time = second.report_time};
  }
  candidates_.push_back(added);
}

void KernelSize::record_write(std::uint64_t end_offset, TimePoint now) {
  written_end_offset_ = std::max(written_end_offset_, end_offset);
  latest_end_offset_ = end_offset;
  write_time_ = now;
  confirm_forced_report(std::nullopt);  // This request holds the inode's lock.
  max_size_ = std::max(max_size_, end_offset);
  unpadded_size_ = std::max(unpadded_size_, end_offset);
  const auto passed = std::ranges::remove_if(
      candidates_, [&](const Candidate& candidate) { return candidate.max_size <= end_offset; });
  const bool may_extend = !passed.empty();
  candidates_.erase(passed.begin(), passed.end());
  for (Candidate& candidate : candidates_) candidate.min_size = std::max(candidate.min_size, end_offset);
  if (may_extend)
    candidates_.push_back(
        {.min_size = end_offset, .max_size = end_offset, .is_from_writer = true, .report_time = now});
}

void KernelSize::start_forced_report(pid_t caller_thread_id) {
  unapplied_report_ = {caller_thread_id};
  unapplied_max_size_ = max_size_;
  ++decrease_count_;
  ++conflict_count_;
}

void KernelSize::record_forced_report(std::uint64_t size, TimePoint now) {
  if (unapplied_report_) unapplied_report_->size = size;
  candidates_ = {{.min_size = size, .max_size = size, .is_from_writer = true, .report_time = now}};
  lower_bounds(size);
  unpadded_size_ = size;  // The kernel drops all pages if its size changes.
  unapplied_max_size_ = std::max(unapplied_max_size_, max_size_);
  max_size_ = size;
  written_end_offset_ = latest_end_offset_ = started_end_offset_ = 0;
  forced_report_time_ = now;
  is_forced_report_requested_ = false;
}

void KernelSize::confirm_forced_report(std::optional<pid_t> caller_thread_id) {
  if (!unapplied_report_ || (caller_thread_id && caller_thread_id != unapplied_report_->caller_thread_id))
    return;
  unapplied_report_.reset();
  unapplied_max_size_ = 0;
}

pid_t KernelSize::find_lower_report(std::uint64_t size, TimePoint now) const {
  if (!unapplied_report_) return 0;
  const bool is_lower = !unapplied_report_->size ||
                        (*unapplied_report_->size < size && now < forced_report_time_ + max_reply_delay);
  return is_lower ? unapplied_report_->caller_thread_id : 0;
}

std::uint64_t KernelSize::prepare_store(std::uint64_t size) {
  if (size < std::exchange(prepared_size_, size)) ++conflict_count_;
  return conflict_count_;
}

std::uint64_t KernelSize::record_short_read(std::uint64_t end_offset) {
  if (end_offset < prepared_size_) ++conflict_count_;
  lower_bounds(end_offset);
  return running_store_sizes_.empty() ? 0 : std::ranges::max(running_store_sizes_);
}

auto KernelSize::start_store(std::uint64_t size) -> Store {
  running_store_sizes_.push_back(size);
  return {size, unapplied_report_ ? std::nullopt : std::optional{decrease_count_}};
}

void KernelSize::finish_store(const Store& store, TimePoint now) {
  running_store_sizes_.erase(std::ranges::find(running_store_sizes_, store.size));
  // A store never lowers the size.
  if (store.size >= written_end_offset_)
    add_candidate({.min_size = store.size, .max_size = store.size, .report_time = now});
  max_size_ = std::max(max_size_, store.size);
  if (store.decrease_count == decrease_count_) min_size_ = std::max(get_min_size(), store.size);
  if (store.decrease_count.value_or(decrease_count_) == decrease_count_)
    unpadded_size_ = std::max(unpadded_size_, store.size);
}

void KernelSize::retire_passed_sizes() {
  const auto passed = std::ranges::remove_if(
      candidates_, [&](const Candidate& candidate) { return candidate.max_size < get_min_size(); });
  candidates_.erase(passed.begin(), passed.end());
  for (Candidate& candidate : candidates_) candidate.min_size = std::max(candidate.min_size, get_min_size());
}

SizeMatch KernelSize::match_offset(std::uint64_t offset) const {
  if (offset >= written_end_offset_ && std::ranges::count(running_store_sizes_, offset) != 0)
    return SizeMatch::possible;
  SizeMatch match = SizeMatch::impossible;
  for (const Candidate& candidate : candidates_) {
    if (candidate.min_size <= offset && offset <= candidate.max_size)
      match = std::max(match, candidate.is_expired ? SizeMatch::expired : SizeMatch::possible);
  }
  return match;
}

bool KernelSize::needs_forced_report(std::uint64_t size) const {
  return is_forced_report_requested_ || size < std::max(max_size_, unapplied_max_size_) ||
         (unapplied_report_ && unapplied_report_->size != size) ||
         std::ranges::any_of(running_store_sizes_, [&](std::uint64_t stored) { return stored > size; });
}

}  // namespace fieldlock::mount
