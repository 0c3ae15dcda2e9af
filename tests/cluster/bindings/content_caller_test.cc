#include "mount/directory_path/content_caller.h"

#include <gtest/gtest.h>

#include <future>

#include "client/runtime/cluster_runtime.h"
#include "cluster/support/take_value.h"
#include "cluster/support/test_cluster.h"

namespace fieldlock {
namespace {

// See the script slow_node_reports_lose_removed_file. Unlike a report, a fence has a visible effect.
TEST(ContentCaller, ShardsWithoutAQuorumDelayNoConcurrentCall) {
  const TestCluster cluster{{.server_count = 5, .failure_tolerance = 1, .shard_count = 64}};
  const Cluster handle = take_value(Cluster::open(cluster.get_client_config_path()));
  Cluster::Runtime::get_shared(handle)->set_fingerprint(DirectoryFingerprint{1});
  Client client = take_value(handle.open_session());
  const InodeId file = take_value(client.call(Create{"/file"})).inode;
  std::vector<ShardFence> fences;
  for (std::uint32_t shard = take_value(mount::ContentCaller{handle, 60s}.call(IdentityRead{})).shard_count;
       shard-- != 0;)
    fences.push_back({static_cast<ShardId>(shard), DirectoryFingerprint{2}});
  ASSERT_EQ(get_home_shard(file), fences.back().shard);

  cluster.kill_servers({3, 4});
  auto results = std::async(std::launch::async,
                            [&] { return mount::ContentCaller{handle, 1h}.call_concurrently(fences); });
  EXPECT_TRUE(wait_until([&] {
    const auto result = client.call(SetSize{file, 1});
    return !result && result.error().status == wrong_copy_status;
  }));
  EXPECT_EQ(results.wait_for(0s), std::future_status::timeout);
  for (const std::uint32_t server : {3, 4}) cluster.restart_server(server);
  for (const auto& result : results.get()) EXPECT_TRUE(result.has_value());
}

}  // namespace
}  // namespace fieldlock
