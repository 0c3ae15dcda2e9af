#include "session/recall_queue.h"

namespace fieldlock {
namespace {

constexpr std::size_t max_queued_count = 65'536;
/// Lets the host read input between two slices.
constexpr Duration slice_interval = 50us;

}  // namespace

void RecallQueue::add(Peer sender, const HolderMessage& message) {
  if (recalls_.size() == max_queued_count) handle_oldest();
  recalls_.emplace_back(sender, message);
  if (recalls_.size() == 1) run_slice();
}

void RecallQueue::drain() {
  while (!recalls_.empty()) handle_oldest();
}

void RecallQueue::run_slice() {
  const TimePoint now = context_.scheduler.get_time();
  if (std::exchange(slice_time_, now) != now) slice_revoke_count_ = 0;
  while (!recalls_.empty() && slice_revoke_count_ < max_slice_revoke_count_) handle_oldest();
  if (recalls_.empty()) return;
  context_.counters.record("session.recalls_deferred");
  timer_ = {context_.scheduler, slice_interval, [this] { run_slice(); }};
}

void RecallQueue::handle_oldest() {
  const auto [sender, message] = std::move(recalls_.front());
  recalls_.pop_front();
  // Each recall counts, so that a slice of recalls without client grants is bounded too.
  slice_revoke_count_ += 1 + handler_(sender, message);
}

}  // namespace fieldlock
