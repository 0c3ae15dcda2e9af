#include "simulation/content_protocol/content_cluster.h"

namespace fieldlock::simulation {
namespace {

class StoreAccessTest : public ContentCluster {
 protected:
  /// Server 0 alone gets `faults`.
  void expect_handover(const StoreFaults& faults) {
    start_cluster();
    servers[0].crash(true);
    servers[0].set_content_store(own_bucket_);
    servers[0].start();
    ASSERT_TRUE(world.run_until([&] { return servers[0].get_led_shard_count() == 1; }, 120s));
    own_bucket_.faults = faults;
    const InodeId inode = write_file(*admin, "/f", make_bytes(1000));
    EXPECT_EQ(read_file(*admin, inode), make_bytes(1000));
    world.run_for(60s);
    EXPECT_EQ(servers[0].get_status().degradation, Degradation::store_unwritable);
    EXPECT_EQ(servers[0].get_led_shard_count(), 0U);

    own_bucket_.faults = {};
    EXPECT_TRUE(world.run_until([&] { return servers[0].get_led_shard_count() == 1; }, 120s));
    const std::uint64_t probe_count = get_probe_count("contents.store_probed");
    world.run_for(30s);
    EXPECT_EQ(get_probe_count("contents.store_probed"), probe_count);
  }

 private:
  MemoryBucket own_bucket_;
};

TEST_F(StoreAccessTest, AServerWhoseRequestsAloneFailGivesUpItsShards) { expect_handover({.is_down = true}); }

TEST_F(StoreAccessTest, AServerWhoseRequestsAloneHangGivesUpItsShards) {
  expect_handover({.is_paused = true});
}

TEST_F(StoreAccessTest, AnOutageOfTheWholeStoreDegradesNoServer) {
  start_cluster();
  for (bool* fault : {&bucket.faults.is_down, &bucket.faults.is_paused}) {
    *fault = true;
    const Outcome<AnyReply> outcome = start_request(*admin, PublishFile{"/f", make_bytes(1000)});
    world.run_for(20s);
    *fault = false;
    EXPECT_TRUE(wait_for_result(outcome));
    world.run_for(20s);
  }
  EXPECT_GT(get_probe_count("contents.store_probed"), 0U);
  EXPECT_EQ(get_probe_count("health.degraded"), 0U);
}

}  // namespace
}  // namespace fieldlock::simulation
