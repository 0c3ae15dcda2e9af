// The Wait request.

#include "simulation/directed_cluster.h"
#include "simulation/scenario.h"

namespace fieldlock::simulation {
namespace {

/// A few hops of at most 500 us, and the deferred end of a transaction. A renewed wait would take 10 s.
constexpr Duration max_wake_delay = 20ms;

class NameWaitTest : public testing::Test {
 protected:
  using Outcome = std::shared_ptr<std::optional<HistoryRecord>>;

  Outcome start_wait(const Wait& request, const CallOptions& options = {.timeout = 100s}) {
    auto outcome = std::make_shared<std::optional<HistoryRecord>>();
    waiter.run_after(0s, [=, this] {
      waiter.execute(request, options, [outcome](const HistoryRecord& record) { *outcome = record; });
    });
    scenario.run_for(100ms);
    return outcome;
  }

  void change(const AnyRequest& request) { ASSERT_TRUE(scenario.execute(writer, request).result); }

  /// Expects that the wait lasts until `request`, and no longer.
  void expect_wake(const Outcome& outcome, const AnyRequest& request, Status status = Status::ok) {
    scenario.run_for(100ms);
    ASSERT_FALSE(outcome->has_value());
    change(request);
    scenario.run_for(max_wake_delay);
    ASSERT_TRUE(outcome->has_value());
    EXPECT_EQ(get_status(outcome->value()), status);
  }

  static Status get_status(const HistoryRecord& record) {
    return record.result ? Status::ok : record.result.error().status;
  }

