// P5: a resent request applies once and returns its first result.

#include <tuple>

#include "cluster/support/scenario.h"

namespace fieldlock {
namespace {

class ResendTest : public ScenarioTest {};

TEST_F(ResendTest, ACreateWhoseReplyWasLostReturnsItsInodeAfterASplitAndARestart) {
  constexpr std::size_t create_count = 32;
  const InodeId directory = take_value(admin.call(Mkdir{"/data", 0777})).inode;
  Client client =
      take_value(take_value(Cluster::open(cluster.write_relayed_client_config(server_count))).open_session());
  take_value(client.call(Chmod{directory, 0777}));
  const auto get_location = [&](std::size_t index) { return Location{directory, std::to_string(index)}; };

  for (const std::uint32_t server : list_servers(0, server_count))
    cluster.get_relay().block_direction({server, server_count});
  std::vector<std::future<Result<InodeReply>>> creates;
  for (std::size_t index = 0; index < create_count; ++index) {
    std::promise<Result<InodeReply>> promise;
    creates.push_back(promise.get_future());
    client.call_async(Create{get_location(index)}, {.timeout = 3s},
                      [promise = std::move(promise)](Result<InodeReply> result) mutable {
                        promise.set_value(std::move(result));
                      });
  }
  for (const auto& create : creates) create.wait();
  for (const std::uint32_t server : list_servers(0, server_count))
    cluster.get_relay().unblock_direction({server, server_count});

  call_concurrently(admin, 1100,
                    [&](std::size_t index) { return Create{get_location(create_count + index)}; });
  require_condition("the directory splits", [&] { return read_counter("split.committed") > 0; });
  cluster.kill_servers(list_servers(0, server_count));
  cluster.start_all_servers();

  for (std::size_t index = 0; index < create_count; ++index) {
    const Result<InodeReply> first_result = creates[index].get();
    ASSERT_EQ(get_result_status(first_result), Status::unknown);
    // The lookup makes the session server send the resend to the name's new shard.
    std::ignore = client.stat(get_location(index));
    const InodeId inode = std::get<InodeReply>(take_value(client.resend(first_result.error().pending))).inode;
    EXPECT_EQ(inode, take_value(admin.stat(get_location(index))).attributes.inode);
  }
  EXPECT_GT(read_counter("results.found_remotely"), 0);
}

}  // namespace
}  // namespace fieldlock
