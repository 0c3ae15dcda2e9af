#include "server/runtime/log.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "common/json/terminal_escape.h"

namespace fieldlock {

void configure_log() {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("fieldlockd"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l: %v", spdlog::pattern_time_type::utc);
}

void log_info(std::string_view message) { spdlog::info("{}", escape_control_characters(message)); }

void log_warning(std::string_view message) { spdlog::warn("{}", escape_control_characters(message)); }

void log_error(std::string_view message) { spdlog::error("{}", escape_control_characters(message)); }

void ThrottledLog::log_warning(TimePoint time, std::string_view message) {
  if (time >= window_end_) {
    window_end_ = time + window_duration;
    message_count_ = 0;
  }
  ++message_count_;
  if (message_count_ < max_message_count_per_window) spdlog::warn("{}", escape_control_characters(message));
  if (message_count_ == max_message_count_per_window) {
    spdlog::warn("{} (similar warnings are omitted for up to {} s)", escape_control_characters(message),
                 window_duration / 1s);
  }
}

}  // namespace fieldlock
