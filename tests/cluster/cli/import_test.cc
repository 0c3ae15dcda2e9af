#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <fstream>

#include "cli/import/source_tree.h"
#include "cluster/cli/command_fixture.h"
#include "cluster/support/take_value.h"
#include "common/base/acl_rules.h"
#include "fieldlock/acl.h"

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

  std::uint64_t get_tag(const std::string& name) const {
    return take_value(cli::SourceInode::open(AT_FDCWD, source_ / name)).get_tag();
  }

  // These leave what an import to /copy does first for an entry.
  void create_pending_directory(const std::string& name) {
    take_value(client_.call(Mkdir{.location = "/copy/" + name, .mode = 0700, .source_tag = get_tag(name)}));
  }
  void create_pending_file(const std::string& name, const CallOptions& options = {}) {
    take_value(client_.call(Create{.location = "/copy/" + name, .mode = 0600, .source_tag = get_tag(name)},
                            options));
  }

  /// Returns false if the source's file system has no ACLs.
  bool set_source_acl(const std::string& name, AclKind kind, const Acl& acl) const {
    const std::string value = encode_acl_xattr(normalize_acl(acl));
    return setxattr((source_ / name).c_str(), std::string{get_acl_xattr_name(kind)}.c_str(), value.data(),
                    value.size(), 0) == 0;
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

TEST_F(ImportTest, CopiesTheXattrsOfASymlink) {
  fs::create_symlink("absent", source_ / "symlink");
  if (lsetxattr((source_ / "symlink").c_str(), "trusted.a", "b", 1, 0) != 0) GTEST_SKIP() << "needs root";
  expect_success({"import", source_, "/copy"});
  EXPECT_EQ(take_value(client_.call(GetXattr{get_attributes("/copy/symlink").inode, "trusted.a"})).value,
            "b");
}

TEST_F(ImportTest, CopiesAclsAndInheritsNone) {
  write_file("file", 1);
  write_file("sub/plain", 1);
  const Acl acl = parse_acl("user::rw-,user:5003:rw-,group::---,mask::rw-,other::---").value();
  if (!set_source_acl("file", AclKind::access, acl)) GTEST_SKIP() << "no ACLs in /tmp";
  ASSERT_TRUE(set_source_acl("sub", AclKind::default_acl, acl));
  take_value(client_.call(SetAcl{"/", parse_acl("u::rwx,u:7:rwx,g::-,o::-").value(), AclKind::default_acl}));
  expect_success({"import", source_, "/copy"});
  EXPECT_EQ(get_attributes("/copy/file").ownership->get_acl(AclKind::access), acl);
  EXPECT_EQ(get_attributes("/copy/file").xattr->xattr_count, 0);
  EXPECT_EQ(get_attributes("/copy/sub").ownership->get_acl(AclKind::default_acl), acl);
  EXPECT_FALSE(get_attributes("/copy/sub").ownership->has_acl(AclKind::access));
  for (const char* path : {"/copy", "/copy/sub/plain"})
    EXPECT_FALSE(get_attributes(path).ownership->has_any_acl());
  expect_equal_metadata(source_ / "file");
}

TEST_F(ImportTest, DoesNotTurnTheMaskOfAnOversizedAclIntoGroupAccess) {
  write_file("file", 1);
  Acl acl = parse_acl("u::rw,g::-,o::-").value();
  for (std::uint32_t uid = 1; uid <= max_acl_entry_count; ++uid) acl.push_back({AclTag::user, 6, uid});
  if (!set_source_acl("file", AclKind::access, acl)) GTEST_SKIP() << "no ACLs in /tmp";
  expect_failure({"import", source_, "/copy"}, "system.posix_acl_access is omitted");
  EXPECT_EQ(get_attributes("/copy/file").ownership->mode, 0600);
  EXPECT_EQ(get_attributes("/copy/file").xattr->xattr_count, 0);
}

TEST_F(ImportTest, ResumesAfterEachStep) {
  for (const std::string name : {"absent", "created", "sub/linked"}) {
    write_file(name, 5);
    fs::permissions(source_ / name, fs::perms{0444});
  }
  fs::create_hard_link(source_ / "sub/linked", source_ / "link");
  fs::create_symlink("target", source_ / "symlink");
  for (const char* name : {"", "sub"}) create_pending_directory(name);
  for (const char* name : {"created", "sub/linked"}) create_pending_file(name);
  take_value(client_.call(Symlink{"/copy/symlink", "target", get_tag("symlink")}));
  for (int round = 0; round < 2; ++round) {
    expect_success({"import", "--resume", source_, "/copy"});
    expect_equal_metadata(source_);
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator{source_})
      expect_equal_metadata(entry.path());
  }
}

TEST_F(ImportTest, ResumeFinishesNoInodeOfAnotherUserOrSource) {
  for (const char* name : {"forged", "first", "second"}) write_file(name, 5);
  create_pending_directory("");
  take_value(client_.call(Chmod{"/copy", 0777}));
  create_pending_file("forged", {.credentials = {1000, 1000}});
  take_value(client_.call(Chmod{"/copy", 0700}));
  for (const char* name : {"first", "second"}) create_pending_file(name);
  take_value(client_.call(
      Rename{.location = "/copy/first", .new_location = "/copy/second", .should_exchange = true}));
  EXPECT_EQ(run_json({"import", "--resume", source_, "/copy"})["failure_count"], 3);
  for (const std::string name : {"forged", "first", "second"}) {
    EXPECT_EQ(get_attributes("/copy/" + name).size->size, 0);
    take_value(client_.call(Unlink{"/copy/" + name}));
  }
  expect_success({"import", "--resume", source_, "/copy"});
  for (const char* name : {"", "forged", "first", "second"}) expect_equal_metadata(source_ / name);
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

TEST_F(ImportTest, ResumeReportsAnOmittedOwnerAndChangesNothing) {
  write_file("file", 5);
  fs::permissions(source_ / "file", fs::perms{04755});
  take_value(client_.call(Chmod{"/", 0777}));
  // This user may not give files to the source's owner.
  EXPECT_THAT(run_as(54321, {"import", source_, "/copy"}).standard_error, testing::HasSubstr("EPERM"));
  EXPECT_EQ(get_attributes("/copy/file").ownership->mode, 0755);
  take_value(client_.call(Chmod{"/copy/file", 0640}));
  const Attributes changed = get_attributes("/copy/file");
  expect_failure({"import", "--resume", source_, "/copy"}, "omitted the owner");
  EXPECT_EQ(get_attributes("/copy/file").ownership, changed.ownership);
  EXPECT_EQ(expect_success({"ls", "/"}), "copy\n");
}

TEST_F(ImportTest, ResumeRefusesAnIncompleteTreeThatWasOpenedToUsers) {
  create_pending_directory("");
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
