#include <fcntl.h>
#include <sys/file.h>

#include <csignal>
#include <future>
#include <thread>

#include "cluster/maintenance/maintenance_support.h"
#include "cluster/mount/mount_fixture.h"
#include "common/base/stat_numbers.h"
#include "common/config/first_start_marker.h"

namespace fieldlock {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

/// Returns the contents of `path`, or the name of the errno.
std::string try_read_path(const std::string& path) {
  try {
    return read_path(path);
  } catch (const std::system_error& error) {
    return strerrorname_np(error.code().value());
  }
}

/// Returns the contents of all files below `directory`.
std::vector<std::string> read_tree(const fs::path& directory) {
  std::vector<std::string> texts;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator{directory}) {
    if (entry.is_regular_file()) texts.push_back(read_path(entry.path()));
  }
  return texts;
}

std::vector<std::string> list_problems(const json& report) {
  std::vector<std::string> problems;
  for (const json& problem : report.at("problems")) {
    problems.push_back(problem.at("kind").get<std::string>());
    if (problem.contains("path")) problems.back() += ' ' + problem.at("path").get<std::string>();
  }
  return problems;
}

class DataDirectoryTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!can_mount_fuse()) GTEST_SKIP() << "needs /dev/fuse and the right to mount";
  }

  /// The file must have generation 0.
  [[nodiscard]] fs::path get_content_path(const std::string& path) const {
    const auto inode = std::to_underlying(take_value(cluster_.open_session().stat(path)).attributes.inode);
    return directory_ / fmt::format("{}/{}", inode % 4093, inode);
  }

  void empty_servers() const {
    cluster_.kill_servers({0, 1, 2});
    for (const std::uint32_t server : {0, 1, 2}) {
      cluster_.wipe_server(server);
      take_value(write_first_start_marker(cluster_.get_server_directory(server)));
    }
    cluster_.start_all_servers();
  }

  TestCluster cluster_{{}, configure_short_retention};
  fs::path root_ = cluster_.get_temporary_directory();
  fs::path directory_ = get_data_directory(cluster_);
};

TEST_F(DataDirectoryTest, RefusesAnAbsentAnEmptyAndAForeignDirectory) {
  const TestMount first{cluster_, "first"};
  EXPECT_THAT(get_mount_refusal(cluster_, root_ / "absent"), HasSubstr("does not exist"));
  EXPECT_FALSE(fs::exists(root_ / "absent"));
  fs::create_directory(root_ / "empty");
  EXPECT_THAT(get_mount_refusal(cluster_, root_ / "empty"), HasSubstr("has no identity.toml"));
  EXPECT_TRUE(fs::is_empty(root_ / "empty"));

  const TestCluster other{{.server_count = 1}};
  EXPECT_THAT(get_mount_refusal(other, directory_), HasSubstr("belongs to another cluster"));
  EXPECT_THAT(other.run_cli({"data-directory", "bind", directory_}).standard_error, HasSubstr("--force"));
  // Contents without an identity are not adopted either.
  fs::create_directory(root_ / "empty/17");
  EXPECT_THAT(get_mount_refusal(other, root_ / "empty"), HasSubstr("belongs to another cluster"));
  EXPECT_EQ(get_mount_refusal(other, get_data_directory(other)), "");
}

TEST_F(DataDirectoryTest, ConcurrentFirstMountsAgreeOnOneDirectory) {
  std::vector<std::future<std::string>> refusals;
  refusals.reserve(6);
  for (int index = 0; index < 6; ++index) {
    refusals.push_back(std::async(std::launch::async, [this, index] {
      return get_mount_refusal(cluster_, root_ / fmt::format("contents-{}", index % 2));
    }));
  }
  std::array<int, 2> mount_counts{};
  for (std::size_t index = 0; index < refusals.size(); ++index)
    mount_counts.at(index % 2) += refusals[index].get().empty() ? 1 : 0;
  EXPECT_THAT(mount_counts, UnorderedElementsAre(0, 3));
}

