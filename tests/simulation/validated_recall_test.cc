// A mutation recalls only what it will write, and all of that at once. See the scripts
// guessed_plan_breaks_lock, failing_rename_breaks_lock, link_unlink_breaks_unrelated_lock,
// cached_link_unlink_breaks_lock and rename_waits_for_leases_in_series.

#include "simulation/directed_cluster.h"
#include "simulation/scenario.h"

namespace fieldlock::simulation {
namespace {

class ValidatedRecallTest : public testing::Test, public DirectedCluster {
 protected:
  /// "/left" and "/right" are on different shards.
  void SetUp() override {
    options.cluster_map = {3, 3, 1};
    ASSERT_TRUE(start_servers());
    for (int index = 0; index < 3; ++index) add_client(static_cast<ServerId>(index));
    left_shard = make_directory("/left");
    while (make_directory("/right") == left_shard) expect_success(get_writer(), Rmdir{"/right"});
  }

  ClientProcess& get_writer() { return clients[0]; }
  ClientProcess& get_holder() { return clients[1]; }
  ClientProcess& get_reader() { return clients[2]; }

  ShardId make_directory(const std::string& path) {
    return get_home_shard(
        std::get<InodeReply>(execute(get_writer(), Mkdir{path, 0777, 1}).result.value()).inode);
  }
  InodeId create_file(const std::string& path) {
    return std::get<InodeReply>(execute(get_writer(), Create{path}).result.value()).inode;
  }
  void expect_success(ClientProcess& client, const AnyRequest& request) {
    EXPECT_TRUE(execute(client, request).result);
  }
  void cache_path(ClientProcess& client, const std::string& path) {
    world.run_for(1s);
    for (int index = 0; index < 3; ++index) expect_success(client, Stat{path, Groups::ownership});
    const Result<AnyReply> result = execute(client, Stat{path, Groups::ownership}).result;
    EXPECT_TRUE(result && std::get<StatReply>(*result).is_cached);
  }

  void expect_status(const AnyRequest& request, Status expected, Duration max_duration = write_margin) {
    const HistoryRecord record = execute(get_writer(), request);
    EXPECT_EQ(record.result ? Status::ok : record.result.error().status, expected);
    EXPECT_LT(Duration{record.end_ns - record.start_ns}, max_duration);
  }
  std::uint64_t get_break_count() { return world.get_counters().get("recall.explicit_lock_expired"); }

  /// Links and unlinks `path`, which the reader has looked up in between.
  void repeat_link(ClientProcess& client, InodeId file, const std::string& path) {
    const auto unlink = [=, this, &client](const HistoryRecord& /*record*/) {
      client.execute(Unlink{path}, {}, [=, this, &client](const HistoryRecord& record) {
        unlink_count += record.result ? 1 : 0;
        repeat_link(client, file, path);
      });
    };
    client.execute(Link{file, path}, {}, [=, &client](const HistoryRecord& /*record*/) {
      client.execute(Stat{path, Groups::ownership}, {}, unlink);
    });
  }

