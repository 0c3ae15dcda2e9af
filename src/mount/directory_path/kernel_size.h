#pragma once

#include <absl/container/inlined_vector.h>
#include <sys/types.h>

#include <algorithm>
#include <cstdint>
#include <optional>

#include "common/base/clock.h"

namespace fieldlock::mount {

/// A reply that tells the kernel a file's size.
struct SizeReport {
  std::uint64_t size = 0;
  pid_t caller_thread_id = 0;
  TimePoint request_time;
  bool is_open_for_writing = false;
};

/// Whether an offset equals the kernel's size of a file.
enum class SizeMatch : std::uint8_t {
  impossible,
  expired,  ///< It was such a size, and a later one has replaced it unless the kernel delayed a reply.
  possible
};

/// The values that the kernel's size of one file may have. The kernel sends an append with that size as its
/// offset, so a write at any other offset is no append. There are several values because the kernel discards
/// a reply that overlaps another, and because a write can be queued with the previous size. Not thread-safe.
class KernelSize {
 public:
  struct Store {
    std::uint64_t size = 0;
    std::optional<std::uint64_t> decrease_count;  ///< Absent if a forced report may undo the store.
  };

  void record_report(const SizeReport& report, TimePoint now);
  // In these two, `end_offset` is computed from the offset in the kernel's request.
  void start_write(std::uint64_t end_offset) { started_end_offset_ = end_offset; }
  void record_write(std::uint64_t end_offset, TimePoint now);

  // The kernel always applies the reply to a setattr or a link, under the inode's lock, but after any delay.
  /// Precedes the choice of that reply's size.
  void start_forced_report(pid_t caller_thread_id);
  void record_forced_report(std::uint64_t size, TimePoint now);
  /// Notes that the kernel has applied the forced report of that thread, or else of any.
  void confirm_forced_report(std::optional<pid_t> caller_thread_id);

  /// Returns the caller of a forced report that may still lower the size below `size`, or 0.
  [[nodiscard]] pid_t find_lower_report(std::uint64_t size, TimePoint now) const;

  /// Makes needs_forced_report true until the next one, which leaves a single possible size.
  void request_forced_report() { is_forced_report_requested_ = true; }

  // A store notification raises the size.
  /// Precedes the invalidation that removes the padded pages below `size`. If get_conflict_count then differs
  /// from the result, a read may have padded another.
  [[nodiscard]] std::uint64_t prepare_store(std::uint64_t size);
  [[nodiscard]] std::uint64_t get_conflict_count() const { return conflict_count_; }
  /// Precedes the reply to a read that the kernel pads from `end_offset` on. Returns the largest size of a
  /// running store, or 0.
  [[nodiscard]] std::uint64_t record_short_read(std::uint64_t end_offset);
  /// Returns the argument for finish_store.
  [[nodiscard]] Store start_store(std::uint64_t size);
  /// Follows the notification.
  void record_store(const Store& store) { max_size_ = std::max(max_size_, store.size); }
  /// Follows record_store and the last invalidation.
  void finish_store(const Store& store, TimePoint now);
  /// Forgets the sizes below get_min_size. The request in progress must hold the inode's lock, and be no
  /// part of an append.
  void retire_passed_sizes();

  [[nodiscard]] SizeMatch match_offset(std::uint64_t offset) const;
  /// Returns a lower bound that holds whichever replies the kernel has discarded or has yet to apply.
  [[nodiscard]] std::uint64_t get_min_size() const { return min_size_.value_or(0); }
  [[nodiscard]] std::uint64_t get_max_size() const {
    return std::max({max_size_, unapplied_max_size_, started_end_offset_});
  }
  [[nodiscard]] bool may_exceed(std::uint64_t size) const {
    return size < std::max(max_size_, unapplied_max_size_);
  }
  /// Returns whether a cached page may have zeros in place of another client's bytes below `size`.
  [[nodiscard]] bool may_have_padding(std::uint64_t size) const { return size > unpadded_size_; }
  [[nodiscard]] std::uint64_t get_unpadded_size() const { return unpadded_size_; }
  /// Returns whether stores cannot keep the kernel's size at `size`: it may be larger, or be lowered later.
  [[nodiscard]] bool needs_forced_report(std::uint64_t size) const;

 private:
  struct Candidate {
    /// These two differ once the count of candidates has reached its limit.
    std::uint64_t min_size = 0;
    std::uint64_t max_size = 0;
    /// The only thread whose reply may still set this size, or 0. Its next request starts after that.
    pid_t caller_thread_id = 0;
    bool is_from_writer = false;  ///< A write or a truncation has set it, and no report followed the close.
    bool is_expired = false;
    TimePoint report_time;
  };

  struct ForcedReport {
    pid_t caller_thread_id = 0;
    std::optional<std::uint64_t> size;
  };

  void lower_bounds(std::uint64_t size);
  void expire_candidates(const SizeReport& report);
  void add_candidate(Candidate added);

  absl::InlinedVector<Candidate, 1> candidates_;
  absl::InlinedVector<std::uint64_t, 1> running_store_sizes_;
  std::optional<ForcedReport> unapplied_report_;
  std::optional<std::uint64_t> min_size_;  ///< Absent before the first report. Only a store raises it.
  std::uint64_t max_size_ = 0;
  std::uint64_t unapplied_max_size_ = 0;  ///< The upper bound until `unapplied_report_` is applied.
  std::uint64_t started_end_offset_ = 0;
  std::uint64_t unpadded_size_ = 0;
  std::uint64_t decrease_count_ = 0;  ///< Of the replies that may have lowered the size.
  std::uint64_t prepared_size_ = 0;
  std::uint64_t conflict_count_ = 0;
  std::uint64_t written_end_offset_ = 0;
  std::uint64_t latest_end_offset_ = 0;
  bool is_forced_report_requested_ = false;
  TimePoint write_time_;
  TimePoint forced_report_time_;
};

}  // namespace fieldlock::mount
