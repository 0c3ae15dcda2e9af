#include "fieldlock/acl.h"

#include <thread>

#include "simulation/campaign.h"
#include "simulation/scenario.h"

namespace fieldlock::simulation {
namespace {

TEST(Acls, PromisesHoldUnderFaults) {
  const CampaignResult result = run_campaign(
      {5001, 5060, std::max(1U, std::thread::hardware_concurrency()), {.variant = Variant::acls}});
  for (const auto& [seed, failure] : result.failures) ADD_FAILURE() << "seed " << seed << ": " << failure;
  EXPECT_TRUE(result.undecided_seeds.empty());
  EXPECT_GT(result.report.get_counts(history::Check::permission).case_count, 0);
  for (const char* counter :
       {"fault.client_pause", "fault.power_loss", "split.committed", "txn.committed_in_one_round"})
    EXPECT_TRUE(result.counters.contains(counter)) << counter;
}

// The mode stays the same, so only the ACL tells the history checker that a cached value is stale.
TEST(Acls, AWithdrawalWaitsForACutOffHolderAsAChmodDoes) {
  run_scenario(5, [](Scenario& scenario) {
    ClientProcess& writer = scenario.add_client(1);
    scenario.measure_write(writer, SetAcl{"/f", parse_acl("u::rw,u:7:r,g::-,o::-").value()});
    scenario.run_for(3s);
    for (std::size_t server_index = 0; server_index < 4; ++server_index) scenario.add_holder(server_index);
    scenario.block_link(scenario.add_holder(4).get_host(), 4);
    const Duration latency =
        scenario.measure_write(writer, SetAcl{"/f", parse_acl("u::rw,u:8:r,g::-,o::-").value()});
    scenario.run_for(lease_duration);
    EXPECT_GT(latency, lease_duration / 2);
    EXPECT_LT(latency, lease_duration + write_margin);
  });
}

}  // namespace
}  // namespace fieldlock::simulation
