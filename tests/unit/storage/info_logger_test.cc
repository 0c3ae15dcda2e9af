#include <gmock/gmock.h>
#include <rocksdb/file_system.h>

#include <fcntl.h>

#include "server/storage/nonblocking_file_system.h"
#include "server/storage/posix_file.h"
#include "support/temporary_directory.h"

namespace fieldlock {
namespace {

std::shared_ptr<rocksdb::Logger> open_logger(const std::filesystem::path& path) {
  std::shared_ptr<rocksdb::Logger> logger;
  EXPECT_TRUE(make_nonblocking_file_system()->NewLogger(path, {}, &logger, nullptr).ok());
  return logger;
}

TEST(InfoLoggerTest, WritesEachMessageAsALine) {
  const TemporaryDirectory directory;
  const auto logger = open_logger(directory.get_path() / "LOG");
  rocksdb::Warn(logger, "first %d", 1);
  rocksdb::Warn(logger, "second\n");
  const std::string contents = PosixFile{directory.get_path() / "LOG", O_RDONLY}.read_all();
  EXPECT_THAT(contents, testing::MatchesRegex("[^\n]* first 1\n[^\n]* second\n"));
  EXPECT_EQ(logger->GetLogFileSize(), contents.size());
}

// As tests/reproductions/full_disk_aborts_in_rocksdb_log.py.
TEST(InfoLoggerTest, DropsMessagesOnAFullDisk) {
  const auto logger = open_logger("/dev/full");
  for (int count = 0; count < 3; ++count) {
    rocksdb::Warn(logger, "message");
    logger->Flush();
  }
  EXPECT_EQ(logger->GetLogFileSize(), 0U);
}

}  // namespace
}  // namespace fieldlock
