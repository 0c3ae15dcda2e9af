#include "server/storage/job_dispatcher.h"

#include <mutex>

namespace fieldlock {

class JobDispatcher::RevocablePoster {
 public:
  explicit RevocablePoster(CompletionPoster poster) : poster_(std::move(poster)) {}

  void post(Action action) {
    const std::scoped_lock lock{mutex_};
    if (poster_) poster_(std::move(action));
  }

  void revoke() {
    const std::scoped_lock lock{mutex_};
    poster_ = nullptr;
  }

 private:
  std::mutex mutex_;
  CompletionPoster poster_;
};

JobDispatcher::JobDispatcher(CompletionPoster poster)
    : poster_(std::make_shared<RevocablePoster>(std::move(poster))) {}

void JobDispatcher::revoke_poster() { poster_->revoke(); }

void JobDispatcher::post(Action callback) { poster_->post(register_callback(std::move(callback))); }

void JobDispatcher::post_from_any_thread(Action callback) const {
  poster_->post([callback = std::move(callback), weak_callbacks = std::weak_ptr{callbacks_}]() mutable {
    if (!weak_callbacks.expired()) callback();
  });
}

Action JobDispatcher::register_callback(Action on_done) {
  const std::uint64_t job_id = ++job_count_;
  callbacks_->emplace(job_id, std::move(on_done));
  return [job_id, weak_callbacks = std::weak_ptr{callbacks_}] {
    std::shared_ptr<Callbacks> callbacks = weak_callbacks.lock();
    if (!callbacks) return;
    Action callback = std::move(callbacks->extract(job_id).mapped());
    // The callback may destroy the dispatcher, which must then destroy the other callbacks at once.
    callbacks.reset();
    callback();
  };
}

void JobDispatcher::dispatch_action(WorkerPool& pool, Action job, Action on_done, std::uint32_t queue_id) {
  pool.submit(
      [poster = poster_, job = std::move(job),
       run_callback = register_callback(std::move(on_done))]() mutable {
        job();
        poster->post(std::move(run_callback));
      },
      queue_id);
}

}  // namespace fieldlock
