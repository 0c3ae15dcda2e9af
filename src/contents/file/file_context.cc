#include "contents/file/file_context.h"

#include <algorithm>

namespace fieldlock::contents {
namespace {

constexpr Duration min_backoff = 5ms;
constexpr Duration max_backoff = 1s;
constexpr Duration warning_interval = 10s;
/// Within it, the session's resends have one sequence, so the servers return the first result of any copy.
constexpr std::chrono::milliseconds step_timeout = 10min;

}  // namespace

std::unexpected<FileError> convert_error(const Error& error) {
  const bool is_lock_status = error.status == Status::no_locks || error.status == Status::lock_lost;
  return make_file_error(is_lock_status ? EIO : get_errno(error.status), error.message);
}

Task<Result<std::uint64_t>> FileContext::change_contents(InodeId inode, ContentStep step,
                                                         CallOptions call_options) {
  call_options.timeout = step_timeout;
  return repeat_call<std::uint64_t>(
      [this, inode, step = std::move(step), call_options = std::move(call_options)](auto callback) {
        calls.change_contents(inode, step, call_options, std::move(callback));
      });
}

Task<> FileContext::back_off(unsigned failure_count) {
  return sleep_for(scheduler, std::min(max_backoff, min_backoff * (1U << std::min(failure_count, 16U))));
}

void FileContext::report_failure(std::string message) {
  last_failure_ = std::move(message);
  last_failure_time_ = scheduler.get_time();
  if (!options.on_warning ||
      (last_warning_time_ && last_failure_time_ < *last_warning_time_ + warning_interval))
    return;
  last_warning_time_ = last_failure_time_;
  options.on_warning(last_failure_);
}

std::string FileContext::get_recent_failure() const {
  return scheduler.get_time() < last_failure_time_ + (2 * call_timeout) ? last_failure_ : std::string{};
}

}  // namespace fieldlock::contents
