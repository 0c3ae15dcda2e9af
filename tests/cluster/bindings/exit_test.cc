#include <gtest/gtest.h>

#include "cluster/support/test_cluster.h"

namespace fieldlock {
namespace {

using ExitTest = testing::TestWithParam<std::string>;

TEST_P(ExitTest, EndsWithCodeZero) {
#if __has_feature(thread_sanitizer) || __has_feature(address_sanitizer)
  if (GetParam() == "forked_child")
    GTEST_SKIP() << "the sanitizers do not support threads after a multi-threaded fork";
#endif
  const TestCluster cluster{{.server_count = 1}};
  for (const int delay_us : {0, 100, 200, 400, 700, 1000, 1500, 2000, 3000, 20'000}) {
    const CommandResult result = run_executable(
        "exiting_client", {GetParam(), cluster.get_client_config_path(), std::to_string(delay_us)});
    ASSERT_EQ(result.exit_code, 0) << "delay_us " << delay_us << ": " << result.standard_error;
  }
}

INSTANTIATE_TEST_SUITE_P(Scenarios, ExitTest,
                         testing::Values("during_connect", "from_callback", "static_client",
                                         "repeating_callback", "exit_handler", "forked_child"),
                         [](const auto& scenario) { return scenario.param; });

}  // namespace
}  // namespace fieldlock
