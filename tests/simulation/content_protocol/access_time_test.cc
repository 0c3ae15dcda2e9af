// RecordAccess and ObjectSigning.

#include "simulation/content_protocol/content_cluster.h"

namespace fieldlock::simulation {
namespace {

class AccessTimeTest : public ContentCluster {
 protected:
  void SetUp() override {
    start_cluster();
    file = write_file(*admin, "/f", make_bytes(1000));
    set_atime_age(2 * atime_granularity_ns);
  }

  void set_atime_age(std::int64_t age_ns) {
    const TimeUpdate atime{TimeUpdate::Kind::value,
                           admin->process.get_scheduler().get_wall_time_ns() - age_ns};
    ASSERT_TRUE(execute(*admin, SetTimes{file, atime}));
    before = get_size_group(file);
  }

  Status record_access(RawClient& client) {
    return send_step({&client, file}, RecordAccess{before.ctime_ns});
  }

  InodeId file{};
  SizeGroup before;
};

TEST_F(AccessTimeTest, AReaderAdvancesOnlyTheAtime) {
  RawClient& reader = add_client();
  reader.options.credentials = {1000, 1000};
  EXPECT_EQ(record_access(reader), Status::ok);
  SizeGroup after = get_size_group(file);
  EXPECT_GT(after.atime_ns, before.atime_ns + atime_granularity_ns);
  after.atime_ns = before.atime_ns;
  EXPECT_EQ(after, before);
}

TEST_F(AccessTimeTest, ARecentAtimeStays) {
  set_atime_age(atime_granularity_ns / 2);
  EXPECT_EQ(record_access(*admin), Status::ok);
  EXPECT_EQ(get_size_group(file), before);
}

TEST_F(AccessTimeTest, ALateStepDoesNotUndoSetTimes) {
  const RecordAccess late_step{before.ctime_ns};
  set_atime_age(3 * atime_granularity_ns);
  EXPECT_EQ(send_step({admin, file}, late_step), Status::ok);
  EXPECT_EQ(get_size_group(file), before);
}

TEST_F(AccessTimeTest, ItNeedsPermissionAndBreaksNoExplicitLock) {
  ASSERT_TRUE(execute(*admin, Chmod{file, 0600}));
  RawClient& stranger = add_client();
  stranger.options.credentials = {1000, 1000};
  EXPECT_EQ(record_access(stranger), Status::access_denied);
  ASSERT_TRUE(execute(*admin, Lock{file, Groups::size}));
  EXPECT_EQ(record_access(add_client()), Status::ok);
  EXPECT_EQ(get_size_group(file), before);
}

TEST_F(AccessTimeTest, OnlyAnAdminGetsTheSignatureOfAnyObject) {
  const MappedExtent mapped = call(*admin, MapRead{file, {0, 1000}}).value().extents.at(0);
  const ObjectSigning request{file, std::get<PieceSource>(mapped.extent.source).object};
  EXPECT_TRUE(fetch_stored_bytes(file, {mapped.extent, call(*admin, request).value(), true}));
  for (const Role role : {Role::compute_node, Role::single_user}) {
    RawClient& client = add_client(Principal{.role = role, .user = {1000, 1000}});
    client.options.timeout = 1s;
    EXPECT_TRUE(call(client, StoreQuery{}));
    EXPECT_FALSE(call(client, request));
  }
}

}  // namespace
}  // namespace fieldlock::simulation
