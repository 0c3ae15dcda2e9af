#include "client/file_lock_client.h"
#include "fieldlock/limits.h"
#include "simulation/content_protocol/content_cluster.h"

namespace fieldlock::simulation {
namespace {

using Publications = ContentCluster;

TEST_F(Publications, ACreateAndOnePublicationWriteEachSizeWithoutARecall) {
  start_cluster();
  RawClient& writer = add_mount();
  std::uint64_t byte_count = 0;
  for (const std::size_t size : {max_inline_bytes, max_payload_bytes, 3 * max_payload_bytes}) {
    const std::uint64_t pack_count = get_probe_count("contents.pack_written");
    const std::string bytes = make_bytes(size);
    HeldLease lease = create_file(writer, fmt::format("/{}", size));
    Publication publication =
        size > max_payload_bytes ? upload_block(lease, 0, bytes) : lease.make_write(0, bytes);
    publication.should_release = true;
    publication.mtime_ns = 5;
    ASSERT_EQ(send_step(lease, publication), Status::ok);
    EXPECT_EQ(get_probe_count("contents.pack_written") - pack_count, size == max_payload_bytes ? 1U : 0U);
    EXPECT_EQ(read_file(*admin, lease.inode), bytes);
    EXPECT_EQ(get_size_group(lease.inode).summary, (ContentSummary{1, 1, size, false}));
    EXPECT_EQ(get_size_group(lease.inode).mtime_ns, 5);
    EXPECT_EQ(get_directory_bytes("/"), byte_count += size);
  }
  EXPECT_EQ(get_probe_count("contents.recall_sent"), 0U);
}

TEST_F(Publications, ARepetitionChangesNothingEvenAfterTheRelease) {
  start_cluster();
  HeldLease lease = create_file(*admin, "/f");
  const Publication truncation = lease.make_truncation(0);
  const Publication write = lease.make_write(0, make_bytes(1000), true);
  for (const Publication& publication : {truncation, write, truncation, write})
    EXPECT_EQ(send_step(lease, publication), Status::ok);
  acquire_lease(add_mount(), lease.inode);
  // The current version could include another generation's truncation.
  EXPECT_EQ(wait_for_result(start_step(*admin, lease.inode, write)).value(), 0U);
  EXPECT_EQ(read_file(*admin, lease.inode), make_bytes(1000));
  EXPECT_EQ(get_probe_count("contents.pack_written"), 1U);
  EXPECT_EQ(wait_for_result(start_step(*admin, lease.inode, ReleaseLease{1})).value(), 2U);
  EXPECT_TRUE(get_size_group(lease.inode).summary.has_writer);
}

TEST_F(Publications, ARefusalEndsTheGeneration) {
  start_cluster();
  HeldLease lease = create_file(*admin, "/f");
  const Publication write = lease.make_write(0, make_bytes(1000));
  bucket.faults.is_full = true;
  EXPECT_EQ(send_step(lease, write), Status::no_space);
  bucket.faults.is_full = false;
  servers[0].crash(true);
  EXPECT_EQ(send_step(lease, write), Status::lock_lost);
  EXPECT_EQ(get_size_group(lease.inode).size, 0U);
  lease = acquire_lease(*admin, lease.inode);
  EXPECT_EQ(send_step(lease, lease.make_write(0, "later")), Status::ok);
}

TEST_F(Publications, ALostFileLockRefusesOnlyThoseThatHaveNotApplied) {
  start_cluster({}, 6);
  RawClient& writer = add_client();
  const InodeId locked = create_file(writer, "/locked", FileCreation::plain).inode;
  const auto lock_file = [&](RawClient& client) {
    return wait_for_result(start_call<void>(client, [&](ContentCalls& /*calls*/, auto done) {
      client.process.get_file_locks().set_lock(1, {locked}, true, client.options, std::move(done));
    }));
  };
  ASSERT_TRUE(lock_file(writer));
  ASSERT_TRUE(execute(writer, Mkdir{.location = "/d", .fragment_count = 4}));
  std::vector<std::pair<HeldLease, Publication>> files;
  for (const char* path : {"/f", "/d/0", "/d/1", "/d/2", "/d/3"}) {
    HeldLease lease = create_file(writer, path);
    const Publication publication = lease.make_write(0, make_bytes(1000));
    ASSERT_EQ(send_step(lease, publication), Status::ok);
    files.emplace_back(lease, publication);
  }
  EXPECT_TRUE(std::ranges::any_of(
      files, [&](const auto& file) { return get_home_shard(file.first.inode) != get_home_shard(locked); }));
  writer.process.pause(40s);
  ASSERT_TRUE(lock_file(*admin));
  for (auto& [lease, publication] : files) {
    EXPECT_EQ(send_step(lease, publication), Status::ok);
    EXPECT_EQ(send_step(lease, lease.make_write(0, "late")), Status::no_locks);
    EXPECT_FALSE(get_size_group(lease.inode).summary.has_writer);
    EXPECT_EQ(read_file(*admin, lease.inode), make_bytes(1000));
  }
}

TEST_F(Publications, MalformedOnesChangeNothing) {
  start_cluster();
  const InodeId inode = write_file(*admin, "/f", "kept");
  using Alteration = std::function<void(Publication&)>;
  const std::vector<std::pair<Status, Alteration>> cases{
      {Status::invalid_argument, [](Publication& each) { ++each.payload.front(); }},
      {Status::invalid_argument, [](Publication& each) { ++each.payload_pieces.front().length; }},
      {Status::invalid_argument, [](Publication& each) { each.payload_pieces.push_back({7, 0}); }},
      {Status::invalid_argument, [](Publication& each) { ++each.number; }},
      {Status::invalid_argument, [](Publication& each) { each.new_size = 0; }},
      {Status::invalid_argument, [](Publication& each) { each.blocks = {{0, {}}}; }},
      {Status::invalid_argument, [](Publication& each) { each.blocks = {{0, {{0, 1}}}, {0, {{1, 1}}}}; }},
      {Status::invalid_argument, [](Publication& each) { each.blocks = {{0, {{0, max_block_bytes + 1}}}}; }},
      {Status::invalid_argument, [](Publication& each) { each.holes = {{0, max_file_size_bytes}}; }},
      {Status::file_too_large, [](Publication& each) { each.holes = {{~std::uint64_t{0}, 2}}; }},
      {Status::lock_lost, [](Publication& each) { ++each.generation; }},
      {Status::file_too_large,
       [](Publication& each) {
         each.blocks = {{0, {}}};
         for (std::uint64_t index = 0; index < max_chunk_extent_count; ++index)
           each.blocks.front().pieces.push_back({2000 + (2 * index), 1});
       }},
  };
  for (const auto& [status, alter] : cases) {
    HeldLease lease = acquire_lease(*admin, inode);
    Publication publication = lease.make_write(0, make_bytes(1000));
    alter(publication);
    EXPECT_EQ(send_step(lease, publication), status) << lease.generation;
    EXPECT_EQ(read_file(*admin, inode), "kept");
  }
}

TEST_F(Publications, OnlyTheHolderPublishesAndUploads) {
  start_cluster();
  HeldLease lease = create_file(*admin, "/f");
  HeldLease impostor{&add_client(), lease.inode};
  EXPECT_EQ(send_step(impostor, impostor.make_write(0, "x")), Status::lock_lost);
  EXPECT_EQ(send_step(impostor, ReleaseLease{1}), Status::ok);
  const UploadSigning signing{lease.inode, 1, 1, {{0, 3}}};
  EXPECT_EQ(get_status(call(*impostor.client, signing)), Status::lock_lost);
  const std::string signature = call(*admin, signing).value().at(0);
  const auto put_block = [&](std::uint64_t index, const std::string& bytes) {
    const std::string name = make_object_name(lease.inode, {epoch, 1, 1, index});
    return request_store<void>([&](ObjectStore& store) {
             return store.put_object({name, {share_bytes(auto(bytes))}, signature});
           })
        .has_value();
  };
  EXPECT_FALSE(put_block(0, "long"));
  EXPECT_FALSE(put_block(1, "abc"));
  EXPECT_TRUE(put_block(0, "abc"));
  EXPECT_EQ(send_step(lease, lease.make_write(0, "x")), Status::ok);
  EXPECT_EQ(get_status(call(*admin, signing)), Status::invalid_argument);
}

TEST_F(Publications, ABlockInAnotherCopyOfADirectoryStoreIsRefused) {
  start_cluster({.store_location = StoreLocation{.directory = "/store"}});
  HeldLease lease = create_file(*admin, "/f");
  EXPECT_EQ(send_step(lease, upload_block(lease, 0, make_bytes(50'000))), Status::ok);
  const Publication publication = upload_block(lease, 50'000, make_bytes(50'000));
  bucket.objects.erase(make_object_name(lease.inode, {epoch, 1, 2, 0}));
  EXPECT_EQ(send_step(lease, publication), Status::no_data);
  EXPECT_EQ(get_size_group(lease.inode).size, 50'000U);
}

TEST_F(Publications, TruncatedChunksOfASparseFileNeverReappear) {
  start_cluster();
  constexpr std::uint64_t stride = std::uint64_t{1} << 50U;
  HeldLease lease = create_file(*admin, "/f");
  for (std::uint64_t index = 0; index < 1000; ++index)
    ASSERT_EQ(send_step(lease, lease.make_write(index * stride, make_bytes(1000))), Status::ok);
  // One page spans the hole between two chunks.
  const MapPage hole = call(*admin, MapRead{lease.inode, {chunk_bytes, ~std::uint64_t{0}}}).value();
  EXPECT_EQ(hole.range, (FileRange{chunk_bytes, stride - chunk_bytes}));
  EXPECT_TRUE(hole.extents.empty());

  ASSERT_EQ(send_step(lease, lease.make_truncation(10)), Status::ok);
  EXPECT_EQ(get_probe_count("contents.trimmed"), 0U);
  servers[0].crash(true);
  ASSERT_EQ(send_step(lease, lease.make_truncation(1000 * stride)), Status::ok);
  EXPECT_EQ(read_file(*admin, lease.inode, {999 * stride, 3}), std::string(3, '\0'));
  ASSERT_EQ(send_step(lease, lease.make_write((999 * stride) + 1, "a")), Status::ok);
  EXPECT_EQ(get_probe_count("contents.trimmed"), 1U);
  EXPECT_EQ(read_file(*admin, lease.inode, {999 * stride, 3}), std::string("\0a\0", 3));
  EXPECT_EQ(read_file(*admin, lease.inode, {0, 12}), make_bytes(10) + std::string(2, '\0'));
  EXPECT_EQ(get_size_group(lease.inode).summary.allocated_bytes, 11U);
}

TEST_F(Publications, AWriteBeyondATruncationAwaitsItsTrim) {
  start_cluster();
  HeldLease lease = create_file(*admin, "/f");
  for (std::uint64_t index = 0; index < 1000; ++index)
    ASSERT_EQ(send_step(lease, lease.make_write(index * chunk_bytes, "old")), Status::ok);
  ASSERT_EQ(send_step(lease, lease.make_truncation(0)), Status::ok);
  ASSERT_EQ(send_step(lease, lease.make_write((999 * chunk_bytes) + 1, "a")), Status::ok);
  EXPECT_EQ(get_probe_count("contents.trim_awaited"), 1U);
  world.run_for(1s);
  EXPECT_EQ(read_file(*admin, lease.inode, {999 * chunk_bytes, 3}), std::string("\0a", 2));
}

TEST_F(Publications, AnotherUsersWriteClearsSetuid) {
  start_cluster();
  RawClient& owner = add_client();
  RawClient& other = add_client();
  owner.options.credentials = {10, 10};
  other.options.credentials = {11, 11};
  const InodeId inode = write_file(owner, "/f", "a");
  const auto write_as = [&](RawClient& client, bool clears_privileges) {
    EXPECT_TRUE(execute(owner, Chmod{inode, 06777}));
    HeldLease lease = acquire_lease(client, inode);
    Publication publication = lease.make_write(0, "b", true);
    publication.clears_privileges = clears_privileges;
    EXPECT_EQ(send_step(lease, publication), Status::ok);
    return get_attributes(inode).ownership.value().mode;
  };
  EXPECT_EQ(write_as(other, false), 0777);
  EXPECT_EQ(write_as(owner, true), 0777);
  EXPECT_EQ(write_as(owner, false), 06777);
  EXPECT_EQ(write_as(*admin, true), 06777);
}

TEST_F(Publications, OnlyTheOwnerChoosesAnMtime) {
  start_cluster();
  RawClient& owner = add_client();
  RawClient& other = add_client();
  owner.options.credentials = {10, 10};
  other.options.credentials = {11, 11};
  const InodeId inode = write_file(owner, "/f", "a");
  ASSERT_TRUE(execute(owner, Chmod{inode, 0666}));
  const auto write_as = [&](RawClient& client, std::int64_t mtime_ns) {
    HeldLease lease = acquire_lease(client, inode);
    Publication publication = lease.make_write(0, "b", true);
    publication.mtime_ns = mtime_ns;
    EXPECT_EQ(send_step(lease, publication), Status::ok);
    return get_size_group(inode).mtime_ns;
  };
  const std::int64_t creation_ns = get_size_group(inode).atime_ns;
  const std::int64_t old_ns = creation_ns - (1h / 1ns);
  EXPECT_EQ(write_as(owner, old_ns), old_ns);
  EXPECT_GE(write_as(other, old_ns), creation_ns);
  EXPECT_LT(write_as(other, creation_ns + (1h / 1ns)), creation_ns + (1min / 1ns));
  EXPECT_EQ(write_as(other, creation_ns - 5), creation_ns - 5);
}

using Packs = ContentCluster;

TEST_F(Packs, AnIdleLeaderWritesAtOnceAndLoadMakesBatches) {
  start_cluster();
  bucket.faults.min_latency = bucket.faults.max_latency = 10ms;
  std::vector<HeldLease> leases;
  for (int index = 0; index <= 200; ++index) leases.push_back(create_file(*admin, fmt::format("/{}", index)));
  const auto measure_write = [&](std::size_t size) {
    const Duration start_time = world.get_time();
    EXPECT_EQ(send_step(leases.back(), leases.back().make_write(0, make_bytes(size))), Status::ok);
    return world.get_time() - start_time;
  };
  EXPECT_LT(measure_write(1000), measure_write(10) + 20ms + 10ms);
  leases.pop_back();
  std::vector<Outcome<std::uint64_t>> outcomes;
  for (HeldLease& lease : leases) {
    outcomes.push_back(
        start_step(*admin, lease.inode, lease.make_write(0, make_bytes(4096, outcomes.size()))));
    world.run_for(500us);
  }
  for (const auto& outcome : outcomes) EXPECT_TRUE(wait_for_result(outcome));
  EXPECT_LE(get_probe_count("contents.pack_written"), 8U);
  for (std::size_t index = 0; index < leases.size(); ++index)
    EXPECT_EQ(read_file(*admin, leases[index].inode), make_bytes(4096, index));
}

TEST_F(Packs, AStalledPutIsHedgedOnce) {
  start_cluster();
  HeldLease lease = create_file(*admin, "/f");
  bucket.faults.min_latency = bucket.faults.max_latency = 2s;
  const auto outcome = start_step(*admin, lease.inode, lease.make_write(0, make_bytes(1000)));
  world.run_for(100ms);
  bucket.faults = {};
  world.run_for(200ms);
  EXPECT_TRUE(outcome->has_value() && wait_for_result(outcome));
  world.run_for(5s);
  EXPECT_EQ(get_probe_count("contents.pack_hedged"), 1U);
  EXPECT_EQ(count_objects(), 1U);
  EXPECT_EQ(read_file(*admin, lease.inode), make_bytes(1000));
}

TEST_F(Packs, ASlowStoreGetsLargerPacksAndNoHedges) {
  start_cluster();
  bucket.faults.min_latency = bucket.faults.max_latency = 150ms;
  std::vector<Outcome<AnyReply>> outcomes;
  const auto publish_files = [&](Duration duration) {
    for (const Duration end_time = world.get_time() + duration; world.get_time() < end_time;
         world.run_for(10ms))
      outcomes.push_back(
          start_request(*admin, PublishFile{fmt::format("/{}", outcomes.size()), make_bytes(1000)}));
  };
  publish_files(3s);
  const std::uint64_t pack_count = get_probe_count("contents.pack_written");
  const std::uint64_t hedge_count = get_probe_count("contents.pack_hedged");
  publish_files(3s);
  EXPECT_LE(get_probe_count("contents.pack_written") - pack_count, 12U);
  EXPECT_EQ(get_probe_count("contents.pack_hedged"), hedge_count);
  for (const auto& outcome : outcomes) EXPECT_TRUE(wait_for_result(outcome));
}

TEST_F(Packs, AHungStoreDelaysOnlyPublicationsAndMultipliesNoPuts) {
  NodeOptions options;
  options.authority.max_mutation_count = 64;
  options.authority.contents.max_waiting_count = 32;
  start_cluster(options);
  RawClient& writer = add_client();
  std::vector<HeldLease> leases;
  for (int index = 0; index < 300; ++index) leases.push_back(create_file(writer, fmt::format("/{}", index)));
  bucket.faults.is_paused = true;
  std::vector<Outcome<std::uint64_t>> outcomes;
  for (HeldLease& lease : leases) {
    outcomes.push_back(start_step(writer, lease.inode, lease.make_write(0, make_bytes(1000))));
    world.run_for(10ms);
  }
  const Duration start_time = world.get_time();
  const InodeId inode = write_file(writer, "/inline", "bytes");
  EXPECT_TRUE(execute(writer, Chmod{leases.front().inode, 0600}));
  EXPECT_TRUE(execute(writer, SetSize{inode, 1}));
  EXPECT_TRUE(call(writer, MapRead{leases.front().inode, {0, 1}}));
  EXPECT_LT(world.get_time() - start_time, 200ms);
  EXPECT_LE(get_probe_count("contents.pack_hedged"), options.authority.contents.max_concurrent_pack_count);
  EXPECT_GT(get_probe_count("contents.publication_delayed"), 0U);
  bucket.faults.is_paused = false;
  for (const auto& outcome : outcomes) EXPECT_TRUE(wait_for_result(outcome));
}

TEST_F(Packs, AResendPacksAgainInTheNextTerm) {
  start_cluster();
  HeldLease lease = create_file(*admin, "/f");
  bucket.on_request = [&](const StoreRequest& request) {
    const auto* put = std::get_if<PutRequest>(&request);
    if (put != nullptr && put->name.contains("pack.") && servers[0].is_running())
      servers[0].request_crash(false);
  };
  EXPECT_EQ(send_step(lease, lease.make_write(0, make_bytes(1000))), Status::ok);
  EXPECT_FALSE(servers[0].is_running());
  EXPECT_EQ(read_file(*admin, lease.inode), make_bytes(1000));
}

class Signing : public ContentCluster {
 protected:
  RawClient& add_user() { return add_client(Principal{.role = Role::single_user, .user = {20, 20}}); }
};

TEST_F(Signing, NoSignedRangeHasTruncatedOrOverwrittenBytes) {
  start_cluster();
  std::string bytes = make_bytes(5 * unit_bytes);
  constexpr std::uint64_t size = (4 * unit_bytes) + 100;
  for (const std::uint64_t offset : {unit_bytes + 50, (2 * unit_bytes) + 50, size})
    bytes.replace(offset, 6, "secret");
  HeldLease lease = create_file(*admin, "/f");
  ASSERT_EQ(send_step(lease, upload_block(lease, 0, bytes)), Status::ok);
  Publication change = lease.make_write(unit_bytes + 50, "public", true);
  change.holes = {{(2 * unit_bytes) + 50, 6}};
  ASSERT_EQ(send_step(lease, change), Status::ok);
  ASSERT_TRUE(execute(*admin, SetSize{lease.inode, size}));
  bytes.replace(unit_bytes + 50, 6, "public").replace((2 * unit_bytes) + 50, 6, 6, '\0').resize(size);

  RawClient& user = add_user();
  EXPECT_TRUE(read_file(user, lease.inode) == bytes);
  const MapPage page = call(user, MapRead{lease.inode, {0, size}}).value();
  std::size_t signed_count = 0;
  for (const MappedExtent& mapped : page.extents) {
    if (mapped.signature.empty()) continue;
    ++signed_count;
    EXPECT_FALSE(mapped.is_object_signed);
    EXPECT_FALSE(fetch_stored_bytes(lease.inode, mapped).value().contains("secret"));
  }
  EXPECT_EQ(signed_count, 3U);

  // A damaged unit, which the leader reads for the user, costs only its own bytes.
  ++bucket.objects.at(make_object_name(lease.inode, {epoch, 1, 1, 0})).back();
  EXPECT_TRUE(read_file(user, lease.inode) == bytes.replace(4 * unit_bytes, 100, 100, '?'));
}

TEST_F(Signing, TheLeaderReadsAUnitAgainAfterWrongBytes) {
  start_cluster();
  const InodeId inode = write_file(*admin, "/f", make_bytes(1000));
  ASSERT_TRUE(execute(*admin, SetSize{inode, 500}));
  int read_count = 0;
  bucket.on_request = [&](const StoreRequest& request) {
    const auto* get = std::get_if<GetRequest>(&request);
    if (get != nullptr && get->name.contains("pack."))
      bucket.faults.wrong_bytes_probability = read_count++ == 0 ? 1 : 0;
  };
  EXPECT_EQ(read_file(add_user(), inode), make_bytes(500));
  EXPECT_EQ(read_count, 2);
}

TEST_F(Signing, APackIsSignedOnlyByRange) {
  start_cluster();
  const InodeId inode = write_file(*admin, "/f", make_bytes(1000));
  MappedExtent mapped = call(*admin, MapRead{inode, {0, 1}}).value().extents.at(0);
  EXPECT_TRUE(fetch_stored_bytes(inode, mapped));
  ++mapped.extent.range.length;
  EXPECT_FALSE(fetch_stored_bytes(inode, mapped));
}

TEST_F(Signing, ModesAndAncestorsGovernReadsAndLeases) {
  start_cluster();
  ASSERT_TRUE(execute(*admin, Mkdir{"/closed", 0700}));
  const InodeId hidden = write_file(*admin, "/closed/f", "a");
  const InodeId inode = write_file(*admin, "/f", "a");
  RawClient& user = add_user();
  EXPECT_EQ(get_status(call(user, MapRead{hidden, {0, 1}, true})), Status::access_denied);
  EXPECT_EQ(get_status(call(user, FlushRequest{hidden})), Status::access_denied);
  EXPECT_EQ(send_step({&user, inode}, AcquireLease{.is_open = true}), Status::access_denied);
  // Write permission reveals no byte, and a lease outlasts it.
  ASSERT_TRUE(execute(*admin, Chmod{inode, 0602}));
  HeldLease lease = acquire_lease(user, inode);
  EXPECT_EQ(get_status(call(user, MapRead{inode, {0, 1}, true})), Status::access_denied);
  const MapPage page = call(user, MapRead{inode, {0, 1}, true, false}).value();
  EXPECT_TRUE(std::holds_alternative<UnreadableSource>(page.extents.at(0).extent.source));
  ASSERT_TRUE(execute(*admin, Chmod{inode, 0600}));
  EXPECT_EQ(send_step(lease, lease.make_write(1, "b", true)), Status::ok);

  ASSERT_TRUE(execute(*admin, Unlink{"/closed/f"}));
  ASSERT_TRUE(execute(*admin, Rmdir{"/closed"}));
  EXPECT_EQ(get_status(call(user, MapRead{hidden, {0, 1}, true})), Status::access_denied);
}

}  // namespace
}  // namespace fieldlock::simulation
