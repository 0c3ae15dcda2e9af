// Stored results at sizes that random seeds do not reach, and across each change of a name's owner.

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "client/pending_mutation.h"
#include "server/namespace/rows.h"
#include "simulation/directed_cluster.h"

namespace fieldlock::simulation {
namespace {

constexpr std::size_t burst_size = 1000;
constexpr std::size_t burst_count = 12;
/// A quarter of the time that the simulator charges for the results of all bursts.
constexpr Duration max_step_duration = 6ms;

class StoredResultsTest : public testing::Test, public DirectedCluster {
 protected:
  StoredResultsTest() {
    options.cluster_map = {3, 3, 1};
    options.authority.split_entry_count = 32;
    options.authority.merge_entry_count = 31;
    options.replication.checkpoint_interval = 1s;
  }

  /// Runs `requests` while their replies, or with `is_delivered` unset the requests, are lost.
  std::vector<HistoryRecord> execute_until_unknown(ClientProcess& client,
                                                   const std::vector<AnyRequest>& requests,
                                                   bool is_delivered = true) {
    EXPECT_TRUE(execute(client, Stat{"/d", Groups::ownership}).result);
    // No cache answers this read, so the client has noticed a reset connection.
    EXPECT_TRUE(execute(client, Stat{"/d", Groups::dirstat}).result);
    const Network::Host server = std::to_underlying(client.get_server().value_or(ServerId{}));
    is_delivered ? network.block(server, client.get_host()) : network.block(client.get_host(), server);
    std::vector<HistoryRecord> records = execute_concurrently(client, requests, 200ms);
    network.reset_client_connections(client.get_host());
    network.heal();
    for (const HistoryRecord& record : records) EXPECT_EQ(get_status(record), Status::unknown);
    return records;
  }

  HistoryRecord resend(ClientProcess& client, const HistoryRecord& unknown) {
    std::vector<HistoryRecord> records;
    client.run_after(0s, [&] {
      client.resend(unknown, 30s, [&](const HistoryRecord& record) { records.push_back(record); });
    });
    while (records.empty()) world.run_for(1ms);
    return records.front();
  }

  static Status get_status(const HistoryRecord& record) {
    return record.result ? Status::ok : record.result.error().status;
  }

  template <class Request>
  std::vector<AnyRequest> make_requests(std::string_view prefix, std::size_t count) const {
    std::vector<AnyRequest> requests;
    for (std::size_t index = 0; index < count; ++index)
      requests.emplace_back(Request{{directory, fmt::format("{}{}", prefix, index)}});
    return requests;
  }

  void expect_successes(ClientProcess& client, const std::vector<AnyRequest>& requests) {
    for (const HistoryRecord& record : execute_concurrently(client, requests)) EXPECT_TRUE(record.result);
  }

  void make_directory(ClientProcess& client, std::uint32_t fragment_count = 0) {
    directory = std::get<InodeReply>(execute(client, Mkdir{"/d", 0777, fragment_count}).result.value()).inode;
  }

  ClientProcess& run_burst(ClientProcess& client, const char* path = "/") {
    expect_successes(client, std::vector<AnyRequest>(burst_size, Chmod{path, 0755}));
    return client;
  }

  /// Returns the rows of `kind` in the first server's store, after a checkpoint.
  std::size_t count_stored_rows(RowKind kind = RowKind::result) {
    world.run_for(4s);
    std::size_t count = 0;
    for (const auto& [shard, state] : servers.front().get_disk().shards) {
      count += std::ranges::count_if(
          state.pairs, [&](const auto& pair) { return pair.first.starts_with(make_key(kind)); });
    }
    return count;
  }

  WorkPeaks take_work_peaks() {
    WorkPeaks peaks;
    for (ServerProcess& server : servers) {
      const WorkPeaks own = server.take_work_peaks();
      peaks = {std::max(peaks.step_duration, own.step_duration),
               std::max(peaks.frame_bytes, own.frame_bytes)};
    }
    return peaks;
  }

  void restart_servers() {
    for (ServerProcess& server : servers) server.crash(false);
    for (ServerProcess& server : servers) server.start();
    EXPECT_TRUE(wait_until_up());
  }

  std::uint64_t get_probe_count(std::string_view name) { return world.get_counters().get(name); }

