#include "mount/directory_path/content_caller.h"

#include <algorithm>
#include <numeric>
#include <thread>

#include "client/errors.h"

namespace fieldlock::mount {
namespace {

/// A silent server leaves time to try the others.
constexpr Duration max_attempt_timeout = 5s;
constexpr Duration retry_delay = 20ms;

Result<ContentResult> convert_result(Result<ResultBody> body) {
  if (!body) return std::unexpected(std::move(body.error()));
  auto* result = std::get_if<ContentResult>(&*body);
  const Status status = result != nullptr ? result->status : Status::invalid_argument;
  if (status == Status::ok) return std::move(*result);
  if (status == wrong_epoch_status)
    return client::make_error(Status::stale, "the servers were emptied or restored");
  return client::make_error(status, fmt::format("the server answered {}", get_status_name(status)));
}

}  // namespace

ContentCaller::ContentCaller(const Cluster& cluster, Duration timeout)
    : cluster_(cluster),
      connections_(cluster),
      timeout_(timeout),
      server_(Cluster::Runtime::get_shared(cluster)->select_server()) {
  connections_.identify_process();
}

Task<std::vector<std::size_t>> ContentCaller::run_attempt(const std::vector<ContentCall>& calls,
                                                          std::vector<std::size_t> indexes,
                                                          std::vector<Result<ContentResult>>& results) {
  client::DirectCaller& caller = connections_.get_caller();
  const Future<bool> completion{caller.get_scheduler()};
  std::size_t running_count = indexes.size();
  const auto run_call = [&](std::size_t index) -> Task<> {
    Result<ContentResult> result =
        convert_result(co_await caller.call(server_, calls[index], std::min(timeout_, max_attempt_timeout)));
    // A refusal says nothing about an earlier attempt.
    const bool may_have_applied = !results[index] && results[index].error().status == Status::unknown;
    if (result || result.error().status != Status::retry || !may_have_applied)
      results[index] = std::move(result);
    if (--running_count == 0) completion.set(true);
  };
  TaskScope scope;
  for (const std::size_t index : indexes) scope.spawn(run_call(index));
  co_await completion;
  std::erase_if(indexes, [&](std::size_t index) { return results[index].has_value(); });
  co_return indexes;
}

std::vector<Result<ContentResult>> ContentCaller::send_calls(const std::vector<ContentCall>& calls) {
  const TimePoint deadline = BootClock::now() + timeout_;
  std::vector<Result<ContentResult>> results(calls.size());
  std::vector<std::size_t> indexes(calls.size());
  std::iota(indexes.begin(), indexes.end(),
            0);  // NOLINT(modernize-use-ranges): libstdc++ 12 lacks ranges::iota.
  for (std::uint32_t rejection_count = 0; !indexes.empty(); std::this_thread::sleep_for(retry_delay)) {
    indexes = connections_.run_task(run_attempt(calls, std::move(indexes), results));
    if (indexes.empty()) break;
    const auto get_status = [&](std::size_t index) { return results[index].error().status; };
    if (get_status(indexes.front()) == Status::access_denied) ++rejection_count;
    std::erase_if(indexes, [&](std::size_t index) {
      const Status status = get_status(index);
      return status != Status::retry && status != Status::unknown &&
             (status != Status::access_denied || rejection_count >= cluster_.get_server_count());
    });
    server_ = static_cast<ServerId>((std::to_underlying(server_) + 1) % cluster_.get_server_count());
    if (indexes.empty() || BootClock::now() >= deadline) break;
  }
  return results;
}

}  // namespace fieldlock::mount
