#include <rocksdb/sst_file_writer.h>

#include "server/storage/rocks_database.h"
#include "unit/storage/store_fixture.h"

namespace fieldlock {
namespace {

class IngestionTest : public StorageFixture {
 protected:
  /// Ingests one table into a new database.
  void ingest_table(bool has_snapshot) {
    rocksdb::Options options;
    options.create_if_missing = true;
    options.compaction_style = rocksdb::kCompactionStyleUniversal;
    std::filesystem::create_directories(get_directory());
    const std::string path = get_directory() / "table.sst";
    rocksdb::SstFileWriter writer{rocksdb::EnvOptions{}, options};
    ASSERT_TRUE(writer.Open(path).ok() && writer.Put("key", "value").ok() && writer.Finish().ok());
    rocksdb::DB* opened = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open(options, get_directory() / "store", &opened).ok());
    const std::unique_ptr<rocksdb::DB> database{opened};
    const rocksdb::Snapshot* snapshot = has_snapshot ? database->GetSnapshot() : nullptr;
    EXPECT_TRUE(ingest_newest_files(*database, {path}).ok());
    EXPECT_EQ(database->GetLatestSequenceNumber(), 1);
    database->ReleaseSnapshot(snapshot);
  }
};

TEST_F(IngestionTest, ASnapshotGivesATableANewSequenceNumber) { ingest_table(/*has_snapshot=*/true); }

TEST_F(IngestionTest, ATableWithoutANewSequenceNumberStopsTheProcess) {
  EXPECT_DEATH(ingest_table(/*has_snapshot=*/false), "ingested files get a new sequence number");
}

}  // namespace
}  // namespace fieldlock
