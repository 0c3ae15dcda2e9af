#include "simulation/file_lock_workload.h"

#include <algorithm>

#include "client/file_lock_client.h"

namespace fieldlock::simulation {
namespace {

using enum FileLockMode;

/// Unlock, lock and unlock the whole file.
constexpr int required_final_call_count = 3;

}  // namespace

FileLockOptions draw_file_lock_options(Random& random) {
  return {.min_lease_duration = random.pick<Duration>({700ms, 700ms, 2s, 10s}),
          .min_grant_lease_count = 0,
          .sweep_interval = random.pick<Duration>({20ms, 250ms}),
          .offer_duration = random.pick<Duration>({200ms, 1s}),
          .first_overtaking_age = random.pick<Duration>({50ms, 10s}),
          .max_poll_duration = random.pick<Duration>({100ms, 4s}),
          .slice_lock_count = random.pick<std::size_t>({1, 1024})};
}

FileLockWorkload::FileLockWorkload(World& world, std::uint64_t seed,
                                   const std::vector<ClientProcess*>& clients)
    : world_(world), random_(seed) {
  for (ClientProcess* client : clients) {
    for (const std::uint64_t number : {1, 2}) {
      const FileLockKind kind = random_.draw_percent(25) ? FileLockKind::flock : FileLockKind::range;
      // An open file may have been removed, so any inode number serves.
      owners_.push_back({client, {.inode = root_inode, .kind = kind, .owner = number, .is_open = true}});
    }
  }
}

void FileLockWorkload::start() {
  for (Owner& owner : owners_) schedule_step(owner);
}

bool FileLockWorkload::is_finished() const {
  return std::ranges::all_of(owners_, [](const Owner& owner) {
    return owner.final_call_count == required_final_call_count && !owner.is_calling;
  });
}

void FileLockWorkload::schedule_step(Owner& owner) {
  if (owner.final_call_count == required_final_call_count) return;
  world_.schedule(random_.draw_duration(1ms, 150ms), [this, &owner] {
    if (owner.session != owner.client->get_session()) {
      owner.session = owner.client->get_session();
      owner.locks = &confirmed_locks_.emplace_back(ConfirmedLocks{owner.whole_file.kind});
      owner.is_calling = false;
    }
    if (owner.client->is_running() && owner.final_call_count != required_final_call_count &&
        !std::exchange(owner.is_calling, true)) {
      owner.client->deliver([this, &owner] { run_step(owner); });
    }
    schedule_step(owner);
  });
}

void FileLockWorkload::run_step(Owner& owner) {
  FileLock lock = owner.whole_file;
  if (is_finishing_) {
    lock.mode = ++owner.final_call_count == 2 ? exclusive : unlocked;
    return set_lock(owner, lock, /*should_wait=*/true, 60s);
  }
  lock.mode = random_.pick({unlocked, shared, exclusive});
  if (lock.kind == FileLockKind::range && random_.draw_percent(lock.mode == unlocked ? 40 : 90)) {
    lock.start = random_.draw_below(12);
    lock.length = random_.draw_below(5);
  }
  const bool should_wait = random_.draw_percent(50);
  set_lock(owner, lock, should_wait, random_.pick({1ms, 20ms, 500ms, 3000ms}));
  if (random_.draw_percent(10)) {
    owner.client->run_after(random_.draw_duration(0ms, 50ms), [&owner, call_id = last_call_id_] {
      owner.client->get_file_locks().cancel_wait(call_id);
    });
  }
}

void FileLockWorkload::set_lock(Owner& owner, const FileLock& lock, bool should_wait,
                                std::chrono::milliseconds timeout) {
  LockRanges& ranges = owner.locks->ranges;
  if (lock.kind == FileLockKind::flock && lock.mode > get_strongest_mode(ranges)) ranges.clear();
  const LockRanges old_ranges = ranges;
  const LockRanges new_ranges = replace_range(ranges, get_range(lock));
  ranges = intersect_ranges(old_ranges, new_ranges);
  const auto handle_result = [=, this, &owner, &ranges](const Result<void>& result) {
    const Status status = result ? Status::ok : result.error().status;
    world_.trace("file lock: session {} owner {} mode {} at {}+{}: {}", owner.session, lock.owner,
                 std::to_underlying(lock.mode), lock.start, lock.length, get_status_name(status));
    world_.get_counters().record(fmt::format("file_lock.result.{}", get_status_name(status)));
    if (lock.mode != unlocked) {
      ranges = result ? new_ranges : old_ranges;
      if (!result && owner.final_call_count != 0)
        failures_.push_back(fmt::format("a file lock failed after the faults: {}", get_status_name(status)));
      if (!result && status != Status::busy) owner.locks->end_time = {};
    }
    confirm_locks(owner);
  };
  owner.client->get_file_locks().set_lock(++last_call_id_, lock, should_wait, {.timeout = timeout},
                                          handle_result);
}

void FileLockWorkload::confirm_locks(Owner& owner) {
  const auto handle_result = [this, &owner](const Result<TimePoint>& end_time) {
    owner.is_calling = false;
    if (end_time) {
      owner.locks->end_time = world_.get_time() + subtract_drift(*end_time - owner.client->get_local_time());
      check_overlaps(*owner.locks);
    } else if (end_time.error().status == Status::no_locks && !owner.locks->ranges.empty()) {
      failures_.emplace_back("a file lock ended without an unlock or a reported loss");
    }
  };
  owner.client->get_file_locks().confirm_locks(owner.whole_file, TimePoint::min(), {}, handle_result);
}

void FileLockWorkload::check_overlaps(const ConfirmedLocks& locks) {
  for (const ConfirmedLocks& other : confirmed_locks_) {
    if (&other == &locks || other.kind != locks.kind || other.end_time <= world_.get_time()) continue;
    for (const LockRange& first : locks.ranges) {
      for (const LockRange& second : other.ranges) {
        if (first.start < second.end && second.start < first.end &&
            std::max(first.mode, second.mode) == exclusive) {
          failures_.push_back(fmt::format("two file locks conflict at offset {} after {} ms",
                                          std::max(first.start, second.start), world_.get_time() / 1ms));
        }
      }
    }
  }
}

}  // namespace fieldlock::simulation
