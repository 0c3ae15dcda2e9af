#include "server/locking/issuer/scatter_lock_table.h"

#include <algorithm>
#include <utility>

namespace fieldlock {

void ScatterLockTable::apply_event(InodeId directory, ScatterLockEvent event) {
  ScatterLock& lock = locks_.at(directory);
  const ScatterLockTransition step = get_transition(lock.state, event);
  lock.state = step.next;
  if (event == ScatterLockEvent::gather_finished) lock.overlap_timer.cancel();
  if (step.starts_gather) {
    ++lock.gather_count;
    tasks_.spawn(run_gather(directory));
  } else if (lock.gather_count == 0) {
    locks_.erase(directory);
  }
}

Future<std::optional<DirstatGroup>> ScatterLockTable::read_statistics(InodeId directory) {
  ScatterLock& lock = locks_[directory];
  Future<std::optional<DirstatGroup>> statistics = lock.next_readers.emplace_back(scheduler_);
  apply_event(directory, ScatterLockEvent::reader_arrived);
  return statistics;
}

Task<> ScatterLockTable::run_gather(InodeId directory) {
  ScatterLock& lock = locks_.at(directory);
  const auto readers = std::exchange(lock.next_readers, {});
  if (lock.gather_count < max_gather_count) {
    lock.overlap_timer = {scheduler_, lock.gather_count * overlap_delay,
                          [this, directory] { apply_event(directory, ScatterLockEvent::gather_finished); }};
  }
  if (!std::ranges::all_of(readers, &Future<std::optional<DirstatGroup>>::is_abandoned)) {
    const std::optional<DirstatGroup> statistics = co_await gather_(directory);
    for (const auto& reader : readers) reader.set(statistics);
  }
  --lock.gather_count;
  if (lock.state == ScatterLockState::scattered) {
    if (lock.gather_count == 0) locks_.erase(directory);
  } else if (lock.gather_count == 0 || !lock.overlap_timer.is_pending()) {
    apply_event(directory, ScatterLockEvent::gather_finished);
  }
}

}  // namespace fieldlock
