// `mount --data-directory`, and the mounts of emptied and restored clusters. The suite compatibility_test has
// the data directories of earlier releases.

#include <fcntl.h>

#include <csignal>
#include <future>

#include "cluster/maintenance/maintenance_support.h"
#include "cluster/mount/mount_fixture.h"
#include "common/config/first_start_marker.h"

namespace fieldlock {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

/// Its cluster starts without a content store.
class DataDirectoryTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!can_mount_fuse()) GTEST_SKIP() << "needs /dev/fuse and the right to mount";
  }

  /// It is too large for an inode or a pack.
  const std::string block_ = std::string(300'000, 'x');
  TestCluster cluster_;
  fs::path root_ = cluster_.get_temporary_directory();
  fs::path directory_ = get_data_directory(cluster_);
};

TEST_F(DataDirectoryTest, TheFirstMountsDirectoryBecomesTheStoreOfEveryServer) {
  Client client = cluster_.open_session();
  take_value(client.call(Create{"/earlier"}));
  const pid_t server_pid = cluster_.get_server_pid(0);
  cluster_.kill_server(2);
  write_path(TestMount{cluster_, "first"}.get_path("earlier"), block_);
  EXPECT_FALSE(fs::is_empty(directory_ / "objects"));
  EXPECT_EQ(cluster_.get_server_pid(0), server_pid);
  EXPECT_FALSE(cluster_.is_running(2));
  EXPECT_EQ(take_value(client.stat("/earlier")).attributes.size->size, block_.size());

  cluster_.start_all_servers();
  cluster_.kill_server(0);
  const TestMount second{cluster_, "second", std::vector<std::string>{}, {}};
  EXPECT_TRUE(read_path(second.get_path("earlier")) == block_);
  for (int index = 0; index < 32; ++index) {
    fs::create_directory(second.get_path(std::to_string(index)));
    write_path(second.get_path(fmt::format("{}/file", index)), "text");
  }
}

TEST_F(DataDirectoryTest, ConcurrentFirstMountsAgreeOnOneStore) {
  std::array<std::optional<TestMount>, 4> mounts;
  std::vector<std::future<void>> starts;
  starts.reserve(mounts.size());
  for (std::size_t index = 0; index < mounts.size(); ++index) {
    starts.push_back(std::async(std::launch::async, [&, index] {
      mounts.at(index)
          .emplace(cluster_, fmt::format("mount-{}", index), root_ / fmt::format("contents-{}", index % 2))
          .allow_diagnostics("fieldlock: ignored --data-directory");
    }));
  }
  for (auto& start : starts) start.get();
  EXPECT_NE(fs::exists(root_ / "contents-0"), fs::exists(root_ / "contents-1"));
  write_path(mounts[0].value().get_path("file"), block_);
  for (const auto& mount : mounts) EXPECT_TRUE(read_path(mount.value().get_path("file")) == block_);
}

TEST_F(DataDirectoryTest, AMountRefusesAForeignDirectoryAMovedStoreAndACopiedConfiguration) {
  fs::create_directories(root_ / "foreign/17");
  EXPECT_THAT(get_mount_refusal(cluster_, root_ / "foreign"), HasSubstr("belongs to another cluster"));
  EXPECT_FALSE(fs::exists(root_ / "foreign/objects"));
  fs::copy_file(cluster_.get_client_config_path(), root_ / "client.toml");
  const auto run_mount = [&](std::vector<std::string> options) {
    options.insert(options.begin(), {"mount", root_ / "foreign/17"});
    return cluster_.run_cli(options).standard_error;
  };
  EXPECT_THAT(run_mount({"--config", root_ / "client.toml", "--data-directory", directory_}),
              HasSubstr("directory of a local cluster"));
  EXPECT_THAT(run_mount({}), HasSubstr("--data-directory is required"));

  ASSERT_EQ(get_mount_refusal(cluster_, directory_), "");
  fs::rename(directory_, root_ / "moved");
  EXPECT_THAT(get_mount_refusal(cluster_, root_ / "moved"), HasSubstr("change its location"));
}

TEST_F(DataDirectoryTest, AMountOfEmptiedServersTouchesNoFile) {
  TestMount mount{cluster_, "mount"};
  write_path(mount.get_path("file"), "original");
  const InodeId inode = read_inode(mount.get_path("file"));
  const Descriptor file = open_path(mount.get_path("file"), O_PATH);
  mount.send_signal(SIGSTOP);
  cluster_.kill_servers({0, 1, 2});
  for (const std::uint32_t server : {0, 1, 2}) {
    cluster_.wipe_server(server);
    take_value(write_first_start_marker(cluster_.get_server_directory(server)));
  }
  cluster_.start_all_servers();
  Client client = cluster_.open_session();
  ASSERT_EQ(take_value(client.call(Create{"/other"})).inode, inode);
  mount.send_signal(SIGCONT);
  EXPECT_EQ(try_read_path(mount.get_path("other")), "EACCES");
  EXPECT_THROW(write_path(fmt::format("/proc/self/fd/{}", file.get()), "replaced"), std::system_error);
  EXPECT_EQ(take_value(client.stat("/other")).attributes.size->size, 0);
  mount.stop_process(SIGKILL);
}

