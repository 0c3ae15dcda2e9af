#include "cli/cluster/lost_servers.h"

#include <thread>

#include "common/base/clock.h"

namespace fieldlock {
namespace {

constexpr Duration poll_interval = 100ms;
constexpr Duration recovery_timeout = 60s;
/// An election that can do without the awaited servers ends well within this time.
constexpr Duration awaited_server_timeout = 5s;

}  // namespace

OrError<> recover_without_servers(const Cluster& cluster, const std::vector<std::uint32_t>& lost_servers) {
  const TimePoint start_time = BootClock::now();
  for (TimePoint unblocked_time = start_time;; std::this_thread::sleep_for(poll_interval)) {
    // A server ignores the declaration while it has recent frames from a lost one, and forgets it at a
    // restart.
    const Result<void> declared = cluster.declare_lost(lost_servers);
    if (!declared && declared.error().status != Status::unknown)
      return std::unexpected(declared.error().message);
    const Result<ClusterStatus> status = cluster.get_status();
    if (!status) return std::unexpected(status.error().message);
    const std::uint32_t serving_shard_count = status->get_serving_shard_count();
    if (serving_shard_count > 0 && serving_shard_count >= status->shard_count) return {};
    const TimePoint now = BootClock::now();
    if (status->awaited_servers.empty()) unblocked_time = now;
    if (now - unblocked_time >= awaited_server_timeout) {
      return make_failure(
          "the declaration is delivered, but recovery still waits for these servers: {}; see "
          "`fieldlock cluster status`",
          fmt::join(status->awaited_servers, " "));
    }
    if (now - start_time >= recovery_timeout) {
      return make_failure(
          "the declaration is delivered, but only {} of {} shards serve after {} s; see "
          "`fieldlock cluster status`",
          serving_shard_count, status->shard_count, recovery_timeout / 1s);
    }
  }
}

}  // namespace fieldlock
