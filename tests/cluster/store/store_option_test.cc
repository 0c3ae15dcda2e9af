#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cli/cluster/cluster_files.h"
#include "cluster/support/take_value.h"
#include "cluster/support/test_cluster.h"
#include "common/config/files.h"
#include "common/config/store_config.h"

namespace fieldlock {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

CommandResult run_init(const ClusterSandbox& sandbox, const std::string& store,
                       std::vector<std::string> environment = {}) {
  environment.insert(environment.begin(), {"/usr/bin/env", "AWS_ACCESS_KEY_ID=", "AWS_REGION="});
  environment.insert(environment.end(),
                     {get_executable_path("fieldlock"), "cluster", "init", "--directory",
                      sandbox.get_cluster_directory(), "--hosts", "127.0.0.1", "--store", store});
  return ChildProcess{environment}.wait_for_exit();
}

std::optional<StoreConfig> read_store(const ClusterSandbox& sandbox) {
  return take_value(read_server_config(get_server_config_path(sandbox.get_server_directory(0)))).store;
}

TEST(StoreOption, ParsesLocations) {
  for (const auto& [text, expected] : std::vector<std::pair<std::string, std::string>>{
           {"/a//b/", "/a/b"},
           {"http://a:9000,b:9001/bucket", "http://a:9000,b:9001/bucket"},
           {"https://a/bucket/x/y/", "https://a:443/bucket/x/y"},
           {"http://[::1]/bucket", "http://[::1]:80/bucket"}})
    EXPECT_EQ(format_store_location(take_value(parse_store_location(text))), expected);
  for (const char* text :
       {"", "relative", "s3://a/bucket", "http://a:9000", "http:///bucket", "http://a:x/bucket",
        "http://a,/bucket", "http://a/bucket/../other", "http://a/bucket?x"})
    EXPECT_FALSE(parse_store_location(text)) << text;
  EXPECT_THAT(parse_store_location("http://id:secret@a/bucket").error(), Not(HasSubstr("secret")));
}

TEST(StoreOption, CreatesADirectoryStore) {
  const ClusterSandbox sandbox;
  const std::filesystem::path directory = sandbox.get_temporary_directory() / "new" / "store";
  const CommandResult result = run_init(sandbox, directory);
  ASSERT_EQ(result.exit_code, 0) << result.standard_error;
  EXPECT_EQ(read_store(sandbox), StoreConfig{.location = {.directory = directory}});
  EXPECT_TRUE(std::filesystem::is_empty(directory / "objects"));
}

TEST(StoreOption, AnUnusableStoreCreatesNoCluster) {
  const ClusterSandbox sandbox;
  const std::string url = fmt::format("http://127.0.0.1:{}/bucket", sandbox.get_store_port());
  EXPECT_THAT(run_init(sandbox, "/dev/null/store").standard_error, HasSubstr("/dev/null"));
  EXPECT_THAT(run_init(sandbox, url).standard_error, HasSubstr("AWS_ACCESS_KEY_ID"));
  const CommandResult result = run_init(sandbox, url, {"AWS_ACCESS_KEY_ID=a", "AWS_SECRET_ACCESS_KEY=b"});
  EXPECT_NE(result.exit_code, 0);
  EXPECT_THAT(result.standard_error, HasSubstr("Connection refused"));
  EXPECT_FALSE(is_present(sandbox.get_cluster_directory()));
}

TEST(StoreOption, OnlyServersGetTheKey) {
  SKIP_WITHOUT_S3_SERVER();
  const ClusterSandbox sandbox;
  const S3Server server{sandbox.get_store_port(), true};
  const StoreConfig& config = server.get_config();
  const CommandResult result =
      run_init(sandbox, format_store_location(config.location), server.list_environment());
  ASSERT_EQ(result.exit_code, 0) << result.standard_error;
  EXPECT_EQ(read_store(sandbox), config);
  const std::string client_text =
      take_value(read_file(sandbox.get_client_config_path())) + result.standard_output;
  EXPECT_THAT(client_text, Not(::testing::AnyOf(HasSubstr(config.key.id), HasSubstr(config.key.secret))));
}

TEST(StoreOption, RefusesEndpointsOfDifferentServices) {
  SKIP_WITHOUT_S3_SERVER();
  const ClusterSandbox sandbox;
  const S3Server first{sandbox.get_store_port()};
  const S3Server second{sandbox.get_base_port()};
  StoreLocation location = first.get_config().location;
  location.endpoints.push_back(second.get_config().location.endpoints.front());
  EXPECT_NE(run_init(sandbox, format_store_location(location), first.list_environment()).exit_code, 0);
  EXPECT_FALSE(is_present(sandbox.get_cluster_directory()));
}

}  // namespace
}  // namespace fieldlock
