#include "server/runtime/thread_plan.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace fieldlock {
namespace {

/// Returns the configuration of the first of `server_count` servers, whose hosts start with `host_prefix`.
ServerConfig make_config(std::uint32_t server_count, std::string_view host_prefix) {
  ServerConfig config{.cluster_map = {.server_count = server_count, .shard_count = 4 * server_count}};
  for (std::uint32_t index = 1; index <= server_count; ++index)
    config.peer_addresses.push_back({fmt::format("{}{}", host_prefix, index), 7401});
  return config;
}

std::string describe_plan(const ServerConfig& config, double cpu_capacity) {
  const LoopOptions loops = plan_loops(config, cpu_capacity);
  return fmt::format("{} session, {} shard", loops.session_loop_count, loops.shard_loop_count);
}

TEST(ThreadPlan, LoopCountsFollowTheCores) {
  const ServerConfig config = make_config(16, "server-");
  EXPECT_EQ(describe_plan(config, 0.5), "0 session, 0 shard");
  EXPECT_EQ(describe_plan(config, 2), "0 session, 0 shard");
  EXPECT_EQ(describe_plan(config, 4), "1 session, 1 shard");
  EXPECT_EQ(describe_plan(config, 8), "3 session, 2 shard");
  EXPECT_EQ(describe_plan(config, 64), "8 session, 4 shard");
  for (std::uint32_t core_count = 1; core_count <= 256; ++core_count)
    EXPECT_LE(plan_loops(config, core_count).get_loop_count(), std::min(core_count, max_loop_count));
}

TEST(ThreadPlan, ServersOfOneHostShareHalfOfItsCores) {
  EXPECT_EQ(describe_plan(make_config(16, "127.0.0."), 32), "0 session, 0 shard");
  EXPECT_EQ(describe_plan(make_config(3, "127.0.0."), 32), "2 session, 2 shard");
}

TEST(ThreadPlan, AConfiguredCountReplacesTheDefault) {
  ServerConfig config = make_config(16, "server-");
  config.shard_loop_count = 4;
  EXPECT_EQ(describe_plan(config, 8), "1 session, 4 shard");
  config.session_loop_count = 3;
  EXPECT_EQ(describe_plan(config, 1), "3 session, 4 shard");
}

}  // namespace
}  // namespace fieldlock
