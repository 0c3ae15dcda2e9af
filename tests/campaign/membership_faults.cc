// The methods of FaultInjector that change the membership.

#include <algorithm>

#include "campaign/fault_injector.h"
#include "cli/cluster/cluster_files.h"
#include "cluster/support/take_value.h"

namespace fieldlock::campaign {
namespace {

constexpr std::size_t min_member_count = 3;
/// The member count stays this close to the initial server count.
constexpr std::size_t max_member_count_difference = 2;

}  // namespace

FaultInjector::Hosts FaultInjector::add_server() {
  const auto server = static_cast<std::uint32_t>(membership_.servers.size());
  return submit_change({.added_servers = {make_server_record()}}) ? Hosts{server} : Hosts{};
}

FaultInjector::Hosts FaultInjector::drain_server() {
  const Hosts servers = draw_subset(list_servers_except({}), 1);
  const auto server = static_cast<ServerId>(servers.front());
  return membership_.is_member(server) && submit_change({.drained_servers = {server}}) ? servers : Hosts{};
}

FaultInjector::Hosts FaultInjector::resume_drained_server() {
  Hosts servers = list_servers_except({});
  std::erase_if(servers,
                [&](std::uint32_t server) { return membership_.is_member(static_cast<ServerId>(server)); });
  servers = draw_subset(std::move(servers), 1);
  if (servers.empty()) return {};
  return submit_change({.resumed_servers = {static_cast<ServerId>(servers.front())}}) ? servers : Hosts{};
}

FaultInjector::Hosts FaultInjector::remove_server() {
  const std::uint32_t server = draw_removable_server();
  return submit_change({.removed_servers = {static_cast<ServerId>(server)}}) ? Hosts{server} : Hosts{};
}

FaultInjector::Hosts FaultInjector::replace_dead_server() {
  const std::uint32_t server = draw_removable_server();
  const auto id = static_cast<ServerId>(server);
  if (pending_change_ || !membership_.is_member(id) || killed_servers_.contains(server)) return {};
  update_recovered_servers();
  if (unconfirmed_servers_.size() >= failure_tolerance_) return {};
  if (!submit_change({.added_servers = {make_server_record()}, .removed_servers = {id}})) return {};
  stop_server_permanently(server);
  unconfirmed_servers_.insert(server);
  servers_with_bad_disk_.insert(server);
  has_dead_member_ = true;
  return {server};
}

std::map<std::uint32_t, ServerState> FaultInjector::get_non_member_states() const {
  std::map<std::uint32_t, ServerState> states;
  for (std::uint32_t server = 0; server < membership_.servers.size(); ++server) {
    if (!membership_.is_member(static_cast<ServerId>(server)))
      states[server] = removed_servers_.contains(server) ? ServerState::removed : ServerState::drained;
  }
  return states;
}

std::uint32_t FaultInjector::draw_removable_server() {
  // The client.toml of the load needs one initial server that still runs.
  return draw_subset(list_servers_except({0}), 1).front();
}

ServerRecord FaultInjector::make_server_record() const {
  const Address address =
      take_value(assign_client_addresses({"127.0.0.1"},
                                         cluster_.get_start_options().settings.base_port.value(),
                                         membership_.servers.size()))
          .front();
  return {.client_address = format_address(address),
          .peer_address = format_address(get_peer_address(address))};
}

bool FaultInjector::submit_change(MembershipChange change) {
  if (pending_change_) return false;
  change.base_version = membership_.version;
  const Membership next = take_value(begin_change(membership_, change));
  const std::size_t initial_count = cluster_.get_server_count();
  const std::size_t member_count = next.target.servers.size();
  if (member_count < min_member_count || member_count + max_member_count_difference < initial_count ||
      member_count > initial_count + max_member_count_difference ||
      next.servers.size() > initial_count + max_added_server_count) {
    return false;
  }
  update_recovered_servers();
  if (servers_with_bad_disk_.size() > next.target.failure_tolerance) return false;
  failure_tolerance_ = std::min(failure_tolerance_, next.target.failure_tolerance);
  expected_target_ = next.target;
  pending_change_.emplace(cluster_.get_start_options().directory, membership_, std::move(change));
  return true;
}

void FaultInjector::advance_change() {
  if (!pending_change_) return;
  Membership newest = pending_change_->get_membership();
  if (newest.version == membership_.version) return;
  log_event("membership " + pending_change_->format_progress());
  if (newest.target != expected_target_)
    throw std::runtime_error(fmt::format("membership version {} has an unexpected target", newest.version));
  for (auto server = static_cast<std::uint32_t>(membership_.servers.size()); server < newest.servers.size();
       ++server) {
    cluster_.start_relayed_server(server);
  }
  membership_ = std::move(newest);
  if (membership_.phase != MembershipPhase::stable) return;
  pending_change_.reset();
  for (const std::uint32_t server : list_servers_except({})) {
    if (membership_.has_left(static_cast<ServerId>(server))) stop_server_permanently(server);
  }
  has_dead_member_ = false;
  failure_tolerance_ = membership_.placement.failure_tolerance;
}

void FaultInjector::stop_server_permanently(std::uint32_t server) {
  if (killed_servers_.insert(server).second) cluster_.kill_server(server);
  removed_servers_.insert(server);
  servers_with_data_copy_.erase(server);
}

}  // namespace fieldlock::campaign
