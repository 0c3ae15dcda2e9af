#include "cli/cluster/membership_change.h"

#include <map>
#include <thread>

#include "cli/cluster/cluster_files.h"
#include "cli/cluster/membership_query.h"
#include "cli/cluster/server_process.h"
#include "common/net/listener.h"

namespace fieldlock {
namespace {

constexpr Duration poll_interval = 200ms;
constexpr std::chrono::seconds commit_timeout = 60s;

OrError<Membership> read_newest_membership(const std::filesystem::path& directory, const CallBody& call,
                                           TimePoint deadline) {
  const auto replies = refresh_membership(directory, call, deadline);
  if (!replies) return std::unexpected(replies.error());
  return replies->newest;
}

/// Repeats `change` until some version follows its base, and returns that version.
OrError<Membership> submit_change(const std::filesystem::path& directory, const MembershipChange& change) {
  for (const TimePoint deadline = BootClock::now() + commit_timeout; BootClock::now() < deadline;
       std::this_thread::sleep_for(poll_interval)) {
    auto membership = read_newest_membership(directory, ChangeMembershipCall{change}, deadline);
    if (!membership && BootClock::now() >= deadline) break;
    if (!membership || membership->version > change.base_version) return membership;
  }
  return make_failure("the change is not committed after {} s; it needs a quorum, and may still take effect",
                      commit_timeout.count());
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
OrError<> check_prerequisites(const ChangeOptions& options) {
  if (const auto issuer = load_cluster_authority(options.directory); !issuer)
    return std::unexpected(issuer.error());
  if (!options.hosts.empty() || options.local_server_count == 0) return {};
  if (const auto configs = read_local_cluster(options.directory); !configs)
    return make_failure("{}; name the new hosts with --hosts", configs.error());
  const auto executable = find_server_executable(options.server_executable);
  if (!executable) return std::unexpected(executable.error());
  return {};
}

/// Refuses a change whose target would lack a quorum of the servers that answer or are added.
OrError<> check_target_quorum(const std::filesystem::path& directory, const MembershipReplies& replies,
                              const Membership& membership) {
  auto configs = read_cluster_configs(directory);
  if (!configs) return std::unexpected(configs.error());
  ClusterMap& map = configs->current_map;
  map.set_membership(membership);
  // A server that joins may be started after the command.
  const auto is_silent = [&](ServerId server) {
    const auto answer = replies.answers.find(server);
    return membership.placement.contains(server) && answer != replies.answers.end() && !answer->second;
  };
  const auto has_quorum = [&](const std::vector<ServerId>& voters) {
    return 2 * std::ranges::count_if(voters, is_silent) < std::ssize(voters);
  };
  for (std::uint32_t index = 0; index <= map.shard_count; ++index) {
    const auto shard = static_cast<ShardId>(index);
    const std::vector<ServerId> voters = map.get_target_voters(shard);
    // Without a current quorum, the command waits for the end of the outage.
    if (has_quorum(voters) || !has_quorum(map.get_voters(shard))) continue;
    std::vector<std::uint32_t> silent_ids;
    for (const ServerId voter : voters) {
      if (is_silent(voter)) silent_ids.push_back(std::to_underlying(voter));
    }
    return make_failure(
        "the change would leave shards without a quorum, because these servers do not answer: {}; start, "
        "replace or remove them first",
        fmt::join(silent_ids, " "));
  }
  return {};
}

OrError<ChangeReport> commit_change(const ChangeOptions& options) {
  const auto lock = lock_membership_changes(options.directory);
  if (!lock) return std::unexpected(lock.error());
  const auto authority = read_authority_config(get_authority_config_path(options.directory));
  if (!authority) return std::unexpected(authority.error());
  if (auto checked = check_prerequisites(options); !checked) return std::unexpected(checked.error());
  const auto replies =
      refresh_membership(options.directory, StatusCall{}, BootClock::now() + first_contact_timeout);
  if (!replies) return std::unexpected(replies.error());
  const Membership& base = replies->newest;
  const auto change = make_change(options, base, *authority);
  if (!change) return std::unexpected(change.error());
  const auto expected = begin_change(base, *change);
  if (!expected) return std::unexpected(expected.error());
  if (auto checked = check_target_quorum(options.directory, *replies, *expected); !checked)
    return std::unexpected(checked.error());
  const auto committed = submit_change(options.directory, *change);
  if (!committed) return std::unexpected(committed.error());
  if (committed->servers != expected->servers || committed->target != expected->target)
    return make_failure("another change of membership came first; repeat the command after it");
  ChangeReport report{.membership = *committed};
  for (std::size_t id = base.servers.size(); id < committed->servers.size(); ++id)
    report.added_servers.push_back(static_cast<std::uint32_t>(id));
  return report;
}

using LaunchedServers = std::map<std::uint32_t, ServerProcess>;

OrError<LaunchedServers> launch_servers(const ChangeOptions& options,
                                        const std::vector<std::uint32_t>& servers) {
  LaunchedServers processes;
  for (const std::uint32_t server : servers) {
    const auto executable = find_server_executable(options.server_executable);
    if (!executable) return std::unexpected(executable.error());
    auto process = ServerProcess::launch_server(*executable, get_server_directory(options.directory, server));
    if (!process) return std::unexpected(process.error());
    processes.emplace(server, std::move(*process));
  }
  return processes;
}

OrError<ChangeReport> wait_until_stable(const ChangeOptions& options,
                                        const LaunchedServers& launched_servers) {
  const TimePoint deadline = BootClock::now() + options.timeout;
  // It holds no lock between polls, because another command may have to remove a server that is absent.
  for (;; std::this_thread::sleep_for(poll_interval)) {
    const auto membership = read_newest_membership(options.directory, StatusCall{}, deadline);
    if (!membership) return std::unexpected(membership.error());
    if (membership->phase == MembershipPhase::stable) {
      const auto lock = lock_cluster_directory(options.directory);
      if (!lock) return std::unexpected(lock.error());
      if (auto stopped = stop_removed_servers(options.directory, *membership); !stopped)
        return std::unexpected(stopped.error());
      return ChangeReport{.membership = *membership};
    }
    for (const auto& [server, process] : launched_servers) {
      if (!process.wait_for_exit(0s)) continue;
      return make_failure("the change waits until server {} is started or removed; it exited with: {}",
                          server, process.read_last_log_line());
    }
    if (BootClock::now() >= deadline) {
      return make_failure(
          "the change is not complete after {} s, and continues; see `fieldlock cluster status`",
          options.timeout.count());
    }
  }
}

}  // namespace

OrError<ChangeReport> change_membership(const ChangeOptions& options) {
  auto report = commit_change(options);
  if (!report || !options.hosts.empty()) return report;
  const auto launched_servers = launch_servers(options, report->added_servers);
  if (!launched_servers) return std::unexpected(launched_servers.error());
  auto completed = wait_until_stable(options, *launched_servers);
  if (completed) completed->added_servers = report->added_servers;
  return completed;
}

OrError<ChangeReport> wait_for_change(const ChangeOptions& options) {
  const auto membership =
      read_newest_membership(options.directory, StatusCall{}, BootClock::now() + first_contact_timeout);
  if (!membership) return std::unexpected(membership.error());
  return wait_until_stable(options, {});
}

}  // namespace fieldlock
