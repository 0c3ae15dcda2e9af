#include "server/maintenance/shard_loader.h"

#include <fmt/format.h>

#include "server/storage/change_batch.h"

namespace fieldlock {
namespace {

MaintenanceResult make_retry(ShardId shard, std::string_view reason) {
  return {Status::retry, fmt::format("shard {} {}", std::to_underlying(shard), reason)};
}

SharedBytes make_marker_batch(ChangeKind kind, std::string_view value) {
  ChangeBatchBuilder builder;
  builder.add({kind, make_key(RowKind::restore), value});
  return builder.finish();
}

/// Followers store a batch unchecked.
bool is_batch_of_puts(std::string_view batch) {
  bool is_valid = true;
  std::string previous_key;
  const bool is_well_formed = for_each_change(batch, [&](const Change& change) {
    is_valid = is_valid && change.kind == ChangeKind::put && change.key > previous_key;
    previous_key.assign(change.key);
  });
  return is_well_formed && is_valid;
}

}  // namespace

ShardLoader::Load& ShardLoader::start_load(const ShardReplica& replica) {
  environment_.authorities.stop_authority(replica.get_shard());
  environment_.context.counters.record("maintenance.load_started");
  return loads_[replica.get_shard()] = {replica.get_term(), environment_.context.scheduler.get_time()};
}

ShardLoader::Load* ShardLoader::find_load(ShardId shard) {
  const ShardReplica* replica = environment_.find_led_replica(shard);
  if (replica == nullptr) return nullptr;
  if (environment_.authorities.get_authority_state(shard) == AuthorityState::restoring)
    return &start_load(*replica);
  const auto load = loads_.find(shard);
  return load != loads_.end() && load->second.term == replica->get_term() ? &load->second : nullptr;
}

ShardReplica* ShardLoader::find_leader(ShardId shard, Term term) const {
  ShardReplica* replica = environment_.find_led_replica(shard);
  return replica != nullptr && replica->get_term() == term ? replica : nullptr;
}

Task<bool> ShardLoader::commit_batch(ShardId shard, Term term, SharedBytes batch, bool is_final) {
  std::optional<LogIndex> index;
  while (ShardReplica* replica = find_leader(shard, term)) {
    if (!index && loads_.at(shard).is_finishing && !is_final) break;
    if (!index && replica->is_ready_for_proposal()) {
      replica->propose(batch);
      index = replica->get_last_index();
    }
    if (index && replica->get_commit_index() >= *index) co_return true;
    co_await sleep_for(environment_.context.scheduler, MaintenanceEnvironment::poll_interval);
  }
  co_return false;
}

Task<MaintenanceResult> ShardLoader::handle(BeginRestoreRequest request) {
  const auto [shard, term, index] = request.position;
  const ShardReplica* replica = find_leader(shard, term);
  if (replica == nullptr || replica->get_last_index() != index ||
      environment_.authorities.get_authority_state(shard) != AuthorityState::serving) {
    co_return make_retry(shard, "has changed since it was found empty");
  }
  // The authority's unproposed changes end with it, and were never acknowledged.
  start_load(*replica);
  const bool is_committed =
      co_await commit_batch(shard, term, make_marker_batch(ChangeKind::put, encode(request.marker)));
  co_return is_committed ? make_reply() : make_retry(shard, "has changed its leader");
}

Task<MaintenanceResult> ShardLoader::handle(LoadRowsRequest request) {
  const Load* load = find_load(request.shard);
  if (load == nullptr) co_return make_retry(request.shard, "is not being restored on this server");
  if (!request.change_batch || !is_batch_of_puts(*request.change_batch))
    co_return MaintenanceResult{Status::invalid_argument, "change_batch must hold puts in key order"};
  if (environment_.find_led_replica(request.shard)->is_out_of_space())
    co_return MaintenanceResult{Status::no_space, "too few servers have disk space for the restore"};
  const bool is_committed = co_await commit_batch(request.shard, load->term, request.change_batch);
  co_return is_committed ? make_reply() : make_retry(request.shard, "has changed its leader");
}

Task<MaintenanceResult> ShardLoader::handle(FinishRestoreRequest request) {
  const ShardId shard = request.shard;
  if (Load* load = find_load(shard); load != nullptr && !std::exchange(load->is_finishing, true))
    tasks_.spawn(finish_load(shard, *load));
  const ShardReplica* replica = environment_.find_led_replica(shard);
  const bool is_serving = replica != nullptr && replica->has_read_lease() &&
                          environment_.authorities.get_authority_state(shard) == AuthorityState::serving;
  co_return is_serving ? make_reply() : make_retry(shard, "is not served by this server");
}

Task<> ShardLoader::finish_load(ShardId shard, Load load) {
  const ServerContext& context = environment_.context;
  // Grants on the empty tree were never recalled, so their leases must lapse.
  co_await sleep_until(context.scheduler, load.start_time + add_drift(context.cluster_map.lease_duration));
  if (!co_await commit_batch(shard, load.term, make_marker_batch(ChangeKind::erase, {}), true)) co_return;
  context.counters.record("maintenance.load_finished");
  // A term has one authority, so the loaded rows need a new term.
  if (ShardReplica* replica = find_leader(shard, load.term)) replica->get_group().step_down();
}

}  // namespace fieldlock
