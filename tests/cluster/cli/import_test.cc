#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>
#include <xxhash.h>

#include <fstream>

#include "cluster/cli/command_fixture.h"
#include "cluster/support/take_value.h"

namespace fieldlock {
namespace {

namespace fs = std::filesystem;

class ImportTest : public CommandFixture {
 protected:
  ImportTest() { fs::create_directories(source_ / "sub" / "empty"); }

  void write_file(const std::string& name, std::size_t size) const {
    std::ofstream{source_ / name} << std::string(size, 'x');
  }

  Attributes get_attributes(const std::string& path) {
    return take_value(client_.call(Stat{.location = path, .follow = false})).attributes;
  }

  void expect_equal_metadata(const fs::path& path) {
    SCOPED_TRACE(path);
    struct stat expected{};
    ASSERT_EQ(lstat(path.c_str(), &expected), 0);
    const Attributes actual = get_attributes("/copy" / path.lexically_relative(source_));
    EXPECT_EQ(actual.ownership->uid, expected.st_uid);
    EXPECT_EQ(actual.ownership->gid, expected.st_gid);
    EXPECT_EQ(actual.ownership->mode, expected.st_mode & 07777U);
    EXPECT_EQ(actual.size ? actual.size->mtime_ns : actual.dirstat->mtime_ns,
              (expected.st_mtim.tv_sec * 1'000'000'000) + expected.st_mtim.tv_nsec);
    ASSERT_EQ(actual.type == FileType::directory, S_ISDIR(expected.st_mode));
    if (S_ISDIR(expected.st_mode)) return;
    EXPECT_EQ(actual.size->size, static_cast<std::uint64_t>(expected.st_size));
    EXPECT_EQ(actual.link->link_count, expected.st_nlink);
  }

  /// Leaves what an import to /copy does in its first calls.
  void create_interrupted_root() {
    const XXH128_hash_t hash = XXH3_128bits("copy", 4);
    const std::string text = fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
    take_value(client_.call(Mkdir{"/.fieldlock-import-" + text, 0700}));
    take_value(client_.call(Create{fmt::format("/.fieldlock-import-{0}/1-{0}.all", text), 0600}));
    take_value(client_.call(Mkdir{"/copy", 0700}));
  }

  fs::path source_ = cluster_.get_temporary_directory() / "source";
  Client client_ = cluster_.open_session();
};

TEST_F(ImportTest, CopiesAllMetadata) {
  for (std::size_t index = 0; index < 300; ++index) write_file("sub/" + std::to_string(index), index);
  for (int index = 0; index < 20; ++index) {
    fs::create_hard_link(source_ / "sub/7", source_ / ("link" + std::to_string(index)));
  }
  write_file("name\xff", 1);
  fs::create_symlink("sub/absent", source_ / "symlink");
  ASSERT_TRUE(geteuid() != 0 || chown((source_ / "sub/1").c_str(), 1234, 567) == 0);
  ASSERT_EQ(chmod((source_ / "sub/1").c_str(), 04511), 0);
  ASSERT_EQ(chmod((source_ / "sub").c_str(), 02750), 0);
  const std::array<timespec, 2> times{{{1000, 1}, {2000, 2}}};
  ASSERT_EQ(utimensat(AT_FDCWD, (source_ / "sub/2").c_str(), times.data(), 0), 0);

  EXPECT_EQ(run_json({"import", source_, "/copy"}),
            (nlohmann::json{{"status", "ok"}, {"entry_count", 325}, {"failure_count", 0}}));
  expect_equal_metadata(source_);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator{source_}) {
    expect_equal_metadata(entry.path());
  }
  EXPECT_EQ(get_attributes("/copy/link19").inode, get_attributes("/copy/sub/7").inode);
  EXPECT_EQ(get_attributes("/copy/sub/2").size->atime_ns, 1'000'000'000'001);
  EXPECT_EQ(take_value(client_.call(Readlink{"/copy/symlink"})).target, "sub/absent");
}

TEST_F(ImportTest, CopiesXattrs) {
  const fs::path directory = source_ / "sub";
  if (setxattr(directory.c_str(), "user.binary", "a\0b", 3, 0) != 0) GTEST_SKIP() << "no user xattrs in /tmp";
  ASSERT_EQ(setxattr(directory.c_str(), "user.empty", "", 0, 0), 0);
  expect_success({"import", source_, "/copy"});
  EXPECT_EQ(take_value(client_.call(GetXattr{"/copy/sub", "user.binary"})).value, std::string("a\0b", 3));
  EXPECT_EQ(take_value(client_.call(GetXattr{"/copy/sub", "user.empty"})).value, "");
}

TEST_F(ImportTest, DoesNotTurnAnAclMaskIntoGroupAccess) {
  write_file("file", 1);
  // Version 2, then (tag and permissions, id): user::rw-, user:5003:rw-, group::---, mask::rw-, other::---.
  const std::array<std::uint32_t, 11> acl{2, 0x60001, ~0U, 0x60002, 5003, 0x4, ~0U, 0x60010, ~0U, 0x20, ~0U};
  if (setxattr((source_ / "file").c_str(), "system.posix_acl_access", acl.data(), sizeof(acl), 0) != 0)
    GTEST_SKIP() << "no ACLs in /tmp";
  expect_failure({"import", source_, "/copy"}, "ACLs are not imported");
  EXPECT_EQ(get_attributes("/copy/file").ownership->mode, 0600);
  EXPECT_EQ(get_attributes("/copy/file").xattr->xattr_count, 0);
}

TEST_F(ImportTest, ResumesAfterEachStep) {
  for (const std::string name : {"absent", "created", "sized", "sub/linked"}) {
    write_file(name, 5);
    fs::permissions(source_ / name, fs::perms{0444});
  }
  fs::create_hard_link(source_ / "sub/linked", source_ / "link");
  fs::create_symlink("target", source_ / "symlink");
  create_interrupted_root();
  take_value(client_.call(Mkdir{"/copy/sub", 0700}));
  for (const std::string name : {"created", "sized", "sub/linked"})
    take_value(client_.call(Create{"/copy/" + name}));
  take_value(client_.call(SetSize{.location = "/copy/sized", .size = 5, .is_written = true}));
  take_value(client_.call(Symlink{"/copy/symlink", "target"}));
  for (int round = 0; round < 2; ++round) {
    expect_success({"import", "--resume", source_, "/copy"});
    expect_equal_metadata(source_);
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator{source_})
      expect_equal_metadata(entry.path());
  }
}

TEST_F(ImportTest, ResumeKeepsWhatAUserChanged) {
  write_file("truncated", 5);
  write_file("private", 5);
  expect_success({"import", source_, "/copy"});
  take_value(client_.call(SetSize{"/copy/truncated", 0}));
  take_value(client_.call(Chmod{"/copy/private", 0600}));
  take_value(client_.call(Chmod{"/copy/sub", 0700}));
  expect_failure({"import", "--resume", source_, "/copy"}, "differs from the source");
  EXPECT_EQ(get_attributes("/copy/truncated").size->size, 0);
  EXPECT_EQ(get_attributes("/copy/private").ownership->mode, 0600);
  EXPECT_EQ(get_attributes("/copy/sub").ownership->mode, 0700);
}

TEST_F(ImportTest, ResumeChangesNothingThatWasComplete) {
  write_file("removed", 5);
  write_file("overwritten", 5);
  fs::create_symlink("v1", source_ / "symlink");
  expect_success({"import", source_, "/copy"});
  EXPECT_EQ(expect_success({"ls", "/"}), "copy\n");
  take_value(client_.call(Unlink{"/copy/removed"}));
  take_value(client_.call(Chown{"/copy/sub", 3000, 3000}));
  take_value(client_.call(Chmod{"/copy/sub", 0700}));
  take_value(client_.call(Create{"/copy/sub/new"}));
  const Attributes changed = get_attributes("/copy/sub");
  fs::last_write_time(source_ / "overwritten",
                      fs::last_write_time(source_ / "overwritten") + std::chrono::seconds{1});
  fs::remove(source_ / "symlink");
  fs::create_symlink("v2", source_ / "symlink");
  EXPECT_EQ(run_json({"import", "--resume", source_, "/copy"})["failure_count"], 3);
  EXPECT_EQ(get_attributes("/copy/sub").ownership, changed.ownership);
  EXPECT_EQ(get_attributes("/copy/sub").dirstat, changed.dirstat);
  EXPECT_FALSE(client_.call(Stat{"/copy/removed"}));
}

// Replaces the script resume_skips_failed_attributes.
TEST_F(ImportTest, ResumeRepeatsFailedStepsUnlessAUserChangedTheEntry) {
  write_file("file", 5);
  write_file("changed", 5);
  fs::permissions(source_ / "changed", fs::perms{0644});
  fs::create_hard_link(source_ / "file", source_ / "sub/link");
  take_value(client_.call(Chmod{"/", 0777}));
  // This user may not give files to the source's owner.
  EXPECT_THAT(run_as(54321, {"import", source_, "/copy"}).standard_error, testing::HasSubstr("EPERM"));
  take_value(client_.call(Chmod{"/copy/changed", 0640}));
  EXPECT_EQ(run_json({"import", "--resume", source_, "/copy"})["failure_count"], 1);
  EXPECT_EQ(get_attributes("/copy/changed").ownership->mode, 0640);
  for (const char* name : {"", "file", "sub", "sub/link", "sub/empty"}) expect_equal_metadata(source_ / name);

  take_value(client_.call(Chmod{"/copy/changed", 0644}));
  expect_success({"import", "--resume", source_, "/copy"});
  expect_equal_metadata(source_ / "changed");
  EXPECT_EQ(expect_success({"ls", "/"}), "copy\n");
}

TEST_F(ImportTest, ResumeRefusesAnIncompleteTreeThatWasOpenedToUsers) {
  create_interrupted_root();
  take_value(client_.call(Chmod{"/copy", 0755}));
  expect_failure({"import", "--resume", source_, "/copy"}, "no longer has mode 700");
  EXPECT_FALSE(client_.call(Stat{"/copy/sub"}));
}

TEST_F(ImportTest, CopiesAFifo) {
  ASSERT_EQ(mkfifo((source_ / "fifo").c_str(), 0440), 0);
  expect_success({"import", source_, "/copy"});
  EXPECT_EQ(get_attributes("/copy/fifo").type, FileType::fifo);
  expect_equal_metadata(source_ / "fifo");
  expect_equal_metadata(source_ / "sub" / "empty");
}

TEST_F(ImportTest, RefusesExistingDestinationAndAbsentSource) {
  expect_success({"mkdir", "/copy"});
  expect_failure({"import", source_, "/copy"}, "EEXIST");
  EXPECT_EQ(get_attributes("/copy").dirstat->subdirectory_count, 0U);
  expect_failure({"import", source_ / "absent", "/other"}, "is not an accessible directory");
}

}  // namespace
}  // namespace fieldlock
