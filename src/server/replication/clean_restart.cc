#include "server/replication/clean_restart.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/codec.h"

namespace fieldlock {

ShardReplica* CleanRestart::find_replica(ShardId shard) const {
  const auto replica = std::ranges::find(replicas_, shard, &ShardReplica::get_shard);
  return replica == replicas_.end() ? nullptr : replica->get();
}

void CleanRestart::load_record(std::string_view bytes) {
  record_ = decode<StopRecord>(bytes);
  if (!record_) return;
  // The record, the journal and the store may be from different times. Equal last positions imply equal logs.
  std::erase_if(record_->groups, [&](const StoppedGroup& group) {
    const ShardReplica* replica = find_replica(group.shard);
    if (replica == nullptr) return true;
    const RaftState& state = replica->get_state();
    return state.is_rebuilding || state.term != group.term || state.voted_for != group.voted_for ||
           state.log.get_last_position() != group.last_position ||
           state.configuration.version != record_->membership_version;
  });
}

void CleanRestart::tick() {
  if (environment_.degradation == Degradation::stopping) {
    for (const ServerId server : list_awaited_witnesses()) environment_.send(server, StopNotice{});
  }
  if (!record_) return;
  const auto can_resume = [&](const StoppedGroup& group) {
    return find_replica(group.shard)->get_group().can_resume_confirmation();
  };
  if (std::ranges::none_of(record_->groups, can_resume)) return record_.reset();
  for (const auto& [witness, token] : record_->tokens) {
    if (!granting_witnesses_.contains(witness)) environment_.send(witness, TokenClaim{token});
  }
}

std::vector<ServerId> CleanRestart::list_awaited_witnesses() const {
  std::vector<ServerId> servers = status_peers_.get_servers();
  std::erase_if(servers, [&](ServerId server) {
    return received_tokens_.contains(server) || !peers_.is_connected(server) ||
           environment_.context.mesh.get_degradation(server) == Degradation::stopping;
  });
  return servers;
}

void CleanRestart::handle_message(Peer sender, const StopNotice& /*notice*/) {
  if (environment_.degradation == Degradation::stopping) return;
  WitnessedStop& stop = witnessed_stops_[sender.server];
  // A delayed notice gets a new token, so it cannot restore one that a process has used.
  if (stop.incarnation != sender.incarnation) stop = {sender.incarnation, environment_.context.random()};
  environment_.send(sender.server, StopReceipt{sender.incarnation, stop.token});
}

void CleanRestart::handle_message(Peer sender, const StopReceipt& receipt) {
  if (receipt.incarnation == environment_.context.mesh.get_self().incarnation)
    received_tokens_[sender.server] = receipt.token;
}

void CleanRestart::handle_message(Peer sender, const TokenClaim& request) {
  const auto position = witnessed_stops_.find(sender.server);
  if (position == witnessed_stops_.end()) return;
  WitnessedStop& stop = position->second;
  if (stop.token != request.token || stop.successor.value_or(sender.incarnation) != sender.incarnation)
    return;
  stop.successor = sender.incarnation;
  environment_.send(sender.server, TokenGrant{sender.incarnation});
}

void CleanRestart::handle_message(Peer sender, const TokenGrant& grant) {
  if (!record_ || grant.incarnation != environment_.context.mesh.get_self().incarnation) return;
  granting_witnesses_.insert(sender.server);
  if (2 * granting_witnesses_.size() <= record_->tokens.size()) return;
  if (environment_.context.cluster_map.membership.version == record_->membership_version) {
    for (const StoppedGroup& group : record_->groups)
      find_replica(group.shard)->get_group().resume_confirmation(group.stamp, group.known_stamps);
  }
  record_.reset();
}

std::string CleanRestart::make_record() const {
  check(environment_.is_stopped, "a stop record follows the last vote and acknowledgement of its process");
  StopRecord record{environment_.context.cluster_map.membership.version};
  for (const auto& [witness, token] : received_tokens_) record.tokens.push_back({witness, token});
  for (const auto& replica : replicas_) {
    const RaftState& state = replica->get_state();
    if (!state.is_confirmed || replica->get_group().is_installing_snapshot()) continue;
    record.groups.push_back({replica->get_shard(), state.term, state.voted_for, state.log.get_last_position(),
                             state.stamp, state.known_stamps.get_entries()});
  }
  return record.tokens.empty() || record.groups.empty() ? std::string{} : encode(record);
}

}  // namespace fieldlock