TEST_F(DataDirectoryTest, AMountOfEmptiedServersTouchesNoContents) {
  TestMount mount{cluster_, "mount"};
  write_path(mount.get_path("file"), "original");
  const InodeId inode = to_inode_id(stat_path(mount.get_path("file")).st_ino);
  const fs::path content_path = get_content_path("/file");
  // The mount's first call after the pause must fail, whether or not its own check has run.
  mount.send_signal(SIGSTOP);
  empty_servers();
  Client client = cluster_.open_session();
  ASSERT_EQ(take_value(client.call(Create{"/other"})).inode, inode);
  take_value(client.call(SetSize{.location = inode, .size = 8, .is_written = true}));
  mount.send_signal(SIGCONT);
  EXPECT_EQ(try_read_path(mount.get_path("other")), "EACCES");
  EXPECT_THROW(write_path(mount.get_path("other"), "replaced"), std::system_error);

  take_value(client.call(Unlink{"/other"}));
  std::this_thread::sleep_for(3 * short_retention);
  EXPECT_EQ(read_path(content_path), "original");
  EXPECT_THAT(get_mount_refusal(cluster_, directory_), HasSubstr("belongs to another cluster"));
  EXPECT_THAT(mount.stop_process(SIGTERM).standard_error, HasSubstr("emptied or restored"));
}

