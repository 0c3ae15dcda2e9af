// Contents without a mount, on both kinds of store.

#include "fieldlock/file_contents.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <atomic>
#include <fstream>
#include <random>
#include <thread>

#include "cluster/support/test_cluster.h"
#include "contents/library/file_transfer.h"
#include "fieldlock/fieldlock.h"
#include "fieldlock/limits.h"

namespace fieldlock {
namespace {

using testing::HasSubstr;

constexpr std::size_t mib = 1U << 20U;
/// No step may fail because the host is slow.
const CallOptions root{.timeout = 300s};
const CallOptions user{.credentials = {1000, 100}, .timeout = 300s};

std::string make_bytes(std::size_t length, unsigned seed = 0) {
  std::minstd_rand random{seed + 1};
  std::string bytes(length, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

Status get_status(const auto& result) { return result ? Status::ok : result.error().status; }

class FileContentsTest : public testing::TestWithParam<TestStore> {
 protected:
  void SetUp() override {
    if (GetParam() == TestStore::s3) SKIP_WITHOUT_S3_SERVER();
    cluster_.emplace(TestClusterOptions{.store = GetParam()});
    writer_client_.emplace(cluster_->open_session());
    reader_client_.emplace(cluster_->open_session());
    writer_.emplace(*writer_client_);
    reader_.emplace(*reader_client_);
  }

  std::filesystem::path write_local_file(const std::string& bytes) {
    std::filesystem::path path = cluster_->get_temporary_directory() / "source";
    std::ofstream{path, std::ios::binary} << bytes;
    return path;
  }

  CommandResult run_as_root(std::vector<std::string> arguments, std::string_view input = {}) {
    arguments.insert(arguments.begin() + 1, {"--uid", "0", "--gid", "0", "--timeout-ms", "300000"});
    return cluster_->run_cli(std::move(arguments), input);
  }

  std::optional<TestCluster> cluster_;
  std::optional<Client> writer_client_;
  std::optional<Client> reader_client_;
  std::optional<FileContents> writer_;
  std::optional<FileContents> reader_;
};

INSTANTIATE_TEST_SUITE_P(Stores, FileContentsTest, testing::Values(TestStore::directory, TestStore::s3),
                         [](const auto& test) { return test.param == TestStore::s3 ? "S3" : "Directory"; });

TEST_P(FileContentsTest, AnotherClientReadsEverySizeAndRange) {
  for (const std::size_t size : {0UL, 1UL, 256UL, 257UL, 32UL << 10U, (32UL << 10U) + 1, (17 * mib) + 3}) {
    SCOPED_TRACE(size);
    const std::string bytes = make_bytes(size, size);
    const Result<InodeId> inode = writer_->publish("/f", bytes, {}, root);
    ASSERT_TRUE(inode) << inode.error().message;
    EXPECT_TRUE(reader_->read("/f", 0, UINT64_MAX, root).value() == bytes);
    EXPECT_TRUE(reader_->read(*inode, size / 2, 40'000, root).value() == bytes.substr(size / 2, 40'000));
    EXPECT_EQ(reader_->read("/f", size + 1, 10, root).value(), "");
  }
  EXPECT_EQ(reader_->read("/f", UINT64_MAX, UINT64_MAX, root).value(), "");
}

TEST_P(FileContentsTest, AFileHasItsAttributesAndRefusesWhatTheNamespaceRefuses) {
  ASSERT_TRUE(writer_client_->call(Mkdir{"/d", 0777}, root));
  const PublishOptions attributes{
      .mode = 04450, .uid = 7, .gid = 8, .mtime_ns = 123, .xattrs = {{"user.a", "b"}}};
  ASSERT_TRUE(writer_->publish("/d/f", "bytes", attributes, root));
  const Attributes found = reader_client_->stat("/d/f", Groups::all, root).value().attributes;
  EXPECT_EQ(std::tuple(found.ownership->mode, found.ownership->uid, found.ownership->gid),
            std::tuple(04450, 7, 8));
  EXPECT_EQ(std::tuple(found.size->size, found.size->mtime_ns, found.link->link_count),
            std::tuple(5, 123, 1));
  EXPECT_EQ(reader_client_->call(GetXattr{"/d/f", "user.a"}, root).value().value, "b");

  EXPECT_TRUE(
      writer_->publish("/d/own", make_bytes(100'000), {.mode = 0400, .xattrs = {{"user.a", "b"}}}, user));
  EXPECT_TRUE(reader_->read("/d/own", 0, UINT64_MAX, user).value() == make_bytes(100'000));
  EXPECT_EQ(get_status(reader_->read("/d/f", 0, 1, user)), Status::access_denied);
  EXPECT_EQ(get_status(reader_->read("/d", 0, 1, root)), Status::is_directory);
  EXPECT_EQ(get_status(reader_->read("/absent", 0, 1, root)), Status::not_found);
  EXPECT_EQ(get_status(writer_->publish("/f", "x", {}, user)), Status::access_denied);
  EXPECT_EQ(get_status(writer_->publish("/absent/f", "x", {}, root)), Status::not_found);
  EXPECT_EQ(get_status(writer_->publish("/d", "x", {}, root)), Status::is_directory);
  EXPECT_EQ(get_status(writer_->publish("/d/f", "x", {.no_replace = true}, root)), Status::exists);
  EXPECT_EQ(get_status(writer_->publish("/d/f", "x", {.uid = 0}, user)), Status::not_permitted);
  EXPECT_EQ(reader_->read("/d/f", 0, UINT64_MAX, root).value(), "bytes");
  EXPECT_EQ(reader_client_->call(List{"/d"}, root).value().entries.size(), 2U);
}

TEST_P(FileContentsTest, ReadersSeeOnlyWholeFilesWhileThreadsReplaceOne) {
  const auto make_version = [](unsigned version) {
    return std::string(version * 9000, static_cast<char>(version));
  };
  ASSERT_TRUE(writer_->publish("/f", make_version(1), {}, root));
  std::atomic<int> writer_count = 2;
  std::vector<std::jthread> threads;
  for (const unsigned first_version : {2, 12}) {
    threads.emplace_back([&, first_version] {
      for (unsigned version = first_version; version < first_version + 10; ++version)
        EXPECT_TRUE(writer_->publish("/f", make_version(version), {}, root));
      --writer_count;
    });
    threads.emplace_back([&] {
      do {
        const Result<std::string> bytes = reader_->read("/f", 0, UINT64_MAX, root);
        ASSERT_TRUE(bytes && !bytes->empty()) << get_status_name(get_status(bytes));
        ASSERT_TRUE(*bytes == make_version(bytes->front()));
      } while (writer_count != 0);
    });
  }
}

TEST_P(FileContentsTest, ADescriptorKeepsItsHolesAndCanReplaceTheContentsOfAnInode) {
  const std::string bytes = make_bytes(mib);
  const Descriptor source{::open(write_local_file("skipped").c_str(), O_RDWR)};
  ASSERT_EQ(::pwrite(source.get(), bytes.data(), mib, 64 * mib), mib);
  ASSERT_EQ(::ftruncate(source.get(), 1024 * mib), 0);
  ASSERT_EQ(::lseek(source.get(), 4, SEEK_SET), 4);
  ASSERT_TRUE(writer_->publish_from(source.get(), "/f", {}, root));
  const StatReply reply = reader_client_->stat("/f", Groups::size, root).value();
  EXPECT_EQ(reply.attributes.size->size, (1024 * mib) - 4);
  EXPECT_LT(reply.attributes.size->summary.allocated_bytes, 8 * mib);
  EXPECT_EQ(reader_->read("/f", 0, 4, root).value(), std::string("ped\0", 4));
  EXPECT_TRUE(reader_->read("/f", (64 * mib) - 5, mib + 2, root).value() == '\0' + bytes + '\0');

  Client importer = cluster_->open_session();
  const auto service = contents::ContentService::open(importer, {}, root).value();
  const Descriptor replacement{::open(write_local_file("new").c_str(), O_RDONLY)};
  EXPECT_TRUE(contents::replace_contents(*service, reply.attributes.inode, replacement.get(), root));
  EXPECT_EQ(reader_->read("/f", 0, UINT64_MAX, root).value(), "new");
}

TEST_P(FileContentsTest, ADescriptorIsPublishedWholeOnBothSidesOfTheLimitOfOneCall) {
  for (const std::size_t size :
       {0UL, max_published_bytes, max_published_bytes + 1, max_published_bytes + 2}) {
    SCOPED_TRACE(size);
    const std::string bytes = make_bytes(size);
    const Descriptor file{::open(write_local_file("skipped" + bytes).c_str(), O_RDONLY)};
    ASSERT_EQ(::lseek(file.get(), 7, SEEK_SET), 7);
    std::array<int, 2> pipe_ends{};
    ASSERT_EQ(::pipe(pipe_ends.data()), 0);
    const Descriptor pipe{pipe_ends[0]};
    ASSERT_EQ(::write(Descriptor{pipe_ends[1]}.get(), bytes.data(), size), std::ssize(bytes));
    for (const int descriptor : {file.get(), pipe.get()}) {
      ASSERT_TRUE(writer_->publish_from(descriptor, "/f", {}, root));
      EXPECT_TRUE(reader_->read("/f", 0, UINT64_MAX, root).value() == bytes);
    }
  }
}

TEST_P(FileContentsTest, ASingleUserPublishesAndReadsWithoutTheStoresKey) {
  ASSERT_TRUE(writer_client_->call(Mkdir{"/d", 0777}, root));
  const std::string bytes = make_bytes(3 * mib);
  ASSERT_TRUE(writer_->publish("/d/public", bytes, {}, root));
  cluster_->replace_client_certificate({.name = "user", .user = user.credentials});
  Client client = Cluster::open(cluster_->get_client_config_path()).value().open_session().value();
  FileContents contents{client};
  EXPECT_TRUE(contents.read("/d/public", 0, UINT64_MAX, user).value() == bytes);
  const Result<InodeId> inode =
      contents.publish("/d/own", bytes, {.mode = 0600, .xattrs = {{"user.a", "b"}}}, user);
  ASSERT_TRUE(inode) << get_status_name(inode.error().status);
  EXPECT_TRUE(contents.read("/d/own", 0, UINT64_MAX, user).value() == bytes);
}

TEST_P(FileContentsTest, PutAndCatTransferFiles) {
  const std::string bytes = make_bytes(2 * mib);
  const std::filesystem::path source = write_local_file(bytes);
  std::filesystem::permissions(source, std::filesystem::perms{0750});
  EXPECT_EQ(run_as_root({"put", "-", "/f"}, "from a pipe").exit_code, 0);
  EXPECT_EQ(run_as_root({"cat", "/f", "/f", "--offset", "5", "--length", "3"}).standard_output, "a pa p");
  EXPECT_EQ(run_as_root({"put", source, "/f"}).exit_code, 0);
  EXPECT_EQ(reader_client_->stat("/f", Groups::ownership, root).value().attributes.ownership->mode, 0750);

  const auto expect_failure = [&](std::vector<std::string> arguments, const std::string& message) {
    const CommandResult result = run_as_root(std::move(arguments));
    EXPECT_EQ(result.exit_code, 1);
    EXPECT_THAT(result.standard_error, HasSubstr(message));
  };
  expect_failure({"put", "--no-replace", source, "/f"}, "EEXIST");
  expect_failure({"put", source, "/"}, "EISDIR");
  expect_failure({"put", source.parent_path(), "/f"}, "is a directory");
  expect_failure({"put", source.string() + ".absent", "/f"}, "source.absent");
  const CommandResult result = run_as_root({"cat", "/absent", "/f"});
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("/absent"));
  EXPECT_TRUE(result.standard_output == bytes);
}

TEST_P(FileContentsTest, TheCFunctionsPublishAndRead) {
  fieldlock_cluster* cluster = nullptr;
  fieldlock_client* client = nullptr;
  ASSERT_EQ(fieldlock_open_cluster(cluster_->get_client_config_path().c_str(), &cluster), FIELDLOCK_OK);
  ASSERT_EQ(fieldlock_open_session(cluster, &client), FIELDLOCK_OK);
  const fieldlock_options options{.timeout_ms = 300'000};
  const fieldlock_location file{.path = "/f"};
  const fieldlock_xattr xattr{"user.a", "b", 1};
  fieldlock_new_attributes attributes = FIELDLOCK_DEFAULT_ATTRIBUTES;
  attributes.uid = 7;
  attributes.xattrs = &xattr;
  attributes.xattr_count = 1;
  std::uint64_t inode = 0;
  EXPECT_EQ(fieldlock_publish(client, file, "abcdef", 6, &attributes, 0, &inode, &options), FIELDLOCK_OK);
  EXPECT_EQ(reader_client_->stat(InodeId{inode}, Groups::ownership, root).value().attributes.ownership->uid,
            7U);
  EXPECT_EQ(reader_client_->call(GetXattr{"/f", "user.a"}, root).value().value, "b");
  EXPECT_EQ(fieldlock_publish(client, file, "", 0, nullptr, FIELDLOCK_NO_REPLACE, nullptr, &options),
            FIELDLOCK_EEXIST);
  EXPECT_EQ(fieldlock_publish(client, file, nullptr, 1, nullptr, 0, nullptr, &options), FIELDLOCK_EINVAL);
  EXPECT_EQ(fieldlock_publish_from(client, -1, file, nullptr, 0, nullptr, &options), FIELDLOCK_EINVAL);

  std::array<char, 4> storage{};
  fieldlock_buffer buffer{storage.data(), storage.size()};
  EXPECT_EQ(fieldlock_read(client, file, 1, &buffer, &options), FIELDLOCK_OK);
  EXPECT_EQ(std::string_view(buffer.data, buffer.size), "bcde");
  const Descriptor copy{::open(write_local_file("").c_str(), O_RDWR)};
  std::uint64_t byte_count = 0;
  EXPECT_EQ(fieldlock_read_to(client, copy.get(), file, 4, UINT64_MAX, &byte_count, &options), FIELDLOCK_OK);
  EXPECT_EQ(byte_count, 2U);
  ASSERT_EQ(::lseek(copy.get(), 0, SEEK_SET), 0);
  EXPECT_EQ(fieldlock_publish_from(client, copy.get(), file, nullptr, 0, nullptr, &options), FIELDLOCK_OK);
  EXPECT_EQ(reader_->read("/f", 0, UINT64_MAX, root).value(), "ef");
  EXPECT_EQ(fieldlock_make_temporary_path("/f", &buffer), FIELDLOCK_ERANGE);
  std::string path(buffer.size, '\0');
  buffer = {path.data(), path.size()};
  EXPECT_EQ(fieldlock_make_temporary_path("/f", &buffer), FIELDLOCK_OK);
  EXPECT_TRUE(path.starts_with("/.f.tmp.")) << path;
  fieldlock_close_session(client);
  fieldlock_close_cluster(cluster);
}

TEST(FileContentsFaultTest, AnOutageOfTheStoreEndsCallsAtTheirTimeoutAndChangesNothing) {
  SKIP_WITHOUT_S3_SERVER();
  TestCluster cluster{{.store = TestStore::s3}};
  Client client = cluster.open_session();
  FileContents contents{client};
  const std::string bytes = make_bytes(mib);
  ASSERT_TRUE(contents.publish("/f", bytes, {}, root));
  cluster.get_s3_server().pause();
  EXPECT_EQ(get_status(contents.publish("/f", make_bytes(mib, 1), {}, {.timeout = 500ms})), Status::retry);
  EXPECT_EQ(get_status(contents.read("/f", 0, 10, {.timeout = 500ms})), Status::retry);
  cluster.get_s3_server().resume();
  EXPECT_TRUE(contents.read("/f", 0, UINT64_MAX, root).value() == bytes);
}

TEST(FileContentsFaultTest, AClusterWithoutAStoreRefusesTheCalls) {
  const TestCluster cluster{{.server_count = 1}};
  Client client = cluster.open_session();
  const Result<InodeId> inode = FileContents{client}.publish("/f", "x", {}, root);
  ASSERT_EQ(get_status(inode), Status::not_supported);
  EXPECT_THAT(inode.error().message, HasSubstr("no content store"));
}

}  // namespace
}  // namespace fieldlock
