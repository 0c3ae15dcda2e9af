// Reads of a link count beside overlapping changes of that file's links, as in
// tests/reproductions/link_count_omits_earlier_link.py.

#include <gtest/gtest.h>

#include <set>

#include "simulation/directed_cluster.h"

namespace fieldlock::simulation {
namespace {

/// The parameter selects a listing instead of a stat.
class LinkCountTest : public testing::TestWithParam<bool>, public DirectedCluster {
 protected:
  static constexpr std::uint32_t server_count = 3;
  static constexpr std::size_t renamer_count = 6;
  static constexpr std::uint64_t link_count = 16;

  /// Executes `requests` in a cycle, one at a time, until is_finished is set.
  void repeat_requests(ClientProcess& client, const std::vector<AnyRequest>& requests, std::size_t index) {
    client.execute(requests[index], {{}, 30s}, [=, this, &client](const HistoryRecord& record) {
      ASSERT_TRUE(record.result);
      if (const auto* reply = std::get_if<StatReply>(&*record.result)) record_link_count(reply->attributes);
      if (const auto* reply = std::get_if<ListReply>(&*record.result))
        record_link_count(reply->entries.at(0).attributes);
      if (!is_finished) repeat_requests(client, requests, (index + 1) % requests.size());
    });
  }

  void start_requests(ServerId server, const std::vector<AnyRequest>& requests) {
    ClientProcess& client = add_client(server);
    client.run_after(0s, [=, this, &client] { repeat_requests(client, requests, 0); });
  }

  void record_link_count(const Attributes& attributes) {
    link_counts.insert(attributes.link.value().link_count);
    ++read_count;
  }

  InodeId create_inode(const AnyRequest& request) {
    return std::get<InodeReply>(execute(clients.front(), request).result.value()).inode;
  }

  std::set<std::uint64_t> link_counts;
  std::size_t read_count = 0;
  bool is_finished = false;
};

TEST_P(LinkCountTest, AnUnlinkCountsOnlyWithTheLinkThatReturnedBeforeIt) {
  options.cluster_map = {server_count, 6, 1};
  ASSERT_TRUE(start_servers());
  ClientProcess& admin = add_client();
  const InodeId home = create_inode(Mkdir{"/home"});
  std::vector<InodeId> others;
  for (std::size_t index = 0; others.size() < renamer_count + 2; ++index) {
    const InodeId directory = create_inode(Mkdir{fmt::format("/other{}", index)});
    if (get_home_shard(directory) != get_home_shard(home)) others.push_back(directory);
  }
  const InodeId listed = create_inode(Mkdir{"/listed"});
  const InodeId file = create_inode(Create{{home, "rotated"}});
  ASSERT_TRUE(execute(admin, Link{file, {listed, "file"}}).result);
  for (std::size_t index = 0; index < link_count - 2; ++index) {
    ASSERT_TRUE(
        execute(admin, Link{file, {others[index % renamer_count], fmt::format("link{}", index)}}).result);
  }

  const Location local_link{home, "rotated"};
  const Location remote_link{others.back(), "rotated"};
  start_requests(options.cluster_map.get_preferred_leader(get_home_shard(home)),
                 {Link{file, remote_link}, Unlink{local_link}, Link{file, local_link}, Unlink{remote_link}});
  for (std::size_t index = 0; index < renamer_count; ++index) {
    const Location first{others[index], fmt::format("link{}", index)};
    const Location second{others[index + 1], fmt::format("link{}", index)};
    const auto server = static_cast<ServerId>(index % server_count);
    start_requests(server, {Rename{first, second}, Rename{second, first}});
    start_requests(server, {GetParam() ? AnyRequest{List{.location = listed, .groups = Groups::link}}
                                       : AnyRequest{Stat{file, Groups::link}}});
  }
  world.run_for(10s);
  is_finished = true;
  world.run_for(5s);
  EXPECT_EQ(link_counts, (std::set{link_count, link_count + 1}));
  EXPECT_GT(read_count, 1000U);
}

INSTANTIATE_TEST_SUITE_P(Reads, LinkCountTest, testing::Bool());

}  // namespace
}  // namespace fieldlock::simulation
