#include "server/replication/membership_coordinator.h"

#include "common/base/check.h"
#include "server/storage/change_batch.h"

namespace fieldlock {
namespace {

constexpr std::string_view membership_key = "membership";

}  // namespace

void MembershipCoordinator::tick(ShardReplica& replica) {
  if (!replica.is_authority()) return;
  if (leadership_.term != replica.get_term()) load_membership(replica);
  if (!leadership_.latest || replica.get_commit_index() < leadership_.latest_index) return;
  learner_.learn_membership(*leadership_.latest);
  if (leadership_.latest->phase == MembershipPhase::stable || !can_propose(replica) || !are_groups_settled_())
    return;
  // Safety needs this wait only while retiring. In the joint phase it lets the leadership transfers finish.
  const TimePoint now = context_.scheduler.get_time();
  leadership_.settled_time = leadership_.settled_time.value_or(now);
  if (leadership_.latest->phase == MembershipPhase::learning ||
      now > *leadership_.settled_time + add_drift(context_.cluster_map.lease_duration))
    propose_membership(replica, advance_phase(*leadership_.latest));
}

void MembershipCoordinator::request_change(ShardReplica& replica, const MembershipChange& change) {
  if (!can_propose(replica)) return;
  auto membership = begin_change(context_.cluster_map.get_membership(), change);
  if (!membership) return;
  const std::optional<TimePoint> settled_time = leadership_.settled_time;
  propose_membership(replica, std::move(*membership));
  // The wait of the current phase continues.
  if (change.keeps_servers()) leadership_.settled_time = settled_time;
}

void MembershipCoordinator::load_membership(const ShardReplica& replica) {
  leadership_ = {.term = replica.get_term()};
  std::optional<std::string> value;
  for (const SharedBytes& payload : replica.get_payloads_after_checkpoint()) {
    check(for_each_change(*payload, [&](const Change& change) { value = change.value; }),
          "an entry of the membership group is well-formed");
  }
  if (value) return finish_loading(value);
  store_.get(replica.get_shard(), {std::string{membership_key}},
             [this, term = leadership_.term](const std::vector<std::optional<std::string>>& values) {
               if (leadership_.term == term) finish_loading(values.front());
             });
}

// The log is behind this server's membership only if declaring servers lost has dropped committed entries.
void MembershipCoordinator::finish_loading(const std::optional<std::string>& value) {
  std::optional<Membership> stored;
  for (const std::uint32_t version : stored_membership_versions) {
    if (value && !stored) stored = decode<Membership>(*value, version);
  }
  check(!value || (stored && stored->is_valid()), "the stored membership is valid");
  const ClusterMap& cluster_map = context_.cluster_map;
  leadership_.latest =
      stored && stored->version > cluster_map.membership.version ? *stored : cluster_map.get_membership();
}

bool MembershipCoordinator::can_propose(const ShardReplica& replica) const {
  return replica.is_authority() && leadership_.term == replica.get_term() && leadership_.latest &&
         leadership_.latest->version == context_.cluster_map.membership.version &&
         replica.is_ready_for_proposal();
}

void MembershipCoordinator::propose_membership(ShardReplica& replica, Membership membership) {
  context_.counters.record("membership.proposed");
  const std::string value = encode(membership, stored_membership_versions.front());
  ChangeBatchBuilder builder;
  builder.add({ChangeKind::put, membership_key, value});
  replica.propose(builder.finish());
  leadership_ = {leadership_.term, std::move(membership), replica.get_last_index()};
}

}  // namespace fieldlock
