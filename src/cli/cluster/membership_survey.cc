#include "cli/cluster/membership_survey.h"

#include <algorithm>
#include <thread>

#include "cli/cluster/cluster_files.h"
#include "client/runtime/server_survey.h"

namespace fieldlock {
namespace {

/// One silent server delays each survey by this much.
constexpr std::chrono::milliseconds first_survey_timeout = 2s;
/// Applies once servers have accepted the connection and none has answered in time.
constexpr std::chrono::milliseconds slow_survey_timeout = 20s;
constexpr Duration retry_interval = 100ms;

/// Returns the memberships that the servers report after they have handled `call`.
OrError<MembershipSurvey> survey_membership(const ClusterConfigs& configs, const CallBody& call,
                                            TimePoint deadline) {
  auto tls = TlsContext::create(configs.client.credentials);
  if (!tls) return std::unexpected(tls.error());
  Cluster::Runtime runtime{configs.client.servers, std::move(*tls), 1};
  std::vector<ServerId> servers;
  servers.reserve(configs.servers.size());
  for (const ServerConfig& config : configs.servers) servers.push_back(config.server);
  for (std::chrono::milliseconds timeout = first_survey_timeout;;
       std::this_thread::sleep_for(retry_interval)) {
    const auto answers = client::survey_servers(runtime, servers, call, timeout);
    if (!answers) return std::unexpected(answers.error().message);
    MembershipSurvey survey{configs.current_map.get_membership()};
    bool has_answer = false;
    std::string rejection;
    for (std::size_t index = 0; index < servers.size(); ++index) {
      const client::ServerAnswer& answer = (*answers)[index];
      std::optional<Membership>& membership = survey.answers[servers[index]];
      if (!answer.rejection.empty()) rejection = answer.rejection;
      if (!answer.status) continue;
      has_answer = true;
      membership = answer.status->membership;
      if (membership->version > survey.newest.version && membership->is_valid()) survey.newest = *membership;
    }
    if (has_answer) return survey;
    if (!rejection.empty()) return std::unexpected(rejection);
    if (timeout != slow_survey_timeout && std::ranges::any_of(*answers, &client::ServerAnswer::is_stalled)) {
      timeout = slow_survey_timeout;
    } else if (BootClock::now() >= deadline) {
      return make_failure("no server answers; start the cluster first");
    }
  }
}

}  // namespace

OrError<MembershipSurvey> refresh_membership(const std::filesystem::path& directory, const CallBody& call,
                                             TimePoint deadline) {
  const auto configs = read_cluster_configs(directory);
  if (!configs) return std::unexpected(configs.error());
  auto survey = survey_membership(*configs, call, deadline);
  if (!survey || survey->newest.version <= configs->current_map.membership.version) return survey;
  const auto lock = lock_cluster_directory(directory);
  if (!lock) return std::unexpected(lock.error());
  const auto locked_configs = read_cluster_configs(directory);
  if (!locked_configs) return std::unexpected(locked_configs.error());
  if (auto updated = update_cluster_files(directory, *locked_configs, survey->newest); !updated)
    return std::unexpected(updated.error());
  return survey;
}

}  // namespace fieldlock
