// Scrubs and backups under the simulator's workload and faults. FIELDLOCK_SEED_COUNT selects a longer run.

#include <cstdlib>

#include "simulation/fault_injector.h"
#include "simulation/maintenance/operated_cluster.h"

namespace fieldlock::simulation {
namespace {

struct Coverage {
  std::uint64_t scrub_count = 0;
  std::uint64_t scrub_with_decision_count = 0;
  std::uint64_t restore_count = 0;
  std::uint64_t failed_command_count = 0;
};

class FaultRun {
 public:
  FaultRun(std::uint64_t seed, const Configuration& configuration, bool has_quotas, Coverage& coverage)
      : cluster_(seed, configuration), coverage_(coverage) {
    std::vector<ClientProcess*> clients;
    for (std::uint32_t index = 0; index < configuration.client_count; ++index)
      clients.push_back(&cluster_.add_client());
    std::vector<ServerProcess*> servers;
    for (ServerProcess& server : cluster_.servers) servers.push_back(&server);
    workload_.emplace(cluster_.world, cluster_.random.draw_seed(), clients, servers.size());
    if (has_quotas) workload_->add_quota_requests();
    injector_.emplace(cluster_.world, cluster_.random.draw_seed(),
                      FaultTargets{cluster_.network, *workload_, servers, clients,
                                   configuration.node.cluster_map.failure_tolerance});
  }

  void run_commands() {
    World& world = cluster_.world;
    ASSERT_TRUE(cluster_.execute(Mkdir{"/chain", 0700, 4}));
    workload_->start();
    ASSERT_TRUE(world.run_until([&] { return workload_->is_started(); }, 30s));
    cluster_.clients.front().run_after(0s, [this] { extend_chain(); });
    injector_->start();
    for (const Duration end = world.get_time() + 5s; world.get_time() < end;) {
      world.run_for(cluster_.random.draw_duration(0s, 300ms));
      cluster_.random.draw_percent(80) ? run_scrub() : run_backup();
    }
  }

 private:
  /// Creates /chain/0, /chain/1 and so on, on several shards, each after the previous one is acknowledged.
  void extend_chain() {
    ClientProcess& client = cluster_.clients.front();
    client.execute(Create{fmt::format("/chain/{}", chain_length_)}, {}, [&](const HistoryRecord& record) {
      if (record.result || record.result.error().status == Status::exists) ++chain_length_;
      client.run_after(10ms, [this] { extend_chain(); });
    });
  }

  void run_scrub() {
    const OrError<ScrubReport> report = cluster_.run_scrub();
    ++(report ? coverage_.scrub_count : coverage_.failed_command_count);
    if (!report) return;
    coverage_.scrub_with_decision_count += report->decided_transaction_count > 0 ? 1 : 0;
    for (const ScrubProblem& problem : report->problems)
      ADD_FAILURE() << problem.kind << ": " << problem.message;
  }

  void run_backup() {
    const std::uint64_t acknowledged_length = chain_length_;
    const OrError<std::string> backup = cluster_.run_backup();
    ++(backup ? coverage_.restore_count : coverage_.failed_command_count);
    if (!backup) return;
    Random& random = cluster_.random;
    OperatedCluster target{random.draw_seed(),
                           OperatedCluster::make_configuration(1, random.draw_between(1, 8))};
    const OrError<RestoreReport> restored = target.run_restore(*backup);
    ASSERT_TRUE(restored) << restored.error();
    target.expect_exact_tree();
    const ListReply chain = std::get<ListReply>(target.execute(List{"/chain", "", 10'000}).value());
    EXPECT_GE(chain.entries.size(), acknowledged_length);
    for (const DirectoryEntry& entry : chain.entries)
      EXPECT_LT(std::stoull(entry.name), chain.entries.size());
  }

  OperatedCluster cluster_;
  Coverage& coverage_;
  std::optional<Workload> workload_;
  std::optional<FaultInjector> injector_;
  std::uint64_t chain_length_ = 0;
};

void check_cuts(std::uint64_t default_seed_count, bool has_quotas) {
  const char* seed_count_text = std::getenv("FIELDLOCK_SEED_COUNT");
  const std::uint64_t seed_count =
      seed_count_text != nullptr ? std::stoull(seed_count_text) : default_seed_count;
  Coverage coverage;
  for (std::uint64_t seed = 1; seed <= seed_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Random random{seed};
    FaultRun{seed, draw_configuration(random), has_quotas, coverage}.run_commands();
  }
  fmt::print("{} scrubs, {} of them with a decided transaction; {} restores; {} commands failed\n",
             coverage.scrub_count, coverage.scrub_with_decision_count, coverage.restore_count,
             coverage.failed_command_count);
  EXPECT_GT(coverage.scrub_with_decision_count, 0U);
  EXPECT_GT(coverage.restore_count, 0U);
}

TEST(MaintenanceFaultTest, EveryCutIsConsistentAndHoldsAllAcknowledgedChanges) { check_cuts(20, false); }

TEST(MaintenanceFaultTest, EveryCutHasTheUsageOfItsQuotas) { check_cuts(12, true); }

}  // namespace
}  // namespace fieldlock::simulation
