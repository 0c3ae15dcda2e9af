#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>
#include <type_traits>
#include <utility>

#include "server/storage/completion_poster.h"
#include "server/storage/worker_pool.h"

namespace fieldlock {

/// Runs jobs on workers and their callbacks on the event loop. Callbacks never leave the event loop's thread,
/// and destroying the dispatcher destroys the pending ones without running them.
class JobDispatcher {
 public:
  /// `poster` must remain callable until the pools that run the jobs have stopped, or until revoke_poster.
  explicit JobDispatcher(CompletionPoster poster);

  /// No job posts its callback after this call, so the event loop may end before the pools.
  void revoke_poster();

  /// Calls `on_done` with the result of `job`, if it has one. See WorkerPool::submit for `queue_id`.
  template <class Job, class Callback>
  void dispatch(WorkerPool& pool, Job job, Callback on_done, std::uint32_t queue_id = 0) {
    using Result = std::invoke_result_t<Job&>;
    if constexpr (std::is_void_v<Result>) {
      dispatch_action(pool, std::move(job), std::move(on_done), queue_id);
    } else {
      auto result = std::make_shared<Result>();
      dispatch_action(
          pool, [result, job = std::move(job)]() mutable { *result = job(); },
          [result, on_done = std::move(on_done)]() mutable { on_done(std::move(*result)); }, queue_id);
    }
  }

  /// Runs `callback` on the event loop, after the current call.
  void post(Action callback);
  /// Like post, for any thread. If `callback` does not run, any thread may destroy it.
  void post_from_any_thread(Action callback) const;

 private:
  class RevocablePoster;
  using Callbacks = absl::btree_map<std::uint64_t, Action>;

  /// Returns an action that runs `on_done` unless the dispatcher is destroyed. Any thread may hold it.
  Action register_callback(Action on_done);
  void dispatch_action(WorkerPool& pool, Action job, Action on_done, std::uint32_t queue_id);

  std::shared_ptr<RevocablePoster> poster_;
  std::uint64_t job_count_ = 0;
  std::shared_ptr<Callbacks> callbacks_ = std::make_shared<Callbacks>();
};

}  // namespace fieldlock
