// What a mount does only on a cluster with a content store.

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "cluster/mount/mount_fixture.h"
#include "cluster/mount/run_as_user.h"

namespace fieldlock {
namespace {

constexpr off_t mebibyte = 1 << 20;

class StoreMount : public Mount, public testing::WithParamInterface<TestStore> {
 protected:
  StoreMount() { store_ = GetParam(); }
};

struct stat stat_descriptor(const Descriptor& file) {
  struct stat status{};
  EXPECT_EQ(::fstat(file.get(), &status), 0);
  return status;
}

void write_at(const Descriptor& file, std::string_view text, off_t offset) {
  ASSERT_EQ(::pwrite(file.get(), text.data(), text.size(), offset), std::ssize(text));
}

TEST_P(StoreMount, AnotherMountReadsFilesOfEverySize) {
  for (const std::size_t size : {0, 1, 4096, 40'000, 9'000'001}) {
    std::string text;
    while (text.size() < size) text += std::to_string(text.size());
    text.resize(size);
    write_path(first_->get_path(std::to_string(size)), text);
    EXPECT_TRUE(read_path(second_->get_path(std::to_string(size))) == text) << size;
  }
  EXPECT_FALSE(cluster_->list_store_objects().empty());
  struct statvfs usage{};
  ASSERT_EQ(::statvfs(first_->get_root().c_str(), &usage), 0);
  EXPECT_GT(usage.f_bavail, 0);
  EXPECT_EQ(usage.f_namemax, max_name_bytes);
}

TEST_P(StoreMount, SeeksAndBlockCountsShowHoles) {
  const Descriptor writer = open_path(first_->get_path("file"), O_RDWR | O_CREAT);
  write_at(writer, std::string(2 * mebibyte, 'a'), mebibyte);
  ASSERT_EQ(::ftruncate(writer.get(), 8 * mebibyte), 0);
  ASSERT_EQ(::fallocate(writer.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 2 * mebibyte, mebibyte), 0);
  for (const TestMount* mount : {&*first_, &*second_}) {
    const Descriptor reader = open_path(mount->get_path("file"), O_RDONLY);
    EXPECT_EQ(stat_descriptor(reader).st_size, 8 * mebibyte);
    EXPECT_EQ(stat_descriptor(reader).st_blocks, mebibyte / 512);
    EXPECT_EQ(::lseek(reader.get(), 0, SEEK_DATA), mebibyte);
    EXPECT_EQ(::lseek(reader.get(), mebibyte, SEEK_HOLE), 2 * mebibyte);
    EXPECT_EQ(get_error_number(::lseek(reader.get(), 2 * mebibyte, SEEK_DATA)), ENXIO);
  }
}

TEST_P(StoreMount, ARemovedOpenFileStaysShared) {
  write_path(first_->get_path("file"), "a");
  const Descriptor first = open_path(first_->get_path("file"), O_RDWR | O_APPEND);
  const Descriptor second = open_path(second_->get_path("file"), O_RDWR | O_APPEND);
  ASSERT_EQ(::unlink(first_->get_path("file").c_str()), 0);
  write_text(first, "b");
  write_text(second, "c");
  ASSERT_EQ(::fchmod(second.get(), 0600), 0);
  const struct stat status = stat_descriptor(first);
  EXPECT_EQ(status.st_nlink, 0);
  EXPECT_EQ(status.st_mode & ALLPERMS, 0600);
  EXPECT_EQ(read_text(first), "abc");
  EXPECT_EQ(read_text(second), "abc");
}

TEST_P(StoreMount, AFileThatTheLibraryCreatedIsWritableAfterItsRemoval) {
  ASSERT_TRUE(cluster_->open_session().call(Create{.location = {root_inode, "file"}}));
  const Descriptor file = open_path(first_->get_path("file"), O_RDWR);
  ASSERT_EQ(::unlink(second_->get_path("file").c_str()), 0);
  write_text(file, "bytes");
  ASSERT_EQ(::fsync(file.get()), 0);
  EXPECT_EQ(read_text(file), "bytes");
}

TEST_P(StoreMount, ATemporaryFileHasNoNameUntilItsLink) {
  const Descriptor file = open_path(first_->get_root(), O_TMPFILE | O_RDWR, 0640);
  write_text(file, "bytes");
  EXPECT_EQ(stat_descriptor(file).st_nlink, 0);
  EXPECT_TRUE(std::filesystem::is_empty(second_->get_root()));
  ASSERT_EQ(::linkat(file.get(), "", AT_FDCWD, first_->get_path("file").c_str(), AT_EMPTY_PATH), 0);
  EXPECT_EQ(read_path(second_->get_path("file")), "bytes");
  EXPECT_EQ(stat_path(second_->get_path("file")).st_mode & ALLPERMS, 0640);
  EXPECT_EQ(stat_descriptor(file).st_nlink, 1);
}

TEST_P(StoreMount, AModeWithSetuidOutlastsEarlierWritesButNotLaterOnes) {
  ASSERT_EQ(::chmod(first_->get_root().c_str(), 0777), 0);
  const Descriptor directory = open_path(first_->get_root(), O_PATH);
  run_as_user(1000, [&] {
    const Descriptor file{::openat(directory.get(), "file", O_WRONLY | O_CREAT | O_CLOEXEC, 0755)};
    write_text(file, "a");
    ASSERT_EQ(::fchmod(file.get(), 04755), 0);
    ASSERT_EQ(::fsync(file.get()), 0);
    EXPECT_EQ(stat_descriptor(file).st_mode & ALLPERMS, 04755);
    write_text(file, "b");
    EXPECT_EQ(stat_descriptor(file).st_mode & ALLPERMS, 0755);
  });
}

TEST_P(StoreMount, AFailedWriteToASetuidFileChangesNoByte) {
  const TestMount mount{*cluster_, "timeout", get_data_directory(*cluster_), /*timeout_ms=*/1000};
  write_path(first_->get_path("file"), "old,");
  ASSERT_EQ(::chmod(first_->get_path("file").c_str(), 04777), 0);
  const Descriptor file = open_path(mount.get_path("file"), O_WRONLY | O_APPEND);
  ASSERT_EQ(stat_descriptor(file).st_mode & ALLPERMS, 04777);
  for (std::uint32_t id = 0; id < cluster_->get_server_count(); ++id) cluster_->pause_server(id);
  run_as_user(1000, [&] { EXPECT_EQ(::write(file.get(), "a failed write,", 15), -1); });
  for (std::uint32_t id = 0; id < cluster_->get_server_count(); ++id) cluster_->resume_server(id);
  run_as_user(1000, [&] { EXPECT_TRUE(wait_until([&] { return ::write(file.get(), "new", 3) == 3; })); });
  EXPECT_EQ(read_path(second_->get_path("file")), "old,new");
  EXPECT_EQ(stat_path(second_->get_path("file")).st_mode & ALLPERMS, 0777);
}

TEST_P(StoreMount, ALazilyUnmountedFileFollowsATruncation) {
  write_path(second_->get_path("file"), "0123456789");
  const Descriptor file = open_path(first_->get_path("file"), O_RDWR);
  ASSERT_EQ(read_text(file), "0123456789");
  ASSERT_EQ(::umount2(first_->get_root().c_str(), MNT_DETACH), 0);
  ASSERT_EQ(::truncate(second_->get_path("file").c_str(), 4), 0);
  EXPECT_EQ(stat_descriptor(file).st_size, 4);
  EXPECT_EQ(::lseek(file.get(), 0, SEEK_END), 4);
  EXPECT_EQ(read_text(file), "0123");
}

TEST_P(StoreMount, AnUnmountFollowsTheLastCloseAtOnce) {
  {
    const Descriptor log = open_path(first_->get_path("log"), O_WRONLY | O_CREAT | O_APPEND);
    write_text(log, "a");
    write_text(open_path(second_->get_path("log"), O_WRONLY | O_APPEND), "b");
    write_text(log, "c");
  }
  EXPECT_EQ(get_error_number(::umount(first_->get_root().c_str())), 0);
  EXPECT_EQ(read_path(second_->get_path("log")), "abc");
}

INSTANTIATE_TEST_SUITE_P(Stores, StoreMount, testing::Values(TestStore::directory, TestStore::s3),
                         [](const auto& parameter) {
                           return parameter.param == TestStore::s3 ? "s3" : "directory";
                         });

}  // namespace
}  // namespace fieldlock
