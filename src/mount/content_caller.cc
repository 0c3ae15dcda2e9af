#include "mount/content_caller.h"

#include <algorithm>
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

Result<ContentResult> ContentCaller::send_call(const ContentCall& call) {
  const TimePoint deadline = BootClock::now() + timeout_;
  std::uint32_t rejection_count = 0;
  while (true) {
    Result<ContentResult> result = convert_result(connections_.run_task(
        connections_.get_caller().call(server_, call, std::min(timeout_, max_attempt_timeout))));
    if (result) return result;
    const Status status = result.error().status;
    const bool is_retryable =
        status == Status::retry || status == Status::unknown ||
        (status == Status::access_denied && ++rejection_count < cluster_.get_server_count());
    server_ = static_cast<ServerId>((std::to_underlying(server_) + 1) % cluster_.get_server_count());
    if (!is_retryable || BootClock::now() >= deadline) return result;
    std::this_thread::sleep_for(retry_delay);
  }
}

}  // namespace fieldlock::mount