// The directory of a test restore may share its files with the original.
TEST_F(DataDirectoryTest, ARestoreOnAHardLinkCopyHasTheBackupsBytesAndChangesNoOriginal) {
  const TestMount original{cluster_, "original"};
  const std::vector<std::string> names{"extended", "overwritten", "removed"};
  for (const std::string& name : names) write_path(original.get_path(name), block_ + name);
  run_report(cluster_, {"backup", root_ / "tree.backup"});
  write_text(open_path(original.get_path("extended"), O_WRONLY | O_APPEND), block_);
  write_text(open_path(original.get_path("overwritten"), O_WRONLY), "OVER");
  fs::remove(original.get_path("removed"));

  const TestCluster restored{{.store = TestStore::directory}};
  fs::copy(directory_, restored.get_store_config()->location.directory,
           fs::copy_options::recursive | fs::copy_options::create_hard_links);
  run_report(restored, {"restore", root_ / "tree.backup"});
  const TestMount mount{restored, "mount"};
  for (const std::string& name : names) {
    EXPECT_TRUE(read_path(mount.get_path(name)) == block_ + name) << name;
    fs::resize_file(mount.get_path(name), 1);
    write_text(open_path(mount.get_path(name), O_WRONLY), "restored");
  }
  const TestMount reader{cluster_, "reader"};
  EXPECT_TRUE(read_path(reader.get_path("extended")) == block_ + "extended" + block_);
  EXPECT_TRUE(read_path(reader.get_path("overwritten")) == "OVER" + block_.substr(4) + "overwritten");
}

TEST_F(DataDirectoryTest, ARestoreBesideAnOlderCopyOfTheStoreGivesNoOldBytes) {
  const TestMount original{cluster_, "original"};
  write_path(original.get_path("file"), block_);
  const TestCluster restored{{.store = TestStore::directory}};
  const fs::path copy = restored.get_store_config()->location.directory;
  fs::copy(directory_, copy, fs::copy_options::recursive);
  write_text(open_path(original.get_path("file"), O_WRONLY), std::string(block_.size(), 'y'));
  run_report(cluster_, {"backup", root_ / "tree.backup"});
  EXPECT_NE(restored.run_cli({"restore", root_ / "tree.backup"}).exit_code, 0);

  // Even with the backup's markers, the copy lacks the objects.
  fs::copy(directory_ / "objects/markers", copy / "objects/markers",
           fs::copy_options::recursive | fs::copy_options::skip_existing);
  run_report(restored, {"restore", root_ / "tree.backup"});
  TestMount mount{restored, "mount"};
  mount.allow_diagnostics("fieldlock: ");
  EXPECT_EQ(try_read_path(mount.get_path("file")), "EIO");
  run_report(restored, {"scrub", "--objects"}, 4);
}

TEST_F(DataDirectoryTest, TwoRestoresOfABackupIssueDifferentNumbers) {
  run_report(cluster_, {"backup", root_ / "tree.backup"});
  const auto create_after_restore = [&] {
    const TestCluster restored;
    run_report(restored, {"restore", root_ / "tree.backup"});
    return take_value(restored.open_session().call(Create{"/file"})).inode;
  };
  EXPECT_NE(create_after_restore(), create_after_restore());
}

TEST_F(DataDirectoryTest, OnlyAnImportWithAStoreCopiesContents) {
  const fs::path source = root_ / "source";
  fs::create_directory(source);
  write_path(source / "file", "text");
  run_report(cluster_, {"import", source, "/metadata"});
  run_report(cluster_, {"import", "--data-directory", directory_, source, "/copy"});
  TestMount mount{cluster_, "mount"};
  mount.allow_diagnostics("fieldlock: ");
  EXPECT_EQ(read_path(mount.get_path("copy/file")), "text");
  EXPECT_EQ(try_read_path(mount.get_path("metadata/file")), "EIO");
  EXPECT_THAT(cluster_.run_cli({"import", "--resume", source, "/metadata"}).standard_error,
              HasSubstr("imported without a content store"));
}

}  // namespace
}  // namespace fieldlock
