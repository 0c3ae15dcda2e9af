#include "server/session/call_weight.h"
#include "server/session/load_meter.h"
#include "unit/session/session_fixture.h"

namespace fieldlock {
namespace {

/// Server 1 leads all shards. Its frames report `delay`.
class AdmissionTest : public SessionFixture {
 public:
  static constexpr std::size_t min_window = 16;
  static constexpr ConnectionId third_client{3};

  void SetUp() override {
    // `requests` then holds every admitted call.
    scheduler.get_work_queue().set_options({.max_output_delay = 0s});
    for (const ConnectionId connection : {client, other_client, third_client}) connect(connection);
  }

  void report_delay(Duration delay, Duration read_delay = {}) {
    get_mesh(ServerId{1}).set_own_delays(delay, read_delay);
    queue_holder_message(first_shard, Announcement{});
    advance_time(10ms);
  }

  /// Floods server 1 until its window has the minimum size, and then ends all calls.
  void begin_lasting_overload() {
    constexpr ConnectionId flooder{9};
    connect(flooder);
    report_delay(20ms);
    start_creates(flooder, 9, 10'000);
    for (int count = 0; count < 60; ++count) report_delay(20ms);
    server->handle_client_disconnect(flooder);
    for (int count = 0; count < 15; ++count) report_delay(20ms);
    requests.clear();
  }

  void start_creates(ConnectionId connection, std::uint32_t uid, std::size_t count,
                     std::uint32_t timeout_ms = 60'000, InodeId parent = directory) {
    for (std::size_t index = 0; index < count; ++index) {
      start_call(connection,
                 Mutation{.client = ClientId{std::to_underlying(connection)},
                          .sequence = std::to_underlying(connection),
                          .credentials = {.uid = uid},
                          .target = {parent, "name"}},
                 timeout_ms);
    }
  }

  void start_reads(ConnectionId connection, std::uint32_t uid, std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      const InodeId inode{std::to_underlying(file) + 1000 + index};
      start_call(connection, ReadCall{{.uid = uid}, {inode}, {Groups::ownership}});
    }
  }

  /// Answers `count` requests, and returns how many each client had sent. A sequence names its connection.
  std::map<ConnectionId, std::size_t> answer_requests(std::size_t count) {
    std::map<ConnectionId, std::size_t> counts;
    for (std::size_t index = 0; index < count; ++index) {
      ++counts[ConnectionId{std::get<ShardMutation>(requests.at(0).message.body).mutation.sequence}];
      answer_request(MutationResult{});
    }
    return counts;
  }

