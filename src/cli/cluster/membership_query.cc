#include "cli/cluster/membership_query.h"

#include <algorithm>
#include <thread>

#include "cli/cluster/cluster_files.h"
#include "client/runtime/server_broadcast.h"

namespace fieldlock {
namespace {

/// One silent server delays each query by this much.
constexpr std::chrono::milliseconds first_query_timeout = 2s;
/// Applies once servers have accepted the connection and none has answered in time.
constexpr std::chrono::milliseconds slow_query_timeout = 20s;
constexpr Duration retry_interval = 100ms;

/// Returns the memberships that the servers report after they have handled `call`.
OrError<MembershipReplies> query_membership(const ClusterConfigs& configs, const CallBody& call,
                                            TimePoint deadline) {
  auto tls = TlsContext::create(configs.client.credentials);
  if (!tls) return std::unexpected(tls.error());
  Cluster::Runtime runtime{configs.client.servers, std::move(*tls), 1};
  std::vector<ServerId> servers;
  servers.reserve(configs.servers.size());
  for (const ServerConfig& config : configs.servers) servers.push_back(config.server);
  for (std::chrono::milliseconds timeout = first_query_timeout;;
       std::this_thread::sleep_for(retry_interval)) {
    const auto answers = client::broadcast_call(runtime, servers, call, timeout);
    if (!answers) return std::unexpected(answers.error().message);
    MembershipReplies replies{configs.current_map.get_membership()};
    const StatusResult* busiest_status = nullptr;
    std::string rejection;
    for (std::size_t index = 0; index < servers.size(); ++index) {
      const client::ServerAnswer& answer = (*answers)[index];
      std::optional<Membership>& membership = replies.answers[servers[index]];
      if (!answer.rejection.empty()) rejection = answer.rejection;
      if (!answer.status) continue;
      if (busiest_status == nullptr || answer.status->led_shard_count > busiest_status->led_shard_count)
        busiest_status = &*answer.status;
      membership = answer.status->membership;
      replies.protocol_versions[servers[index]] = answer.status->protocol_version;
      if (membership->version > replies.newest.version && membership->is_valid())
        replies.newest = *membership;
    }
    if (busiest_status != nullptr) {
      replies.lease_duration = busiest_status->lease_ms * 1ms;
      return replies;
    }
    if (!rejection.empty()) return std::unexpected(rejection);
    if (timeout != slow_query_timeout && std::ranges::any_of(*answers, &client::ServerAnswer::is_stalled)) {
      timeout = slow_query_timeout;
    } else if (BootClock::now() >= deadline) {
      return make_failure("no server answers; start the cluster first");
    }
  }
}

}  // namespace

OrError<MembershipReplies> refresh_membership(const std::filesystem::path& directory, const CallBody& call,
                                              TimePoint deadline) {
  const auto configs = read_cluster_configs(directory);
  if (!configs) return std::unexpected(configs.error());
  auto replies = query_membership(*configs, call, deadline);
  if (!replies || replies->newest.version <= configs->current_map.membership.version) return replies;
  const auto lock = lock_cluster_directory(directory);
  if (!lock) return std::unexpected(lock.error());
  const auto locked_configs = read_cluster_configs(directory);
  if (!locked_configs) return std::unexpected(locked_configs.error());
  if (auto updated =
          update_cluster_files(directory, *locked_configs, replies->newest, replies->lease_duration);
      !updated)
    return std::unexpected(updated.error());
  return replies;
}

}  // namespace fieldlock
