// Measures the processor time that monitoring adds to each call, without and with a `fieldlock top`.

#include <fmt/format.h>

#include <optional>
#include <vector>

#include "common/metrics/process_exposition.h"
#include "server/session/call_monitor.h"
#include "unit/locking/test_server.h"

namespace fieldlock {
namespace {

constexpr std::size_t call_count = 10'000'000;
constexpr std::size_t in_flight_count = 1024;
constexpr std::uint64_t client_count = 2500;
constexpr std::uint32_t user_count = 100;

void measure_case(std::string_view description, bool is_watched, std::uint64_t target_count) {
  TestServer server{ClusterMap{}};
  CallMonitor monitor{server.context};
  std::optional<ActivityWindow> window;
  if (is_watched) monitor.add_window(window.emplace());
  std::vector<CallTrace> traces(in_flight_count);
  CallBody body = Mutation{.target = {root_inode, "sample-000123.bam.tmp"}};
  auto& mutation = std::get<Mutation>(body);
  const ResultBody result = MutationResult{};
  const Duration start_time = read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
  for (std::size_t index = 0; index < call_count; ++index) {
    CallTrace& trace = traces[index % in_flight_count];
    monitor.end_call(trace, result);
    mutation.target.inode = InodeId{index % target_count};
    mutation.credentials.uid = index % user_count;
    monitor.begin_call(trace, ClientId{1 + (index % client_count)}, body);
  }
  const Duration duration = read_cpu_time(CLOCK_THREAD_CPUTIME_ID) - start_time;
  fmt::print("{}: {:.0f} ns per call\n", description, static_cast<double>(duration.count()) / call_count);
}

}  // namespace
}  // namespace fieldlock

int main() {
  for (int repetition = 0; repetition < 3; ++repetition) {
    fieldlock::measure_case("unwatched", false, 64);
    fieldlock::measure_case("top, 64 directories", true, 64);
    fieldlock::measure_case("top, a new inode in each call", true, fieldlock::call_count);
  }
}
