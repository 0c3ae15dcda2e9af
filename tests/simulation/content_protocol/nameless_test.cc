#include "simulation/content_protocol/content_cluster.h"

namespace fieldlock::simulation {
namespace {

class NamelessFile : public ContentCluster {
 protected:
  static void open_file(RawClient& client, InodeId inode) {
    run_in_loop(client, [inode](ContentCalls& calls) { calls.add_open_file(inode); });
  }
  bool has_inode(InodeId inode) { return get_status(execute(*admin, Stat{inode})) != Status::stale; }

  /// Returns a file that a new mount has written, removed and reported.
  HeldLease make_temporary_file() {
    HeldLease lease = create_file(add_mount(), "/temporary");
    open_file(*lease.client, lease.inode);
    EXPECT_EQ(send_step(lease, lease.make_write(0, make_bytes(1000))), Status::ok);
    EXPECT_TRUE(execute(*lease.client, Unlink{"/temporary"}));
    world.run_for(retention / 2);
    return lease;
  }
};

TEST_F(NamelessFile, ItStaysUsableAndCountsNowhere) {
  start_cluster();
  HeldLease lease = make_temporary_file();
  EXPECT_EQ(send_step(lease, lease.make_write(1000, "more", true)), Status::ok);
  EXPECT_TRUE(execute(*admin, SetXattr{lease.inode, "user.a", "b"}));
  EXPECT_EQ(get_directory_bytes("/"), 0U);
  EXPECT_EQ(get_attributes(lease.inode).link.value().link_count, 0U);
  EXPECT_EQ(get_status(execute(*admin, Link{lease.inode, "/again"})), Status::stale);
  world.run_for(3 * retention);
  EXPECT_EQ(read_file(*admin, lease.inode), make_bytes(1000) + "more");
  run_in_loop(*lease.client, [&](ContentCalls& calls) { calls.remove_open_file(lease.inode); });
  world.run_for(retention * 3 / 4);
  EXPECT_TRUE(has_inode(lease.inode));
  world.run_for(retention * 3 / 4);
  EXPECT_FALSE(has_inode(lease.inode));
}

TEST_F(NamelessFile, ItIsErasedWithoutAnyMountAndAfterAFailover) {
  start_cluster();
  const InodeId inode = write_file(*admin, "/f", make_bytes(1000));
  ASSERT_TRUE(execute(*admin, Unlink{"/f"}));
  servers[0].crash(true);
  world.run_for(retention * 3 / 2);
  EXPECT_FALSE(has_inode(inode));
}

TEST_F(NamelessFile, TheChunksOfALargeOneAreTrimmedAfterItsErasure) {
  start_cluster();
  HeldLease lease = create_file(*admin, "/f");
  for (std::uint64_t index = 0; index < 100; ++index)
    ASSERT_EQ(send_step(lease, upload_block(lease, index * chunk_bytes, "bytes")), Status::ok);
  ASSERT_EQ(send_step(lease, ReleaseLease{1}), Status::ok);
  ASSERT_TRUE(execute(*admin, Unlink{"/f"}));
  world.run_for(2 * retention);
  EXPECT_EQ(get_probe_count("contents.trimmed"), 1U);
  EXPECT_FALSE(has_inode(lease.inode));
}

TEST_F(NamelessFile, AFileWithoutContentsIsErasedAtOnce) {
  start_cluster();
  const InodeId inode = create_file(*admin, "/f", FileCreation::plain).inode;
  ASSERT_TRUE(execute(*admin, SetSize{inode, 5}));
  ASSERT_TRUE(execute(*admin, Unlink{"/f"}));
  EXPECT_FALSE(has_inode(inode));
}

TEST_F(NamelessFile, RetentionStopsWhileNoMountReports) {
  start_cluster();
  HeldLease lease = make_temporary_file();
  ASSERT_EQ(send_step(lease, ReleaseLease{1}), Status::ok);
  cut_off_client(*lease.client);
  for (ServerProcess& server : servers) server.crash(true);
  for (ServerProcess& server : servers) server.start();
  world.run_for(4 * retention);
  EXPECT_TRUE(has_inode(lease.inode));
  add_mount();
  world.run_for(2 * retention);
  EXPECT_FALSE(has_inode(lease.inode));
}

TEST_F(NamelessFile, ACutOffWriterKeepsItForTheLongRetention) {
  NodeOptions options;
  options.authority.contents.max_retention = 5min;
  start_cluster(options);
  add_mount();
  const HeldLease lease = make_temporary_file();
  cut_off_client(*lease.client);
  world.run_for(4min);
  EXPECT_TRUE(has_inode(lease.inode));
  world.run_for(2min);
  EXPECT_FALSE(has_inode(lease.inode));
}

TEST_F(NamelessFile, AKilledWriterDoesNotKeepIt) {
  start_cluster();
  add_mount();
  const HeldLease lease = make_temporary_file();
  lease.client->process.crash();
  world.run_for(2 * retention);
  EXPECT_FALSE(has_inode(lease.inode));
}

TEST_F(NamelessFile, ALinkPublishesItAtomicallyAndOnlyOnce) {
  start_cluster({}, 6);
  std::uint64_t remote_link_count = 0;
  for (int index = 0; index < 8; ++index) {
    const std::string directory = fmt::format("/d{}", index);
    const std::string path = directory + "/f";
    const InodeId parent = execute(*admin, Mkdir{directory}).value().inode;
    const InodeId replaced = write_file(*admin, path, "old");
    HeldLease lease = create_file(*admin, index % 2 == 0 ? path : "/elsewhere", FileCreation::nameless);
    remote_link_count += get_home_shard(parent) != get_home_shard(lease.inode) ? 1 : 0;
    ASSERT_EQ(send_step(lease, lease.make_write(0, make_bytes(1000), true)), Status::ok);
    EXPECT_EQ(get_directory_bytes(directory.c_str()), 3U);
    EXPECT_EQ(get_status(execute(*admin, Link{lease.inode, path})), Status::exists);
    EXPECT_EQ(get_status(execute(*admin, Link{lease.inode, directory, true})), Status::is_directory);
    ASSERT_TRUE(execute(*admin, Link{lease.inode, path, true}));
    EXPECT_EQ(get_attributes(path).inode, lease.inode);
    EXPECT_EQ(get_attributes(path).link.value().parent, parent);
    EXPECT_EQ(get_directory_bytes(directory.c_str()), 1000U);
    EXPECT_EQ(get_attributes(parent).dirstat.value().file_count, 1U);
    EXPECT_EQ(read_file(*admin, replaced), "old");
    if (index < 4) continue;
    ASSERT_TRUE(execute(*admin, Unlink{path}));
    EXPECT_EQ(get_directory_bytes(directory.c_str()), 0U);
    EXPECT_EQ(get_status(execute(*admin, Link{lease.inode, path})), Status::stale);
  }
  EXPECT_GT(remote_link_count, 0U);
  world.run_for(2 * retention);
  EXPECT_EQ(get_probe_count("contents.nameless_file_erased"), 12U);
  EXPECT_EQ(execute(*admin, Totals{"/"}).value().totals, (RecursiveTotals{4, 8, 4000}));
}

}  // namespace
}  // namespace fieldlock::simulation
