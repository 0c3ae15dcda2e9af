#include "cli/scan/scan_thread.h"

namespace fieldlock::cli {
namespace {

constexpr std::size_t max_queued_entry_count = 64 * 1024;
constexpr std::size_t max_queued_batch_count = 1024;
constexpr Duration poll_interval = 2ms;

bool is_full(const std::deque<FoundBatch>& batches) {
  std::size_t entry_count = 0;
  for (const FoundBatch& batch : batches) entry_count += batch.entries.size();
  return batches.size() >= max_queued_batch_count || entry_count >= max_queued_entry_count;
}

}  // namespace

ScanThread::ScanThread(const JobArguments& arguments, const Invocation& invocation, TreeScan scan) {
  thread_ = std::jthread{[this, max_pause = arguments.max_pause, invocation,
                          scan = std::move(scan)](const std::stop_token& stop_token) mutable {
    std::optional<Error> error;
    try {
      run_job("", {max_pause, /*is_quiet=*/true}, invocation, [&](MaintenanceSession& session) {
        scan.on_batch =
            std::bind_front(&ScanThread::add_batch, this, std::ref(session.get_scheduler()), stop_token);
        return scan_tree(session, std::move(scan));
      });
    } catch (const std::exception& exception) {
      error = Error{.status = Status::retry, .message = exception.what()};
    }
    const std::scoped_lock lock{mutex_};
    has_ended_ = true;
    error_ = std::move(error);
    serve_consumers();
  }};
}

Task<OrError<>> ScanThread::add_batch(Scheduler& scheduler, std::stop_token stop_token, FoundBatch batch) {
  while (!stop_token.stop_requested()) {
    if (const std::scoped_lock lock{mutex_}; !is_full(batches_)) {
      batches_.push_back(std::move(batch));
      serve_consumers();
      co_return {};
    }
    co_await sleep_for(scheduler, poll_interval);
  }
  co_return make_failure("the scan was stopped");
}

void ScanThread::serve_consumers() {
  for (; !consumers_.empty() && (has_ended_ || !batches_.empty()); consumers_.pop_front()) {
    Result<std::optional<FoundBatch>> result;
    if (!batches_.empty()) {
      result = std::move(batches_.front());
      batches_.pop_front();
    } else if (std::optional<Error> error = std::exchange(error_, std::nullopt)) {
      result = std::unexpected(std::move(*error));
    }
    consumers_.front()(std::move(result));
  }
}

Task<Result<std::optional<FoundBatch>>> ScanThread::take_batch(TreeWalker& walker) {
  return walker.wait_for_callback<std::optional<FoundBatch>>([this](Consumer consumer) {
    const std::scoped_lock lock{mutex_};
    consumers_.push_back(std::move(consumer));
    serve_consumers();
  });
}

}  // namespace fieldlock::cli
