#include "server/shard/request_batcher.h"

namespace fieldlock {
namespace {

/// Enough to keep the CPU's queue of cache misses full, and few enough to stay in its first-level cache.
constexpr std::size_t max_batch_size = 24;
constexpr std::size_t max_queued_batch_size = 16;
/// A read may serve several users, so it has no uid. This flow id is above every uid.
constexpr std::uint64_t read_flow_id = std::uint64_t{1} << 32U;
/// In work units.
constexpr std::size_t mutation_cost = 4;
constexpr std::size_t read_cost = 2;

struct CallWork {
  std::uint64_t flow_id = 0;
  std::size_t cost = 0;
};

WorkClass get_work_class(std::uint64_t flow_id) {
  return flow_id == read_flow_id ? WorkClass::read : WorkClass::mutation;
}

/// Returns nothing for a request that is never queued, such as a step of a transaction that holds locks.
std::optional<CallWork> find_call_work(const ShardRequestBody& body) {
  if (const auto* request = std::get_if<ShardMutation>(&body))
    return CallWork{request->mutation.credentials.uid, mutation_cost};
  const auto* read = std::get_if<ShardRead>(&body);
  // A ReleaseNameRequest must not overtake its reservation.
  if (read != nullptr && read->reservation_id == 0) return CallWork{read_flow_id, read_cost};
  return std::nullopt;
}

TimePoint get_deadline(const ShardRequestBody& body, TimePoint now) {
  const auto* request = std::get_if<ShardMutation>(&body);
  if (request == nullptr || request->timeout_ms == 0) return TimePoint::max();
  return now + std::chrono::milliseconds{request->timeout_ms};
}

}  // namespace

void RequestBatcher::add_request(Peer sender, ShardRequest&& request) {
  const UnansweredRequests::Entry entry{{sender, request.request_id},
                                        Cancellation{get_deadline(request.body, scheduler_.get_time())}};
  const std::optional<CallWork> work = find_call_work(request.body);
  if (work &&
      !scheduler_.get_work_queue().try_start(get_work_class(work->flow_id), work->flow_id, work->cost)) {
    ++queued_count_;
    QueuedBatch& batch = find_or_add_batch(work->flow_id);
    batch.turn.add_cost(work->cost);
    return unanswered_.add(batch.requests.emplace_back(entry, std::move(request.body)));
  }
  requests_.emplace_back(entry, std::move(request.body));
  if (requests_.size() == max_batch_size) return run_current_batch();
  if (std::exchange(is_timer_set_, true)) return;
  timer_ = {scheduler_, Duration{}, [this] {
              is_timer_set_ = false;
              run_current_batch();
            }};
}

RequestBatcher::QueuedBatch& RequestBatcher::find_or_add_batch(std::uint64_t flow_id) {
  const auto position = latest_batches_.find(flow_id);
  if (position != latest_batches_.end() && position->second->requests.size() < max_queued_batch_size)
    return *position->second;
  tasks_.spawn(run_queued_batch(flow_id));
  return *latest_batches_.at(flow_id);
}

Task<> RequestBatcher::run_queued_batch(std::uint64_t flow_id) {
  QueuedBatch batch{scheduler_.get_work_queue().wait_in_queue(get_work_class(flow_id), flow_id, 0)};
  // `unanswered_` refers to the requests, so they must not move.
  batch.requests.reserve(max_queued_batch_size);
  latest_batches_[flow_id] = &batch;
  co_await batch.turn;
  if (latest_batches_.at(flow_id) == &batch) latest_batches_.erase(flow_id);
  start_requests(batch.requests);
}

void RequestBatcher::run_current_batch() {
  start_requests(requests_);
  requests_.clear();
}

void RequestBatcher::start_requests(std::span<QueuedRequest> requests) {
  if (requests.size() > 1) {
    for (const QueuedRequest& request : requests) prefetcher_.add_request(request.body);
    prefetcher_.finish_batch();
  }
  for (QueuedRequest& request : requests) start_request_(request);
}

}  // namespace fieldlock
