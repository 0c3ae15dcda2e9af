#include "server/storage/job_dispatcher.h"

namespace fieldlock {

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

void JobDispatcher::dispatch_action(WorkerPool& pool, Action job, Action on_done) {
  pool.submit([poster = poster_, job = std::move(job),
               run_callback = register_callback(std::move(on_done))]() mutable {
    job();
    (*poster)(std::move(run_callback));
  });
}

}  // namespace fieldlock
