#pragma once

#include <cstdint>
#include <string_view>

#include "common/base/clock.h"

namespace fieldlock {

/// Sends the log to standard error.
void configure_log();
void log_info(std::string_view message);
void log_warning(std::string_view message);
void log_error(std::string_view message);

/// Limits warnings that a remote process can cause, so that it can neither fill the disk nor stall the loop.
class ThrottledLog {
 public:
  void log_warning(TimePoint time, std::string_view message);

 private:
  static constexpr Duration window_duration = 10s;
  static constexpr std::uint64_t max_message_count_per_window = 10;

  TimePoint window_end_;
  std::uint64_t message_count_ = 0;
};

}  // namespace fieldlock
