// The behaviour that every backend must have, on a directory and on a real S3 server.

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include "cluster/support/test_cluster.h"
#include "common/net/event_loop.h"
#include "contents/store/backends/directory_backend.h"
#include "contents/store/backends/posted_object_store.h"

namespace fieldlock {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;

class StoreFixture : public ::testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    if (GetParam() == "Directory") {
      config.location.directory = sandbox.get_temporary_directory();
      std::filesystem::create_directory(get_object_directory(config.location.directory));
    } else {
      SKIP_WITHOUT_S3_SERVER();
      config = server.emplace(sandbox.get_store_port(), GetParam() == "S3WithTls").get_config();
    }
    store = open_store_backend(config);
    client = open_store_backend({config.location});
  }

  static PutRequest make_put(std::string name, std::string bytes, PutMode mode = PutMode::create_unique) {
    return {.name = std::move(name), .parts = {share_bytes(std::move(bytes))}, .mode = mode};
  }

  static StoreReply take_reply(StoreResult<StoreReply> result) {
    if (!result) throw std::runtime_error(result.error().message);
    return std::move(*result);
  }

  static StoreError take_error(const StoreResult<StoreReply>& result) {
    if (result) throw std::runtime_error("the request succeeded");
    return result.error();
  }

  StoreReply run_request(StoreRequest request) { return take_reply(store->run_request(std::move(request))); }

  std::vector<std::string> list_names(std::string prefix, std::string start_after = {}) {
    std::vector<std::string> names;
    for (const ListedObject& object :
         run_request(ListRequest{std::move(prefix), std::move(start_after)}).page.objects)
      names.push_back(object.name);
    return names;
  }

  ClusterSandbox sandbox;
  std::optional<S3Server> server;
  StoreConfig config;
  std::shared_ptr<StoreBackend> store;
  std::shared_ptr<StoreBackend> client;  ///< It has no key.
};

std::string get_parameter_name(const ::testing::TestParamInfo<std::string>& info) { return info.param; }

class Backend : public StoreFixture {};
INSTANTIATE_TEST_SUITE_P(Store, Backend, ::testing::Values("Directory", "S3", "S3WithTls"),
                         get_parameter_name);

