#include "server/locking/holder/recall_queue.h"

namespace fieldlock {
namespace {

constexpr std::size_t max_queued_count = 65'536;
constexpr int max_age_lease_divisor = 10;
constexpr int max_doubling_count = 8;
/// Lets the host read input between two slices.
constexpr Duration slice_interval = 50us;

}  // namespace

void RecallQueue::add(Peer sender, const HolderMessage& message) {
  if (recalls_.size() == max_queued_count) handle_oldest();
  recalls_.push_back({sender, message, context_.scheduler.get_time()});
  if (recalls_.size() == 1) run_slice();
}

void RecallQueue::drain() {
  while (!recalls_.empty()) handle_oldest();
}

// The time in the queue adds to a writer's wait for a paused holder, so slices grow until they have no limit.
std::size_t RecallQueue::get_slice_limit() const {
  const Duration age = context_.scheduler.get_time() - recalls_.front().arrival_time;
  const auto doubling_count =
      age * max_doubling_count / (context_.cluster_map.lease_duration / max_age_lease_divisor);
  return doubling_count < max_doubling_count ? max_slice_revoke_count_ << doubling_count : SIZE_MAX;
}

void RecallQueue::run_slice() {
  const TimePoint now = context_.scheduler.get_time();
  if (std::exchange(slice_time_, now) != now) slice_revoke_count_ = 0;
  while (!recalls_.empty() && slice_revoke_count_ < get_slice_limit()) handle_oldest();
  if (recalls_.empty()) return;
  context_.counters.record("session.recalls_deferred");
  timer_ = {context_.scheduler, slice_interval, [this] { run_slice(); }};
}

void RecallQueue::handle_oldest() {
  const Entry entry = std::move(recalls_.front());
  recalls_.pop_front();
  // Each recall counts, so that a slice of recalls without client grants is bounded too.
  slice_revoke_count_ += 1 + handler_(entry.sender, entry.message);
}

}  // namespace fieldlock
