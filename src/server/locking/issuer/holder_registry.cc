#include "server/locking/issuer/holder_registry.h"

#include "common/base/codec.h"
#include "server/namespace/rows.h"

namespace fieldlock {
namespace {

/// A server without a lease or a read for this many lease durations loses its row.
constexpr int max_unused_lease_count = 2;
constexpr int checks_per_lease = 8;

}  // namespace

HolderRegistry::Registration& HolderRegistry::get_registration(ServerId server) {
  const std::size_t index = std::to_underlying(server);
  if (index >= registrations_.size()) registrations_.resize(index + 1);
  return registrations_[index];
}

void HolderRegistry::restore(const KeyValue& row) {
  get_registration(parse_holder_key(row.key)) = {true, decode<Incarnation>(row.value).value_or(Incarnation{}),
                                                 0, context_.scheduler.get_time()};
  schedule_check();
}

std::vector<Peer> HolderRegistry::list_processes() const {
  std::vector<Peer> processes;
  for (std::size_t index = 0; index < registrations_.size(); ++index) {
    if (registrations_[index].is_present)
      processes.push_back({static_cast<ServerId>(index), registrations_[index].incarnation});
  }
  return processes;
}

LogIndex HolderRegistry::register_process(Peer peer) {
  Registration& registration = get_registration(peer.server);
  registration.last_use_time = context_.scheduler.get_time();
  if (registration.covers_process(peer) || !context_.cluster_map.may_renew_server_lease(peer.server))
    return registration.index;
  context_.counters.record("recall.holder_registered");
  write_row(peer.server, registration.is_present ? Incarnation{} : peer.incarnation);
  registration.is_present = true;
  registration.index = state_.get_latest_index();
  schedule_check();
  return registration.index;
}

void HolderRegistry::write_row(ServerId server, Incarnation incarnation) {
  get_registration(server).incarnation = incarnation;
  state_.write(make_holder_key(server), incarnation == Incarnation{} ? std::string{} : encode(incarnation));
}

bool HolderRegistry::may_grant_to(Peer peer) const {
  const std::size_t index = std::to_underlying(peer.server);
  return index < registrations_.size() && registrations_[index].covers_process(peer) &&
         state_.is_committed(registrations_[index].index);
}

bool HolderRegistry::is_outdated(Peer process) const {
  const Peer self = context_.mesh.get_self();
  if (process.server == self.server) return process.incarnation != self.incarnation;
  return process.incarnation == Incarnation{} || context_.mesh.is_superseded(process);
}

void HolderRegistry::update_rows() {
  const TimePoint time = context_.scheduler.get_time();
  for (const Peer process : list_processes()) {
    schedule_check();
    Registration& registration = get_registration(process.server);
    const std::set<Incarnation> leased = leases_.list_leased_incarnations(process.server);
    if (leases_.is_recovering() || !leased.empty()) registration.last_use_time = time;
    if (leases_.is_recovering() || !state_.is_committed(registration.index)) continue;
    if (process.incarnation == Incarnation{} && leased.size() == 1) {
      // The committed row covers this process too, so its grants need not wait.
      write_row(process.server, *leased.begin());
      continue;
    }
    const bool is_used =
        process.incarnation == Incarnation{} ? !leased.empty() : leased.contains(process.incarnation);
    const TimePoint unused_end =
        registration.last_use_time + (max_unused_lease_count * context_.cluster_map.lease_duration);
    if (is_used || (time < unused_end && !is_outdated(process))) continue;
    context_.counters.record("recall.holder_unregistered");
    state_.write(make_holder_key(process.server), std::nullopt);
    registration = {};
  }
}

void HolderRegistry::schedule_check() {
  if (check_timer_.is_pending()) return;
  check_timer_ = {context_.scheduler, context_.cluster_map.lease_duration / checks_per_lease,
                  [this] { update_rows(); }};
}

}  // namespace fieldlock
