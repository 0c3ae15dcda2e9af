// Which calls a cluster refuses when its stores report little disk space.

#include "simulation/maintenance/operated_cluster.h"

namespace fieldlock::simulation {
namespace {

class DiskSpaceTest : public testing::Test {
 protected:
  DiskSpaceTest() { cluster.world.run_for(5s); }

  void set_disk_state(std::size_t server, DiskState state) {
    cluster.servers.at(server).get_disk().space.state = state;
    cluster.world.run_for(1s);
  }

  Status get_call_status(AnyRequest request) {
    const Result<AnyReply> result = cluster.execute(std::move(request));
    return result ? Status::ok : result.error().status;
  }

  OperatedCluster cluster{1, OperatedCluster::make_configuration(3, 6)};
};

TEST_F(DiskSpaceTest, LowFollowersStopOnlyGrowth) {
  for (const AnyRequest& request :
       std::vector<AnyRequest>{Mkdir{"/d"}, Create{"/f"}, SetXattr{"/f", "user.a", "1"}})
    ASSERT_EQ(get_call_status(request), Status::ok);
  set_disk_state(1, DiskState::low);
  set_disk_state(2, DiskState::low);
  for (const AnyRequest& request : std::vector<AnyRequest>{Mkdir{"/g"}, Create{"/g"}, Symlink{"/g", "/g"},
                                                           Link{"/f", "/g"}, SetXattr{"/f", "user.b", "1"}})
    EXPECT_EQ(get_call_status(request), Status::no_space) << request.index();
  EXPECT_EQ(get_call_status(Create{"/f"}), Status::exists);
  for (const AnyRequest& request :
       std::vector<AnyRequest>{Stat{"/f"}, Chmod{"/f", 0600}, SetSize{"/f", 1}, RemoveXattr{"/f", "user.a"},
                               Rename{"/f", "/d/f"}, Unlink{"/d/f"}, Rmdir{"/d"}})
    EXPECT_EQ(get_call_status(request), Status::ok) << request.index();
  set_disk_state(2, DiskState::normal);
  EXPECT_EQ(get_call_status(Create{"/g"}), Status::ok);
}

// Replaces the scripts renames_fill_disk and equal_length_renames_fill_disk.
TEST_F(DiskSpaceTest, LowDisksRefuseOnlyTheRenamesThatAddBytes) {
  for (const char* path : {"/file", "/replaced", "/exchanged-file"})
    ASSERT_EQ(get_call_status(Create{path}), Status::ok);
  set_disk_state(1, DiskState::low);
  set_disk_state(2, DiskState::low);
  EXPECT_EQ(get_call_status(Rename{"/file", "/longer"}), Status::no_space);
  for (const Rename& request :
       {Rename{"/file", "/same"}, Rename{"/same", "/a"}, Rename{"/a", "/replaced"},
        Rename{.location = "/replaced", .new_location = "/exchanged-file", .should_exchange = true}})
    EXPECT_EQ(get_call_status(request), Status::ok) << request.new_location.path;
  set_disk_state(1, DiskState::critical);
  set_disk_state(2, DiskState::critical);
  EXPECT_EQ(get_call_status(Rename{"/replaced", "/other"}), Status::no_space);
  EXPECT_EQ(get_call_status(Rename{"/exchanged-file", "/exchanged"}), Status::ok);
}

TEST_F(DiskSpaceTest, OneFullDiskLosesItsShardsAndStopsGrowthOnlyIfAQuorumNeedsIt) {
  set_disk_state(0, DiskState::full);
  EXPECT_EQ(cluster.servers[0].get_led_shard_count(), 0U);
  EXPECT_EQ(get_call_status(Create{"/f"}), Status::ok);
  cluster.servers[1].crash(false);
  cluster.world.run_for(3s);
  EXPECT_EQ(get_call_status(Create{"/g"}), Status::no_space);
}

TEST_F(DiskSpaceTest, ATransactionThatIsRefusedAfterItsPrepareLeavesNothing) {
  std::map<Status, std::uint64_t> status_counts;
  ClientProcess& client = cluster.clients.front();
  for (int index = 0; index < 2000; ++index) {
    for (ServerProcess& server : cluster.servers)
      server.get_disk().space.state = index / 100 % 2 == 0 ? DiskState::normal : DiskState::low;
    client.run_after(0s, [&, index] {
      client.execute(Mkdir{fmt::format("/{}", index), 0755, 4}, {}, [&](const HistoryRecord& record) {
        ++status_counts[record.result ? Status::ok : record.result.error().status];
      });
    });
    cluster.world.run_for(3ms);
  }
  const RecursiveTotals totals = cluster.expect_exact_tree();
  EXPECT_EQ(totals.subdirectory_count, status_counts[Status::ok]);
  EXPECT_EQ(status_counts[Status::ok] + status_counts[Status::no_space], 2000U);
  EXPECT_GT(std::min(status_counts[Status::ok], status_counts[Status::no_space]), 0U);
}

}  // namespace
}  // namespace fieldlock::simulation
