#include "cli/progress_display.h"

#include <fmt/format.h>
#include <unistd.h>

#include <utility>

namespace fieldlock::cli {

constexpr std::string_view erase_line = "\r\x1b[K";

ProgressDisplay::ProgressDisplay(std::string_view command_name, bool is_quiet)
    : command_name_(command_name), is_quiet_(is_quiet), is_terminal_(::isatty(STDERR_FILENO) == 1) {}

void ProgressDisplay::update(std::uint64_t entry_count) {
  const Clock::time_point now = Clock::now();
  if (is_quiet_ || now - update_time_ < (is_terminal_ ? refresh_interval : std::chrono::seconds{1})) return;
  update_time_ = now;
  fmt::print(stderr, "{}{}{}", is_terminal_ ? erase_line : "", format_progress(entry_count),
             is_terminal_ ? "" : "\n");
  is_line_shown_ = is_terminal_;
}

void ProgressDisplay::clear_line() {
  if (std::exchange(is_line_shown_, false)) fmt::print(stderr, erase_line);
}

void ProgressDisplay::print_summary(std::uint64_t entry_count, std::uint64_t failure_count) {
  clear_line();
  if (!is_quiet_) fmt::print(stderr, "{}, {} failed\n", format_progress(entry_count), failure_count);
}

std::string ProgressDisplay::format_progress(std::uint64_t entry_count) const {
  const double seconds = std::chrono::duration<double>(Clock::now() - start_time_).count();
  return fmt::format("{}: {} entries in {:.1f} s ({:.0f}/s){}", command_name_, entry_count, seconds,
                     static_cast<double>(entry_count) / seconds, describe_ ? ", " + describe_() : "");
}

}  // namespace fieldlock::cli
