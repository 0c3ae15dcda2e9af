#pragma once

#include <algorithm>
#include <atomic>

namespace fieldlock::mount {

/// Predicts from recent attempts whether a reader that polls its empty queues will get work before it must
/// sleep. Thread-safe; a lost update only delays the prediction. journal/directory-aliases.md has the
/// measurements.
class SpinPredictor {
 public:
  /// After many misses, it is true for only one call in `probe_interval`.
  [[nodiscard]] bool should_spin() { return score_ > 0 || ++skipped_count_ % probe_interval == 0; }

  void record_spin(bool has_found_work) {
    const int score = score_;
    // Readers share this cache line, and nearly every spin of a busy mount finds work.
    if (const int next = std::clamp(score + (has_found_work ? 1 : -1), 0, max_score); next != score)
      score_ = next;
  }

  static constexpr int max_score = 8;
  static constexpr unsigned probe_interval = 16;

 private:
  std::atomic<int> score_ = max_score;
  std::atomic<unsigned> skipped_count_ = 0;
};

}  // namespace fieldlock::mount
