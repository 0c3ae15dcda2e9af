#include <gtest/gtest.h>

#include <thread>

#include "simulation/campaign.h"
#include "simulation/result_limits.h"
#include "simulation/wait_bounds.h"

namespace fieldlock::simulation {
namespace {

CampaignResult run_seeds(std::uint64_t first_seed, std::uint64_t last_seed,
                         const SimulationOptions& options = {}) {
  return run_campaign({first_seed, last_seed, std::max(1U, std::thread::hardware_concurrency()), options});
}

void expect_no_failure(const CampaignResult& result) {
  for (const auto& [seed, failure] : result.failures) ADD_FAILURE() << "seed " << seed << ": " << failure;
  // The checker counts steps, so its verdict does not depend on the host.
  for (const std::uint64_t seed : result.undecided_seeds) ADD_FAILURE() << "seed " << seed << " is undecided";
}

void expect_counters(const CampaignResult& result, std::initializer_list<std::string_view> prefixes) {
  for (const std::string_view prefix : prefixes) {
    const auto position = result.counters.lower_bound(prefix);
    EXPECT_TRUE(position != result.counters.end() && position->first.starts_with(prefix))
        << prefix << " never ran";
  }
}

TEST(Simulation, SeedReplaysItsRun) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    // Both runs share a process, so that their addresses and hash salts differ.
    const SimulationResult first = run_simulation({seed});
    const SimulationResult second = run_simulation({seed});
    EXPECT_EQ(first.digest, second.digest) << "seed " << seed;
    EXPECT_EQ(first.counters, second.counters) << "seed " << seed;
  }
  EXPECT_NE(run_simulation({1}).digest, run_simulation({2}).digest);
}

TEST(Simulation, PromisesHoldWithoutFaults) {
  expect_no_failure(run_seeds(1001, 1050, {.has_faults = false}));
}

TEST(Simulation, PromisesHoldUnderFaults) {
  const CampaignResult result = run_seeds(1, 400);
  expect_no_failure(result);
  for (std::size_t index = 0; index < history::check_count; ++index) {
    // Only Variant::quotas has quotas.
    if (index == std::to_underlying(history::Check::quota)) continue;
    EXPECT_GT(result.report.checks.at(index).case_count, 0)
        << get_check_name(static_cast<history::Check>(index));
  }
  expect_counters(
      result, {"fault.asymmetric_block", "fault.client_crash", "fault.client_cut_off", "fault.client_pause",
               "fault.disk_rolled_back", "fault.disk_wiped", "fault.frame_delayed", "fault.frame_duplicated",
               "fault.frame_lost", "fault.holder_isolation", "fault.stalled_power_loss", "fault.partition",
               "fault.loop_count_change", "fault.loop_pause", "server.loop_stalled", "fault.power_loss",
               "fault.server_pause"});
  expect_counters(result, {"crash_at.gather.", "crash_at.merge.", "crash_at.recall.", "crash_at.report.",
                           "crash_at.split.", "crash_at.txn."});
  expect_counters(result,
                  {"raft.recovery_election_won", "replication.checkpoint_finished", "replication.snapshot",
                   "merge.committed", "split.committed", "txn.ordered", "txn.prepared_aborted"});
  expect_counters(result, {"file_lock.queued", "file_lock.result.lock_lost", "client.file_lock_undone"});
  expect_counters(result, {"split.local", "split.within_stem", "split.slice_proposed"});
  expect_counters(
      result, {"txn.committed_in_one_round", "txn.unstaged", "txn.ownership_unverified",
               "txn.resolved_as_committed", "txn.resolved_as_aborted", "gather.pending_transaction_skipped",
               "rename.batch_committed", "rename.batch_timed_out", "rename.declined"});
  // Few seeds reach txn.last_agent_repeated, so LastAgentTest causes it directly.
  expect_counters(result, {"txn.committed_by_last_agent", "txn.last_agent_refused"});
  expect_counters(result, {"session.redirected", "client.moved", "session.recalls_deferred"});
  expect_counters(result, {"rollup.predicted", "rollup.suspension_expired", "crash_at.rollup."});
  expect_counters(result, {"mesh.relaying_started", "mesh.relaying_stopped", "mesh.silent_link"});
  expect_counters(
      result, {"fault.permanent_link_cut", "mesh.link_failed", "mesh.detour_lost", "mesh.link_recovered"});
  expect_counters(
      result, {"results.released", "results.remote_lookup", "results.found_remotely", "membership.verified"});
  expect_counters(result, {"session.replica_narrowed", "txn.denied_by_lower_bound"});
  expect_counters(result, {"shard.read_dropped"});
  expect_counters(result, {"client.mutation_grants", "client.grant_return", "recall.grant_return"});
  expect_counters(result, {"session.overloaded_server", "session.queued_calls", "session.refused_calls"});
}