  InodeId directory{};
};

TEST_F(StoredResultsTest, AResendReturnsItsFirstResultAfterSplitsMergesAndRestarts) {
  ASSERT_TRUE(start_servers());
  ClientProcess& client = add_client();
  make_directory(client);
  const std::vector<HistoryRecord> creates = execute_until_unknown(client, make_requests<Create>("lost", 16));
  expect_successes(client, make_requests<Create>("filler", 200));
  world.run_for(1s);
  ASSERT_GT(get_probe_count("split.committed"), 0);
  restart_servers();
  for (const HistoryRecord& create : creates) {
    const Location& location = std::get<Create>(create.request).location;
    EXPECT_EQ(std::get<InodeReply>(resend(client, create).result.value()).inode,
              std::get<StatReply>(execute(client, Stat{location}).result.value()).attributes.inode);
  }
  const std::uint64_t remote_count = get_probe_count("results.found_remotely");
  EXPECT_GT(remote_count, 0);

  world.run_for(2 * options.cluster_map.lease_duration);
  const std::vector<HistoryRecord> unlinks =
      execute_until_unknown(client, make_requests<Unlink>("filler", 200));
  world.run_for(10s);
  ASSERT_GT(get_probe_count("merge.committed"), 0);
  for (const HistoryRecord& unlink : unlinks) EXPECT_TRUE(resend(client, unlink).result);
  EXPECT_GT(get_probe_count("results.found_remotely"), remote_count);
}

TEST_F(StoredResultsTest, AResendReturnsItsFirstResultAfterRmdir) {
  ASSERT_TRUE(start_servers());
  ClientProcess& client = add_client();
  make_directory(client, 4);
  expect_successes(client, make_requests<Create>("file", 16));
  const std::vector<HistoryRecord> unlinks = execute_until_unknown(client, make_requests<Unlink>("file", 16));
  ASSERT_TRUE(execute(client, Rmdir{"/d"}).result);
  restart_servers();
  for (const HistoryRecord& unlink : unlinks) EXPECT_TRUE(resend(client, unlink).result);
  EXPECT_GT(get_probe_count("results.found_remotely"), 0);
}

TEST_F(StoredResultsTest, AFirstCopyThatArrivesAfterItsResendASplitAndTheCloseDoesNotApply) {
  // Server 2 leads no shard, so its pause delays only the requests of its sessions.
  options.cluster_map.shard_count = 2;
  ASSERT_TRUE(start_servers());
  ClientProcess& observer = add_client();
  make_directory(observer);
  ClientProcess& client = add_client(ServerId{2});
  ASSERT_TRUE(execute(client, Chmod{"/d", 0777}).result);
  ASSERT_EQ(client.get_server(), ServerId{2});
  servers[2].pause(1h);
  expect_successes(client, make_requests<Create>("once", 16));
  client.close();
  expect_successes(observer, make_requests<Unlink>("once", 16));
  expect_successes(observer, make_requests<Create>("filler", 64));
  world.run_for(2s);
  ASSERT_GT(get_probe_count("split.committed"), 0);
  // The paused server's copies, as if the network had delayed them.
  servers[2].resume();
  world.run_for(2s);
  for (const HistoryRecord& record : execute_concurrently(observer, make_requests<Stat>("once", 16)))
    EXPECT_EQ(get_status(record), Status::not_found);
}

TEST_F(StoredResultsTest, AFirstCopyThatArrivesAfterItsResendAndAMergeDoesNotApply) {
  options.cluster_map.shard_count = 2;
  ASSERT_TRUE(start_servers());
  ClientProcess& observer = add_client();
  make_directory(observer);
  expect_successes(observer, make_requests<Create>("filler", 64));
  ClientProcess& client = add_client(ServerId{2});
  ASSERT_TRUE(execute(client, Chmod{"/d", 0777}).result);
  servers[2].pause(1h);
  expect_successes(client, make_requests<Create>("once", 16));
  client.crash();
  expect_successes(observer, make_requests<Unlink>("once", 16));
  expect_successes(observer, make_requests<Unlink>("filler", 64));
  world.run_for(10s);
  ASSERT_GT(get_probe_count("merge.committed"), 0);
  // Server 2 has no layout, so it sends its copies to the home shard, which executed only some resends.
  servers[2].resume();
  world.run_for(2s);
  for (const HistoryRecord& record : execute_concurrently(observer, make_requests<Stat>("once", 16)))
    EXPECT_EQ(get_status(record), Status::not_found);
  EXPECT_GT(get_probe_count("results.found_remotely"), 0);
}

TEST_F(StoredResultsTest, RetainedUnknownErrorsRetainOnlyTheirOwnResults) {
  ASSERT_TRUE(start_servers());
  ClientProcess& client = add_client();
  make_directory(client);
  const HistoryRecord applied = execute_until_unknown(client, make_requests<Create>("applied", 1)).front();
  const HistoryRecord lost = execute_until_unknown(client, make_requests<Create>("lost", 1), false).front();
  run_burst(run_burst(client));
  // One result, and one row for the client on each of at most two shards.
  EXPECT_LE(count_stored_rows(), 3);
  restart_servers();
  EXPECT_TRUE(execute(client, Stat{"/d/applied0"}).result);
  EXPECT_FALSE(execute(client, Stat{"/d/lost0"}).result);
  EXPECT_TRUE(resend(client, applied).result);
  EXPECT_TRUE(resend(client, lost).result);
}

TEST_F(StoredResultsTest, AClosedSessionLeavesNoRow) {
  ASSERT_TRUE(start_servers());
  run_burst(add_client()).close();
  EXPECT_EQ(count_stored_rows(), 0);
}

TEST_F(StoredResultsTest, ManyResultsEnlargeNoFrameAndNoStep) {
  ASSERT_TRUE(start_servers());
  ClientProcess& client = add_client();
  make_directory(client);
  ASSERT_TRUE(execute(client, Create{"/d/file"}).result);
  for (std::size_t index = 0; index < burst_count; ++index) run_burst(add_client(), "/d/file").crash();
  ASSERT_GE(count_stored_rows(), burst_count * burst_size);
  take_work_peaks();

  restart_servers();
  expect_successes(client, make_requests<Create>("filler", 64));
  world.run_for(3s);
  expect_successes(client, make_requests<Unlink>("filler", 64));
  ASSERT_TRUE(execute(client, Unlink{"/d/file"}).result);
  ASSERT_TRUE(execute(client, Rmdir{"/d"}).result);
  EXPECT_GT(get_probe_count("split.committed"), 0);
  const WorkPeaks peaks = take_work_peaks();
  EXPECT_LT(peaks.frame_bytes, burst_count * burst_size);
  EXPECT_LT(peaks.step_duration, max_step_duration);
}

TEST_F(StoredResultsTest, TheRowLimitEvictsBurstsButNoRetainedResult) {
  options.authority.results.max_row_count = 2 * burst_size;
  ASSERT_TRUE(start_servers());
  ClientProcess& client = add_client();
  make_directory(client);
  const HistoryRecord unknown = execute_until_unknown(client, make_requests<Create>("file", 1)).front();
  for (std::size_t index = 0; index < 6; ++index) run_burst(add_client(), "/d/file0").crash();
  world.run_for(4s);
  EXPECT_LE(count_stored_rows(), options.authority.results.max_row_count + 2);
  EXPECT_GT(get_probe_count("results.table_full"), 0);
  EXPECT_TRUE(resend(client, unknown).result);
}

TEST_F(StoredResultsTest, ResultsExpireAlthoughNoTermLastsAsLongAsTheRetention) {
  options.authority.results.retention_epoch_count = 20;
  ASSERT_TRUE(start_servers());
  ClientProcess& client = add_client();
  make_directory(client);
  const HistoryRecord unknown = execute_until_unknown(client, make_requests<Create>("file", 1)).front();
  ASSERT_TRUE(execute(client, Unlink{"/d/file0"}).result);
  run_burst(add_client()).crash();
  for (std::size_t index = 0; index < 8; ++index) {
    servers[index % 3].crash(false);
    servers[index % 3].start();
    world.run_for(3s);
  }
  EXPECT_EQ(count_stored_rows(), 0);
  EXPECT_EQ(resend(client, unknown).result.error().message, expired_result_message);
  EXPECT_FALSE(execute(client, Stat{"/d/file0"}).result);
}

TEST_F(StoredResultsTest, AHandoverThatVersion1PreparedIsInstalledInSlices) {
  ASSERT_TRUE(start_servers());
  ASSERT_EQ(count_stored_rows(), 0);
  for (ServerProcess& server : servers) server.crash(false);
  InstallResultsStep step;
  for (std::uint64_t index = 0; index < burst_count * burst_size; ++index)
    step.results.records.push_back({ClientId{1 + (index / burst_size)}, 1 + (index % burst_size), {1, 1}});
  const TransactionId transaction{ShardId{0}, Term{1}, 1};
  for (ServerProcess& server : servers) {
    auto& shards = server.get_disk().shards;
    shards[ShardId{0}].pairs[make_key(RowKind::decision, transaction)] = encode(std::vector{ShardId{1}});
    shards[ShardId{1}].pairs[make_key(RowKind::prepared, transaction)] =
        encode(PreparedWork{.steps = {step}});
  }
  restart_servers();
  EXPECT_EQ(count_stored_rows(RowKind::prepared), 0);
  EXPECT_EQ(count_stored_rows(), burst_count * burst_size);
  EXPECT_LT(take_work_peaks().step_duration, max_step_duration);
}

}  // namespace
}  // namespace fieldlock::simulation
