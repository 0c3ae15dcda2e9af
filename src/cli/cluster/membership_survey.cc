#include "cli/cluster/membership_survey.h"

#include <array>

#include "cli/cluster/cluster_files.h"
#include "client/runtime/server_survey.h"

namespace fieldlock {
namespace {

/// The second applies only if no server answers, so that one silent server delays each survey little.
constexpr std::array<std::chrono::milliseconds, 2> survey_timeouts{2s, 20s};

/// Returns the memberships that the servers report after they have handled `call`.
OrError<MembershipSurvey> survey_membership(const ClusterConfigs& configs, const CallBody& call) {
  auto tls = TlsContext::create(configs.client.credentials);
  if (!tls) return std::unexpected(tls.error());
  Cluster::Runtime runtime{configs.client.servers, std::move(*tls), 1};
  std::vector<ServerId> servers;
  servers.reserve(configs.servers.size());
  for (const ServerConfig& config : configs.servers) servers.push_back(config.server);
  std::string error = "no server answers; start the cluster first";
  for (const std::chrono::milliseconds timeout : survey_timeouts) {
    const auto answers = client::survey_servers(runtime, servers, call, timeout);
    if (!answers) return std::unexpected(answers.error().message);
    MembershipSurvey survey{configs.current_map.get_membership()};
    bool has_answer = false;
    for (std::size_t index = 0; index < servers.size(); ++index) {
      const client::ServerAnswer& answer = (*answers)[index];
      std::optional<Membership>& membership = survey.answers[servers[index]];
      if (!answer.rejection.empty()) error = answer.rejection;
      if (!answer.status) continue;
      has_answer = true;
      membership = answer.status->membership;
      if (membership->version > survey.newest.version && membership->is_valid()) survey.newest = *membership;
    }
    if (has_answer) return survey;
  }
  return std::unexpected(error);
}

}  // namespace

OrError<MembershipSurvey> refresh_membership(const std::filesystem::path& directory, const CallBody& call) {
  const auto configs = read_cluster_configs(directory);
  if (!configs) return std::unexpected(configs.error());
  auto survey = survey_membership(*configs, call);
  if (!survey) return survey;
  if (auto updated = update_cluster_files(directory, *configs, survey->newest); !updated)
    return std::unexpected(updated.error());
  return survey;
}

}  // namespace fieldlock