  std::size_t count_refusals(ConnectionId connection) {
    return std::ranges::count_if(clients[connection].get_all<CallResult>(), [](const CallResult& result) {
      return std::get<MutationResult>(result.body).outcome == MutationOutcome::refused;
    });
  }
};

TEST_F(AdmissionTest, ASlowAnswerWithoutADelayLimitsNothing) {
  for (int round = 0; round < 20; ++round) {
    start_creates(client, 1, 200);
    advance_time(50ms);
  }
  EXPECT_GE(requests.size(), 4000U);
  EXPECT_EQ(counters.get("session.queued_calls"), 0U);
  EXPECT_TRUE(clients[client].get_all<OverloadNotice>().empty());
}

TEST_F(AdmissionTest, ABriefDelayLeavesALargeWindow) {
  report_delay(20ms);
  start_creates(client, 1, 300);
  EXPECT_EQ(requests.size(), 300U);
}

TEST_F(AdmissionTest, SharesTheWindowAmongUsersAndThenAmongTheirSessions) {
  begin_lasting_overload();
  start_creates(client, 1, 200);
  EXPECT_EQ(requests.size(), min_window);
  EXPECT_EQ(clients[client].get_last<OverloadNotice>().flow, (CallFlow{.uid = 1}));
  start_creates(other_client, 1, 100);
  start_creates(third_client, 2, 100);
  answer_requests(requests.size());
  EXPECT_THAT(answer_requests(80),
              testing::ElementsAre(testing::Pair(client, 20), testing::Pair(other_client, 20),
                                   testing::Pair(third_client, 40)));
}

TEST_F(AdmissionTest, APacedSessionGetsOneFrameOfResultsIn10Milliseconds) {
  begin_lasting_overload();
  start_creates(client, 1, 200);
  const std::size_t result_count = clients[client].get_all<CallResult>().size();
  answer_requests(2);
  advance_time(9ms);
  EXPECT_EQ(clients[client].get_all<CallResult>().size(), result_count);
  advance_time(1ms);
  EXPECT_EQ(clients[client].get_all<CallResult>().size(), result_count + 2);
}

TEST_F(AdmissionTest, AUserBelowItsShareDoesNotQueue) {
  begin_lasting_overload();
  start_creates(client, 1, 100);
  start_creates(other_client, 2, 1);
  EXPECT_EQ(requests.size(), min_window + 1);
}

TEST_F(AdmissionTest, AQueueOfMutationsDoesNotDelayReads) {
  begin_lasting_overload();
  start_creates(client, 1, 100);
  start_reads(client, 1, 100);
  EXPECT_EQ(requests.size(), min_window + 100);
  EXPECT_FALSE(clients[client].get_last<OverloadNotice>().flow.is_read);
}

TEST_F(AdmissionTest, ADelayOfReadsLimitsReads) {
  report_delay(20ms, 20ms);
  start_reads(client, 1, 500);
  EXPECT_LT(requests.size(), 400U);
  EXPECT_EQ(clients[client].get_last<OverloadNotice>().flow, (CallFlow{.uid = 1, .is_read = true}));
}

TEST_F(AdmissionTest, AnOverloadedServerDoesNotDelayCallsToAnother) {
  elect_leader(second_shard);
  begin_lasting_overload();
  start_creates(client, 1, 100);
  start_creates(client, 1, 100, 60'000, remote_file);
  EXPECT_EQ(requests.size(), min_window + 100);
}

TEST_F(AdmissionTest, RefusesAQueuedCallAtHalfItsTimeout) {
  begin_lasting_overload();
  start_creates(client, 1, 100, 60);
  advance_time(25ms);
  EXPECT_EQ(count_refusals(client), 0U);
  advance_time(15ms);
  EXPECT_EQ(count_refusals(client), 100 - min_window);
  EXPECT_EQ(requests.size(), min_window);
}

TEST_F(AdmissionTest, CallsThatWaitForALockLeaveTheWindow) {
  begin_lasting_overload();
  start_creates(client, 1, 100);
  advance_time(70ms);
  EXPECT_EQ(requests.size(), 2 * min_window);
}

TEST_F(AdmissionTest, TheWindowGrowsAndEndsAfterTheOverload) {
  begin_lasting_overload();
  start_creates(client, 1, 400);
  report_delay(0ms);
  advance_time(1s);
  EXPECT_EQ(requests.size(), 400U);
  start_creates(client, 1, 400);
  EXPECT_EQ(requests.size(), 800U);
}

TEST_F(AdmissionTest, TheWindowGrowsFasterIfTheDelayIsAnotherServers) {
  begin_lasting_overload();
  start_creates(client, 1, 400);
  const auto measure_growth = [&] {
    const std::size_t request_count = requests.size();
    report_delay(10ms);
    return requests.size() - request_count;
  };
  report_delay(10ms);
  EXPECT_EQ(measure_growth(), 8U);
  get_context().mesh.set_own_delays(10ms, 0ms);
  EXPECT_EQ(measure_growth(), 1U);
}

TEST_F(AdmissionTest, ABurstGetsAWindowBeforeAnyDelayIsReported) {
  start_creates(client, 1, 2000);
  EXPECT_LT(requests.size(), 1000U);
}

TEST_F(AdmissionTest, DropsTheQueuedCallsOfADisconnectedClient) {
  begin_lasting_overload();
  start_creates(client, 1, 200);
  server->handle_client_disconnect(client);
  advance_time(110ms);
  requests.clear();
  advance_time(2s);
  EXPECT_TRUE(requests.empty());
}

TEST_F(AdmissionTest, BatchesTheSlowResultsOfASessionWithManyCallsAndNoOthers) {
  start_creates(client, 1, 1);
  start_creates(other_client, 2, 100);
  advance_time(40ms);
  for (const ConnectionId connection : {client, other_client}) renew(connection);
  answer_requests(3);
  EXPECT_EQ(clients[client].get_all<CallResult>().size(), 1U);
  EXPECT_TRUE(clients[other_client].get_all<CallResult>().empty());
  const std::size_t frame_count = clients[other_client].frame_count;
  advance_time(5ms);
  EXPECT_EQ(clients[other_client].get_all<CallResult>().size(), 2U);
  EXPECT_EQ(clients[other_client].frame_count, frame_count + 1);
}

TEST_F(AdmissionTest, InAWindowOnlyTheRequestsOfASessionWithManyCallsWaitForAFrame) {
  scheduler.get_work_queue().set_options({.max_output_delay = 2ms});
  report_delay(20ms);
  start_creates(client, 1, 100);
  EXPECT_EQ(requests.size(), 16U);
  start_creates(other_client, 2, 1);
  EXPECT_EQ(requests.size(), 101U);
  start_creates(client, 1, 1);
  EXPECT_EQ(requests.size(), 101U);
  advance_time(2ms);
  EXPECT_EQ(requests.size(), 102U);
}

TEST_F(AdmissionTest, OneUserCannotFillTheServersLimit) {
  restart_server({.max_call_count = 100});
  SetUp();
  start_creates(client, 1, 100);
  EXPECT_EQ(count_refusals(client), 20U);
  start_creates(other_client, 2, 10);
  EXPECT_EQ(count_refusals(other_client), 0U);
}

TEST_F(AdmissionTest, RefusesAMutationFromAFutureEpoch) {
  start_call(client,
             Mutation{.client = ClientId{1}, .sequence = 1, .epoch = 1000, .target = {directory, "name"}});
  EXPECT_EQ(count_refusals(client), 1U);
  EXPECT_TRUE(requests.empty());
}

TEST_F(AdmissionTest, AdvisesAFailoverOnlyToSessionsThatWaitForAnUnreachableLeader) {
  start_creates(client, 1, 1);
  const auto is_connected_after = [&](Duration duration, ConnectionId connection) {
    advance_time(duration);
    renew(connection);
    return clients[connection].get_last<LeaseUpdate>().is_connected;
  };
  EXPECT_TRUE(is_connected_after(3s, client));
  unreachable_receivers.insert(ServerId{1});
  EXPECT_TRUE(is_connected_after(1s, client));
  EXPECT_FALSE(is_connected_after(1s, client));
  EXPECT_TRUE(is_connected_after(0s, other_client));
  unreachable_receivers.clear();
  EXPECT_TRUE(is_connected_after(4s, client));
}

TEST(CallWeightTest, CountsTheBytesOfEveryVariablePart) {
  EXPECT_EQ(get_call_weight(Mutation{.target = {InodeId{1}, std::string(255, 'a')}}), 1U);
  const Credentials credentials{.supplementary_gids = std::vector<std::uint32_t>(1024)};
  EXPECT_EQ(get_call_weight(ReadCall{credentials}), 5U);
  EXPECT_EQ(get_call_weight(ListCall{.credentials = credentials, .limit = 32}), 7U);
  EXPECT_EQ(get_call_weight(Mutation{.fences = std::vector<Fence>(256)}), 1 + (sizeof(Fence) / 4));
  EXPECT_EQ(get_call_weight(Mutation{.operation = SymlinkOperation{std::string(4095, 'a')}}), 4U);
  EXPECT_EQ(get_call_weight(Mutation{.operation = SetXattrOperation{{"name", std::string(2048, 'a')}}}), 3U);
}

TEST(CallWeightTest, CountsListsOfNumbers) {
  EXPECT_GE(get_call_weight(FileCall{.request = RetentionReport{std::vector<InodeId>(4096)}}), 32U);
  EXPECT_GE(get_call_weight(Mutation{.retained_sequences = std::vector<SequenceRange>(128)}), 3U);
  EXPECT_GE(get_call_weight(Mutation{.lock_fences = std::vector<LockFence>(1024)}), 16U);
  const UnlockOperation unlock{.kept_sequences = std::vector<std::uint64_t>(256)};
  EXPECT_GE(get_call_weight(Mutation{.operation = unlock}), 3U);
}

TEST(LoadMeterTest, CountsOnlyAWorkQueueThatDoesNotDrain) {
  LoadMeter meter;
  TimePoint now{1h};
  for (int index = 0; index < 50; ++index) meter.record_iteration(now += 1ms, 1ms, index % 5 * 10ms);
  EXPECT_LE(meter.get_delay(), 1ms);
  for (int index = 0; index < 50; ++index) meter.record_iteration(now += 1ms, 1ms, 20ms);
  EXPECT_GE(meter.get_delay(), 20ms);
}

TEST(LoadMeterTest, ReportsSustainedLongIterationsButNotASingleOne) {
  LoadMeter meter;
  TimePoint now{1h};
  const auto run_iterations = [&](int count, Duration duration) {
    for (int index = 0; index < count; ++index) meter.record_iteration(now += duration, duration);
    return meter.get_delay();
  };
  EXPECT_LE(run_iterations(100, 1ms), 1ms);
  EXPECT_LE(run_iterations(1, 50ms), 1ms);
  EXPECT_LE(run_iterations(30, 1ms), 1ms);
  EXPECT_GE(run_iterations(3, 20ms), 19ms);
}

}  // namespace
}  // namespace fieldlock
