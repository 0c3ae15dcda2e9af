#include <gtest/gtest.h>

#include <thread>

#include "simulation/campaign.h"

namespace fieldlock::simulation {
namespace {

TEST(PublishFile, PromisesHoldUnderFaults) {
  const CampaignResult result = run_campaign(
      {6001, 6040, std::max(1U, std::thread::hardware_concurrency()), {.variant = Variant::publications}});
  for (const auto& [seed, failure] : result.failures) ADD_FAILURE() << "seed " << seed << ": " << failure;
  EXPECT_TRUE(result.undecided_seeds.empty());
  for (const char* counter : {"fault.power_loss", "split.committed", "mutation.repeated",
                              "contents.pack_written", "contents.pack_failed", "contents.pack_discarded"})
    EXPECT_TRUE(result.counters.contains(counter)) << counter;
}

}  // namespace
}  // namespace fieldlock::simulation
