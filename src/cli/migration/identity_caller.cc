#include "cli/migration/identity_caller.h"

#include <algorithm>
#include <thread>

#include "client/errors.h"
#include "client/runtime/direct_connections.h"

namespace fieldlock::cli {

Result<IdentityResult> send_identity_call(const Cluster& cluster, const IdentityCall& call,
                                          Duration timeout) {
  // An unresponsive server leaves time to try the others.
  constexpr Duration max_attempt_timeout = 5s;
  constexpr Duration retry_delay = 20ms;
  client::DirectConnections connections{cluster};
  const TimePoint deadline = BootClock::now() + timeout;
  for (std::uint32_t attempt = 0;; std::this_thread::sleep_for(retry_delay)) {
    const auto server = static_cast<ServerId>(attempt++ % cluster.get_server_count());
    Result<ResultBody> body = connections.run_task(
        connections.get_caller().call(server, call, std::min(timeout, max_attempt_timeout)));
    if (const auto* result = body ? std::get_if<IdentityResult>(&*body) : nullptr) {
      if (result->status == Status::ok) return *result;
      body = client::make_error(result->status,
                                fmt::format("the server answered {}", get_status_name(result->status)));
    }
    if (body) return client::make_error(Status::invalid_argument, "the reply is malformed");
    const Status status = body.error().status;
    const bool can_retry = status == Status::retry || status == Status::unknown ||
                           (status == Status::access_denied && attempt < cluster.get_server_count());
    if (!can_retry || BootClock::now() >= deadline) return std::unexpected(std::move(body.error()));
  }
}

}  // namespace fieldlock::cli
