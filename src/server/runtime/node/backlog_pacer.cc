#include "server/runtime/node/backlog_pacer.h"

#include <algorithm>
#include <utility>
#include <variant>

namespace fieldlock {
namespace {

/// From the first request.
constexpr Duration min_pacing_duration = 1s;
/// While requests remain, each batch grows by this fraction (1/N) of the first, to outpace any arrival rate.
constexpr std::size_t growth_divisor = 8;

}  // namespace

BacklogPacer::BacklogPacer(ServerContext context, std::size_t batch_size, Receiver receiver)
    : context_(context),
      receiver_(std::move(receiver)),
      initial_batch_size_(batch_size),
      batch_size_(batch_size) {}

void BacklogPacer::receive(Peer sender, ShardRequest request) {
  end_time_ = std::min(end_time_, context_.scheduler.get_time() + min_pacing_duration);
  if (passed_count_ == 0) schedule_batch();
  if (queue_.empty() && passed_count_ < batch_size_) {
    ++passed_count_;
    return receiver_(sender, std::move(request));
  }
  queue_.push_back({sender, std::move(request), context_.scheduler.get_time()});
}

void BacklogPacer::schedule_batch() {
  timer_ = {context_.scheduler, 1us, [this] { run_batch(); }};
}

void BacklogPacer::run_batch() {
  passed_count_ = 0;
  if (queue_.empty()) return;
  context_.counters.record("shard.backlog_batches");
  batch_size_ += (initial_batch_size_ / growth_divisor) + 1;
  schedule_batch();
  for (; !queue_.empty() && passed_count_ < batch_size_; queue_.pop_front()) {
    auto& [sender, request, arrival_time] = queue_.front();
    if (auto* mutation = std::get_if<ShardMutation>(&request.body);
        mutation != nullptr && mutation->timeout_ms != 0) {
      const auto queued_ms = static_cast<std::uint32_t>((context_.scheduler.get_time() - arrival_time) / 1ms);
      // Its sender has stopped waiting for a reply.
      if (queued_ms >= mutation->timeout_ms) continue;
      mutation->timeout_ms -= queued_ms;
    }
    ++passed_count_;
    receiver_(sender, std::move(request));
  }
}

}  // namespace fieldlock
