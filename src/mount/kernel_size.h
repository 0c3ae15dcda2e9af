#pragma once

#include <absl/container/inlined_vector.h>
#include <sys/types.h>

#include <cstdint>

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
  void record_report(const SizeReport& report, TimePoint now);
  /// `end_offset` is computed from the offset in the kernel's request.
  void record_write(std::uint64_t end_offset, TimePoint now);
  void record_truncation(std::uint64_t size, TimePoint now);

  [[nodiscard]] SizeMatch match_offset(std::uint64_t offset) const;
  /// Ignores the expired sizes.
  [[nodiscard]] std::uint64_t get_max_size() const;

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

  void expire_candidates(const SizeReport& report);
  void add_candidate(Candidate added);

  absl::InlinedVector<Candidate, 1> candidates_;
  std::uint64_t written_end_offset_ = 0;
  std::uint64_t latest_end_offset_ = 0;
  TimePoint write_time_;
  TimePoint truncation_time_;
};

}  // namespace fieldlock::mount
