#include "mount/inode_cache/forced_reply.h"

#include <optional>
#include <thread>

#include "mount/caller/caller_state.h"
#include "mount/fuse/errors.h"
#include "mount/fuse/request_loop.h"
#include "mount/fuse/request_wait.h"

namespace fieldlock::mount {

void ForcedReply::wait_until_applied(pid_t thread_id) {
  constexpr Duration poll_interval = 100us;
  constexpr Duration max_apply_duration = 200us;
  if (is_applied_ || thread_id == caller_thread_id_) return;
  std::optional<Duration> first_run_time;
  const auto is_pending = [&] {
    if (!has_ended_) return true;
    // The reply has woken the caller, which applies it before it sleeps again.
    if (!read_thread_state(caller_thread_id_).value_or(ThreadState{}).is_runnable) return false;
    if (kind_ != Kind::link && has_readable_stack(caller_thread_id_)) return is_in_setattr(caller_thread_id_);
    const std::optional<Duration> run_time = read_run_time(caller_thread_id_);
    if (!first_run_time) first_run_time = run_time;
    return run_time && *run_time - *first_run_time < max_apply_duration;
  };
  while (!is_applied_ && is_pending()) {
    if (is_request_ending()) throw_errno(EAGAIN);
    RequestLoop::prepare_to_block();
    std::this_thread::sleep_for(poll_interval);
  }
  is_applied_ = true;
}

}  // namespace fieldlock::mount
