#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <system_error>

#include "client/errors.h"
#include "client/runtime/server_broadcast.h"
#include "client/runtime/session.h"
#include "common/config/client_config.h"
#include "common/protocol/cluster_map.h"
#include "common/protocol/critical_racks.h"
#include "fieldlock/client.h"

namespace fieldlock {
namespace {

using client::make_error;
using client::make_local_error;

constexpr std::uint32_t max_io_thread_count = 1024;
constexpr std::chrono::milliseconds declaration_timeout = 5s;

std::unexpected<Error> make_unknown_server_error(std::uint32_t server, std::uint32_t server_count) {
  return make_local_error(
      Status::invalid_argument,
      fmt::format("server {} does not exist; the ids are 0 to {}", server, server_count - 1));
}

void add_answer(const StatusResult& answer, ServerReport& report, ClusterStatus& status) {
  status.lease_ms = answer.lease_ms;
  status.failure_tolerance = answer.failure_tolerance;
  status.shard_count = answer.shard_count;
  report.state = answer.is_up ? ServerState::up : ServerState::catching_up;
  report.build_version = answer.build_version;
  report.protocol_version = answer.protocol_version;
  const ClusterVersions& versions = answer.membership.versions.value;
  status.active_version = std::max(status.active_version, versions.active_version);
  status.min_client_version = std::max(status.min_client_version, versions.min_client_version);
  report.is_disk_low = answer.storage.is_disk_low;
  report.is_disk_full = answer.storage.is_disk_full;
  report.is_out_of_space = answer.storage.is_out_of_space;
  report.is_rebuilding = answer.storage.is_rebuilding;
  report.degradation = get_degradation_name(answer.degradation);
  report.led_shard_count = answer.led_shard_count;
  report.preferred_shard_count = answer.preferred_shard_count;
  for (const CounterValue& counter : answer.counters)
    report.counters.emplace_back(counter.name, counter.value);
}

/// Also asks the servers that the answers reveal.
Result<std::vector<client::ServerAnswer>> query_all_servers(Cluster::Runtime& runtime,
                                                            std::chrono::milliseconds timeout) {
  std::vector<client::ServerAnswer> answers;
  while (answers.size() < runtime.get_server_count()) {
    std::vector<ServerId> servers;
    for (std::size_t id = answers.size(); id < runtime.get_server_count(); ++id)
      servers.push_back(static_cast<ServerId>(id));
    auto new_answers = client::broadcast_call(runtime, servers, StatusCall{}, timeout);
    if (!new_answers) return new_answers;
    for (client::ServerAnswer& answer : *new_answers) {
      if (answer.status) runtime.learn_addresses(answer.status->membership.get_client_addresses());
      answers.push_back(std::move(answer));
    }
  }
  return answers;
}

/// Returns the map with the newest membership among `answers`. It has no shards if no server answered.
ClusterMap find_newest_map(const std::vector<client::ServerAnswer>& answers) {
  ClusterMap map{.server_count = static_cast<std::uint32_t>(answers.size()), .shard_count = 0};
  for (const client::ServerAnswer& answer : answers) {
    if (!answer.status) continue;
    const Membership& membership = answer.status->membership;
    if (map.shard_count != 0 && membership.version <= map.membership.version) continue;
    if (!membership.servers.empty()) map.set_membership(membership);
    map.shard_count = answer.status->shard_count;
    map.failure_tolerance = answer.status->failure_tolerance;
  }
  // client.toml may list only some of the servers.
  map.server_count = std::max(map.server_count, (2 * map.failure_tolerance) + 1);
  return map;
}

void add_membership(const ClusterMap& map, ClusterStatus& status) {
  const Membership& membership = map.membership;
  if (membership.version == 0) return;
  status.membership_version = membership.version;
  status.failure_tolerance = map.failure_tolerance;
  status.is_membership_changing = membership.phase != MembershipPhase::stable;
  for (ServerReport& report : status.servers) {
    const auto server = static_cast<ServerId>(report.id);
    if (report.id >= membership.servers.size() || membership.is_member(server)) continue;
    report.state = membership.has_left(server) ? ServerState::removed : ServerState::drained;
  }
}

std::uint32_t count_shards_without_quorum(const ClusterMap& map,
                                          const std::vector<client::ServerAnswer>& answers) {
  const auto has_answered = [&](ServerId server) {
    return std::to_underlying(server) < answers.size() && answers[std::to_underlying(server)].status;
  };
  const auto lacks_majority = [&](const std::vector<ServerId>& voters) {
    return !voters.empty() && 2 * std::ranges::count_if(voters, has_answered) <= std::ssize(voters);
  };
  std::uint32_t shard_count = 0;
  for (std::uint32_t index = 0; index < map.shard_count; ++index) {
    const auto shard = static_cast<ShardId>(index);
    if (lacks_majority(map.get_voters(shard)) || lacks_majority(map.get_outgoing_voters(shard)))
      ++shard_count;
  }
  return shard_count;
}

std::unexpected<Error> make_no_quorum_error(const ClusterStatus& status, std::string_view consequence) {
  return make_error(
      Status::retry,
      fmt::format("{} of {} shards have no quorum among the servers that answer, and no declaration replaces "
                  "one; {}. Start more servers, or restore a backup into a new cluster",
                  status.shard_count_without_quorum, status.shard_count, consequence));
}

}  // namespace

Cluster::Cluster(std::shared_ptr<Runtime> runtime) : runtime_(std::move(runtime)) {}

Result<Cluster> Cluster::open(const std::filesystem::path& config_path, const ClusterOptions& options) {
  if (options.io_thread_count == 0 || options.io_thread_count > max_io_thread_count) {
    return make_local_error(Status::invalid_argument,
                            fmt::format("io_thread_count is {}; it must be 1 to {}", options.io_thread_count,
                                        max_io_thread_count));
  }
  OrError<ClientConfig> config = read_client_config(config_path);
  if (!config) return make_local_error(Status::invalid_argument, config.error());
  OrError<TlsContext> tls = TlsContext::create(config->credentials);
  if (!tls) {
    return make_local_error(Status::invalid_argument,
                            fmt::format("{}: {}", config_path.string(), tls.error()));
  }
  try {
    return Cluster{
        std::make_shared<Runtime>(std::move(config->servers), std::move(*tls), options.io_thread_count)};
  } catch (const std::system_error& error) {
    return make_local_error(Status::invalid_argument,
                            fmt::format("cannot start an I/O thread: {}", error.what()));
  }
}

Result<Client> Cluster::open_session(const SessionOptions& options) const {
  if (runtime_->is_inherited()) return Runtime::make_inherited_error();
  if (options.session_server >= get_server_count()) {
    return make_unknown_server_error(*options.session_server, get_server_count());
  }
  return Client{std::make_shared<Client::Session>(runtime_, options)};
}

std::uint32_t Cluster::get_server_count() const { return runtime_->get_server_count(); }

Result<ClusterStatus> Cluster::get_status(std::chrono::milliseconds timeout) const {
  const auto answers = query_all_servers(*runtime_, timeout);
  if (!answers) return std::unexpected(answers.error());

  ClusterStatus status;
  std::set<std::uint32_t> awaited_servers;
  std::set<std::pair<std::uint32_t, std::uint32_t>> failed_links;
  std::set<std::pair<std::uint32_t, std::uint32_t>> slow_links;
  std::string rejection;
  bool has_answer = false;
  for (std::uint32_t id = 0; id < answers->size(); ++id) {
    const client::ServerAnswer& answer = (*answers)[id];
    status.servers.push_back({.id = id,
                              .address = format_address(runtime_->get_address(static_cast<ServerId>(id))),
                              .is_stalled = answer.is_stalled,
                              .is_at_connection_limit = answer.is_at_connection_limit});
    if (!answer.rejection.empty()) rejection = fmt::format("server {}: {}", id, answer.rejection);
    if (!answer.status) continue;
    has_answer = true;
    add_answer(*answer.status, status.servers.back(), status);
    for (const ServerId server : answer.status->awaited_servers)
      awaited_servers.insert(std::to_underlying(server));
    if (status.store_warnings.empty()) status.store_warnings = answer.status->store_warnings;
    for (const ServerId server : answer.status->detoured_servers)
      failed_links.insert(std::minmax<std::uint32_t>({id, std::to_underlying(server)}));
    for (const ServerId server : answer.status->slow_link_servers)
      slow_links.insert(std::minmax<std::uint32_t>({id, std::to_underlying(server)}));
  }
  // Servers that reject this client are running, so reporting all of them as down would mislead.
  if (!has_answer && !rejection.empty()) return make_error(Status::access_denied, rejection);
  const ClusterMap map = find_newest_map(*answers);
  add_membership(map, status);
  status.critical_racks = list_critical_racks(map);
  status.shard_count_without_quorum = count_shards_without_quorum(map, *answers);
  status.failed_links.assign(failed_links.begin(), failed_links.end());
  std::ranges::set_difference(slow_links, failed_links, std::back_inserter(status.slow_links));
  // A server that is up has a leader for each of its shards. The server that awaits it is cut off.
  std::erase_if(awaited_servers, [&](std::uint32_t id) {
    return id < status.servers.size() && status.servers[id].state == ServerState::up;
  });
  status.awaited_servers.assign(awaited_servers.begin(), awaited_servers.end());
  return status;
}

Result<void> Cluster::set_demoted(std::uint32_t server, bool is_demoted) const {
  // The answers reveal the servers that client.toml does not list.
  const Result<ClusterStatus> status = get_status();
  if (!status) return std::unexpected(status.error());
  if (server >= get_server_count()) return make_unknown_server_error(server, get_server_count());
  if (status->shard_count == 0) return make_error(Status::retry, "no server is reachable");
  const auto demoted_count = std::ranges::count_if(status->servers, [&](const ServerReport& report) {
    return report.id != server && report.degradation == get_degradation_name(Degradation::demoted);
  });
  if (is_demoted && std::cmp_greater_equal(demoted_count, status->failure_tolerance)) {
    return make_error(Status::busy,
                      fmt::format("failure_tolerance is {}, and {} other servers are demoted; no more can be",
                                  status->failure_tolerance, demoted_count));
  }
  const auto answers = client::broadcast_call(*runtime_, {static_cast<ServerId>(server)},
                                              DemoteCall{is_demoted}, declaration_timeout);
  if (!answers) return std::unexpected(answers.error());
  if (answers->front().status) return {};
  return make_error(Status::unknown, fmt::format("server {} did not answer", server));
}

Result<void> Cluster::declare_lost(const std::vector<std::uint32_t>& servers) const {
  if (servers.empty()) return make_local_error(Status::invalid_argument, "the list of lost servers is empty");
  // The answers reveal the servers that client.toml does not list.
  const Result<ClusterStatus> status = get_status();
  if (!status) return std::unexpected(status.error());
  DeclareLostCall declaration;
  for (const std::uint32_t id : servers) {
    if (id >= get_server_count()) return make_unknown_server_error(id, get_server_count());
    declaration.servers.push_back(static_cast<ServerId>(id));
  }
  std::vector<ServerId> recipients;
  for (const ServerReport& report : status->servers) {
    const bool has_answered = report.state == ServerState::up || report.state == ServerState::catching_up;
    if (std::ranges::count(servers, report.id) == 0) {
      if (has_answered) recipients.push_back(static_cast<ServerId>(report.id));
    } else if (has_answered) {
      return make_error(Status::busy, fmt::format("server {} is reachable, so it is not lost", report.id));
    } else if (report.is_stalled || report.is_at_connection_limit) {
      return make_error(Status::busy,
                        fmt::format("server {} accepts connections, so it is not lost; resume its "
                                    "process, or stop it if its data is lost",
                                    report.id));
    }
  }
  if (recipients.empty()) return make_error(Status::retry, "no server is reachable");
  const bool lacks_quorum = status->shard_count_without_quorum > 0;
  if (lacks_quorum &&
      status->shard_count_without_quorum + status->get_serving_shard_count() >= status->shard_count)
    return make_no_quorum_error(*status, "nothing was declared");

  const auto answers = client::broadcast_call(*runtime_, recipients, declaration, declaration_timeout);
  if (!answers) return std::unexpected(answers.error());
  for (std::size_t index = 0; index < recipients.size(); ++index) {
    if ((*answers)[index].status) continue;
    return make_error(Status::unknown, fmt::format("server {} did not confirm the declaration; repeat it",
                                                   std::to_underlying(recipients[index])));
  }
  if (lacks_quorum) return make_no_quorum_error(*status, "the declaration holds for the other shards");
  return {};
}

}  // namespace fieldlock
