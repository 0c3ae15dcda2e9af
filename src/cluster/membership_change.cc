#include "cluster/membership_change.h"

#include <algorithm>
#include <thread>

#include "client/runtime/server_survey.h"
#include "cluster/cluster_files.h"
#include "cluster/server_process.h"
#include "config/membership_file.h"
#include "net/listener.h"

namespace fieldlock {
namespace {

constexpr Duration poll_interval = 200ms;
constexpr std::chrono::milliseconds survey_timeout = 2s;
constexpr std::chrono::seconds commit_timeout = 60s;

/// Returns the newest membership that a server reports after it has handled `call`.
OrError<Membership> survey_membership(const ClusterConfigs& configs, const CallBody& call) {
  auto tls = TlsContext::create(configs.client.credentials);
  if (!tls) return std::unexpected(tls.error());
  Cluster::Runtime runtime{configs.client.servers, std::move(*tls), 1};
  std::vector<ServerId> servers;
  for (const ServerConfig& config : configs.servers) servers.push_back(config.server);
  const auto answers = client::survey_servers(runtime, servers, call, survey_timeout);
  if (!answers) return std::unexpected(answers.error().message);
  ClusterMap newest_map = configs.current_map;
  bool has_answer = false;
  for (const client::ServerAnswer& answer : *answers) {
    has_answer = has_answer || answer.status;
    if (answer.status && answer.status->membership.version > newest_map.membership.version &&
        answer.status->membership.is_valid())
      newest_map.set_membership(answer.status->membership);
  }
  if (!has_answer) return make_failure("no server answers; start the cluster first");
  return newest_map.get_membership();
}

/// Repeats `call` until `is_done` accepts the membership, and keeps the files of `directory` current. Returns
/// the last membership, also after `timeout`.
OrError<Membership> poll_membership(const std::filesystem::path& directory, const CallBody& call,
                                    const std::function<bool(const Membership&)>& is_done, Duration timeout) {
  for (const TimePoint deadline = BootClock::now() + timeout;; std::this_thread::sleep_for(poll_interval)) {
    const auto configs = read_cluster_configs(directory);
    if (!configs) return std::unexpected(configs.error());
    auto membership = survey_membership(*configs, call);
    if (!membership) return membership;
    if (auto updated = update_cluster_files(directory, *configs, *membership); !updated)
      return std::unexpected(updated.error());
    if (is_done(*membership) || BootClock::now() >= deadline) return membership;
  }
}

OrError<std::vector<ServerRecord>> make_server_records(const ChangeOptions& options,
                                                       const Membership& membership,
                                                       std::uint32_t base_port) {
  const bool is_local = options.hosts.empty();
  const std::size_t count = is_local ? options.local_server_count : options.hosts.size();
  if (count > max_server_count) return make_failure("a cluster has at most {} server ids", max_server_count);
  if (auto valid = validate_racks(options.racks, count); !valid) return std::unexpected(valid.error());
  const auto addresses =
      assign_client_addresses(is_local ? std::vector<std::string>(count, "127.0.0.1") : options.hosts,
                              base_port, membership.servers.size());
  if (!addresses) return std::unexpected(addresses.error());
  std::vector<ServerRecord> records;
  for (std::size_t index = 0; index < count; ++index) {
    const Address& client_address = (*addresses)[index];
    const Address peer_address = get_peer_address(client_address);
    for (const Address& address : {client_address, peer_address}) {
      if (!is_local) break;
      if (const auto socket = open_listening_socket(address); !socket) return std::unexpected(socket.error());
    }
    records.push_back({"", format_address(client_address), format_address(peer_address)});
    if (!options.racks.empty()) {
      records.back().rack = options.racks[index];
    } else if (index < options.removed_servers.size()) {
      records.back().rack = membership.servers[options.removed_servers[index]].rack;
    }
  }
  return records;
}

OrError<MembershipChange> make_change(const ChangeOptions& options, const Membership& membership,
                                      const AuthorityConfig& authority) {
  MembershipChange change{.base_version = membership.version,
                          .failure_tolerance = authority.failure_tolerance};
  for (const auto& [ids, servers] : {std::pair{&options.resumed_servers, &change.resumed_servers},
                                     std::pair{&options.drained_servers, &change.drained_servers},
                                     std::pair{&options.removed_servers, &change.removed_servers}}) {
    for (const std::uint32_t id : *ids) {
      if (id >= membership.servers.size()) return make_failure("server {} does not exist", id);
      servers->push_back(static_cast<ServerId>(id));
    }
  }
  auto records = make_server_records(options, membership, authority.base_port);
  if (!records) return std::unexpected(records.error());
  change.added_servers = std::move(*records);
  return change;
}

/// Checks what could fail after the commit.
OrError<> check_prerequisites(const ChangeOptions& options, const AuthorityConfig& authority) {
  if (const auto issuer = CertificateAuthority::load_authority(authority.credentials); !issuer)
    return make_failure("{}: {}", get_authority_config_path(options.directory).string(), issuer.error());
  if (!options.hosts.empty() || options.local_server_count == 0) return {};
  if (const auto configs = read_local_cluster(options.directory); !configs)
    return make_failure("{}; name the new hosts with --hosts", configs.error());
  const auto executable = find_server_executable(options.server_executable);
  if (!executable) return std::unexpected(executable.error());
  return {};
}

OrError<ChangeReport> commit_change(const ChangeOptions& options) {
  const auto lock = lock_cluster_directory(options.directory);
  if (!lock) return std::unexpected(lock.error());
  const auto authority = read_authority_config(get_authority_config_path(options.directory));
  if (!authority) return std::unexpected(authority.error());
  if (auto checked = check_prerequisites(options, *authority); !checked)
    return std::unexpected(checked.error());
  const auto base =
      poll_membership(options.directory, StatusCall{}, [](const Membership&) { return true; }, 0s);
  if (!base) return std::unexpected(base.error());
  const auto change = make_change(options, *base, *authority);
  if (!change) return std::unexpected(change.error());
  const auto expected = begin_change(*base, *change);
  if (!expected) return std::unexpected(expected.error());
  const auto is_newer = [&](const Membership& membership) { return membership.version > base->version; };
  const auto committed =
      poll_membership(options.directory, ChangeMembershipCall{*change}, is_newer, commit_timeout);
  if (!committed) return std::unexpected(committed.error());
  if (!is_newer(*committed)) {
    return make_failure(
        "the change is not committed after {} s; it needs a quorum, and may still take effect",
        commit_timeout.count());
  }
  if (committed->servers != expected->servers || committed->target != expected->target)
    return make_failure("another change of membership came first; repeat the command after it");
  ChangeReport report{.membership = *committed};
  for (std::size_t id = base->servers.size(); id < committed->servers.size(); ++id)
    report.added_servers.push_back(static_cast<std::uint32_t>(id));
  return report;
}

OrError<> launch_servers(const ChangeOptions& options, const std::vector<std::uint32_t>& servers) {
  for (const std::uint32_t server : servers) {
    const auto executable = find_server_executable(options.server_executable);
    if (!executable) return std::unexpected(executable.error());
    const auto process =
        ServerProcess::launch_server(*executable, get_server_directory(options.directory, server));
    if (!process) return std::unexpected(process.error());
  }
  return {};
}

}  // namespace

OrError<ChangeReport> change_membership(const ChangeOptions& options) {
  auto report = commit_change(options);
  if (!report || !options.hosts.empty()) return report;
  if (auto launched = launch_servers(options, report->added_servers); !launched)
    return std::unexpected(launched.error());
  auto completed = wait_for_change(options);
  if (completed) completed->added_servers = report->added_servers;
  return completed;
}

OrError<ChangeReport> wait_for_change(const ChangeOptions& options) {
  const auto is_stable = [](const Membership& membership) {
    return membership.phase == MembershipPhase::stable;
  };
  const TimePoint deadline = BootClock::now() + options.timeout;
  // The lock is released between polls, because another command may have to remove a server that is absent.
  for (;; std::this_thread::sleep_for(poll_interval)) {
    const auto lock = lock_cluster_directory(options.directory);
    if (!lock) return std::unexpected(lock.error());
    const auto membership = poll_membership(options.directory, StatusCall{}, is_stable, 0s);
    if (!membership) return std::unexpected(membership.error());
    if (is_stable(*membership)) {
      if (auto stopped = stop_removed_servers(options.directory, *membership); !stopped)
        return std::unexpected(stopped.error());
      return ChangeReport{.membership = *membership};
    }
    if (BootClock::now() >= deadline) {
      return make_failure(
          "the change is not complete after {} s, and continues; see `fieldlock cluster status`",
          options.timeout.count());
    }
  }
}

}  // namespace fieldlock
