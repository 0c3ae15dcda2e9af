#include "server/runtime/data_directory.h"

#include <gmock/gmock.h>

#include "common/config/files.h"
#include "common/net/event_loop.h"
#include "support/temporary_directory.h"

namespace fieldlock {
namespace {

using ::testing::HasSubstr;

class DataDirectoryTest : public ::testing::Test {
 protected:
  OrError<OpenedStorage> open_storage() {
    const auto locked = DataDirectory::lock_directory(path, config);
    if (!locked) return std::unexpected(locked.error());
    return locked->open_storage(std::bind_front(&EventLoop::post, &loop));
  }

  void write_record() {
    const OpenedStorage storage = open_storage().value();
    storage.journal.journal->append(VoteRecord{.term = Term{7}});
    storage.journal.journal->sync([this] { loop.stop(); });
    loop.run();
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

TEST_F(DataDirectoryTest, StartsEmptyIfAnyPartIsMissing) {
  std::ptrdiff_t damage_count = 0;
  for (const char* name : {"journal", "store", "identity"}) {
    write_record();
    std::filesystem::remove_all(path / name);
    EXPECT_EQ(count_recovered_records(), 0U) << name;
    EXPECT_EQ(count_damaged_directories(), ++damage_count) << name;
  }
}

TEST_F(DataDirectoryTest, StartsEmptyIfAFileIsCorrupt) {
  std::ptrdiff_t damage_count = 0;
  for (const char* name : {"identity", "store/CURRENT"}) {
    write_record();
    ASSERT_TRUE(replace_file(path / name, "corrupt", public_file_mode));
    EXPECT_EQ(count_recovered_records(), 0U) << name;
    EXPECT_EQ(count_damaged_directories(), ++damage_count) << name;
  }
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

}  // namespace
}  // namespace fieldlock
