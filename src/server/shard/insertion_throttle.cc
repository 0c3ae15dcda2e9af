#include "server/shard/insertion_throttle.h"

#include <variant>

namespace fieldlock {
namespace {

constexpr Duration max_insertion_delay = 250ms;

bool is_insertion(const Operation& operation) {
  return is_creation(operation) || std::holds_alternative<LinkOperation>(operation);
}

}  // namespace

void InsertionThrottle::begin_slice(InodeId directory, std::uint64_t insertion_count) {
  Move& move = moves_[directory];
  move.slice_start_time = context_.scheduler.get_time();
  move.remaining_insertion_count = insertion_count;
}

void InsertionThrottle::end_move(InodeId directory) {
  if (const auto move = moves_.extract(directory)) move.mapped().waiters.notify_all();
}

bool InsertionThrottle::try_admit(const Mutation& mutation) {
  const auto move = moves_.find(mutation.target.inode);
  if (move == moves_.end() || !is_insertion(mutation.operation)) return true;
  // The slice is probably waiting for an unavailable shard.
  if (context_.scheduler.get_time() - move->second.slice_start_time >= max_insertion_delay) return true;
  if (move->second.remaining_insertion_count == 0) return false;
  --move->second.remaining_insertion_count;
  return true;
}

Task<> InsertionThrottle::wait_for_move(InodeId directory) {
  context_.counters.record("split.insertion_delayed");
  const Future<> resumed = moves_.at(directory).waiters.wait(context_.scheduler);
  const Timer timeout{context_.scheduler, max_insertion_delay, [resumed] { resumed.set(); }};
  co_await resumed;
}

}  // namespace fieldlock