  Scenario scenario{1, 3, 3};
  ClientProcess& waiter = scenario.add_client(1);
  ClientProcess& writer = scenario.add_client(1);
};

TEST_F(NameWaitTest, ReturnsAtOnceForAnExistingOrInvalidPath) {
  EXPECT_EQ(get_status(start_wait(Wait{"/f"})->value()), Status::ok);
  EXPECT_EQ(get_status(start_wait(Wait{"/f/child"})->value()), Status::not_directory);
  EXPECT_EQ(get_status(start_wait(Wait{""})->value()), Status::not_found);
  EXPECT_EQ(scenario.get_probe_count("session.name_waits"), 0U);
}

TEST_F(NameWaitTest, EndsWithEachWayToAddTheName) {
  change(Mkdir{"/d", 0755, 4, 3});
  int index = 0;
  const auto make_path = [&] { return fmt::format("/d/name{}", ++index); };
  for (int round = 0; round < 3; ++round) {
    const std::string created = make_path();
    expect_wake(start_wait(Wait{created}), Create{created});
    std::string path = make_path();
    expect_wake(start_wait(Wait{path}), Rename{created, path});
    path = make_path();
    expect_wake(start_wait(Wait{path}), Link{"/f", path});
    path = make_path();
    expect_wake(start_wait(Wait{path}), Mkdir{path});
  }
}

TEST_F(NameWaitTest, WaitsForMissingAncestorsInOneCall) {
  const std::uint64_t call_count = scenario.get_probe_count("client.sent_call");
  const Outcome outcome = start_wait(Wait{"/a/b/done"});
  EXPECT_EQ(scenario.get_probe_count("client.sent_call"), call_count + 1);
  change(Mkdir{"/a"});
  change(Mkdir{"/a/b"});
  change(Create{"/a/b/other"});
  expect_wake(outcome, Create{"/a/b/done"});
}

TEST_F(NameWaitTest, FollowsThePathAndNotARenamedOrRemovedDirectory) {
  change(Mkdir{"/out"});
  const Outcome outcome = start_wait(Wait{"/out/done"});
  change(Rmdir{"/out"});
  change(Mkdir{"/out"});
  scenario.run_for(100ms);
  change(Rename{"/out", "/old"});
  change(Create{"/old/done"});
  expect_wake(outcome, Rename{"/old", "/out"});
}

TEST_F(NameWaitTest, FollowsASymlinkOnRequest) {
  change(Symlink{"/link", "target"});
  EXPECT_EQ(get_status(start_wait(Wait{"/link", false})->value()), Status::ok);
  expect_wake(start_wait(Wait{"/link"}), Create{"/target"});
}

TEST_F(NameWaitTest, FailsIfItsDirectoryHandleIsRemoved) {
  const InodeId directory =
      std::get<InodeReply>(scenario.execute(writer, Mkdir{"/d", 0755, 4, 3}).result.value()).inode;
  expect_wake(start_wait(Wait{{directory, "done"}}), Rmdir{"/d"}, Status::stale);
}

TEST_F(NameWaitTest, RevealsNoNameAfterItsDirectoryIsClosed) {
  change(Mkdir{"/d", 0755});
  const Outcome outcome = start_wait(Wait{"/d/done"}, {{1000, 1000}, 100s});
  change(Chmod{"/d", 0700});
  expect_wake(outcome, Create{"/d/done"}, Status::access_denied);
}

TEST_F(NameWaitTest, TimesOutWithNotFoundAfterFewCalls) {
  const std::uint64_t call_count = scenario.get_probe_count("client.sent_call");
  const HistoryRecord record = scenario.execute(waiter, Wait{"/absent"}, 25s);
  EXPECT_EQ(get_status(record), Status::not_found);
  EXPECT_GE(Duration{record.end_ns - record.start_ns}, 24s);
  // A server whose clock is faster ends the third call just before the deadline.
  EXPECT_LE(scenario.get_probe_count("client.sent_call"), call_count + 4);
}

TEST_F(NameWaitTest, TimesOutWithRetryIfNoServerAnswers) {
  scenario.block_link(waiter.get_host(), 1);
  EXPECT_EQ(get_status(scenario.execute(waiter, Wait{"/absent"}, 2s)), Status::retry);
}

TEST_F(NameWaitTest, ACutOffWaiterDoesNotDelayTheCreator) {
  std::ignore = scenario.execute(waiter, Wait{"/done"}, 1s);
  const Outcome outcome = start_wait(Wait{"/done"}, {.timeout = 400ms});
  scenario.run_for(150ms);
  scenario.block_link(waiter.get_host(), 1);
  EXPECT_LT(scenario.measure_write(writer, Create{"/done"}), max_wake_delay);
}

TEST_F(NameWaitTest, SurvivesTheSplitsOfItsDirectory) {
  change(Mkdir{"/d"});
  std::vector<Outcome> outcomes;
  for (int index = 0; index < 12; ++index)
    outcomes.push_back(start_wait(Wait{fmt::format("/d/done{}", index)}));
  std::vector<AnyRequest> creates;
  for (int index = 0; index < 2500; ++index) creates.emplace_back(Create{fmt::format("/d/{}", index)});
  scenario.execute_concurrently(writer, creates, 30s);
  scenario.run_for(500ms);
  ASSERT_GT(scenario.get_probe_count("split.proposed"), 0U);
  for (int index = 0; index < 12; ++index)
    expect_wake(outcomes[index], Create{fmt::format("/d/done{}", index)});
}

TEST_F(NameWaitTest, SurvivesTheFailoverOfItsAuthority) {
  const Outcome outcome = start_wait(Wait{"/done"});
  scenario.get_server(0).crash(true);
  change(Create{"/other"});
  expect_wake(outcome, Create{"/done"});
}

TEST_F(NameWaitTest, WaitersForOneNameShareOneWatch) {
  std::vector<Outcome> outcomes;
  for (int index = 0; index < 20; ++index) outcomes.push_back(start_wait(Wait{"/done"}));
  EXPECT_EQ(scenario.get_probe_count("session.name_watches"), 1U);
  expect_wake(outcomes.front(), Create{"/done"});
  for (const Outcome& outcome : outcomes) EXPECT_EQ(get_status(outcome->value()), Status::ok);
}

TEST(NameWaitClusterTest, WaitersTakeNoCapacityAndPollBeyondTheirLimit) {
  DirectedCluster cluster{.options = {.cluster_map = {3, 3, 1}}};
  cluster.options.session.max_call_count = 8;
  cluster.options.session.max_waiting_call_count = 20;
  ASSERT_TRUE(cluster.start_servers());
  ClientProcess& waiter = cluster.add_client();
  int success_count = 0;
  for (int index = 0; index < 24; ++index) {
    waiter.run_after(index * 10ms, [&] {
      waiter.execute(Wait{"/done"}, {},
                     [&](const HistoryRecord& record) { success_count += record.result ? 1 : 0; });
    });
  }
  cluster.world.run_for(1s);
  EXPECT_EQ(cluster.world.get_counters().get("session.name_waits"), 20U);
  EXPECT_TRUE(cluster.execute(cluster.add_client(), Create{"/done"}).result);
  cluster.world.run_for(1s);
  EXPECT_EQ(success_count, 24);
}

TEST(NameWaitClusterTest, AWaitMovesToAnotherSessionServer) {
  DirectedCluster cluster{.options = {.cluster_map = {3, 3, 1}}};
  ASSERT_TRUE(cluster.start_servers());
  ClientProcess& waiter = cluster.add_client(ServerId{1});
  bool has_succeeded = false;
  waiter.run_after(0s, [&] {
    waiter.execute(Wait{"/done"}, {},
                   [&](const HistoryRecord& record) { has_succeeded = record.result.has_value(); });
  });
  cluster.world.run_for(100ms);
  cluster.servers[1].crash(true);
  cluster.world.run_for(5s);
  EXPECT_TRUE(cluster.execute(cluster.add_client(), Create{"/done"}).result);
  cluster.world.run_for(max_wake_delay);
  EXPECT_TRUE(has_succeeded);
}

}  // namespace
}  // namespace fieldlock::simulation
