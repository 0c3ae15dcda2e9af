#include "simulation/configuration.h"

namespace fieldlock::simulation {
namespace {

ClusterMap draw_cluster_map(Random& random) {
  constexpr std::array<std::uint32_t, 8> server_counts{1, 3, 4, 5, 7, 12, 16, 36};
  ClusterMap map;
  map.server_count = server_counts.at(random.pick_weighted({10, 100, 6, 72, 11, 8, 1, 1}));
  // By default a real cluster has at least 4 shards for each server.
  map.shard_count = map.server_count * random.pick({1U, 1U, 2U, 4U});
  if (map.server_count == 1) map.shard_count = 4;
  map.failure_tolerance = (map.server_count - 1) / 2;
  if (map.failure_tolerance > 1 && random.draw_percent(20)) map.failure_tolerance = 1;
  // These sizes have servers that share no group, and 36 is a large cluster.
  if (map.server_count == 12 || map.server_count == 36) map.failure_tolerance = 1;
  map.lease_duration = random.pick<Duration>({map.lease_duration, 600ms});
  map.name_hash_seed = random.draw_seed();
  return map;
}

template <class Value>
void shrink(Random& random, Value& value, std::initializer_list<std::type_identity_t<Value>> small_values) {
  if (random.draw_percent(55)) value = random.pick(small_values);
}

}  // namespace

Configuration draw_configuration(Random& random) {
  Configuration result;
  NodeOptions& node = result.node;
  node.cluster_map = draw_cluster_map(random);
  shrink(random, node.replication.checkpoint_bytes, {512, 4096, 16'384});
  shrink(random, node.replication.retained_log_bytes, {0, 2048});
  shrink(random, node.replication.snapshot_chunk_bytes, {128, 1024});
  shrink(random, node.session.holder.max_cached_value_count, {8, 32});
  shrink(random, node.authority.max_granted_key_count, {4, 16});
  shrink(random, node.authority.max_cached_bytes, {128, 1024, 16384});
  shrink(random, node.authority.max_absent_grant_changes_per_second, {0, 2});
  shrink(random, node.authority.split_entry_count, {3, 6});
  shrink(random, node.authority.split_changes_per_second, {8, 30});
  shrink(random, node.authority.merge_delay, {100ms, 600ms});
  node.authority.merge_entry_count =
      std::min(node.authority.merge_entry_count, node.authority.split_entry_count - 1);
  shrink(random, node.authority.slice_row_count, {1, 3});
  if (random.draw_percent(10)) node.authority.max_mutation_count = 3;
  if (random.draw_percent(40)) node.session.balancer = {.min_delay = 1us, .min_session_age = 1ms};
  shrink(random, node.session.holder.max_immediate_holder_count, {0});
  if (random.draw_percent(10)) node.session.max_calls_per_session = 64;
  if (random.draw_percent(70)) {
    node.session.admission = {.max_window = random.pick({1U, 2U}),
                              .max_unpaced_call_count = random.pick({0U, 16U}),
                              .max_queue_duration = random.pick<Duration>({5ms, 30ms, 1s})};
  }
  shrink(random, node.authority.max_small_xattr_bytes, {0, 64});
  shrink(random, node.authority.max_read_bytes, {1});
  shrink(random, node.authority.name_reservation_duration, {1ms, 20ms});
  if (random.draw_percent(20)) node.authority.requester_silence_timeout = 300ms;
  if (random.draw_percent(30)) {
    node.session.replies = {.max_reserved_bytes = random.pick<std::size_t>({1, 1U << 20U}),
                            .max_unread_bytes = random.pick<std::size_t>({1, 1U << 20U}),
                            .max_session_bytes = random.pick<std::size_t>({1, 1U << 20U}),
                            .receipt_interval_bytes = 1,
                            .max_uncounted_bytes = 0,
                            .short_listing_entry_count = 2,
                            .max_queue_duration = random.pick<Duration>({5ms, 1s}),
                            .receipt_timeout = 200ms};
  }
  result.disk.max_latency = random.pick<Duration>({400us, 1500us, 8ms});
  result.max_network_latency = random.pick<Duration>({100us, 500us, 4ms});
  result.client_count = random.draw_between(2, 5);
  result.max_cached_grant_count = random.pick({8U, 65'536U, 65'536U});
  result.fault_duration = random.draw_duration(3s, 10s);
  result.has_startup_faults = random.draw_percent(5);
  if ((node.cluster_map.server_count <= 5 && random.draw_percent(20)) ||
      (node.cluster_map.server_count == 12 && random.draw_percent(50))) {
    result.spare_server_count = random.draw_between(1, 4);
    result.fault_duration *= 2;
  }
  // The simulated round trips and loads alone would seldom delay a frame.
  if (random.draw_percent(25)) node.rounds.min_interval = 3ms;
  node.replication.pipeline.are_all_followers_eager = random.draw_percent(40);
  // A rate near that of the workload makes servers switch between direct and relayed frames.
  if (node.cluster_map.is_large() || random.draw_percent(25)) {
    node.relay = {.min_server_count = 3,
                  .min_messages_per_second = random.pick({0U, 0U, 1000U, 3000U}),
                  .exempts_neighbors = node.cluster_map.server_count >= 12};
  }
  TotalsOptions& totals = node.authority.totals;
  shrink(random, totals.max_hop_count, {1, 1, 2});
  shrink(random, totals.max_rollup_directory_count, {2, 4});
  shrink(random, totals.max_batch_directory_count, {1});
  shrink(random, totals.max_cached_parent_count, {3});
  totals.max_excess_parent_count = 0;
  shrink(random, totals.suspension_timeout, {5ms, 200ms});
  shrink(random, totals.sample_interval, {1});
  shrink(random, totals.max_serial_read_count, {1});
  shrink(random, totals.scan_page_row_count, {2});
  shrink(random, totals.max_segment_search_count, {1});
  shrink(random, totals.max_coalescing_delay, {0ms, 40ms});
  shrink(random, node.authority.placement.max_level_count, {1});
  if (random.draw_percent(25)) node.authority.name_hash_version = NameHashVersion::whole_name;
  shrink(random, node.authority.stem_split_name_count, {2, 4});
  if (random.draw_percent(15)) node.authority.max_moved_fragment_entry_count = 6;
  if (random.draw_percent(25)) node.authority.max_move_slice_entry_count = random.pick({2U, 4U});
  shrink(random, node.authority.parallel_changes_per_second, {2, 8});
  TransactionOptions& transactions = node.authority.transactions;
  if (random.draw_percent(15)) transactions.max_staged_participant_count = random.pick({0U, 1U});
  shrink(random, transactions.ownership_fetch_timeout, {1us, 2ms});
  shrink(random, transactions.min_batched_transaction_count, {1, 2});
  shrink(random, transactions.max_delivery_delay, {1ms, 30ms, 300ms});
  shrink(random, transactions.max_erasure_delay, {1ms});
  shrink(random, transactions.gather_inquiry_delay, {0ms, 1ms});
  if (random.draw_percent(25)) transactions.max_batch_rename_count = random.pick({0U, 2U});
  shrink(random, transactions.batch_recall_timeout, {1ms, 20ms});
  transactions.source_recall_timeout =
      std::min(transactions.source_recall_timeout, transactions.batch_recall_timeout);
  shrink(random, transactions.contention_duration, {5ms, 10s});
  if (random.draw_percent(60))
    node.replication.health = {
        .slow_round_trip = 10ms, .period = 200ms, .min_probation = 500ms, .max_probation = 4s};
  if (random.draw_percent(70)) {
    transactions.min_last_agent_transaction_count = random.pick({0U, 0U, 0U, 1U});
    transactions.min_last_agent_loop_delay = 0us;
  }
  return result;
}

std::string describe_configuration(const Configuration& configuration) {
  const NodeOptions& node = configuration.node;
  return fmt::format(
      "servers={} spare_servers={} shards={} failure_tolerance={} lease_ms={} clients={} checkpoint_bytes={} "
      "retained_log_bytes={} "
      "replicas={} granted_keys={} cached_bytes={} mutations={} split_entries={} split_rate={} "
      "merge_delay_ms={} relay_servers={} relay_rate={}",
      node.cluster_map.server_count, configuration.spare_server_count, node.cluster_map.shard_count,
      node.cluster_map.failure_tolerance, node.cluster_map.lease_duration / 1ms, configuration.client_count,
      node.replication.checkpoint_bytes, node.replication.retained_log_bytes,
      node.session.holder.max_cached_value_count, node.authority.max_granted_key_count,
      node.authority.max_cached_bytes, node.authority.max_mutation_count, node.authority.split_entry_count,
      node.authority.split_changes_per_second, node.authority.merge_delay / 1ms, node.relay.min_server_count,
      node.relay.min_messages_per_second);
}

}  // namespace fieldlock::simulation
