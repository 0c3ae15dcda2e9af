// The deletion and relocation of the objects of one cluster, and the pins of its backups.

#include "server/namespace/extent_rows.h"
#include "server/namespace/state/row_batch.h"
#include "simulation/maintenance/store_cluster.h"

namespace fieldlock::simulation {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

std::size_t count_stored_bytes(const MemoryBucket& bucket) {
  std::size_t byte_count = 0;
  for (const auto& [name, bytes] : select_objects(bucket)) byte_count += bytes.size();
  return byte_count;
}

class CollectionTest : public testing::Test {
 protected:
  [[nodiscard]] std::size_t count_objects() const { return select_objects(bucket).size(); }
  std::uint64_t get_count(std::string_view probe) { return cluster.world.get_counters().get(probe); }

  /// Runs until the store receives the next request for which `matches` holds. It has not applied then.
  void run_until_request(const std::function<bool(const StoreRequest&)>& matches) {
    bool is_received = false;
    bucket.on_request = [&](const StoreRequest& request) { is_received = is_received || matches(request); };
    ASSERT_TRUE(cluster.world.run_until([&] { return is_received; }, 60s));
    bucket.on_request = nullptr;
  }

  MemoryBucket bucket;
  StoreCluster cluster{1, bucket};
};

TEST_F(CollectionTest, OnlyUnreferencedObjectsAreDeleted) {
  cluster.write_files("/kept");
  const auto kept_objects = select_objects(bucket);
  cluster.write_files("/removed");
  cluster.write_files("/truncated");
  cluster.remove_file("/removed-block");
  cluster.remove_file("/removed-pack");
  for (const char* path : {"/truncated-block", "/truncated-pack"}) {
    ASSERT_TRUE(cluster.execute(SetSize{path, 0}));
    cluster.files[path].clear();
  }
  ASSERT_EQ(count_objects(), 6);
  cluster.run_collection();
  EXPECT_TRUE(select_objects(bucket) == kept_objects);
  cluster.expect_files();
  EXPECT_THAT(cluster.find_problems(), IsEmpty());

  cluster.remove_all_files();
  cluster.run_collection();
  EXPECT_EQ(count_objects(), 0);
  // Two tokens and a heartbeat, and their successors during a rotation.
  EXPECT_LE(bucket.objects.size(), 5);
}

TEST_F(CollectionTest, AFullStoreIsFreedEvenAfterAFailover) {
  cluster.write_files("/file");
  bucket.faults.is_full = true;
  cluster.run_collection();
  std::ignore = cluster.copy_disks();
  cluster.remove_all_files();
  cluster.run_collection();
  EXPECT_EQ(count_objects(), 0);
}

TEST_F(CollectionTest, TheSweepKeepsABlockUntilItsLeaseEnds) {
  const std::string bytes = make_bytes(1, 50'000);
  const InodeId slow_file = cluster.open_file("/slow");
  const InodeId abandoned_file = cluster.open_file("/abandoned");
  const Publication slow_publication = cluster.prepare_write(slow_file, 0, bytes);
  const Publication abandoned_publication = cluster.prepare_write(abandoned_file, 0, bytes);
  bucket.objects[make_shard_prefix(cluster.epoch, ShardId{0}) + "0/notes.txt"] =
      "not an object of the cluster";
  ASSERT_EQ(cluster.run_sweep(), "");
  EXPECT_EQ(count_objects(), 3);

  ASSERT_TRUE(cluster.change_contents(slow_file, slow_publication));
  ASSERT_TRUE(cluster.change_contents(abandoned_file, ReleaseLease{abandoned_publication.generation}));
  ASSERT_EQ(cluster.run_sweep(), "");
  EXPECT_EQ(count_objects(), 2);
  EXPECT_TRUE(cluster.read_file("/slow") == bytes);
  EXPECT_FALSE(cluster.change_contents(abandoned_file, abandoned_publication));
}

TEST_F(CollectionTest, TheSweepKeepsAPackWhosePublicationWaits) {
  const std::string bytes = make_bytes(1, 5000);
  const InodeId file = cluster.open_file("/file");
  const Publication publication = cluster.prepare_write(file, 0, bytes);
  // The publication waits for this client's grant, after its pack is written.
  ClientProcess& reader = cluster.add_client();
  reader.start();
  reader.run_after(0s, [&] {
    reader.execute(Stat{"/file"}, {}, [&](const HistoryRecord& /*record*/) {
      cluster.world.schedule(0s, [&] { reader.crash(); });
    });
  });
  cluster.world.run_until([&] { return !reader.is_running(); }, 10s);
  std::optional<Result<std::uint64_t>> result;
  cluster.clients.front().run_after(0s, [&] {
    cluster.clients.front().get_core().get_content_calls().change_contents(
        file, publication, {{}, 30s}, [&](Result<std::uint64_t> reply) { result = std::move(reply); });
  });
  ASSERT_TRUE(cluster.world.run_until([&] { return count_objects() == 1; }, 10s));
  ASSERT_EQ(cluster.run_sweep(), "");
  ASSERT_FALSE(result) << "the sweep must end before the publication";
  ASSERT_TRUE(cluster.world.run_until([&] { return result.has_value(); }, 60s));
  EXPECT_TRUE(result.value());
  EXPECT_TRUE(cluster.read_file("/file") == bytes);
}

TEST_F(CollectionTest, ThePeriodicSweepDeletesLateUploadsInSeveralPages) {
  MemoryBucket swept_bucket{.page_size = 3};
  StoreCluster swept{2, swept_bucket, {.sweep_interval = 20s}};
  swept.write_files("/file");
  swept.run_collection();
  const InodeId file = swept.open_file("/file-block");
  for (std::uint64_t index = 1; index <= 10; ++index)
    swept_bucket.objects[make_object_name(file, {swept.epoch, 1, 1, index})] = "late";
  swept.run_collection(2 * StoreCluster::pass_interval);
  EXPECT_THAT(select_objects(swept_bucket), SizeIs(12));
  swept.run_collection();
  EXPECT_THAT(select_objects(swept_bucket), SizeIs(2));
  swept.expect_files();
}

TEST_F(CollectionTest, SparsePacksAndBlocksAreRelocatedOnce) {
  cluster.write_packed_files("/file", 40);
  ASSERT_LT(count_objects(), 10);
  for (std::size_t index = 0; index < 40; ++index) {
    if (index % 10 != 9) cluster.remove_file(fmt::format("/file{}", index));
  }
  // The first block keeps two short extents, in different chunks and within units.
  cluster.write_file("/large", chunk_bytes - 100'000, make_bytes(1, 200'000));
  cluster.write_file("/large", chunk_bytes - 99'000, make_bytes(2, 198'000));
  cluster.run_collection();
  // A pack that is half live stays.
  EXPECT_LT(count_stored_bytes(bucket), (2 * 4 * 4000) + 200'000 + 1000);
  cluster.expect_files();
  EXPECT_THAT(cluster.find_problems(), IsEmpty());
  const auto objects = select_objects(bucket);
  cluster.run_collection();
  EXPECT_TRUE(select_objects(bucket) == objects);
}

TEST_F(CollectionTest, ARelocationKeepsWhatIsWrittenMeanwhile) {
  cluster.write_file("/file", 0, make_bytes(1, 300'000));
  cluster.write_file("/file", 100'000, make_bytes(2, 200'000));
  const InodeId file = cluster.open_file("/file");
  const std::string bytes = make_bytes(3, 40'000);
  const Publication publication = cluster.prepare_write(file, 30'000, bytes);
  bucket.faults.min_latency = bucket.faults.max_latency = 100ms;
  run_until_request([](const StoreRequest& request) {
    const auto* put = std::get_if<PutRequest>(&request);
    return put != nullptr && put->name.contains("/pack.");
  });
  bucket.faults = {};
  ASSERT_TRUE(cluster.change_contents(file, publication));
  cluster.files["/file"].replace(30'000, bytes.size(), bytes);
  ASSERT_EQ(cluster.run_sweep(), "");
  ASSERT_EQ(get_count("collection.object_relocated"), 0);
  cluster.run_collection();
  EXPECT_EQ(get_count("collection.object_relocated"), 1);
  cluster.expect_files();
  EXPECT_THAT(cluster.find_problems(), IsEmpty());
}

TEST_F(CollectionTest, ADamagedObjectIsNotRelocatedAndScrubReportsIt) {
  cluster.write_file("/file", 0, make_bytes(1, 300'000));
  const std::string name = select_objects(bucket).begin()->first;
  bucket.objects.at(name).at(5) ^= 1;
  cluster.write_file("/file", 100'000, make_bytes(2, 200'000));
  cluster.run_collection();
  EXPECT_THAT(cluster.find_problems(), ElementsAre("damaged_object"));
  bucket.objects.at(name).at(5) ^= 1;
  cluster.run_collection();
  EXPECT_FALSE(bucket.objects.contains(name));
  cluster.expect_files();
}

TEST_F(CollectionTest, RelocationKeepsToItsRate) {
  constexpr std::size_t block_bytes = 1 << 20;
  for (int index = 0; index < 12; ++index) {
    cluster.write_file(fmt::format("/file{}", index), 0, make_bytes(index, block_bytes));
    ASSERT_TRUE(cluster.execute(SetSize{fmt::format("/file{}", index), unit_bytes}));
  }
  cluster.run_collection(5s);
  EXPECT_THAT(get_count("collection.relocation_source_read"), testing::Gt(0));
  EXPECT_LE(get_count("collection.relocation_source_read"), 6);
  cluster.run_collection(15s);
  EXPECT_EQ(get_count("collection.object_relocated"), 12);
}

TEST_F(CollectionTest, ScrubReportsEachMissingTruncatedOrDamagedObject) {
  cluster.write_files("/pinned");
  std::ignore = cluster.take_backup();
  cluster.remove_all_files();
  cluster.write_files("/live");
  cluster.run_collection();
  ASSERT_EQ(count_objects(), 4);
  for (const auto& [name, bytes] : select_objects(bucket)) {
    for (const std::size_t position : {std::size_t{0}, bytes.size() - 1}) {
      bucket.objects[name].at(position) ^= 1;
      EXPECT_THAT(cluster.find_problems(), ElementsAre("damaged_object")) << name << ' ' << position;
      bucket.objects[name] = bytes;
    }
    bucket.objects[name].pop_back();
    EXPECT_THAT(cluster.find_problems(), ElementsAre("damaged_object")) << name;
    bucket.objects.erase(name);
    EXPECT_THAT(cluster.find_problems(), ElementsAre("missing_object")) << name;
    bucket.objects[name] = bytes;
  }
  EXPECT_THAT(cluster.find_problems(), IsEmpty());
}

TEST_F(CollectionTest, ScrubComparesLiveBytesAndTheIndexOfPendingWork) {
  cluster.write_files("/file");
  cluster.world.run_for(3 * ReplicationOptions{}.checkpoint_interval);
  for (ServerProcess& server : cluster.servers) {
    for (auto& [key, value] : server.get_disk().shards.at(ShardId{0}).pairs) {
      if (static_cast<RowKind>(key.front()) != RowKind::object) continue;
      auto row = decode_row<ObjectRow>(value);
      if (parse_object_key(key).id.is_pack()) {
        --row.live_bytes;
      } else {
        row.pending_work = WorkKind::sparse_object;
      }
      value = encode(row);
    }
  }
  EXPECT_THAT(cluster.find_problems(), testing::UnorderedElementsAre("wrong_live_bytes", "wrong_work_index"));
}

TEST_F(CollectionTest, ABackupPinsOnlyTheObjectsOfItsCut) {
  cluster.write_files("/first");
  const StoreCluster::Backup first = cluster.take_backup();
  cluster.remove_all_files();
  cluster.write_files("/temporary");
  cluster.remove_all_files();
  cluster.run_collection();
  cluster.write_files("/second");
  const StoreCluster::Backup second = cluster.take_backup();
  cluster.remove_all_files();
  std::ignore = cluster.copy_disks();
  cluster.run_collection();
  EXPECT_EQ(count_objects(), 4);
  EXPECT_THAT(cluster.list_backups(), SizeIs(2));

  ASSERT_EQ(cluster.release_backup(first), "");
  cluster.run_collection();
  EXPECT_EQ(count_objects(), 2);
  EXPECT_THAT(cluster.release_backup(first), HasSubstr("has no backup"));
  ASSERT_EQ(cluster.release_backup(second), "");
  cluster.run_collection();
  EXPECT_EQ(count_objects(), 0);
  EXPECT_THAT(cluster.list_backups(), IsEmpty());
  EXPECT_THAT(cluster.find_problems(), IsEmpty());
}

TEST_F(CollectionTest, AnInterruptedBackupIsListedUntilItsRelease) {
  cluster.crash_operator_at("maintenance.cut_sealed", 1);
  ASSERT_FALSE(cluster.run_backup());
  cluster.write_files("/file");
  cluster.remove_all_files();
  cluster.run_collection();
  EXPECT_EQ(count_objects(), 2);
  EXPECT_THAT(cluster.get_store_status().warnings, ElementsAre(HasSubstr("is incomplete")));
  const std::vector<BackupListing> listings = cluster.list_backups();
  ASSERT_THAT(listings, SizeIs(1));
  EXPECT_EQ(listings[0].state, BackupState::incomplete);

  ASSERT_EQ(cluster.release_backup({listings[0].backup.id}), "");
  cluster.run_collection();
  EXPECT_EQ(count_objects(), 0);
  EXPECT_THAT(cluster.get_store_status().warnings, IsEmpty());
}

TEST_F(CollectionTest, AFailedBackupReleasesItsPins) {
  std::ostringstream output;
  output.setstate(std::ios::badbit);
  EXPECT_FALSE(cluster.run_command<BackupReport>(
      [&](MaintenanceSession& session) { return back_up_cluster(session, output); }));
  EXPECT_THAT(cluster.list_backups(), IsEmpty());
}

TEST_F(CollectionTest, ABackupMarkerWithoutAPinStopsDeletions) {
  cluster.write_files("/file");
  const StoreCluster::Backup backup{BackupId{7}};
  bucket.objects[make_backup_marker_name(cluster.epoch, backup.id)] = "\n";
  cluster.remove_all_files();
  cluster.run_collection();
  EXPECT_EQ(count_objects(), 2);
  EXPECT_THAT(cluster.get_store_status().warnings, Contains(HasSubstr("has no pin for backup")));
  ASSERT_EQ(cluster.release_backup(backup), "");
  cluster.run_collection();
  EXPECT_EQ(count_objects(), 0);
}

class CollectionUnderFaultsTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  void change_file() {
    const std::string path = fmt::format("/file{}", random.draw_below(12));
    const std::uint64_t choice = random.draw_below(10);
    if (choice == 0) {
      cluster.write_packed_files(fmt::format("/packed{}-", ++batch_count), 6);
    } else if (choice < 5 && !cluster.files.empty()) {
      cluster.remove_file(
          std::string{std::next(cluster.files.begin(), random.draw_below(cluster.files.size()))->first});
    } else {
      cluster.write_file(path, random.pick({0U, 20'000U}),
                         make_bytes(random.draw_seed(), random.pick({300U, 9000U, 40'000U, 70'000U})));
    }
  }

  /// Crashes a server at a random step of its collection, and starts it again later.
  void plan_crash() {
    for (ServerProcess& server : cluster.servers) {
      server.set_probe_observer([this](ServerProcess& observed, std::string_view probe) {
        if (!probe.starts_with("collection.") || is_server_down || !has_faults || !random.draw_percent(5))
          return;
        is_server_down = true;
        observed.request_crash(true);
        cluster.world.schedule(3s, [this, &observed] {
          observed.start();
          cluster.world.schedule(3s, [this] { is_server_down = false; });
        });
      });
    }
  }

  Random random{GetParam()};
  MemoryBucket bucket{.page_size = 7, .random = std::mt19937_64{GetParam()}};
  StoreCluster cluster{GetParam(), bucket, {.sweep_interval = 3s}};
  int batch_count = 0;
  bool is_server_down = false;
  bool has_faults = true;
};

INSTANTIATE_TEST_SUITE_P(Seed, CollectionUnderFaultsTest, testing::Range<std::uint64_t>(1, 9));

TEST_P(CollectionUnderFaultsTest, FilesAndBackupsStayWholeAndTheStoreEndsEmpty) {
  bucket.faults = {.max_latency = 30ms,
                   .failure_probability = 0.02,
                   .lost_reply_probability = 0.02,
                   .late_apply_probability = 0.02,
                   .stall_probability = 0.02,
                   .wrong_bytes_probability = 0.05,
                   .max_apply_delay = 2s};
  plan_crash();
  std::vector<StoreCluster::Backup> backups;
  for (int step = 1; step <= 120; ++step) {
    change_file();
    cluster.run_collection(random.draw_duration(0s, 600ms));
    if (step % 40 == 20) backups.push_back(cluster.take_backup());
    if (step % 10 == 0) cluster.expect_files();
  }
  bucket.faults = {};
  has_faults = false;
  cluster.run_collection();
  EXPECT_GT(cluster.world.get_counters().get("collection.object_deleted"), 0);
  EXPECT_THAT(cluster.find_problems(), IsEmpty());
  cluster.remove_all_files();
  for (const StoreCluster::Backup& backup : backups) {
    cluster.run_collection();
    StoreCluster clone{random.draw_seed(), bucket, {.server_count = 1}};
    ASSERT_EQ(clone.restore_backup(backup), "");
    clone.expect_files();
    ASSERT_EQ(cluster.forget_cluster(backup, clone.epoch), "");
    ASSERT_EQ(cluster.release_backup(backup), "");
  }
  cluster.run_collection();
  EXPECT_THAT(select_objects(bucket), IsEmpty());
}

}  // namespace
}  // namespace fieldlock::simulation