TEST_P(Backend, ReadsRangesOfAnObjectUntilItIsDeleted) {
  std::string large_part(9U << 20U, '\0');
  for (std::size_t index = 0; index < large_part.size(); ++index)
    large_part[index] = static_cast<char>(index * index / 7);
  const std::string bytes = "head" + large_part + "tail";
  run_request(PutRequest{
      "a/b/c.1", {share_bytes("head"), share_bytes(""), share_bytes(large_part), share_bytes("tail")}});

  EXPECT_TRUE(run_request(GetRequest{"a/b/c.1"}).bytes == bytes);
  EXPECT_EQ(run_request(GetRequest{"a/b/c.1", 1, 1}).bytes, "e");
  EXPECT_TRUE(run_request(GetRequest{"a/b/c.1", 70'000, 3'000'000}).bytes == bytes.substr(70'000, 3'000'000));
  EXPECT_EQ(run_request(GetRequest{"a/b/c.1", bytes.size() - 3, 100}).bytes, "ail");
  EXPECT_EQ(run_request(GetRequest{"a/b/c.1", bytes.size(), 100}).bytes, "");

  run_request(DeleteRequest{"a/b/c.1"});
  run_request(DeleteRequest{"a/b/c.1"});
  EXPECT_EQ(take_error(store->run_request(GetRequest{"a/b/c.1", 0, 1})).kind, StoreErrorKind::not_found);
  EXPECT_THAT(list_names(""), IsEmpty());
}

TEST_P(Backend, OverwritesOnlyInTheModeReplace) {
  run_request(make_put("marker", "first", PutMode::create));
  for (const PutMode mode : {PutMode::create_unique, PutMode::create}) {
    EXPECT_EQ(take_error(store->run_request(make_put("marker", "second", mode))).kind,
              StoreErrorKind::already_exists);
  }
  EXPECT_EQ(run_request(GetRequest{"marker"}).bytes, "first");
  run_request(make_put("marker", "", PutMode::replace));
  EXPECT_THAT(run_request(ListRequest{}).page.objects, ElementsAre(ListedObject{"marker", 0}));
  EXPECT_EQ(run_request(GetRequest{"marker"}).bytes, "");
}

TEST_P(Backend, ListsInByteOrderAfterAName) {
  for (const char* name : {"e/1/b", "e/10/a", "e/1.x", "e/1/a/z", "e/2", "f"})
    run_request(make_put(name, "x"));
  EXPECT_THAT(list_names("e/"), ElementsAre("e/1.x", "e/1/a/z", "e/1/b", "e/10/a", "e/2"));
  EXPECT_THAT(list_names("e/1/"), ElementsAre("e/1/a/z", "e/1/b"));
  EXPECT_THAT(list_names("e/1", "e/1/a/z"), ElementsAre("e/1/b", "e/10/a"));
  EXPECT_THAT(list_names("", "e/2"), ElementsAre("f"));
  EXPECT_THAT(list_names("absent/"), IsEmpty());
}

TEST_P(Backend, RefusesANameOutsideTheStore) {
  for (const char* name : {"../x", "/x", "a/../../x", "a//b", "a b", "a?b", ""})
    EXPECT_EQ(take_error(store->run_request(make_put(name, "x"))).kind, StoreErrorKind::denied) << name;
}

TEST_P(Backend, AnswersConcurrentSignedRequestsOnAnEventLoop) {
  constexpr int object_count = 300;
  EventLoop loop;
  PostedObjectStore posted{loop.get_scheduler(), std::bind_front(&EventLoop::post, &loop), client};
  std::vector<std::string> results;
  const auto copy_object =
      [&](int index) -> Task<> {  // NOLINT(cppcoreguidelines-avoid-capturing-lambda-coroutines)
    const std::string name = fmt::format("{}/{}", index % 7, index);
    PutRequest put = make_put(name, name);
    put.signature = store->sign_put(name, name.size());
    const StoreResult<> written = co_await posted.put_object(put);
    const StoreResult<std::string> read =
        co_await posted.get_object({name, 2, name.size() - 2, store->sign_get(name, 0, 0), true});
    results.push_back(written && read && *read == std::to_string(index) ? "ok" : name);
    if (results.size() == object_count) loop.stop();
  };
  TaskScope tasks;
  for (int index = 0; index < object_count; ++index) tasks.spawn(copy_object(index));
  loop.run();
  EXPECT_THAT(results, ::testing::Each("ok"));
}

class S3Backend : public StoreFixture {};
INSTANTIATE_TEST_SUITE_P(Store, S3Backend, ::testing::Values("S3"), get_parameter_name);

TEST_P(S3Backend, ASignaturePermitsOnlyItsRequest) {
  run_request(make_put("pack", "0123456789"));
  const RequestSignature range = store->sign_get("pack", 2, 3);
  EXPECT_EQ(take_reply(client->run_request(GetRequest{"pack", 2, 3, range})).bytes, "234");

  PutRequest longer_put = make_put("block", "12345");
  longer_put.signature = store->sign_put("block", 4);
  PutRequest replacement = make_put("pack", "1234", PutMode::replace);
  replacement.signature = store->sign_put("pack", 4);
  for (const StoreRequest& request :
       std::vector<StoreRequest>{GetRequest{"pack", 2, 4, range}, GetRequest{"pack", 2, 3, range, true},
                                 GetRequest{"pack", 0, 0, range}, GetRequest{"pack"}, longer_put, replacement,
                                 DeleteRequest{"pack"}, ListRequest{}})
    EXPECT_EQ(take_error(client->run_request(request)).kind, StoreErrorKind::denied) << request.index();
  EXPECT_THAT(run_request(ListRequest{}).page.objects, ElementsAre(ListedObject{"pack", 10}));
}

TEST_P(S3Backend, ErrorsNameTheWrongSettingAndNoKey) {
  const auto read_message = [&](auto change_config) {
    StoreConfig changed = config;
    change_config(changed);
    const StoreError error = take_error(open_store_backend(changed)->run_request(make_put("a", "x")));
    EXPECT_EQ(error.kind, StoreErrorKind::denied);
    EXPECT_THAT(error.message, Not(::testing::AnyOf(HasSubstr(config.key.id), HasSubstr(config.key.secret))));
    return error.message;
  };
  EXPECT_THAT(read_message([](StoreConfig& changed) { changed.key.id += "x"; }), HasSubstr("access key id"));
  EXPECT_THAT(read_message([](StoreConfig& changed) { changed.key.secret += "x"; }),
              HasSubstr("secret access key"));
  EXPECT_THAT(read_message([](StoreConfig& changed) { changed.location.bucket = "absent"; }),
              HasSubstr("the bucket absent does not exist"));
}

TEST_P(S3Backend, ASignatureHoldsAtAnotherEndpointWhileTheFirstIsDown) {
  StoreConfig changed = config;
  changed.location.endpoints.insert(changed.location.endpoints.begin(),
                                    fmt::format("127.0.0.1:{}", sandbox.get_base_port()));
  store = open_store_backend(changed);
  client = open_store_backend({changed.location});
  for (int index = 0; index < 4; ++index) {
    const std::string name = std::to_string(index);
    run_request(make_put(name, "xy", PutMode::create));
    EXPECT_EQ(take_reply(client->run_request(GetRequest{name, 1, 1, store->sign_get(name, 1, 1)})).bytes,
              "y");
  }
}

TEST_P(S3Backend, ContinuesAfterARestartOfTheService) {
  run_request(make_put("a", "x"));
  server.value().kill();
  EXPECT_EQ(take_error(store->run_request(GetRequest{"a"})).kind, StoreErrorKind::unavailable);
  server.value().start();
  EXPECT_EQ(run_request(GetRequest{"a"}).bytes, "x");
}

class TlsBackend : public StoreFixture {};
INSTANTIATE_TEST_SUITE_P(Store, TlsBackend, ::testing::Values("S3WithTls"), get_parameter_name);

TEST_P(TlsBackend, RefusesAnUnknownAuthorityAndAnotherHostName) {
  StoreConfig untrusting = config;
  untrusting.location.authority_certificates.clear();
  StoreConfig renamed = config;
  renamed.location.endpoints = {fmt::format("localhost:{}", sandbox.get_store_port())};
  for (const StoreConfig& changed : {untrusting, renamed}) {
    EXPECT_THAT(take_error(open_store_backend(changed)->run_request(ListRequest{})).message,
                HasSubstr("certificate verify failed"));
  }
}

class DirectoryBackend : public StoreFixture {};
INSTANTIATE_TEST_SUITE_P(Store, DirectoryBackend, ::testing::Values("Directory"), get_parameter_name);

TEST_P(DirectoryBackend, AnAbsentDirectoryIsAnOutageAndNotAnEmptyStore) {
  std::filesystem::remove(get_object_directory(config.location.directory));
  for (const StoreRequest& request :
       std::vector<StoreRequest>{make_put("a", "x"), GetRequest{"a"}, DeleteRequest{"a"}, ListRequest{}})
    EXPECT_EQ(take_error(store->run_request(request)).kind, StoreErrorKind::unavailable) << request.index();
}

TEST_P(DirectoryBackend, ObjectsOfRootGetTheOwnerAndModeOfTheDirectory) {
  if (geteuid() != 0) GTEST_SKIP() << "needs root";
  const std::filesystem::path directory = get_object_directory(config.location.directory);
  ASSERT_EQ(chown(directory.c_str(), 1234, 5678), 0);
  ASSERT_EQ(chmod(directory.c_str(), 0770), 0);
  const mode_t previous_mask = umask(0077);
  run_request(make_put("objects/a/b", "x"));
  EXPECT_EQ(umask(previous_mask), 0077);
  for (const auto& [name, mode] : {std::pair{"a", 0770}, std::pair{"a/b", 0660}}) {
    struct stat status{};
    ASSERT_EQ(stat((directory / name).c_str(), &status), 0);
    EXPECT_EQ(std::tuple(status.st_uid, status.st_gid, status.st_mode & ALLPERMS),
              std::tuple(1234, 5678, mode));
  }
  // That owner can neither enter the store's own directory nor read this file.
  run_request(make_put("17/base", "old"));
  EXPECT_EQ(run_request(GetRequest{"17/base"}).bytes, "old");
  EXPECT_THAT(list_names("objects/", "17/base"), ElementsAre("objects/a/b"));
  EXPECT_THAT(list_names("objects/", "objects/a/b"), IsEmpty());
  EXPECT_THAT(list_names("objects/", "p"), IsEmpty());
  EXPECT_THAT(list_names(""), ElementsAre("17/base", "objects/a/b"));
}

TEST_P(DirectoryBackend, ListsALargeDirectoryInPages) {
  constexpr std::size_t object_count = 20'000;
  const std::filesystem::path directory = get_object_directory(config.location.directory);
  for (std::size_t index = 0; index < object_count; ++index) {
    std::filesystem::create_directory(directory / std::to_string(index % 3));
    ASSERT_EQ(mknod((directory / fmt::format("{}/{}", index % 3, index)).c_str(), S_IFREG | 0600, 0), 0);
  }
  const ObjectPage first = run_request(ListRequest{}).page;
  ASSERT_TRUE(first.has_more);
  const ObjectPage second = run_request(ListRequest{.start_after = first.objects.back().name}).page;
  EXPECT_FALSE(second.has_more);
  EXPECT_EQ(first.objects.size() + second.objects.size(), object_count);
  EXPECT_LT(first.objects.back().name, second.objects.front().name);
}

}  // namespace
}  // namespace fieldlock
