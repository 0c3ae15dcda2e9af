#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/support/test_cluster.h"

namespace fieldlock {
namespace {

TEST(ExamplesTest, PublishFilesThroughSharedLibrary) {
  const TestCluster cluster;
  const auto run_example = [&](const std::string& name, const std::string& file_name) {
    const CommandResult result = ChildProcess{
        {EXAMPLE_DIRECTORY "/" + name, cluster.get_client_config_path(),
         file_name}}.wait_for_exit();
    return result.standard_output + result.standard_error;
  };
  EXPECT_EQ(run_example("publish_file", "a"), "Published /example/a as file 1\n");
  EXPECT_THAT(run_example("publish_file_c", "b"), testing::StartsWith("Published /example/b as inode"));
  EXPECT_THAT(run_example("publish_file_c", "a"), testing::StartsWith("EEXIST"));
}

}  // namespace
}  // namespace fieldlock
