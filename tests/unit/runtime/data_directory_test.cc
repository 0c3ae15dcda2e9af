#include "server/runtime/data_directory.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <random>
#include <thread>

#include "common/config/files.h"
#include "common/config/membership_file.h"
#include "common/net/event_loop.h"
#include "server/runtime/disk_supervisor.h"
#include "server/runtime/membership_writer.h"
#include "server/storage/change_batch.h"
#include "server/storage/posix_file.h"
#include "support/temporary_directory.h"

namespace fieldlock {
namespace {

using ::testing::HasSubstr;

class DataDirectoryTest : public ::testing::Test {
 protected:
  OrError<OpenedStorage> open_storage(bool is_first_start = true) {
    const auto locked = DataDirectory::lock_directory(path, config);
    if (!locked) return std::unexpected(locked.error());
    return locked->open_storage(std::bind_front(&EventLoop::post, &loop), is_first_start);
  }

  void write_record(JournalRecord record = VoteRecord{.term = Term{7}}) {
    const OpenedStorage storage = open_storage().value();
    storage.journal.journal->append(std::move(record));
    storage.journal.journal->sync([this] { loop.stop(); });
    loop.run();
  }

  /// Returns a value of several blocks that does not compress.
  static std::string make_value(unsigned shard_number) {
    std::string value(20'000, '\0');
    std::ranges::generate(value, [random = std::minstd_rand{shard_number + 1}]() mutable {
      return static_cast<char>(random());
    });
    return value;
  }

  void write_shards(unsigned shard_count) {
    std::vector<ShardCheckpoint> checkpoints;
    for (unsigned number = 0; number < shard_count; ++number) {
      const std::string value = make_value(number);
      ChangeBatchBuilder builder;
      builder.add({ChangeKind::put, "a", make_value(number + shard_count)});
      builder.add({ChangeKind::put, "b", value});
      builder.add({ChangeKind::put, "c", make_value(number + shard_count)});
      checkpoints.push_back({static_cast<ShardId>(number), {1, Term{1}}, {builder.finish()}});
    }
    const OpenedStorage storage = open_storage().value();
    storage.store.store->write_checkpoint(std::move(checkpoints), [this] { loop.stop(); });
    loop.run();
  }

  /// Also writes the marker of the read that would find the damage.
  void corrupt_shard(unsigned shard_number) const {
    for (const auto& entry : std::filesystem::directory_iterator{path / "store"}) {
      if (entry.path().extension() != ".sst") continue;
      const PosixFile file{entry.path(), O_RDWR};
      const std::size_t offset = file.read_all().find(make_value(shard_number).substr(10'000, 32));
      if (offset != std::string::npos) file.write_at(offset, "corrupt");
    }
    ASSERT_TRUE(replace_file(path / "store/DAMAGED", "", public_file_mode));
  }

  std::size_t count_recovered_records() { return open_storage().value().journal.recovered.records.size(); }

  std::ptrdiff_t count_damaged_directories() const {
    return std::ranges::count_if(std::filesystem::directory_iterator{path}, [](const auto& entry) {
      return entry.path().filename().string().starts_with("damaged-");
    });
  }

  EventLoop loop;
  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "data";
  ServerConfig config{.cluster_id = "test",
                      .cluster_map = {.server_count = 3, .shard_count = 3, .failure_tolerance = 1}};
};

TEST_F(DataDirectoryTest, KeepsIntactData) {
  EXPECT_EQ(count_recovered_records(), 0U);
  write_record();
  EXPECT_EQ(count_recovered_records(), 1U);
  EXPECT_EQ(count_damaged_directories(), 0);
}

TEST_F(DataDirectoryTest, StartsWithoutRecordsIfAnyPartIsMissing) {
  std::ptrdiff_t damage_count = 0;
  for (const auto& names :
       {std::vector{"journal"}, {"store"}, {"journal", "store"}, {"identity", "store/identity"}}) {
    write_record();
    for (const char* name : names) std::filesystem::remove_all(path / name);
    EXPECT_EQ(count_recovered_records(), 0U) << names.back();
    EXPECT_EQ(count_damaged_directories(), ++damage_count) << names.back();
  }
}

TEST_F(DataDirectoryTest, RestoresAMissingIdentity) {
  write_record();
  std::filesystem::remove(path / "identity");
  EXPECT_EQ(count_recovered_records(), 1U);
  EXPECT_TRUE(std::filesystem::exists(path / "identity"));
  EXPECT_EQ(count_damaged_directories(), 0);
}

TEST_F(DataDirectoryTest, RestoresACorruptFileThatHasACopy) {
  write_record();
  write_shards(3);
  for (const std::uint32_t failure_tolerance : {1, 0}) {
    for (const char* name : {"identity", "store/CURRENT"}) {
      ASSERT_TRUE(replace_file(path / name, "corrupt", public_file_mode));
      DataDirectory locked = DataDirectory::lock_directory(path, config).value();
      locked.set_failure_tolerance(failure_tolerance);
      const OpenedStorage storage =
          locked.open_storage(std::bind_front(&EventLoop::post, &loop), false).value();
      EXPECT_FALSE(storage.is_rebuilding) << name;
      EXPECT_EQ(storage.journal.recovered.records.size(), 1U) << name;
      EXPECT_EQ(storage.store.recovered.size(), 3U) << name;
    }
  }
}

TEST_F(DataDirectoryTest, StartsEmptyIfTheManifestAndItsCopyAreCorrupt) {
  write_record();
  for (const auto& entry : std::filesystem::directory_iterator{path / "store"}) {
    if (entry.path().filename().string().contains("MANIFEST"))
      PosixFile{entry.path(), O_WRONLY}.write_at(0, "corrupt");
  }
  EXPECT_EQ(count_recovered_records(), 0U);
  EXPECT_EQ(count_damaged_directories(), 1);
}

TEST_F(DataDirectoryTest, KeepsTheStoreOfADamagedJournal) {
  write_shards(3);
  write_record();
  for (const auto& entry : std::filesystem::directory_iterator{path / "journal"}) {
    if (entry.path().extension() == ".segment") PosixFile{entry.path(), O_WRONLY}.write_at(4096, "corrupt");
  }
  const OpenedStorage storage = open_storage().value();
  EXPECT_TRUE(storage.is_rebuilding);
  EXPECT_EQ(storage.lost_shards, std::nullopt);
  EXPECT_TRUE(storage.journal.recovered.records.empty());
  EXPECT_EQ(storage.store.recovered.size(), 3U);
}

TEST_F(DataDirectoryTest, CopiesAStoreWhoseDamageIsInNoPage) {
  write_record();
  write_shards(3);
  ASSERT_TRUE(replace_file(path / "store/DAMAGED", "", public_file_mode));
  const OpenedStorage storage = open_storage().value();
  EXPECT_EQ(storage.lost_shards, std::set<ShardId>{});
  EXPECT_EQ(storage.journal.recovered.records.size(), 1U);
  EXPECT_EQ(storage.store.recovered.size(), 3U);
  EXPECT_EQ(count_damaged_directories(), 1);
}

// As tests/reproductions/transient_read_error_stops_sole_copy.py.
TEST_F(DataDirectoryTest, CopiesTheOnlyCopyIfThatLosesNoShard) {
  config.cluster_map.failure_tolerance = 0;
  write_record();
  write_shards(3);
  ASSERT_TRUE(replace_file(path / "store/DAMAGED", "", public_file_mode));
  for (int start_index = 0; start_index < 2; ++start_index) {
    const auto storage = open_storage();
    ASSERT_TRUE(storage) << storage.error();
    EXPECT_FALSE(storage->is_rebuilding);
    EXPECT_EQ(storage->journal.recovered.records.size(), 1U);
    EXPECT_EQ(storage->store.recovered.size(), 3U);
  }
  corrupt_shard(1);
  const auto storage = open_storage();
  ASSERT_FALSE(storage);
  EXPECT_THAT(storage.error(), HasSubstr("no other server has a copy"));
  EXPECT_FALSE(is_present(path / "rebuilding") || is_present(path / "salvage"));
  EXPECT_EQ(count_damaged_directories(), 1);
}

TEST_F(DataDirectoryTest, RefusesAnOnlyCopyWithLostPageChecksumsUntilTheOperatorAcceptsIt) {
  config.cluster_map.failure_tolerance = 0;
  write_shards(3);
  std::size_t deleted_count = 0;
  for (const auto& file :
       std::vector<std::filesystem::path>{std::filesystem::directory_iterator{path / "store"}, {}})
    deleted_count += file.extension() == ".checksums" && std::filesystem::remove(file) ? 1 : 0;
  ASSERT_GT(deleted_count, 0U);
  for (int start_count = 0; start_count < 2; ++start_count) {
    const auto storage = open_storage();
    ASSERT_FALSE(storage);
    EXPECT_THAT(storage.error(), HasSubstr("create the file ACCEPT-TABLES"));
  }
  EXPECT_EQ(count_damaged_directories(), 0);

  ASSERT_TRUE(replace_file(path / "store/ACCEPT-TABLES", "", public_file_mode));
  EXPECT_EQ(open_storage().value().store.recovered.size(), 3U);
  EXPECT_FALSE(std::filesystem::exists(path / "store/ACCEPT-TABLES"));
}

TEST_F(DataDirectoryTest, DiscardsNothingIfARepairFailsWithoutDamage) {
  write_record();
  write_shards(3);
  ASSERT_TRUE(replace_file(path / "store/CURRENT", "corrupt", public_file_mode));
  // The repair fails with EISDIR when it opens this as a table.
  const std::filesystem::path blocking_path = path / "store/999999.sst";
  ASSERT_TRUE(create_directory_tree(blocking_path));
  ASSERT_FALSE(open_storage());
  EXPECT_EQ(count_damaged_directories(), 0);
  std::filesystem::remove(blocking_path);
  const OpenedStorage storage = open_storage().value();
  EXPECT_FALSE(storage.is_rebuilding);
  EXPECT_EQ(storage.journal.recovered.records.size(), 1U);
  EXPECT_EQ(storage.store.recovered.size(), 3U);
}

TEST_F(DataDirectoryTest, KeepsDamagedFilesAndStaysRebuildingUntilTheRebuildIsFinished) {
  EXPECT_FALSE(open_storage().value().is_rebuilding);
  std::filesystem::remove_all(path / "store");
  EXPECT_TRUE(open_storage().value().is_rebuilding);
  DataDirectory::lock_directory(path, config).value().delete_replaced_files();
  EXPECT_TRUE(open_storage().value().is_rebuilding);
  ASSERT_TRUE(DataDirectory::lock_directory(path, config).value().finish_rebuild());
  EXPECT_FALSE(open_storage().value().is_rebuilding);
  EXPECT_EQ(count_damaged_directories(), 1);
  DataDirectory::lock_directory(path, config).value().delete_replaced_files();
  EXPECT_EQ(count_damaged_directories(), 0);
}

/// Supervises a data directory that is rebuilding, on a simulated clock.
class DiskSupervisorTest : public DataDirectoryTest {
 protected:
  void SetUp() override {
    write_record();
    std::filesystem::remove_all(path / "store");
    ASSERT_TRUE(open_storage().value().is_rebuilding);
    data_directory.emplace(DataDirectory::lock_directory(path, config).value());
    supervisor.emplace(scheduler, *data_directory, true, [this] { return status; });
  }

  /// Returns whether `condition` held within `poll_count` polls of the supervisor.
  bool poll_until(const std::function<bool()>& condition, int poll_count = 10'000) {
    for (int index = 0; index < poll_count && !condition(); ++index) {
      scheduler.set_time(scheduler.get_time() + 1s, 0);
      scheduler.run_ready();
      std::this_thread::sleep_for(2ms);
    }
    return condition();
  }

  Scheduler scheduler;
  DiskSupervisor::Status status;
  std::optional<DataDirectory> data_directory;
  std::optional<DiskSupervisor> supervisor;
};

// As tests/reproductions/damaged_files_block_rebuild.py.
TEST_F(DiskSupervisorTest, DeletesDamagedFilesOnALowDiskOnceAllShardsHaveLeaders) {
  const auto are_files_deleted = [&] { return count_damaged_directories() == 0; };
  EXPECT_FALSE(poll_until(are_files_deleted, 50));
  status = {.storage = {.is_disk_low = true}, .has_leaderless_shard = true};
  EXPECT_FALSE(poll_until(are_files_deleted, 50));
  status.has_leaderless_shard = false;
  EXPECT_TRUE(poll_until(are_files_deleted));
  EXPECT_TRUE(is_present(path / "rebuilding"));
}

TEST_F(DiskSupervisorTest, RetriesUntilTheEndOfTheRebuildIsRecorded) {
  // No file can replace this directory.
  const std::filesystem::path blocking_path = path / "damaged-0/replaced";
  ASSERT_TRUE(create_directory_tree(blocking_path));
  status.is_confirmed = true;
  const auto is_finished = [&] { return !is_present(path / "rebuilding"); };
  EXPECT_FALSE(poll_until(is_finished, 50));
  std::filesystem::remove(blocking_path);
  EXPECT_TRUE(poll_until(is_finished));
  EXPECT_EQ(count_damaged_directories(), 2);
}

TEST_F(DataDirectoryTest, CleansUpAfterACrashDuringASalvage) {
  write_record();
  for (const bool is_exchanged : {false, true}) {
    ASSERT_TRUE(create_directory_tree(path / "salvage"));
    ASSERT_TRUE(
        replace_file(path / "salvage" / (is_exchanged ? "DAMAGED" : "CURRENT"), "", public_file_mode));
    EXPECT_EQ(count_recovered_records(), 1U);
    EXPECT_FALSE(is_present(path / "salvage"));
    EXPECT_EQ(count_damaged_directories(), is_exchanged ? 1 : 0);
  }
}

TEST_F(DataDirectoryTest, NeverDiscardsTheOnlyCopy) {
  config.cluster_map.failure_tolerance = 0;
  write_record();
  std::filesystem::remove_all(path / "store");
  const auto storage = open_storage();
  ASSERT_FALSE(storage);
  EXPECT_THAT(storage.error(), HasSubstr("no other server has a copy"));
  EXPECT_EQ(count_damaged_directories(), 0);
}

TEST_F(DataDirectoryTest, RefusesAnotherIdentity) {
  write_record();
  std::vector<ServerConfig> others(3, config);
  others[0].server = ServerId{1};
  others[1].cluster_id = "other";
  others[2].cluster_map.failure_tolerance = 0;
  for (const ServerConfig& other : others) {
    const auto locked = DataDirectory::lock_directory(path, other);
    ASSERT_FALSE(locked);
    EXPECT_THAT(locked.error(), HasSubstr(R"(belongs to server 0 of cluster "test")"));
  }
  EXPECT_EQ(count_recovered_records(), 1U);
}

TEST_F(DataDirectoryTest, RefusesASecondLock) {
  const auto first = DataDirectory::lock_directory(path, config);
  const auto second = DataDirectory::lock_directory(path, config);
  ASSERT_TRUE(first && !second);
  EXPECT_THAT(second.error(), HasSubstr("in use by another process"));
}

// As tests/reproductions/foreign_store_accepted.py.
TEST_F(DataDirectoryTest, RefusesTheJournalOrStoreOfAnotherCluster) {
  write_record();
  const std::filesystem::path foreign_path = std::exchange(path, directory.get_path() / "own");
  config.cluster_id = "own";
  write_record();
  for (const char* name : {"journal", "store"}) {
    std::filesystem::rename(path / name, path / "saved");
    std::filesystem::rename(foreign_path / name, path / name);
    const auto storage = open_storage();
    ASSERT_FALSE(storage) << name;
    EXPECT_THAT(storage.error(), HasSubstr(std::string{name} + R"( belongs to server 0 of cluster "test")"));
    std::filesystem::remove_all(path / name);
    std::filesystem::rename(path / "saved", path / name);
  }
  EXPECT_EQ(count_recovered_records(), 1U);
}

TEST_F(DataDirectoryTest, AddsTheIdentitiesThatEarlierReleasesLack) {
  write_record();
  for (const char* name : {"journal/identity", "store/identity"})
    ASSERT_TRUE(std::filesystem::remove(path / name));
  EXPECT_EQ(count_recovered_records(), 1U);
  for (const char* name : {"journal/identity", "store/identity"})
    EXPECT_EQ(read_file(path / name), read_file(path / "identity"));
}

// As tests/reproductions/sole_copy_empty_data_served.py.
TEST_F(DataDirectoryTest, AbsentDataCountsAsLostAfterTheFirstStart) {
  EXPECT_FALSE(open_storage(true).value().is_rebuilding);
  EXPECT_FALSE(open_storage(false).value().is_rebuilding);
  std::filesystem::remove_all(path);
  EXPECT_TRUE(open_storage(false).value().is_rebuilding);
  EXPECT_TRUE(open_storage(false).value().is_rebuilding);
  std::filesystem::remove(path / "rebuilding");
  EXPECT_FALSE(open_storage(false).value().is_rebuilding);
}

TEST_F(DataDirectoryTest, RefusesAnOnlyCopyWhoseStoreIsOlderThanItsJournal) {
  config.cluster_map.failure_tolerance = 0;
  write_record(EntryRecord{.index = 5, .term = Term{1}, .payload = share_bytes({})});
  const auto storage = open_storage();
  ASSERT_FALSE(storage);
  EXPECT_THAT(storage.error(), HasSubstr("from different times"));
}

TEST_F(DataDirectoryTest, KeepsTheMembershipAfterTheLossOfEitherFile) {
  ASSERT_TRUE(create_directory_tree(path));
  const std::filesystem::path& server_directory = directory.get_path();
  const Membership membership =
      begin_change(config.cluster_map.get_membership(), {.added_servers = {{}}}).value();
  ASSERT_TRUE(write_membership_file(server_directory, config, membership));
  for (const std::filesystem::path& lost_directory : {path, server_directory, path}) {
    std::filesystem::remove(get_membership_path(lost_directory));
    const ClusterMap map = read_current_map(server_directory, config).value();
    EXPECT_TRUE(reconcile_membership_files({map, server_directory, path}, config, false)
                    .value()
                    .cluster_map.membership == membership);
  }
}

// As tests/reproductions/restored_cluster_adopts_old_membership.py.
TEST_F(DataDirectoryTest, TakesNoMembershipOfAnotherClusterWithTheSameSeed) {
  ASSERT_TRUE(create_directory_tree(path));
  const std::filesystem::path& server_directory = directory.get_path();
  const Membership membership =
      begin_change(config.cluster_map.get_membership(), {.added_servers = {{}}}).value();
  ServerConfig other = config;
  other.cluster_id = "other";
  ASSERT_TRUE(write_membership_file(server_directory, other, membership));
  EXPECT_FALSE(read_current_map(server_directory, config));

  // This is the file of a release before 0.3.0.
  other.cluster_id.clear();
  ASSERT_TRUE(write_membership_file(server_directory, other, membership));
  const StoredMap stored_map{read_current_map(server_directory, config).value(), server_directory, path};
  EXPECT_EQ(reconcile_membership_files(stored_map, config, false).value().cluster_map.membership.version, 0U);
  EXPECT_EQ(reconcile_membership_files(stored_map, config, true).value().cluster_map.membership.version, 1U);
  EXPECT_FALSE(lacks_cluster_id(server_directory, config));
}

// As tests/reproductions/damaged_sequence_file_hides_loss.py.
TEST_F(DataDirectoryTest, RefusesAnOnlyCopyWithADamagedSequenceFile) {
  config.cluster_map.failure_tolerance = 0;
  write_record();
  for (const char* name : {"journal", "store"}) {
    for (const char* contents : {"", "0123456789abcdef"}) {
      ASSERT_TRUE(replace_file(path / name / "SEQUENCE", contents, public_file_mode));
      const auto storage = open_storage();
      ASSERT_FALSE(storage);
      EXPECT_THAT(storage.error(), HasSubstr("SEQUENCE"));
      std::filesystem::remove(path / name / "identity");
      EXPECT_EQ(count_recovered_records(), 1U);
    }
  }
}

// As tests/reproductions/damage_in_different_shards_stops_cluster.py.
TEST_F(DataDirectoryTest, KeepsTheJournalAndTheIntactShardsOfADamagedStore) {
  write_record();
  write_shards(3);
  std::set<ShardId> lost_shards;
  for (const unsigned shard_number : {1U, 0U}) {
    corrupt_shard(shard_number);
    lost_shards.insert(static_cast<ShardId>(shard_number));
    const OpenedStorage storage = open_storage().value();
    EXPECT_TRUE(storage.is_rebuilding);
    EXPECT_EQ(storage.lost_shards, lost_shards);
    EXPECT_EQ(storage.journal.recovered.records.size(), 1U);
    EXPECT_EQ(storage.store.recovered.size(), 3 - lost_shards.size());
    storage.store.store->get(ShardId{2}, {"b"}, [&](const std::vector<std::optional<std::string>>& values) {
      EXPECT_TRUE(values.front() == make_value(2));
      loop.stop();
    });
    loop.run();
  }
  EXPECT_EQ(count_damaged_directories(), 2);
  std::filesystem::remove_all(path / "journal");
  EXPECT_EQ(open_storage().value().lost_shards, std::nullopt);
}

}  // namespace
}  // namespace fieldlock
