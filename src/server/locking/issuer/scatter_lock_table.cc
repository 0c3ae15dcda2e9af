#include "server/locking/issuer/scatter_lock_table.h"

#include <utility>

namespace fieldlock {

bool ScatterLockTable::apply_event(ScatterLock& lock, ScatterLockEvent event) {
  const ScatterLockTransition step = get_transition(lock.state, event);
  lock.state = step.next;
  return step.starts_gather;
}

Future<std::optional<DirstatGroup>> ScatterLockTable::read_statistics(InodeId directory) {
  ScatterLock& lock = locks_[directory];
  Future<std::optional<DirstatGroup>> statistics = lock.next_readers.emplace_back(scheduler_);
  if (apply_event(lock, ScatterLockEvent::reader_arrived)) tasks_.spawn(run_gathers(directory));
  return statistics;
}

Task<> ScatterLockTable::run_gathers(InodeId directory) {
  ScatterLock& lock = locks_.at(directory);
  for (bool is_due = true; is_due; is_due = apply_event(lock, ScatterLockEvent::gather_finished)) {
    const auto readers = std::exchange(lock.next_readers, {});
    const std::optional<DirstatGroup> statistics = co_await gather_(directory);
    for (const auto& reader : readers) reader.set(statistics);
  }
  locks_.erase(directory);
}

}  // namespace fieldlock