TEST(Simulation, PromisesHoldWithSmallResultLimits) {
  const CampaignResult result = run_seeds(2001, 2120, {.has_small_result_limits = true});
  expect_no_failure(result);
  expect_counters(result, {"results.released", "results.expired", "results.evicted", "results.table_full",
                           "results.remote_lookup", "results.sources_expired", "client.expired_result"});
}

TEST(Simulation, PromisesHoldWithMixedImages) {
  const CampaignResult result = run_seeds(3001, 3150, {.has_mixed_images = true});
  expect_no_failure(result);
  expect_counters(result, {"fault.disk_images_mixed", "fault.stale_journal_entries"});
}

TEST(Simulation, PromisesHoldUnderGrayFailures) {
  const CampaignResult result = run_seeds(5001, 5080, {.variant = Variant::gray_failures});
  expect_no_failure(result);
  expect_counters(result, {"fault.pause_cycle", "fault.slow_reads", "fault.slow_links", "health.degraded",
                           "health.recovered", "recall.lease_released", "raft.retained_entries_sent",
                           "mesh.slow_link_avoided", "raft.confirmation_resumed"});
}

TEST(Simulation, PromisesHoldInEachVariant) {
  const auto expect_success = [](Variant variant, std::uint64_t seed_count,
                                 std::initializer_list<std::string_view> counters) {
    SCOPED_TRACE(*counters.begin());
    const CampaignResult result = run_seeds(4001, 4000 + seed_count, {.variant = variant});
    expect_no_failure(result);
    expect_counters(result, counters);
  };
  expect_success(Variant::second_process, 30, {"server.superseded", "fault.partition_between_processes"});
  expect_success(Variant::stopped_servers, 10, {"fault.server_stopped"});
  expect_success(Variant::single_user, 20, {"client.single_user_call"});
  expect_success(Variant::altered_calls, 20, {"fault.call_altered"});
}

TEST(Simulation, AWaitBeyondTheLeasesOfItsPredecessorsIsReported) {
  const auto make_record = [](AnyRequest request, Duration duration) {
    return HistoryRecord{.request = std::move(request), .result = EmptyReply{}, .end_ns = duration.count()};
  };
  std::vector records{make_record(Chmod{"/f"}, 10s), make_record(Chmod{"/f"}, 12s)};
  EXPECT_EQ(list_long_waits(records, 10s).size(), 1);
  records.push_back(make_record(Lock{"/f"}, 1ms));
  EXPECT_EQ(list_long_waits(records, 10s).size(), 0);
}

TEST(Simulation, OnlyAnExceededLimitExplainsAnExpiredResult) {
  const Mutation mutation{.sequence = 10, .epoch = 20};
  EXPECT_FALSE(can_result_expire({}, mutation, 200, 1000, 20));
  EXPECT_FALSE(can_result_expire({.retention_epoch_count = 4}, mutation, 24, 1000, 20));
  EXPECT_TRUE(can_result_expire({.retention_epoch_count = 4}, mutation, 25, 10, 20));
  EXPECT_FALSE(can_result_expire({.max_row_count = 6, .min_idle_epoch_count = 1}, mutation, 20, 1000, 20));
  EXPECT_TRUE(can_result_expire({.max_row_count = 6, .min_idle_epoch_count = 1}, mutation, 21, 10, 20));
  EXPECT_TRUE(can_result_expire({.max_row_count = 6, .min_idle_epoch_count = 1}, mutation, 20, 10, 19));
  EXPECT_FALSE(can_result_expire({.retention_epoch_count = 4}, mutation, 24, 1000, 1));
  EXPECT_FALSE(can_result_expire({.max_client_row_count = 3}, mutation, 200, 11, 20));
  EXPECT_TRUE(can_result_expire({.max_client_row_count = 3}, mutation, 20, 12, 20));
}

}  // namespace
}  // namespace fieldlock::simulation
