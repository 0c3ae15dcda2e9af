// Mutations on uncached paths, which travel with the lookup of their directory.

#include <gtest/gtest.h>

#include "history/checker.h"
#include "simulation/directed_cluster.h"

namespace fieldlock::simulation {
namespace {

class ChainedMutationTest : public testing::Test, public DirectedCluster {
 protected:
  void SetUp() override {
    options.cluster_map = {3, 6, 1};
    ASSERT_TRUE(start_servers());
    for (const char* path : {"/a", "/a/b", "/a/b/c"}) run_uncached(Mkdir{path, 0777, 1});
  }

  void TearDown() override {
    const history::Report report = history::check_history(history.records, {});
    EXPECT_EQ(report.get_verdict(), history::Verdict::passed) << history::format_report(report);
  }

  static Status get_status(const HistoryRecord& record) {
    return record.result ? Status::ok : record.result.error().status;
  }

  std::uint64_t get_probe_count(std::string_view name) { return world.get_counters().get(name); }

  /// Returns a client with a connection and an empty cache.
  ClientProcess& add_connected_client() {
    ClientProcess& client = add_client();
    EXPECT_TRUE(execute(client, Totals{root_inode}).result);
    return client;
  }

  void run_uncached(const AnyRequest& request) {
    EXPECT_EQ(get_status(execute(add_client(), request)), Status::ok);
  }

  /// Returns the calls that a new client sends for `request`.
  std::uint64_t count_round_trips(const AnyRequest& request, Status expected_status = Status::ok) {
    const std::uint64_t initial_count = get_probe_count("client.sent_call");
    EXPECT_EQ(get_status(execute(add_client(), request)), expected_status);
    return get_probe_count("client.sent_call") - initial_count;
  }

  /// Runs `request` while its replies, or with `is_delivered` unset the request, are lost. Then it binds the
  /// path "/a/b/c" to another directory.
  HistoryRecord lose_and_replace_path(ClientProcess& client, const AnyRequest& request, bool is_delivered) {
    is_delivered ? network.block(0, client.get_host()) : network.block(client.get_host(), 0);
    HistoryRecord record = execute_concurrently(client, {request}, 200ms).front();
    EXPECT_EQ(get_status(record), Status::unknown);
    network.reset_client_connections(client.get_host());
    network.heal();
    run_uncached(Rename{"/a/b", "/a/old"});
    for (const char* path : {"/a/b", "/a/b/c"}) run_uncached(Mkdir{path, 0777, 1});
    return record;
  }

  HistoryRecord resend(ClientProcess& client, const HistoryRecord& unknown) {
    std::vector<HistoryRecord> records;
    client.run_after(0s, [&] {
      client.resend(unknown, 30s, [&](const HistoryRecord& record) { records.push_back(record); });
    });
    while (records.empty()) world.run_for(1ms);
    return records.front();
  }

