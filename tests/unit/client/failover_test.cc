#include "client/selection_limiter.h"
#include "unit/client/core_fixture.h"

namespace fieldlock::client {
namespace {

class FailoverTest : public CoreFixture, public testing::WithParamInterface<ServerBehavior> {
 protected:
  void fail_servers(std::uint32_t count) {
    for (std::uint32_t id = 0; id < count; ++id) behaviors[static_cast<ServerId>(id)] = GetParam();
  }

  /// Returns how long a successful call takes.
  Duration time_call() {
    const TimePoint start_time = scheduler.get_time();
    const Outcome outcome = start_call(Create{"/new"});
    server.is_withholding_results = true;
    deliver_frames();
    // A server without a majority answers renewals, but no call.
    while (!*outcome) {
      const std::optional<ServerId> current = core->get_server();
      if (current && behaviors[*current] == ServerBehavior::healthy) {
        send_to_client(server.answer_call(server.calls.back()));
      } else {
        advance_time(10ms);
      }
    }
    EXPECT_EQ(get_status(outcome->value()), Status::ok);
    return scheduler.get_time() - start_time;
  }
};

INSTANTIATE_TEST_SUITE_P(FailureKinds, FailoverTest,
                         testing::Values(ServerBehavior::refusing, ServerBehavior::silent,
                                         ServerBehavior::isolated));

TEST_P(FailoverTest, LeavesFailedMinorityWithinBound) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    behaviors.clear();
    restart_core({.seed = seed, .first_server = ServerId{0}});
    time_call();
    ASSERT_EQ(core->get_server(), ServerId{0});
    advance_time(seed * 7ms);
    fail_servers(7);
    EXPECT_LE(time_call(), 1600ms) << "seed " << seed;
    EXPECT_EQ(open_servers.size(), 1U);
  }
}

TEST_P(FailoverTest, ConnectsPastFailedMinorityWithinBound) {
  fail_servers(7);
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    restart_core({.seed = seed, .first_server = ServerId{0}});
    EXPECT_LE(time_call(), 1400ms) << "seed " << seed;
  }
}

TEST_P(FailoverTest, ReportsRetryWithoutServerAndRecovers) {
  fail_servers(server_count);
  const Result<AnyReply> result = run_call(Create{"/new"});
  EXPECT_EQ(get_status(result), Status::retry);
  EXPECT_NE(result.error().message.find("server "), std::string::npos);
  EXPECT_EQ(scheduler.get_time(), TimePoint{options.timeout});
  EXPECT_LT(connect_count, 200U);
  behaviors.clear();
  EXPECT_LE(time_call(), 1s);
}

TEST_P(FailoverTest, StopsConnectingWhenIdle) {
  fail_servers(server_count);
  ASSERT_EQ(run_for_status(Stat{"/a"}), Status::retry);
  advance_time(70s);
  EXPECT_TRUE(open_servers.empty());
  EXPECT_EQ(scheduler.get_next_deadline(), TimePoint::max());
}

using ConnectionTest = CoreFixture;

TEST_F(ConnectionTest, StaysWithServerThatAnswersRenewalsDuringSlowCall) {
  server.is_withholding_results = true;
  EXPECT_EQ(run_for_status(Chmod{file}), Status::unknown);
  EXPECT_EQ(connect_count, 1U);
  EXPECT_EQ(server.calls.size(), 1U);
}

TEST_F(ConnectionTest, ReconnectsWithoutACallUnlessIdle) {
  run_stat(file);
  disconnect_server();
  deliver_frames();
  ASSERT_TRUE(core->get_server());
  advance_time(70s);
  disconnect_server();
  advance_time(1s);
  EXPECT_EQ(connect_count, 2U);
}

TEST_F(ConnectionTest, WaitsForSlowHandshakesAfterAllServersRefused) {
  const auto set_behaviors = [&](ServerBehavior behavior) {
    for (std::uint16_t index = 0; index < server_count; ++index) behaviors[ServerId{index}] = behavior;
  };
  set_behaviors(ServerBehavior::refusing);
  const Outcome outcome = start_call(Stat{file});
  advance_time(1s);
  set_behaviors(ServerBehavior::silent);
  advance_time(3s);
  EXPECT_EQ(open_servers.size(), 2U);
  behaviors.clear();
  EXPECT_EQ(get_status(wait_for_result(outcome)), Status::ok);
}

TEST_F(ConnectionTest, EachAttemptDuringAnOutageNeedsAPermitAndReturnsIt) {
  SelectionLimiter limiter;
  std::list<SelectionLimiter::Permit> permits;
  while (permits.size() + 1 < SelectionLimiter::max_running_count) permits.emplace_back(limiter, [] {});
  for (std::uint16_t index = 0; index < server_count; ++index)
    behaviors[ServerId{index}] = ServerBehavior::refusing;
  restart_core({.selection_limiter = &limiter});
  const Outcome outcome = start_call(Stat{"/a"});
  deliver_frames();
  bool has_next_started = false;
  permits.emplace_back(limiter, [&] { has_next_started = true; });
  EXPECT_TRUE(has_next_started);
  behaviors.clear();
  advance_time(2s);
  EXPECT_EQ(connect_count, server_count);
  permits.clear();
  EXPECT_EQ(get_status(wait_for_result(outcome)), Status::ok);
  core.reset();
}

TEST_F(ConnectionTest, WaitsForPermitAndReturnsItWhileServerIsSilent) {
  SelectionLimiter limiter;
  std::list<SelectionLimiter::Permit> permits;
  while (permits.size() < SelectionLimiter::max_running_count) permits.emplace_back(limiter, [] {});
  behaviors[ServerId{0}] = ServerBehavior::silent;
  restart_core({.first_server = ServerId{0}, .selection_limiter = &limiter});
  const Outcome outcome = start_call(Stat{file});
  advance_time(5s);
  EXPECT_EQ(connect_count, 0U);

  bool has_next_started = false;
  permits.emplace_back(limiter, [&] { has_next_started = true; });
  permits.pop_front();
  EXPECT_EQ(connect_count, 1U);
  EXPECT_FALSE(has_next_started);
  advance_time(200ms);
  EXPECT_TRUE(has_next_started);
  EXPECT_EQ(get_status(wait_for_result(outcome)), Status::ok);
}

TEST_F(ConnectionTest, LeavesServerThatViolatesProtocol) {
  const std::vector<std::string> frames{"\xff\xff", encode(ServerMessage{Rejection{"test"}}),
                                        encode(ServerMessage{CallResult{2, MutationResult{}}}),
                                        encode(ServerMessage{CallResult{2, ReadResult{}}})};
  for (const std::string& frame : frames) {
    restart_core({.first_server = ServerId{0}});
    run_stat(directory_a);
    const Outcome outcome = start_call(Stat{file});
    core->receive(ServerId{0}, frame);
    EXPECT_EQ(get_status(wait_for_result(outcome)), Status::ok);
    EXPECT_NE(core->get_server(), ServerId{0});
  }
}

}  // namespace
}  // namespace fieldlock::client
