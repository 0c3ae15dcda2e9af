#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

namespace fieldlock::cli {

/// Shows a growing count of entries on standard error: in one line on a terminal, else in a line per second.
class ProgressDisplay {
 public:
  static constexpr std::chrono::milliseconds refresh_interval{200};

  ProgressDisplay(std::string_view command_name, bool is_quiet);

  /// Shows `entry_count` if an update is due.
  void update(std::uint64_t entry_count);
  /// `describe` returns text that follows the count.
  void set_details(std::function<std::string()> describe) { describe_ = std::move(describe); }
  /// Erases the line on a terminal, so that other output can follow.
  void clear_line();
  void print_summary(std::uint64_t entry_count, std::uint64_t failure_count = 0);

 private:
  using Clock = std::chrono::steady_clock;

  [[nodiscard]] std::string format_progress(std::uint64_t entry_count) const;

  std::string command_name_;
  std::function<std::string()> describe_;
  bool is_quiet_;
  bool is_terminal_;
  bool is_line_shown_ = false;
  Clock::time_point start_time_ = Clock::now();
  Clock::time_point update_time_ = start_time_;
};

}  // namespace fieldlock::cli
