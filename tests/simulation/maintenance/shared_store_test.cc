// Restored clusters and copies of a cluster, beside their source in one content store.

#include "simulation/maintenance/store_cluster.h"

namespace fieldlock::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class SharedStoreTest : public testing::Test {
 protected:
  static StoreClusterOptions get_options() { return {.server_count = 1}; }

  SharedStoreTest() { source.write_files("/file"); }

  /// Does everything by which a cluster deletes objects.
  static void remove_everything(StoreCluster& cluster) {
    cluster.remove_all_files();
    cluster.run_collection(2 * adoption_silence);
    std::ignore = cluster.run_sweep();
  }

  /// Returns whether the store has all of `objects`, unchanged.
  [[nodiscard]] bool has_objects(const std::map<std::string, std::string>& objects) const {
    return !objects.empty() && std::ranges::includes(bucket.objects, objects);
  }

  MemoryBucket bucket;
  StoreCluster source{1, bucket, get_options()};
};

class CloneTest : public SharedStoreTest {
 protected:
  CloneTest() { EXPECT_EQ(clone.restore_backup(backup), ""); }

  StoreCluster::Backup backup = source.take_backup();
  StoreCluster clone{2, bucket, {.server_count = 1, .shard_count = 3}};
};

TEST_F(CloneTest, ItIsWritableAndChangesNoObjectOfItsSource) {
  source.write_file("/file-block", 0, make_bytes(1, 100'000));
  const auto source_objects = source.get_own_objects();
  clone.expect_files();
  clone.write_file("/file-block", 10, make_bytes(2, 90'000));
  clone.write_files("/new");
  clone.run_collection();
  clone.expect_files();
  EXPECT_THAT(clone.find_problems(), IsEmpty());
  EXPECT_THAT(clone.release_backup(backup), HasSubstr("belongs to its source"));
  remove_everything(clone);
  EXPECT_TRUE(select_objects(bucket) == source_objects);
  source.expect_files();
}

TEST_F(CloneTest, ItKeepsItsBackupFromARelease) {
  remove_everything(source);
  EXPECT_THAT(source.release_backup(backup), HasSubstr(name_dependent(clone.epoch)));
  source.run_collection();
  clone.expect_files();
  StoreCluster second_clone{3, bucket, get_options()};
  ASSERT_EQ(second_clone.restore_backup(backup), "");
  second_clone.expect_files();

  ASSERT_EQ(source.forget_cluster(backup, clone.epoch), "");
  ASSERT_EQ(source.forget_cluster(backup, second_clone.epoch), "");
  ASSERT_EQ(source.release_backup(backup), "");
  source.run_collection();
  EXPECT_THAT(select_objects(bucket), IsEmpty());
  StoreCluster late_clone{4, bucket, get_options()};
  EXPECT_THAT(late_clone.restore_backup(backup), HasSubstr("was released"));
  EXPECT_TRUE(late_clone.execute(Stat{"/"}));
  EXPECT_THAT(select_objects(bucket, "objects/markers/dependents/"), IsEmpty());
}

TEST_F(CloneTest, ItsBackupAndItsCloneKeepTheFirstSourcesObjects) {
  clone.write_files("/second");
  const StoreCluster::Backup second_backup = clone.take_backup();
  remove_everything(source);
  ASSERT_EQ(source.forget_cluster(backup, clone.epoch), "");
  EXPECT_THAT(source.release_backup(backup), HasSubstr(name_dependent(second_backup.id)));

  StoreCluster second_clone{3, bucket, {.server_count = 1, .shard_count = 3}};
  ASSERT_EQ(second_clone.restore_backup(second_backup), "");
  EXPECT_THAT(second_clone.adopt_cluster(source.epoch), HasSubstr("adopt the later epoch"));
  ASSERT_EQ(second_clone.adopt_cluster(clone.epoch), "");
  ASSERT_EQ(second_clone.release_backup(second_backup), "");
  EXPECT_THAT(source.release_backup(backup), HasSubstr(name_dependent(second_clone.epoch)));
  source.run_collection();
  second_clone.expect_files();

  const auto source_objects = source.get_own_objects();
  remove_everything(second_clone);
  EXPECT_TRUE(select_objects(bucket) == source_objects);
  ASSERT_EQ(second_clone.adopt_cluster(source.epoch), "");
  ASSERT_EQ(second_clone.release_backup(backup), "");
  second_clone.run_collection();
  EXPECT_THAT(select_objects(bucket), IsEmpty());
}

TEST_F(CloneTest, AdoptionIsRefusedWhileTheSourceRuns) {
  clone.run_alongside(source);
  EXPECT_THAT(clone.adopt_cluster(source.epoch), HasSubstr("is running"));
  remove_everything(clone);
  source.expect_files();
}

TEST_F(CloneTest, AdoptionIsRefusedWhileAMovedSourceRuns) {
  StoreCluster moved{3, bucket, {.server_count = 1, .moved_server_count = 1, .disks = source.copy_disks()}};
  clone.run_alongside(moved);
  EXPECT_THAT(clone.adopt_cluster(source.epoch), HasSubstr("is running"));
  EXPECT_EQ(moved.get_store_status().ownership, StoreOwnership::moved);
}

TEST_F(CloneTest, AfterAnAdoptionTheStoreCanBeEmptied) {
  source.write_files("/later");
  ASSERT_EQ(clone.adopt_cluster(source.epoch), "");
  clone.run_collection();
  ASSERT_EQ(clone.run_sweep(), "");
  EXPECT_THAT(select_objects(bucket), SizeIs(2));
  clone.expect_files();
  remove_everything(clone);
  EXPECT_THAT(select_objects(bucket), SizeIs(2)) << "the backup is still pinned";
  ASSERT_EQ(clone.release_backup(backup), "");
  clone.run_collection();
  EXPECT_THAT(select_objects(bucket), IsEmpty());
}

TEST_F(CloneTest, NeitherDeletesOnceAnAdoptedSourceRunsAgain) {
  source.write_files("/later");
  const auto objects = select_objects(bucket);
  ASSERT_EQ(clone.adopt_cluster(source.epoch), "");
  ASSERT_EQ(clone.release_backup(backup), "");
  source.run_collection();
  EXPECT_EQ(source.get_store_status().ownership, StoreOwnership::adopted);
  remove_everything(source);
  remove_everything(clone);
  EXPECT_TRUE(has_objects(objects));
  EXPECT_THAT(clone.get_store_status().warnings, Contains(HasSubstr("has run again")));

  ASSERT_EQ(clone.adopt_cluster(source.epoch), "");
  remove_everything(clone);
  EXPECT_THAT(select_objects(bucket), IsEmpty());
}

TEST_F(CloneTest, OnlyOneCloneAdoptsAndItKeepsTheOthersObjects) {
  StoreCluster sibling{3, bucket, get_options()};
  ASSERT_EQ(sibling.restore_backup(backup), "");
  ASSERT_EQ(clone.adopt_cluster(source.epoch), "");
  EXPECT_THAT(sibling.adopt_cluster(source.epoch), HasSubstr("has adopted epoch"));
  EXPECT_THAT(clone.release_backup(backup), HasSubstr(name_dependent(sibling.epoch)));
  remove_everything(clone);
  sibling.expect_files();
}

TEST_F(CloneTest, AdoptionKeepsEarlierBackupsAndReleasesLaterOnesOnlyOnRequest) {
  source.remove_all_files();
  source.run_collection();
  source.write_files("/second");
  const StoreCluster::Backup second_backup = source.take_backup();
  source.write_files("/third");
  const StoreCluster::Backup third_backup = source.take_backup();
  StoreCluster successor{3, bucket, get_options()};
  ASSERT_EQ(successor.restore_backup(second_backup), "");
  EXPECT_THAT(successor.adopt_cluster(source.epoch), HasSubstr(format_id(third_backup.id)));
  EXPECT_THAT(clone.adopt_cluster(source.epoch, true), HasSubstr(name_dependent(successor.epoch)));

  ASSERT_EQ(successor.adopt_cluster(source.epoch, true), "");
  remove_everything(successor);
  EXPECT_THAT(select_objects(bucket), SizeIs(4));
  clone.expect_files();
  StoreCluster late_clone{4, bucket, get_options()};
  EXPECT_THAT(late_clone.restore_backup(third_backup), HasSubstr("was released"));
}

TEST_F(SharedStoreTest, AdoptionDoesNotTrustThePinOfAConcurrentBackup) {
  source.crash_operator_at("maintenance.cut_sealed", 1);
  ASSERT_FALSE(source.run_backup());
  const StoreCluster::Backup backup = source.take_backup();
  StoreCluster clone{2, bucket, get_options()};
  ASSERT_EQ(clone.restore_backup(backup), "");
  EXPECT_THAT(clone.adopt_cluster(source.epoch), HasSubstr("the later backup"));
}

TEST_F(SharedStoreTest, ARestoreNeedsTheSameStoreEnoughShardsAndAnUnusedCluster) {
  const StoreCluster::Backup backup = source.take_backup();
  MemoryBucket other_bucket;
  EXPECT_THAT(StoreCluster(2, other_bucket, get_options()).restore_backup(backup),
              HasSubstr("another store"));
  EXPECT_THAT(StoreCluster(3, bucket, {.server_count = 1, .shard_count = 1}).restore_backup(backup),
              HasSubstr("--shards 2"));
  OperatedCluster without_store{4, OperatedCluster::make_configuration(1, 2)};
  EXPECT_THAT(get_error(without_store.run_restore(backup.bytes)), HasSubstr("--store"));
  StoreCluster used{5, bucket, get_options()};
  used.write_files("/file");
  remove_everything(used);
  EXPECT_THAT(used.restore_backup(backup), HasSubstr("restore into a new cluster"));
  EXPECT_EQ(source.release_backup(backup), "");
}

TEST_F(SharedStoreTest, AnInterruptedRestoreContinuesUnderOneEpoch) {
  const StoreCluster::Backup backup = source.take_backup();
  StoreCluster clone{2, bucket, get_options()};
  clone.crash_operator_at("maintenance.load_started", 2);
  ASSERT_NE(clone.restore_backup(backup), "");
  ASSERT_EQ(clone.restore_backup(backup), "");
  clone.expect_files();
  EXPECT_THAT(source.list_backups().at(0).dependents, testing::ElementsAre(name_dependent(clone.epoch)));
}

TEST_F(SharedStoreTest, ARestoreStaysADependentAfterAFailureOfTheStore) {
  const StoreCluster::Backup backup = source.take_backup();
  StoreCluster clone{2, bucket, get_options()};
  bucket.on_request = [&](const StoreRequest& request) {
    if (const auto* put = std::get_if<PutRequest>(&request);
        put != nullptr && put->name.contains("dependents/")) {
      // The outage outlasts the timeout of one request, but not that of a second one.
      clone.world.schedule(0s, [&] { bucket.faults.is_down = true; });
      clone.world.schedule(MaintenanceOptions{}.timeout * 3 / 2, [&] { bucket.faults.is_down = false; });
    }
  };
  ASSERT_NE(clone.restore_backup(backup), "");
  bucket.on_request = nullptr;
  clone.world.run_for(MaintenanceOptions{}.timeout);
  EXPECT_THAT(source.release_backup(backup), HasSubstr(name_dependent(clone.epoch)));
  ASSERT_EQ(clone.restore_backup(backup), "");
  clone.expect_files();
}

TEST_F(SharedStoreTest, AnInterruptedReleaseBlocksRestoresAndCanBeRepeated) {
  const StoreCluster::Backup backup = source.take_backup();
  bucket.on_request = [&](const StoreRequest& request) {
    if (const auto* put = std::get_if<PutRequest>(&request); put != nullptr && put->name.contains("release."))
      source.world.schedule(0s, [&] { source.operator_process->crash(); });
  };
  ASSERT_NE(source.release_backup(backup), "");
  bucket.on_request = nullptr;
  EXPECT_THAT(StoreCluster(2, bucket, get_options()).restore_backup(backup), HasSubstr("is being released"));
  ASSERT_EQ(source.release_backup(backup), "");
  EXPECT_THAT(source.list_backups(), IsEmpty());
}

TEST_F(SharedStoreTest, ARefusedReleaseWithdrawsAnInterruptedOneThatARestoreHasOvertaken) {
  const StoreCluster::Backup backup = source.take_backup();
  const std::string dependent_name = make_dependent_marker_name(backup.id, name_dependent(NamespaceEpoch{7}));
  bucket.on_request = [&](const StoreRequest& request) {
    if (const auto* put = std::get_if<PutRequest>(&request);
        put == nullptr || !put->name.contains("release."))
      return;
    bucket.objects[dependent_name];
    source.world.schedule(0s, [&] { source.operator_process->crash(); });
  };
  ASSERT_NE(source.release_backup(backup), "");
  bucket.on_request = nullptr;
  EXPECT_THAT(StoreCluster(2, bucket, get_options()).restore_backup(backup), HasSubstr("is being released"));
  EXPECT_THAT(source.release_backup(backup), HasSubstr("is needed by"));
  StoreCluster clone{3, bucket, get_options()};
  ASSERT_EQ(clone.restore_backup(backup), "");
  clone.expect_files();
}

TEST_F(SharedStoreTest, AWithdrawnReleaseErasesNoPin) {
  const StoreCluster::Backup backup = source.take_backup();
  bucket.on_request = [&](const StoreRequest& request) {
    if (const auto* put = std::get_if<PutRequest>(&request); put != nullptr && put->name.contains("verdict."))
      bucket.objects[put->name] = format_id(2);
  };
  EXPECT_THAT(source.release_backup(backup), HasSubstr("has withdrawn the release"));
  bucket.on_request = nullptr;
  remove_everything(source);
  EXPECT_THAT(select_objects(bucket), testing::Not(IsEmpty()));
  ASSERT_EQ(source.release_backup(backup), "");
  EXPECT_THAT(select_objects(bucket, std::string{marker_prefix} + format_id(source.epoch) + "/verdict."),
              IsEmpty());
}

TEST_F(SharedStoreTest, ACopyOfTheFilesNeverDeletesEvenWhileTheOriginalIsStopped) {
  const StoreCluster::Backup backup = source.take_backup();
  source.write_files("/unpinned");
  StoreCluster copy{2, bucket, {.server_count = 1, .moved_server_count = 1, .disks = source.copy_disks()}};
  copy.files = source.files;
  remove_everything(copy);
  EXPECT_THAT(copy.release_backup(backup), HasSubstr("copied or moved"));
  EXPECT_FALSE(copy.run_backup());
  source.expect_files();

  ASSERT_EQ(source.release_backup(backup), "");
  remove_everything(source);
  EXPECT_THAT(select_objects(bucket), IsEmpty());
}

TEST_F(SharedStoreTest, ACopyOfTheDevicesDeletesNothingBesideTheOriginal) {
  const std::vector<SimulatedDisk> disks = source.copy_disks();
  StoreCluster copy{2, bucket, {.server_count = 1, .disks = disks}};
  copy.files = source.files;
  copy.run_alongside(source);
  remove_everything(copy);
  EXPECT_THAT(copy.get_store_status().warnings, Contains(HasSubstr("copy")));
  source.expect_files();
}

TEST_F(SharedStoreTest, AClusterThatWasRolledBackDeletesNothingUntilItIsAdopted) {
  const FileContents old_files = source.files;
  const std::vector<SimulatedDisk> disks = source.copy_disks();
  source.write_files("/later");
  source.run_collection();
  const auto objects = select_objects(bucket);
  StoreCluster old_state{2, bucket, {.server_count = 1, .disks = disks}};
  old_state.files = old_files;
  remove_everything(old_state);
  EXPECT_EQ(old_state.get_store_status().ownership, StoreOwnership::superseded);
  EXPECT_TRUE(has_objects(objects));

  old_state.run_alongside(source);
  old_state.run_collection();
  EXPECT_THAT(old_state.adopt_cluster(source.epoch), HasSubstr("is running"));
  old_state.is_running_peer = false;
  ASSERT_EQ(old_state.adopt_cluster(source.epoch), "");
  // The later blocks are closed once the cluster has used the numbers of their inodes again.
  for (const char* path : {"/first", "/second", "/third"}) old_state.write_file(path, 0, "inline");
  // The later packs are closed after their term.
  std::ignore = old_state.copy_disks();
  remove_everything(old_state);
  EXPECT_THAT(select_objects(bucket), IsEmpty());
  source.run_collection();
  EXPECT_EQ(source.get_store_status().ownership, StoreOwnership::superseded);
}

TEST_F(SharedStoreTest, ServersCanMoveOneAtATime) {
  MemoryBucket own_bucket;
  auto cluster = std::make_unique<StoreCluster>(2, own_bucket, StoreClusterOptions{.shard_count = 3});
  cluster->write_files("/file");
  for (std::uint32_t count = 1; count <= 3; ++count) {
    cluster->run_collection();
    cluster = std::make_unique<StoreCluster>(
        2 + count, own_bucket,
        StoreClusterOptions{.shard_count = 3, .moved_server_count = count, .disks = cluster->copy_disks()});
  }
  for (const char* path : {"/file-block", "/file-pack"}) cluster->remove_file(path);
  cluster->run_collection();
  EXPECT_THAT(select_objects(own_bucket), IsEmpty());
}

}  // namespace
}  // namespace fieldlock::simulation
