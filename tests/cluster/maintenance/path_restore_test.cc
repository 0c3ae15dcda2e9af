// `fieldlock restore --path`.

#include <fcntl.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <random>

#include "cluster/maintenance/store_fixture.h"
#include "fieldlock/acl.h"
#include "fieldlock/file_contents.h"

namespace fieldlock {
namespace {

using nlohmann::json;
using testing::HasSubstr;

std::string make_random_bytes(std::size_t size) {
  std::mt19937 random{static_cast<std::uint32_t>(size)};
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

class PathRestore : public StoreMaintenance {
 protected:
  void SetUp() override {
    StoreMaintenance::SetUp();
    if (IsSkipped()) return;
    client = std::make_unique<Client>(source->open_session());
    contents = std::make_unique<FileContents>(*client);
    call(Mkdir{"/out"});
    call(Mkdir{.location = "/out/sub", .fragment_count = 4});
    call(Mkdir{"/out/sub/empty", 0500});
    publish("/out/inline", make_random_bytes(100));
    publish("/out/sub/packed", make_random_bytes(5000));
    call(Link{"/out/sub/packed", "/out/second_link"});
    call(Link{"/out/sub/packed", "/outside_link"});
  }

  template <class Request>
  Request::Reply call(Request request) {
    return take_value(client->call(std::move(request)));
  }
  void publish(const std::string& path, const std::string& bytes) const {
    take_value(contents->publish(path, bytes));
  }

  void publish_sparse_file(const std::string& path) const {
    const std::filesystem::path local_path = store_sandbox.get_temporary_directory() / "sparse";
    const Descriptor file{::open(local_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)};
    const std::string bytes = make_random_bytes(8192);
    for (const off_t offset : {off_t{4096}, off_t{9} << 20U})
      ASSERT_EQ(::pwrite(file.get(), bytes.data(), bytes.size(), offset), std::ssize(bytes));
    ASSERT_EQ(::ftruncate(file.get(), off_t{10} << 20U), 0);
    take_value(contents->publish_from(file.get(), path));
  }

  void add_unusual_entries() {
    publish("/out/sub/large", make_random_bytes(9'000'001));
    publish("/out/truncated", make_random_bytes(200'000));
    call(SetSize{"/out/truncated", 70'001});
    publish("/out/extended", make_random_bytes(300));
    call(SetSize{"/out/extended", 50'000});
    publish_sparse_file("/out/sparse");
    call(Create{"/out/empty\n\xff"});
    call(Create{"/out/hole"});
    call(SetSize{"/out/hole", 12'345});
    call(Symlink{"/out/symlink", "../pack"});
    call(Create{.location = "/out/fifo", .type = FileType::fifo});
    call(Create{.location = "/out/device", .type = FileType::block_device, .device_number = makedev(8, 1)});
    std::uint32_t uid = 1000;
    for (const char* path : {"/out/sub/large", "/out/hole", "/out/sub", "/out"}) {
      call(Chown{path, ++uid, 2000});
      call(Chmod{path, 06751});
      call(SetAcl{path, parse_acl("u::rwx,u:7:r-x,g::---,g:8:rw-,m::rwx,o::--x").value()});
      call(SetXattr{path, "user.sample", std::string{"a\0b", 3}});
      call(SetXattr{path, "trusted.owner", path});
    }
    call(SetAcl{"/out/sub", parse_acl("u::rwx,u:9:r--,g::r--,o::---").value(), AclKind::default_acl});
    call(Chown{"/out/symlink", 1234, 1234, /*follow=*/false});
    call(SetTimes{"/out/hole", {TimeUpdate::Kind::value, 1}, {TimeUpdate::Kind::value, -2}});
  }

  /// Returns all that a restore must keep of each path below `top`, by relative path.
  std::map<std::string, std::string> describe_tree(const std::string& top) {
    std::map<std::string, std::string> descriptions;
    std::map<InodeId, std::string> first_paths;
    for (std::set<std::string> pending{""}; !pending.empty();) {
      const std::string path = pending.extract(pending.begin()).value();
      const StatReply reply = call(Stat{top + path, Groups::all, /*follow=*/false});
      descriptions[path] = describe_inode(top + path, reply) + " link of " +
                           first_paths.try_emplace(reply.attributes.inode, path).first->second;
      if (reply.attributes.type != FileType::directory) continue;
      for (const DirectoryEntry& entry :
           call(List{.location = top + path, .limit = max_list_entry_count}).entries)
        pending.insert(path + '/' + entry.name);
    }
    return descriptions;
  }

  std::string describe_inode(const std::string& path, const StatReply& reply) {
    const Attributes& attributes = reply.attributes;
    const OwnershipGroup ownership = attributes.ownership.value();
    std::string text =
        fmt::format("type {} {}:{} {:o} {} {} device {}", std::to_underlying(attributes.type), ownership.uid,
                    ownership.gid, ownership.mode, format_acl(ownership.get_acl(AclKind::access)),
                    format_acl(ownership.get_acl(AclKind::default_acl)), reply.device_number);
    if (const auto& size = attributes.size)
      text += fmt::format(" size {}/{} times {} {}", size->size, size->summary.allocated_bytes,
                          size->mtime_ns, size->atime_ns);
    if (const auto& statistics = attributes.dirstat)
      text += fmt::format(" times {} {}", statistics->mtime_ns, statistics->atime_ns);
    if (attributes.type == FileType::symlink) return text + call(Readlink{path}).target;
    for (const std::string& name : call(ListXattr{path}).names)
      text += fmt::format(" {}={:?}", name, call(GetXattr{path, name}).value);
    // A read would advance the old atime of the file without bytes.
    if (attributes.size.value_or(SizeGroup{}).summary.allocated_bytes != 0)
      text += fmt::format(" hash {}", std::hash<std::string>{}(take_value(contents->read(path))));
    return text;
  }

  json restore(std::vector<std::string> arguments, int expected_exit_code = 0) const {
    arguments.insert(arguments.begin(), {"restore", backup_path, "--path"});
    return run_report(*source, std::move(arguments), expected_exit_code);
  }

  void expect_refusal(std::vector<std::string> arguments, int exit_code, const std::string& message) const {
    arguments.insert(arguments.begin(), {"restore", backup_path});
    const CommandResult result = source->run_cli(std::move(arguments));
    EXPECT_EQ(result.exit_code, exit_code) << message;
    EXPECT_THAT(result.standard_error, HasSubstr(message));
  }

  std::unique_ptr<Client> client;
  std::unique_ptr<FileContents> contents;
};

class PathRestoreConflicts : public PathRestore {};

INSTANTIATE_TEST_SUITE_P(Store, PathRestore, testing::Values(TestStore::directory, TestStore::s3),
                         [](const auto& kind) { return kind.param == TestStore::s3 ? "S3" : "Directory"; });
INSTANTIATE_TEST_SUITE_P(Store, PathRestoreConflicts, testing::Values(TestStore::directory),
                         [](const auto& /*kind*/) { return "Directory"; });

TEST_P(PathRestore, ReturnsEveryByteAfterTheRemovalAndTheCollection) {
  add_unusual_entries();
  const auto expected = describe_tree("/out");
  const std::string id = run_report(*source, {"backup", backup_path}).at("id");
  const std::vector<ListedObject> earlier_objects = store->list_store_objects();
  publish("/out/unpinned", make_random_bytes(100'001));
  std::vector<ListedObject> unpinned_objects = store->list_store_objects();
  std::erase_if(unpinned_objects, [&](const ListedObject& object) {
    return object.size < 100'001 || std::ranges::count(earlier_objects, object) != 0;
  });
  ASSERT_FALSE(unpinned_objects.empty());
  const InodeId large_file = call(Stat{"/out/sub/large"}).attributes.inode;

  run_report(*source, {"rm", "--uid", "0", "-r", "/out", "/outside_link"});
  require_condition("the removed files are erased, and the collector has run", [&] {
    run_report(*source, {"store", "sweep"});
    return !client->call(Stat{large_file}) &&
           std::ranges::count(store->list_store_objects(), unpinned_objects.front()) == 0;
  });
  const json report = restore({"/out"});
  EXPECT_EQ(report.at("entry_count"), expected.size());
  EXPECT_EQ(describe_tree("/out"), expected);

  // The copy does not depend on the backup.
  run_report(*source, {"backups", "release", id});
  expect_refusal({"--path", "/out", "--to", "/again"}, 1, "released");
  EXPECT_THAT(run_report(*source, {"scrub", "--objects"}).at("problems"), testing::IsEmpty());
}

TEST_P(PathRestoreConflicts, CopiesAFileOrTheWholeTreeToANewPath) {
  const auto expected = describe_tree("/out");
  run_report(*source, {"backup", backup_path});
  restore({"/", "--to", "/all/"});
  EXPECT_EQ(describe_tree("/all/out"), expected);
  EXPECT_EQ(call(Stat{"/all/outside_link"}).attributes.link.value().link_count, 3);
  restore({"//out/sub/packed", "--to", "/file"});
  EXPECT_EQ(describe_tree("/file"), describe_tree("/outside_link"));
}

TEST_P(PathRestoreConflicts, OverwritesNothingUnlessAsked) {
  const auto original = describe_tree("/out");
  run_report(*source, {"backup", backup_path});
  publish("/out/inline", "newer");
  publish("/out/added", "added");
  call(Unlink{"/out/second_link"});
  call(Rmdir{"/out/sub/empty"});
  const auto changed = describe_tree("/out");
  expect_refusal({"--path", "/out"}, 1, "\"/out\" exists");
  EXPECT_EQ(describe_tree("/out"), changed);

  const json report = restore({"/out", "--keep-existing"});
  EXPECT_EQ(report.at("entry_count"), 2);
  EXPECT_EQ(report.at("kept_count"), 4);
  auto restored = describe_tree("/out");
  EXPECT_EQ(restored.at("/inline"), changed.at("/inline"));
  for (const char* path : {"/second_link", "/sub/packed", "/sub/empty"})
    EXPECT_EQ(restored.at(path), original.at(path));

  restore({"/out", "--overwrite"});
  restored = describe_tree("/out");
  for (const char* path : {"/inline", "/second_link", "/sub/packed"})
    EXPECT_EQ(restored.at(path), original.at(path));
  EXPECT_EQ(restored.at("/added"), changed.at("/added"));
}

TEST_P(PathRestoreConflicts, EntersNoSymlinkAndNoOtherUsersDirectory) {
  run_report(*source, {"backup", backup_path});
  run_report(*source, {"rm", "--uid", "0", "-r", "/out/sub"});
  call(Mkdir{"/elsewhere"});
  call(Symlink{"/out/sub", "/elsewhere"});
  expect_refusal({"--path", "/out", "--keep-existing"}, 1, "it is a directory in the backup");
  call(Unlink{"/out/sub"});
  call(Chown{"/elsewhere", 1000});
  call(Rename{"/elsewhere", "/out/sub"});
  expect_refusal({"--path", "/out", "--overwrite"}, 1, "uid 1000 owns this directory");
  EXPECT_THAT(call(List{"/out/sub"}).entries, testing::IsEmpty());
}

TEST_P(PathRestoreConflicts, ContinuesAfterAKill) {
  for (int index = 0; index < 100; ++index)
    call(PublishFile{fmt::format("/out/sub/{}", index), std::string(index % 2, 'x')});
  const auto expected = describe_tree("/out");
  run_report(*source, {"backup", backup_path});
  {
    const ChildProcess process{{get_executable_path("fieldlock"), "restore", "--config",
                                source->get_client_config_path(), backup_path, "--path", "/out", "--to",
                                "/copy", "--max-rate", "10"}};
    require_condition("the restore has begun", [&] {
      const Result<ListReply> listing = client->call(List{"/copy/sub"});
      return listing && !listing->entries.empty();
    });
  }
  EXPECT_EQ(call(Stat{"/copy"}).attributes.ownership.value().mode, 0700);
  restore({"/out", "--to", "/copy", "--keep-existing"});
  EXPECT_EQ(describe_tree("/copy"), expected);
}

TEST_P(PathRestoreConflicts, GivesADamagedFileNoName) {
  run_report(*source, {"backup", backup_path});
  for (const ListedObject& object : store->list_store_objects()) {
    if (object.size < block_bytes.size()) continue;
    take_value(replace_file(store->get_store_config().value().location.directory + ('/' + object.name),
                            std::string(object.size, 'x'), private_file_mode));
  }
  expect_refusal({"--path", "/", "--to", "/all"}, 1, "/all/block: ENODATA");
  EXPECT_FALSE(client->call(Stat{"/all/block"}));
  EXPECT_EQ(describe_tree("/all/out"), describe_tree("/out"));
}

TEST_P(PathRestoreConflicts, RefusesBadInputAndChangesNothing) {
  call(Symlink{"/link", "out"});
  run_report(*source, {"backup", backup_path});
  const auto expected = describe_tree("/");
  expect_refusal({"--path", "/out/absent/file"}, 1, "the backup has no \"/out/absent\"");
  expect_refusal({"--path", "/link/inline", "--to", "/new"}, 1, "symlinks are not followed");
  expect_refusal({"--path", "/out/..", "--to", "/new"}, 1, "must not have the component");
  expect_refusal({"--path", "/out", "--to", "/absent/new"}, 1, "its directory is missing");
  expect_refusal({"--path", "/pack", "--to", "/", "--overwrite"}, 1, "cannot be the root");
  expect_refusal({"--path", "/pack", "--to", "/out", "--overwrite"}, 1, "EISDIR");
  expect_refusal({"--path", ""}, 2, "absolute path");
  expect_refusal({"--to", "/new"}, 2, "requires --path");
  expect_refusal({"--path", "/out", "--overwrite", "--keep-existing"}, 2, "excludes");
  EXPECT_EQ(describe_tree("/"), expected);
  source->replace_client_certificate({.role = Role::compute_node, .name = "node"});
  expect_refusal({"--path", "/out", "--to", "/new"}, 1, "admin certificate");
}

}  // namespace
}  // namespace fieldlock
