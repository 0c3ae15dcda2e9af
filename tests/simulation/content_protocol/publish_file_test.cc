#include "fieldlock/limits.h"
#include "simulation/content_protocol/content_cluster.h"

namespace fieldlock::simulation {
namespace {

using PublishFileTest = ContentCluster;

TEST_F(PublishFileTest, OneMutationStoresTheBytesInlineOrInAPack) {
  start_cluster();
  std::uint64_t total_bytes = 0;
  for (const std::size_t size : {0UL, 1UL, max_inline_bytes, max_inline_bytes + 1, max_published_bytes}) {
    SCOPED_TRACE(size);
    const std::uint64_t mutation_count = admin->process.get_last_sequence();
    const std::size_t object_count = count_objects();
    const std::string path = "/" + std::to_string(size);
    const InodeId inode = execute(*admin, PublishFile{path, make_bytes(size)}).value().inode;
    EXPECT_EQ(admin->process.get_last_sequence(), mutation_count + 1);
    EXPECT_EQ(count_objects(), object_count + (size > max_inline_bytes ? 1 : 0));
    EXPECT_EQ(get_attributes(path).inode, inode);
    EXPECT_EQ(read_file(*admin, inode), make_bytes(size));
    EXPECT_FALSE(get_size_group(inode).summary.has_writer);
    EXPECT_EQ(get_directory_bytes("/"), total_bytes += size);
  }
}

TEST_F(PublishFileTest, AHoleFollowsTheBytesAndALeaseCanChangeThem) {
  start_cluster();
  const InodeId inode = execute(*admin, PublishFile{"/f", make_bytes(1000), 3000}).value().inode;
  EXPECT_EQ(get_size_group(inode).summary.allocated_bytes, 1000U);
  HeldLease lease = acquire_lease(*admin, inode);
  ASSERT_EQ(send_step(lease, lease.make_write(999, "xy", true)), Status::ok);
  EXPECT_EQ(read_file(*admin, inode), make_bytes(999) + "xy" + std::string(1999, '\0'));
}

TEST_F(PublishFileTest, TheAttributesFollowTheRulesOfTheirOwnCalls) {
  start_cluster();
  RawClient& user = add_client();
  user.options.credentials = {1000, 100, {101}};
  const PublishFile request{.location = "/f",
                            .mode = 06444,
                            .gid = 101,
                            .mtime_ns = 7,
                            .xattrs = {{"user.b", "2"}, {"user.a", "1"}}};
  ASSERT_TRUE(execute(user, request));
  const Attributes attributes = get_attributes("/f");
  EXPECT_EQ(attributes.ownership.value().uid, 1000U);
  EXPECT_EQ(attributes.ownership.value().gid, 101U);
  EXPECT_EQ(attributes.ownership.value().mode, 06444);
  EXPECT_EQ(attributes.size.value().mtime_ns, 7);
  EXPECT_EQ(execute(user, ListXattr{"/f"}).value().names, (std::vector<std::string>{"user.a", "user.b"}));

  EXPECT_EQ(get_status(execute(user, PublishFile{.location = "/f", .uid = 0})), Status::not_permitted);
  EXPECT_EQ(get_status(execute(user, PublishFile{.location = "/f", .gid = 102})), Status::not_permitted);
  EXPECT_EQ(get_status(execute(user, PublishFile{.location = "/f", .xattrs = {{"trusted.a", ""}}})),
            Status::not_permitted);
  EXPECT_EQ(get_attributes("/f").inode, attributes.inode);
}

TEST_F(PublishFileTest, ARefusalChangesNothingAndLeavesNoPack) {
  start_cluster();
  ASSERT_TRUE(execute(*admin, Mkdir{"/d", 01777}));
  ASSERT_TRUE(execute(*admin, Create{"/d/f"}));
  RawClient& user = add_client();
  user.options.credentials = {1000, 100};
  const std::string bytes = make_bytes(1000);
  EXPECT_EQ(get_status(execute(*admin, PublishFile{.location = "/d/f", .bytes = bytes, .no_replace = true})),
            Status::exists);
  EXPECT_EQ(get_status(execute(*admin, PublishFile{"/d", bytes})), Status::is_directory);
  EXPECT_EQ(get_status(execute(*admin, PublishFile{"/d/g/", bytes})), Status::is_directory);
  EXPECT_EQ(get_status(execute(user, PublishFile{"/d/f", bytes})), Status::not_permitted);
  EXPECT_EQ(get_status(execute(user, PublishFile{"/d/g", make_bytes(max_published_bytes + 1)})),
            Status::invalid_argument);
  EXPECT_EQ(get_status(execute(user, PublishFile{"/d/g", bytes, max_file_size_bytes + 1})),
            Status::file_too_large);
  bucket.faults.is_full = true;
  EXPECT_EQ(get_status(execute(*admin, PublishFile{"/d/f", bytes})), Status::no_space);
  world.run_for(1s);
  EXPECT_EQ(count_objects(), 0U);
  EXPECT_EQ(get_attributes("/d").dirstat.value().file_count, 1U);
  EXPECT_EQ(get_directory_bytes("/d"), 0U);
}

TEST_F(PublishFileTest, ARefusalKeepsThePackThatItSharesWithASuccess) {
  start_cluster();
  const Outcome<AnyReply> refused = start_request(
      *admin, PublishFile{.location = "/f", .bytes = make_bytes(900), .xattrs = {{"unknown.a", ""}}});
  const Outcome<AnyReply> accepted = start_request(*admin, PublishFile{"/g", make_bytes(1000, 1)});
  EXPECT_FALSE(wait_for_result(refused));
  ASSERT_TRUE(wait_for_result(accepted));
  world.run_for(1s);
  EXPECT_EQ(get_probe_count("contents.pack_written"), 1U);
  EXPECT_EQ(read_file(*admin, get_attributes("/g").inode), make_bytes(1000, 1));
}

TEST_F(PublishFileTest, ItReplacesAFileOfAnyShardWhoseBytesStayReadableByHandle) {
  start_cluster({}, 3);
  ASSERT_TRUE(execute(*admin, Mkdir{"/d", 0777, 4, 3}));
  std::size_t remote_count = 0;
  for (std::size_t index = 0; index < 8; ++index) {
    const std::string path = "/d/" + std::to_string(index);
    const InodeId old_inode = execute(*admin, PublishFile{"/source", make_bytes(500)}).value().inode;
    ASSERT_TRUE(execute(*admin, Rename{"/source", path}));
    const InodeId inode = execute(*admin, PublishFile{path, make_bytes(700, index)}).value().inode;
    remote_count += get_home_shard(inode) != get_home_shard(old_inode) ? 1 : 0;
    EXPECT_EQ(read_file(*admin, get_attributes(path).inode), make_bytes(700, index));
    EXPECT_EQ(get_attributes(old_inode).link.value().link_count, 0U);
    EXPECT_EQ(read_file(*admin, old_inode), make_bytes(500));
    EXPECT_EQ(get_directory_bytes("/d"), 700 * (index + 1));
  }
  EXPECT_GT(remote_count, 0U);
}

TEST_F(PublishFileTest, NoNameAppearsBeforeThePackIsDurableAlsoAcrossAFailover) {
  start_cluster();
  bucket.faults.is_paused = true;
  const Outcome<AnyReply> outcome = start_request(add_client(), PublishFile{"/f", make_bytes(1000)});
  world.run_for(1s);
  EXPECT_EQ(get_status(execute(*admin, Stat{"/f"})), Status::not_found);
  servers[0].crash(true);
  world.run_for(3s);
  bucket.faults.is_paused = false;
  EXPECT_EQ(read_file(*admin, std::get<InodeReply>(wait_for_result(outcome).value()).inode),
            make_bytes(1000));
}

}  // namespace
}  // namespace fieldlock::simulation