  ShardId left_shard{};
  std::size_t unlink_count = 0;
};

TEST_F(ValidatedRecallTest, TheUnlinkOfOneOfTwoLinksLeavesOtherGroupsAlone) {
  const InodeId file = create_file("/left/first");
  expect_success(get_writer(), Link{file, "/left/second"});
  expect_success(get_writer(), Rename{"/left/first", "/right/first"});
  expect_success(get_holder(), Lock{file, Groups::xattr});
  cache_path(get_reader(), "/right/first");
  expect_status(Unlink{"/right/first"}, Status::ok);
  EXPECT_EQ(get_break_count(), 0);
}

TEST_F(ValidatedRecallTest, AFailingRmdirLeavesTheLocksOfItsDirectory) {
  while (make_directory("/left/d") == left_shard) expect_success(get_writer(), Rmdir{"/left/d"});
  create_file("/left/d/file");
  expect_success(get_holder(), Lock{"/left/d", Groups::xattr});
  cache_path(get_reader(), "/left/d");
  expect_status(Rmdir{"/left/d"}, Status::not_empty);
  EXPECT_EQ(get_break_count(), 0);
}

TEST_F(ValidatedRecallTest, AFailingRenameLeavesTheLockOfItsSource) {
  expect_success(get_holder(), Lock{create_file("/left/file")});
  create_file("/right/file");
  make_directory("/right/directory");
  expect_status(Rename{"/left/file", "/right/file", true}, Status::exists);
  for (int index = 0; index < 30; ++index)
    expect_status(Rename{"/left/file", "/right/directory"}, Status::is_directory);
  EXPECT_EQ(get_break_count(), 0);
}

TEST_F(ValidatedRecallTest, ConcurrentUnlinksOfFurtherLinksLeaveOtherGroupsAlone) {
  const InodeId file = create_file("/left/file");
  expect_success(get_holder(), Lock{file, Groups::xattr});
  for (int index = 0; index < 4; ++index) {
    ClientProcess& client = add_client(static_cast<ServerId>(index % 3));
    const std::string path = fmt::format("/{}/link{}", index % 2 == 0 ? "left" : "right", index);
    client.run_after(0s, [=, this, &client] { repeat_link(client, file, path); });
  }
  world.run_for(4 * lease_duration);
  EXPECT_GT(unlink_count, 100);
  EXPECT_EQ(get_break_count(), 0);
}

TEST_F(ValidatedRecallTest, AReplacingRenameWaitsForAllExplicitLocksAtOnce) {
  for (const char* destination : {"/right/target", "/left/target"}) {
    expect_success(get_holder(), Lock{create_file("/left/source")});
    expect_success(get_holder(), Lock{create_file(destination)});
    expect_status(Rename{"/left/source", destination}, Status::ok, lease_duration + (2 * write_margin));
  }
  EXPECT_EQ(get_break_count(), 4);
}

// See the script other_writers_starve_unlink.
TEST_F(ValidatedRecallTest, WritersOfSingleGroupsResumeNoGrantsWhileAnUnlinkWaits) {
  const InodeId file = create_file("/left/file");
  const auto add_dead_reader = [&](Groups groups) {
    ClientProcess& reader = add_client(ServerId{2});
    for (int index = 0; index < 3; ++index) expect_success(reader, Stat{file, groups});
    reader.crash();
  };
  world.run_for(1s);
  add_dead_reader(Groups::xattr);
  std::optional<HistoryRecord> unlink;
  get_holder().run_after(0s, [&] {
    get_holder().execute(Unlink{"/left/file"}, {}, [&](const HistoryRecord& record) { unlink = record; });
  });
  world.run_for(lease_duration / 2);
  expect_status(SetSize{file, 1}, Status::ok);
  add_dead_reader(Groups::size);
  EXPECT_TRUE(world.run_until([&] { return unlink.has_value(); }, (lease_duration / 2) + write_margin));
}

// See the script waiting_unlink_delays_other_groups.
TEST_F(ValidatedRecallTest, AWriteWithoutAConflictingHoldPassesAWaitingUnlink) {
  const InodeId file = create_file("/left/file");
  expect_success(get_holder(), Lock{file, Groups::xattr});
  ClientProcess& reader = add_client(ServerId{2});
  world.run_for(1s);
  for (int index = 0; index < 3; ++index) expect_success(reader, Stat{file, Groups::size});
  // The size stays granted until the paused reader resumes, so the truncation meets the barrier.
  reader.pause(write_margin / 2);
  get_reader().run_after(
      0s, [&] { get_reader().execute(Unlink{"/left/file"}, {}, [](const HistoryRecord& /*record*/) {}); });
  world.run_for(write_margin / 4);
  expect_status(SetSize{file, 1}, Status::ok);
}

}  // namespace
}  // namespace fieldlock::simulation
