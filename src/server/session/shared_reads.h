#pragma once

#include <absl/container/node_hash_map.h>

#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "common/base/future.h"

namespace fieldlock {

/// Bounds the requests in flight for each inode, and gives the result of one to all callers that waited for
/// it.
template <class Result>
class SharedReads {
 public:
  using Request = std::function<Task<Result>(InodeId inode)>;

  /// Which request a caller shares when one is in flight.
  enum class Sharing : std::uint8_t {
    current,  ///< The result may predate the call.
    next,     ///< The result is at least as new as the call.
  };

  SharedReads(Scheduler& scheduler, Sharing sharing, Request request)
      : scheduler_(scheduler), sharing_(sharing), request_(std::move(request)) {}

  /// The request is cancelled when the tasks of all its callers are destroyed.
  Task<Result> read(InodeId inode) {
    const std::shared_ptr<Batch> batch = find_or_add_batch(inode);
    if (batch->waiters.size() == batch->waiters.capacity()) {
      std::erase_if(batch->waiters, [](const Future<Result>& waiter) { return waiter.is_abandoned(); });
      batch->waiters.reserve(2 * batch->waiters.size());
    }
    const Future<Result> result = batch->waiters.emplace_back(scheduler_);
    if (batch->scope.get_task_count() < (sharing_ == Sharing::next ? max_next_request_count : 1))
      batch->scope.spawn(run_requests(*batch));
    co_return co_await result;
  }

 private:
  /// With one, a caller would wait for two round trips even at a low rate.
  static constexpr std::size_t max_next_request_count = 8;

  /// Owned by the callers.
  struct Batch {  // NOLINT(cppcoreguidelines-special-member-functions)
    Batch(std::shared_ptr<absl::node_hash_map<InodeId, std::weak_ptr<Batch>>> batches, InodeId inode)
        : batches(std::move(batches)), inode(inode) {}
    ~Batch() { batches->erase(inode); }

    std::shared_ptr<absl::node_hash_map<InodeId, std::weak_ptr<Batch>>> batches;
    InodeId inode;
    std::vector<Future<Result>> waiters;
    TaskScope scope;
  };
  using BatchMap = absl::node_hash_map<InodeId, std::weak_ptr<Batch>>;

  std::shared_ptr<Batch> find_or_add_batch(InodeId inode) {
    std::weak_ptr<Batch>& entry = (*batches_)[inode];
    std::shared_ptr<Batch> batch = entry.lock();
    if (!batch) entry = batch = std::make_shared<Batch>(batches_, inode);
    return batch;
  }

  Task<> run_requests(Batch& batch) {
    while (!batch.waiters.empty()) {
      std::vector<Future<Result>> waiters;
      if (sharing_ == Sharing::next) waiters.swap(batch.waiters);
      const Result result = co_await request_(batch.inode);
      if (sharing_ == Sharing::current) waiters.swap(batch.waiters);
      for (const Future<Result>& waiter : waiters) waiter.set(result);
    }
  }

  Scheduler& scheduler_;
  Sharing sharing_;
  Request request_;
  /// Shared, because a caller's task may be destroyed after this object.
  std::shared_ptr<BatchMap> batches_ = std::make_shared<BatchMap>();
};

}  // namespace fieldlock
