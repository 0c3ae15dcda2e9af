#include "server/locking/issuer/holder_registry.h"

#include "server/namespace/rows.h"

namespace fieldlock {
namespace {

/// A server without a lease or a read for this many lease durations loses its row.
constexpr int max_unused_lease_count = 2;

}  // namespace

HolderRegistry::Registration& HolderRegistry::get_registration(ServerId server) {
  const std::size_t index = std::to_underlying(server);
  if (index >= registrations_.size()) registrations_.resize(index + 1);
  return registrations_[index];
}

void HolderRegistry::restore(std::string_view key) {
  get_registration(parse_holder_key(key)) = {true, 0, context_.scheduler.get_time()};
  schedule_check();
}

std::vector<ServerId> HolderRegistry::get_servers() const {
  std::vector<ServerId> servers;
  for (std::size_t index = 0; index < registrations_.size(); ++index) {
    if (registrations_[index].is_present) servers.push_back(static_cast<ServerId>(index));
  }
  return servers;
}

LogIndex HolderRegistry::register_server(ServerId server) {
  Registration& registration = get_registration(server);
  registration.last_use_time = context_.scheduler.get_time();
  if (registration.is_present || !context_.cluster_map.may_renew_server_lease(server))
    return registration.index;
  context_.counters.record("recall.holder_registered");
  state_.write(make_holder_key(server), std::string{});
  registration.is_present = true;
  registration.index = state_.get_latest_index();
  schedule_check();
  return registration.index;
}

bool HolderRegistry::may_grant_to(ServerId server) const {
  const std::size_t index = std::to_underlying(server);
  return index < registrations_.size() && registrations_[index].is_present &&
         state_.is_committed(registrations_[index].index);
}

void HolderRegistry::erase_unused_rows() {
  const TimePoint time = context_.scheduler.get_time();
  for (const ServerId server : get_servers()) {
    Registration& registration = get_registration(server);
    if (leases_.may_have_lease(server)) registration.last_use_time = time;
    if (time < registration.last_use_time + max_unused_lease_count * context_.cluster_map.lease_duration) {
      schedule_check();
      continue;
    }
    context_.counters.record("recall.holder_unregistered");
    state_.write(make_holder_key(server), std::nullopt);
    registration = {};
  }
}

void HolderRegistry::schedule_check() {
  if (check_timer_.is_pending()) return;
  check_timer_ = {context_.scheduler, context_.cluster_map.lease_duration, [this] { erase_unused_rows(); }};
}

}  // namespace fieldlock
