#include "simulation/scenario.h"

namespace fieldlock::simulation {
namespace {

constexpr LoopOptions two_session_loops{.session_loop_count = 2};

TEST(Loops, ANewAuthorityWaitsForTheGrantsOfAPausedLoop) {
  const auto run_faults = [](Scenario& scenario) {
    // Consecutive connections belong to different loops.
    scenario.add_holder(4);
    scenario.add_holder(4);
    scenario.get_server(4).pause_loop(2, 1h);
    scenario.get_server(0).crash(true);
    EXPECT_LT(scenario.change_mode(1), max_election_duration + lease_duration + write_margin);
    EXPECT_GT(scenario.get_probe_count("recall.recovered_by_expiry"), 0U);
  };
  // The other loops of the server keep answering.
  run_scenario(5, run_faults, 1, {.session_loop_count = 2, .stall_timeout = 1h});
}

TEST(Loops, GrantsOfARemovedLoopOutliveARestart) {
  const auto run_faults = [](Scenario& scenario) {
    scenario.block_link(scenario.add_holder(4).get_host(), 4);
    ServerProcess& server = scenario.get_server(4);
    server.crash(true);
    server.set_loop_options({});
    server.start();
    scenario.get_server(0).crash(true);
    EXPECT_GT(scenario.change_mode(1), lease_duration - write_margin);
  };
  run_scenario(5, run_faults, 1, two_session_loops);
}

TEST(Loops, AServerWithAStalledLoopIsDownAndLeadsNothingUntilTheLoopRuns) {
  const auto run_faults = [](Scenario& scenario) {
    ServerProcess& server = scenario.get_server(0);
    server.pause_loop(1, 1h);
    scenario.run_for(two_session_loops.stall_timeout + (2 * max_election_duration));
    EXPECT_FALSE(server.is_up());
    EXPECT_EQ(server.get_led_shard_count(), 0U);
    EXPECT_LT(scenario.change_mode(1), lease_duration + write_margin);
    server.resume();
    scenario.wait_until_up();
    EXPECT_TRUE(scenario.execute(scenario.add_client(0), Create{"/g", old_mode}).result);
  };
  run_scenario(3, run_faults, 1, two_session_loops);
}

TEST(Loops, APauseOfTheWholeProcessIsNoStall) {
  const auto run_faults = [](Scenario& scenario) {
    scenario.get_server(1).pause(2s);
    scenario.run_for(3s);
    EXPECT_EQ(scenario.get_probe_count("server.loop_stalled"), 0U);
  };
  run_scenario(3, run_faults, 1, two_session_loops);
}

}  // namespace
}  // namespace fieldlock::simulation