  bool has_path(const char* path) {
    return execute(add_client(), Stat{path, Groups::ownership}).result.has_value();
  }
};

TEST_F(ChainedMutationTest, TakesOneRoundTrip) {
  EXPECT_EQ(count_round_trips(Create{"/a/b/c/f"}), 1);
  EXPECT_EQ(count_round_trips(Create{"/a/b/c/f"}, Status::exists), 1);
  EXPECT_EQ(count_round_trips(SetSize{"/a/b/c/f", 5}), 1);
  EXPECT_EQ(count_round_trips(Rename{"/a/b/c/f", "/a/b/c/g"}), 1);
  EXPECT_EQ(count_round_trips(Create{"/a/b/c/g/f"}, Status::not_directory), 1);
  EXPECT_EQ(count_round_trips(Unlink{"/a/b/c/g"}), 1);
  EXPECT_EQ(count_round_trips(Mkdir{"/a/b/c/d"}), 1);
  EXPECT_EQ(count_round_trips(Rmdir{"/a/b/c/d"}), 1);
  EXPECT_EQ(count_round_trips(Create{"/a/absent/c/f"}, Status::not_found), 1);
}

TEST_F(ChainedMutationTest, FollowsASymlinkInThePath) {
  run_uncached(Symlink{.location = "/a/link", .target = "b"});
  EXPECT_EQ(count_round_trips(Create{"/a/link/c/f"}), 3);
  EXPECT_TRUE(has_path("/a/b/c/f"));
}

TEST_F(ChainedMutationTest, ResendFindsTheResultAfterThePathHasChanged) {
  ClientProcess& client = add_connected_client();
  const HistoryRecord unknown = lose_and_replace_path(client, Create{"/a/b/c/f"}, true);
  EXPECT_EQ(get_status(resend(client, unknown)), Status::ok);
  EXPECT_EQ(get_probe_count("session.void_requests"), 1);
  EXPECT_TRUE(has_path("/a/old/c/f"));
  EXPECT_FALSE(has_path("/a/b/c/f"));
}

TEST_F(ChainedMutationTest, ResendOfAnUndeliveredMutationResolvesThePathAgain) {
  ClientProcess& client = add_connected_client();
  const HistoryRecord unknown = lose_and_replace_path(client, Create{"/a/b/c/f"}, false);
  EXPECT_EQ(get_status(resend(client, unknown)), Status::ok);
  EXPECT_EQ(get_probe_count("client.voided_mutation"), 1);
  EXPECT_FALSE(has_path("/a/old/c/f"));
  EXPECT_TRUE(has_path("/a/b/c/f"));
}

TEST_F(ChainedMutationTest, VoidWaitsForATransactionThatACrashedAuthorityHasStaged) {
  bool is_armed = false;
  for (ServerProcess& server : servers) {
    server.set_probe_observer([&](ServerProcess& process, std::string_view probe) {
      if (probe == "txn.prepare_sent" && std::exchange(is_armed, false)) process.request_crash(true);
    });
  }
  for (int index = 0; index < 20; ++index) {
    ClientProcess& client = add_connected_client();
    network.block(0, client.get_host());
    is_armed = true;
    // A second execution would fail.
    const HistoryRecord unknown =
        execute_concurrently(client, {Mkdir{fmt::format("/a/b/c/{}", index), 0777, 2}}, 50ms).front();
    network.reset_client_connections(client.get_host());
    network.heal();
    for (ServerProcess& server : servers) {
      if (!server.is_running()) server.start();
    }
    EXPECT_EQ(get_status(resend(client, unknown)), Status::ok);
    ASSERT_TRUE(wait_until_up());
  }
  EXPECT_GT(get_probe_count("txn.result_awaited"), 0);
}

TEST_F(ChainedMutationTest, DelayedFirstCopyDoesNotApplyAfterTheVoid) {
  // The session server resolves the path from its cache, and cannot reach the leaders of most fragments.
  run_uncached(Mkdir{"/a/wide", 0777, 4});
  std::vector<AnyRequest> requests;
  for (int index = 0; index < 16; ++index) requests.emplace_back(Mkdir{fmt::format("/a/wide/{}", index)});
  ClientProcess& client = add_connected_client();
  EXPECT_TRUE(has_path("/a/wide"));
  network.block(0, client.get_host());
  for (const Network::Host host : {1, 2}) network.block(0, host);
  const std::vector<HistoryRecord> records = execute_concurrently(client, requests, 100ms);
  network.heal();
  network.reset_client_connections(client.get_host());
  for (const HistoryRecord& record : records) EXPECT_EQ(get_status(resend(client, record)), Status::ok);
  world.run_for(2s);
  EXPECT_EQ(
      std::get<TotalsReply>(execute(client, Totals{"/a/wide"}).result.value()).totals.subdirectory_count, 16);
}

}  // namespace
}  // namespace fieldlock::simulation