TEST_F(DataDirectoryTest, ARestoredClusterNeedsABindingWhichKeepsNewerContents) {
  TestMount old_mount{cluster_, "old"};
  for (const std::string name : {"kept", "extended", "overwritten", "removed"})
    write_path(old_mount.get_path(name), name);
  run_report(cluster_, {"backup", root_ / "tree.backup"});
  write_path(old_mount.get_path("newer"), "newer");
  const ino_t newer_inode = stat_path(old_mount.get_path("newer")).st_ino;
  write_text(open_path(old_mount.get_path("extended"), O_WRONLY | O_APPEND), " later");
  write_text(open_path(old_mount.get_path("overwritten"), O_WRONLY), "OVER");
  const fs::path removed_path = get_content_path("/removed");
  fs::remove(old_mount.get_path("removed"));
  ASSERT_TRUE(wait_until([&] { return !fs::exists(removed_path); }));

  const TestCluster restored{{}, configure_short_retention};
  run_report(restored, {"restore", root_ / "tree.backup"});
  EXPECT_THAT(get_mount_refusal(restored, directory_), HasSubstr("data-directory bind"));
  EXPECT_EQ(read_path(old_mount.get_path("newer")), "newer");
  // A change between the start of a backup and its cut leaves such a ctime too.
  take_value(restored.open_session().call(SetSize{.location = "/overwritten", .size = 11}));

  const json report = run_report(restored, {"data-directory", "bind", directory_}, 4);
  EXPECT_THAT(list_problems(report),
              UnorderedElementsAre("missing_contents /removed", "changed_contents /extended",
                                   "changed_contents /overwritten"));
  EXPECT_THAT(read_tree(directory_ / report.at("quarantine")),
              UnorderedElementsAre("newer", "extended later"));
  EXPECT_TRUE(wait_until([&] { return try_read_path(old_mount.get_path("kept")) == "EIO"; }));
  EXPECT_THAT(old_mount.stop_process(SIGTERM).standard_error, HasSubstr("bound to a restored cluster"));
  EXPECT_THAT(get_mount_refusal(cluster_, directory_), HasSubstr("another epoch"));

  const TestMount mount{restored, "mount", directory_};
  EXPECT_EQ(read_path(mount.get_path("kept")), "kept");
  EXPECT_EQ(read_path(mount.get_path("extended")), "extended");
  EXPECT_EQ(try_read_path(mount.get_path("removed")), "EIO");
  write_path(mount.get_path("new"), "new");
  EXPECT_GT(stat_path(mount.get_path("new")).st_ino, newer_inode + 1'000'000'000);
}

TEST_F(DataDirectoryTest, ARestoredFileThatWasLockedAfterItsRemovalKeepsItsSizeAtTheNextRemoval) {
  const auto lock_removed_file = [](const std::string& path) {
    Descriptor file = open_path(path, O_RDWR);
    fs::remove(path);
    EXPECT_EQ(::flock(file.get(), LOCK_EX), 0);
    return file;
  };
  const TestCluster old_cluster{{}, [](const ClusterSandbox& sandbox) { configure_retention(sandbox, 1h); }};
  const fs::path directory = get_data_directory(old_cluster);
  {
    const TestMount old_mount{old_cluster, "old"};
    write_path(old_mount.get_path("file"), "text");
    run_report(old_cluster, {"backup", root_ / "tree.backup"});
    write_text(lock_removed_file(old_mount.get_path("file")), "next");
  }
  run_report(cluster_, {"restore", root_ / "tree.backup"});
  run_report(cluster_, {"data-directory", "bind", directory}, 4);
  const TestMount mount{cluster_, "mount", directory};
  fs::resize_file(mount.get_path("file"), 6);
  EXPECT_EQ(read_text(lock_removed_file(mount.get_path("file"))), std::string("next\0\0", 6));
}

// old_mount_writes_after_bind.py shows the same with an old cluster that has lost shards.
TEST_F(DataDirectoryTest, ABindingStopsAMountThatChecksRarely) {
  const TestCluster old_cluster{{}, [](const ClusterSandbox& sandbox) { configure_retention(sandbox, 1h); }};
  const fs::path directory = get_data_directory(old_cluster);
  TestMount old_mount{old_cluster, "old"};
  for (const std::string name : {"written", "truncated", "punched"})
    write_path(old_mount.get_path(name), name);
  const Descriptor written = open_path(old_mount.get_path("written"), O_WRONLY);
  const Descriptor truncated = open_path(old_mount.get_path("truncated"), O_WRONLY);
  const Descriptor punched = open_path(old_mount.get_path("punched"), O_WRONLY);
  run_report(old_cluster, {"backup", root_ / "tree.backup"});
  run_report(cluster_, {"restore", root_ / "tree.backup"});
  run_report(cluster_, {"data-directory", "bind", directory});

  EXPECT_EQ(::pwrite(written.get(), "old", 3, 0), -1);
  EXPECT_EQ(::fallocate(punched.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 3), -1);
  // The old servers may still record the size.
  std::ignore = ::ftruncate(truncated.get(), 1);
  EXPECT_THAT(old_mount.stop_process(SIGTERM).standard_error, HasSubstr("bound to a restored cluster"));
  const TestMount mount{cluster_, "mount", directory};
  for (const std::string name : {"written", "truncated", "punched"})
    EXPECT_EQ(try_read_path(mount.get_path(name)), name);
}

TEST_F(DataDirectoryTest, OnlyTheFirstBindingOfAnEpochTakesTheContentsOfItsNumbersAsForeign) {
  write_path(TestMount{cluster_, "mount"}.get_path("kept"), "kept");
  run_report(cluster_, {"backup", root_ / "tree.backup"});
  const TestCluster restored{{}, configure_short_retention};
  run_report(restored, {"restore", root_ / "tree.backup"});
  Client client = restored.open_session();
  const auto inode = std::to_underlying(take_value(client.call(Create{"/imported"})).inode);
  take_value(client.call(SetSize{.location = "/imported", .size = 7, .is_written = true}));
  // Another restore has issued the same number.
  fs::create_directory(directory_ / std::to_string(inode % 4093));
  write_path(directory_ / fmt::format("{}/{}", inode % 4093, inode), "foreign");

  const json report = run_report(restored, {"data-directory", "bind", directory_}, 4);
  EXPECT_THAT(list_problems(report), ElementsAre("missing_contents /imported"));
  EXPECT_THAT(read_tree(directory_ / report.at("quarantine")), ElementsAre("foreign"));
  write_path(TestMount{restored, "first", directory_}.get_path("imported"), "own");

  // A mistaken binding, and the documented way to undo it.
  const json mistake = run_report(cluster_, {"data-directory", "bind", directory_});
  fs::copy(directory_ / mistake.at("quarantine"), directory_,
           fs::copy_options::recursive | fs::copy_options::skip_existing);
  run_report(restored, {"data-directory", "bind", directory_});
  const TestMount mount{restored, "second", directory_};
  EXPECT_EQ(try_read_path(mount.get_path("imported")), "own");
  EXPECT_EQ(try_read_path(mount.get_path("kept")), "kept");
  run_report(restored, {"scrub"});
  run_report(restored, {"backup", root_ / "second.backup"});
  run_report(TestCluster{}, {"restore", root_ / "second.backup"});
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

TEST_F(DataDirectoryTest, AForcedBindingReplacesALostDirectory) {
  write_path(TestMount{cluster_, "mount"}.get_path("file"), "text");
  fs::remove_all(directory_);
  EXPECT_EQ(cluster_.run_cli({"data-directory", "bind", directory_}).exit_code, 1);
  EXPECT_THAT(list_problems(run_report(cluster_, {"data-directory", "bind", "--force", directory_}, 4)),
              ElementsAre("missing_contents /file"));
  const TestMount mount{cluster_, "mount"};
  EXPECT_EQ(try_read_path(mount.get_path("file")), "EIO");
  write_path(mount.get_path("file"), "again");
  EXPECT_EQ(read_path(mount.get_path("file")), "again");
}

// On NFS, a descriptor fails once another host removes the file's name, so the name must stay.
TEST_F(DataDirectoryTest, RemovedContentsKeepTheirNameWhileAnotherMountHasThemOpen) {
  const TestMount first{cluster_, "first"};
  const TestMount second{cluster_, "second"};
  write_path(first.get_path("open"), "text");
  const fs::path open_content_path = get_content_path("/open");
  Descriptor reader = open_path(second.get_path("open"), O_RDONLY);
  fs::remove(first.get_path("open"));
  for (int round = 0; round < 2; ++round) {
    write_path(first.get_path("closed"), "text");
    const fs::path closed_content_path = get_content_path("/closed");
    take_value(cluster_.open_session().call(Unlink{"/closed"}));
    ASSERT_TRUE(wait_until([&] { return !fs::exists(closed_content_path); }));
  }
  EXPECT_TRUE(fs::exists(open_content_path));
  EXPECT_THAT(list_problems(run_report(cluster_, {"data-directory", "quarantine", directory_})), IsEmpty());
  EXPECT_EQ(read_text(reader), "text");
  reader = {};
  EXPECT_TRUE(wait_until([&] { return !fs::exists(open_content_path); }));
  EXPECT_FALSE(fs::exists(directory_ / "quarantine"));
}

TEST_F(DataDirectoryTest, ScrubFindsMissingShortAndUnknownContents) {
  const TestMount mount{cluster_, "mount"};
  for (const std::string name : {"whole", "missing", "short"}) write_path(mount.get_path(name), name);
  fs::remove(get_content_path("/missing"));
  fs::resize_file(get_content_path("/short"), 2);
  fs::create_directory(directory_ / "0");
  write_path(directory_ / "0/4093000", "unknown");
  EXPECT_THAT(list_problems(run_report(cluster_, {"scrub", "--data-directory", directory_}, 4)),
              UnorderedElementsAre("missing_contents /missing", "short_contents /short", "unknown_contents"));
  EXPECT_TRUE(fs::exists(directory_ / "0/4093000"));

  run_report(cluster_, {"data-directory", "quarantine", directory_}, 4);
  EXPECT_THAT(read_tree(directory_ / "quarantine"), ElementsAre("unknown"));
  EXPECT_EQ(try_read_path(mount.get_path("whole")), "whole");
  EXPECT_EQ(try_read_path(mount.get_path("missing")), "EIO");
  EXPECT_EQ(try_read_path(mount.get_path("short")), "EIO");
}

TEST_F(DataDirectoryTest, ImportedFilesFailUntilAnImportCopiesTheirContents) {
  const fs::path source = root_ / "source";
  fs::create_directory(source);
  for (const std::string name : {"file", "changed"}) write_path(source / name, name);
  write_path(source / "empty", "");
  constexpr off_t hole_bytes = 8'000'000;
  ASSERT_EQ(::pwrite(open_path(source / "sparse", O_WRONLY | O_CREAT).get(), "end", 3, hole_bytes), 3);
  const TestMount mount{cluster_, "mount"};
  run_report(cluster_, {"import", source, "/copy"});
  EXPECT_EQ(try_read_path(mount.get_path("copy/file")), "EIO");
  write_path(mount.get_path("copy/changed"), "by user");

  const fs::path partial_copy =
      directory_ /
      fmt::format("import/{}.0123",
                  std::to_underlying(to_inode_id(stat_path(mount.get_path("copy/file")).st_ino)));
  fs::create_directory(partial_copy.parent_path());
  write_path(partial_copy, "fi");
  const json report =
      run_report(cluster_, {"import", "--resume", "--data-directory", directory_, source, "/copy"}, 1);
  EXPECT_EQ(report.at("failure_count"), 1);
  EXPECT_EQ(read_path(mount.get_path("copy/changed")), "by user");
  for (const std::string name : {"file", "empty", "sparse"})
    EXPECT_TRUE(read_path(mount.get_path("copy/" + name)) == read_path(source / name)) << name;
  EXPECT_LE(stat_path(get_content_path("/copy/sparse")).st_blocks, stat_path(source / "sparse").st_blocks);
  EXPECT_TRUE(fs::is_empty(directory_ / "import"));
}

}  // namespace
}  // namespace fieldlock
