#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "cluster/mount/mount_fixture.h"
#include "fieldlock/file_contents.h"

namespace fieldlock {
namespace {

constexpr std::uint64_t byte_limit = std::uint64_t{1} << 20U;

class MountQuota : public Mount {
 protected:
  void SetUp() override {
    Mount::SetUp();
    if (IsSkipped()) return;
    ASSERT_EQ(::mkdir(first_->get_path("q").c_str(), 0755), 0);
    ASSERT_TRUE(cluster_->open_session().call(SetQuota{"/q", 3, byte_limit}));
  }
};

TEST_F(MountQuota, FsyncAndCloseReportExcessBytesAndARemovalFreesThem) {
  write_path(first_->get_path("q/full"), std::string(byte_limit, 'a'));
  const Descriptor synced_file = open_path(second_->get_path("q/synced"), O_WRONLY | O_CREAT);
  write_text(synced_file, "b");
  EXPECT_EQ(get_error_number(::fsync(synced_file.get())), EDQUOT);
  const Descriptor closed_file = open_path(second_->get_path("q/closed"), O_WRONLY | O_CREAT);
  write_text(closed_file, "c");
  EXPECT_EQ(get_error_number(::close(::dup(closed_file.get()))), EDQUOT);
  EXPECT_EQ(get_error_number(::mkdir(second_->get_path("q/d").c_str(), 0755)), EDQUOT);
  EXPECT_EQ(stat_path(first_->get_path("q/closed")).st_size, 0);

  ASSERT_EQ(::unlink(first_->get_path("q/full").c_str()), 0);
  // The two refused bytes may be published now.
  write_path(second_->get_path("q/new"), std::string(byte_limit - 2, 'd'));
  EXPECT_EQ(read_path(first_->get_path("q/new")), std::string(byte_limit - 2, 'd'));
  second_->allow_diagnostics("fieldlock: ");
}

TEST_F(MountQuota, AFileCanBeRewrittenAfterItsWriteWasRefused) {
  {
    const Descriptor file = open_path(first_->get_path("q/f"), O_WRONLY | O_CREAT);
    ASSERT_EQ(::pwrite(file.get(), "a", 1, byte_limit), 1);
    EXPECT_EQ(get_error_number(::fsync(file.get())), EDQUOT);
  }
  write_path(first_->get_path("q/f"), "short");
  EXPECT_EQ(read_path(second_->get_path("q/f")), "short");
  first_->allow_diagnostics("fieldlock: ");
}

TEST_F(MountQuota, StatfsShowsTheQuota) {
  write_path(first_->get_path("q/f"), std::string(byte_limit / 4, 'a'));
  struct statvfs usage{};
  for (const char* name : {"q", "q/f"}) {
    ASSERT_EQ(::statvfs(second_->get_path(name).c_str(), &usage), 0);
    EXPECT_EQ(usage.f_blocks * usage.f_frsize, byte_limit);
    EXPECT_EQ(usage.f_bavail * usage.f_frsize, byte_limit / 4 * 3);
    EXPECT_EQ(usage.f_files, 3U);
    EXPECT_EQ(usage.f_ffree, 2U);
  }
  ASSERT_EQ(::statvfs(second_->get_root().c_str(), &usage), 0);
  EXPECT_GT(usage.f_blocks * usage.f_frsize, byte_limit);
}

TEST_F(MountQuota, MvCopiesADirectoryAcrossTheBoundary) {
  ASSERT_EQ(::mkdir(first_->get_path("d").c_str(), 0755), 0);
  write_path(first_->get_path("d/f"), "text");
  EXPECT_EQ(get_error_number(::rename(first_->get_path("d").c_str(), first_->get_path("q/d").c_str())),
            EXDEV);
  ASSERT_EQ(
      (ChildProcess{{"/bin/mv", first_->get_path("d"), first_->get_path("q")}}.wait_for_exit(100s).exit_code),
      0);
  EXPECT_EQ(read_path(second_->get_path("q/d/f")), "text");
}

TEST_F(MountQuota, APublicationBeyondTheLimitChangesNoName) {
  Client client = cluster_->open_session();
  FileContents contents{client};
  ASSERT_TRUE(contents.publish("/q/f", std::string(byte_limit - 10, 'a')));
  for (const std::size_t size : {11, 5000, 100'000}) {
    EXPECT_EQ(contents.publish("/q/g", std::string(size, 'b')).error().status, Status::quota_exceeded)
        << size;
    EXPECT_EQ(client.stat("/q/g").error().status, Status::not_found);
  }
  ASSERT_TRUE(contents.publish("/q/g", std::string(10, 'b')));
  EXPECT_EQ(client.call(GetQuota{"/q"}).value().quotas.at(0).byte_count, byte_limit);
  EXPECT_EQ(client.call(GetUsage{}).value().users.at(0).byte_count, byte_limit);
}

}  // namespace
}  // namespace fieldlock
