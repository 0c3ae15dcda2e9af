// Statistics of a directory while one file's changes follow each other. Unrelated renames keep the gathers
// waiting at the file's shard, so that they read its counters while a later transaction is only prepared.

#include <gtest/gtest.h>

#include <set>

#include "history/checker.h"
#include "simulation/directed_cluster.h"

namespace fieldlock::simulation {
namespace {

class StatisticsOrderTest : public testing::Test, public DirectedCluster {
 protected:
  /// The file count and the byte count.
  using Answers = std::set<std::pair<std::uint64_t, std::uint64_t>>;
  static constexpr std::uint32_t server_count = 3;
  static constexpr std::size_t mover_count = 4;
  static constexpr std::uint64_t file_size = 100;

  void SetUp() override {
    options.cluster_map = {server_count, 12, 1};
    ASSERT_TRUE(start_servers());
    add_client();
    create_inode(Mkdir{"/job"});
    target = create_inode(Mkdir{"/job/target"});
    sibling = create_inode(Mkdir{"/job/sibling"});
    ASSERT_EQ(get_home_shard(sibling), get_home_shard(target));
    for (std::size_t index = 0; others.size() <= 2 * mover_count; ++index) {
      const InodeId directory = create_inode(Mkdir{fmt::format("/other{}", index)});
      if (get_home_shard(directory) != get_home_shard(target)) others.push_back(directory);
    }
  }

  InodeId create_inode(const AnyRequest& request) {
    return std::get<InodeReply>(execute(clients.front(), request).result.value()).inode;
  }

  /// The inode is on the shard of `target`.
  InodeId create_file(const Location& location) {
    const InodeId inode = create_inode(Create{{sibling, "new"}});
    EXPECT_TRUE(execute(clients.front(), SetSize{inode, file_size}).result);
    EXPECT_TRUE(execute(clients.front(), Rename{{sibling, "new"}, location}).result);
    return inode;
  }

  /// Executes `requests` in a cycle, one at a time, until is_finished is set.
  void repeat_requests(ClientProcess& client, const std::vector<AnyRequest>& requests, std::size_t index) {
    client.execute(requests[index], {}, [=, this, &client](const HistoryRecord& record) {
      ASSERT_TRUE(record.result);
      if (const auto* reply = std::get_if<StatReply>(&*record.result))
        answers.emplace(reply->attributes.dirstat.value().file_count, reply->attributes.dirstat->byte_count);
      if (!is_finished) repeat_requests(client, requests, (index + 1) % requests.size());
    });
  }

  void start_requests(ServerId server, const std::vector<AnyRequest>& requests) {
    ClientProcess& client = add_client(server);
    client.run_after(0s, [=, this, &client] { repeat_requests(client, requests, 0); });
  }

  /// Returns the statistics of `target` that readers got while one writer repeated `requests`.
  Answers collect_answers(const std::vector<AnyRequest>& requests) {
    for (std::size_t index = 0; index < mover_count; ++index) {
      const Location first{others[2 * index], "unrelated"};
      const Location second{others[(2 * index) + 1], "unrelated"};
      create_file(first);
      const auto server = static_cast<ServerId>(index % server_count);
      start_requests(server, {Rename{first, second}, Rename{second, first}});
      start_requests(server, {Stat{target, Groups::dirstat}});
    }
    start_requests(options.cluster_map.get_preferred_leader(get_home_shard(others.back())), requests);
    world.run_for(8s);
    is_finished = true;
    world.run_for(1s);
    const history::Report report = history::check_history(history.records, {});
    EXPECT_EQ(report.get_verdict(), history::Verdict::passed) << history::format_report(report);
    return answers;
  }

  InodeId target{};
  InodeId sibling{};
  std::vector<InodeId> others;  ///< Directories on other shards.
  Answers answers;
  bool is_finished = false;
};

TEST_F(StatisticsOrderTest, ADirectoryCountsNoSizeThatAFileGetsAfterItHasLeft) {
  const Location inside{target, "file"};
  const Location outside{others.back(), "file"};
  const InodeId inode = create_file(inside);
  create_file(outside);
  const Rename exchange{.location = outside, .new_location = inside, .should_exchange = true};
  EXPECT_EQ(collect_answers({exchange, SetSize{inode, 1'000'000}, SetSize{inode, file_size}, exchange}),
            (Answers{{1, file_size}}));
}

TEST_F(StatisticsOrderTest, TheOnlyLinkOfAFileCountsWithItsBytes) {
  const Location oldest{others.back(), "file"};
  const Location added{sibling, "link"};
  const Location inside{target, "link"};
  const InodeId inode = create_file(oldest);
  EXPECT_EQ(
      collect_answers({Link{inode, added}, Unlink{oldest}, Rename{added, inside}, Rename{inside, oldest}}),
      (Answers{{0, 0}, {1, file_size}}));
}

}  // namespace
}  // namespace fieldlock::simulation
