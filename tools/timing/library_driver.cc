#include <fmt/format.h>

#include <atomic>
#include <latch>
#include <stdexcept>

#include "bench/service.h"
#include "common/json/call_json.h"
#include "timing/drivers.h"

namespace fieldlock::timing {
namespace {

Status get_status(const Result<AnyReply>& result) { return result ? Status::ok : result.error().status; }

void require_expected_status(const Calls& calls, Status status) {
  if (status == calls.expected_status) return;
  throw std::runtime_error{fmt::format("{} returned {}, expected {}",
                                       get_operation_name(calls.make_request(0)), get_status_name(status),
                                       get_status_name(calls.expected_status))};
}

/// Each chain makes the calls whose indexes are congruent modulo `chain_count`, one after another.
struct CallChains {
  const Calls* calls;
  std::size_t chain_count;
  CallOptions options{calls->credentials};
  std::latch completion{static_cast<std::ptrdiff_t>(chain_count)};
  std::atomic<Status> status{calls->expected_status};

  void start_call(Client& client, std::size_t index) {
    if (index >= calls->count) return completion.count_down();
    client.execute_async(calls->make_request(index), options,
                         [this, &client, index](const Result<AnyReply>& result) {
                           if (get_status(result) != calls->expected_status) status = get_status(result);
                           start_call(client, index + chain_count);
                         });
  }
};

}  // namespace

Duration measure_duration(const std::function<void()>& function) {
  const TimePoint start_time = BootClock::now();
  function();
  return BootClock::now() - start_time;
}

LibraryDriver::LibraryDriver(const Cluster& cluster, std::size_t session_count) {
  while (clients_.size() < session_count)
    clients_.push_back(bench::get_or_throw(cluster.open_session(), "open_session"));
}

Duration LibraryDriver::time_call(const Calls& calls, std::size_t index) {
  AnyRequest request = calls.make_request(index);
  const CallOptions options{calls.credentials};
  return measure_duration([&] {
    require_expected_status(calls, get_status(clients_.front().execute(std::move(request), options)));
  });
}

Duration LibraryDriver::time_calls(const Calls& calls, std::size_t calls_per_session) {
  CallChains chains{&calls, clients_.size() * calls_per_session};
  const Duration duration = measure_duration([&] {
    for (std::size_t index = 0; index < chains.chain_count; ++index)
      chains.start_call(clients_[index % clients_.size()], index);
    chains.completion.wait();
  });
  require_expected_status(calls, chains.status);
  return duration;
}

}  // namespace fieldlock::timing
