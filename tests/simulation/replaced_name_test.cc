// Calls by path while renames keep replacing one of its names.

#include "simulation/scenario.h"

namespace fieldlock::simulation {
namespace {

constexpr const char* target = "/d/target";

void repeat_replacement(ClientProcess& client, FileType type, int source_index) {
  const std::string source = fmt::format("/d/source{}", source_index);
  const AnyRequest creation = type == FileType::directory ? AnyRequest{Mkdir{source}} : Create{source};
  client.execute(creation, {}, [=, &client](const HistoryRecord& /*record*/) {
    client.execute(Rename{source, target}, {}, [=, &client](const HistoryRecord& /*record*/) {
      repeat_replacement(client, type, source_index);
    });
  });
}

/// Checks that each of `requests` has `expected_status`, after a bounded number of retries.
/// `race_probe` shows that a request has met a replacement.
void check_during_replacement(FileType type, const std::vector<AnyRequest>& requests,
                              Status expected_status = Status::ok,
                              const char* race_probe = "shard.name_reserved") {
  for (std::uint64_t seed = 1; seed <= 2; ++seed) {
    Scenario scenario{seed, 3, 3};
    ClientProcess& client = scenario.add_client(0);
    ASSERT_TRUE(scenario.execute(client, Mkdir{"/d", 0777, 4, 3}).result);
    for (int index = 0; index < 8; ++index) {
      ClientProcess& writer = scenario.add_client(index % 3);
      writer.run_after(0s, [=, &writer] { repeat_replacement(writer, type, index); });
    }
    scenario.run_for(200ms);
    for (std::size_t index = 0; index < std::max(10 * requests.size(), 60UZ); ++index) {
      SCOPED_TRACE(fmt::format("seed {}, request {}", seed, index % requests.size()));
      const std::uint64_t server_retry_count =
          scenario.get_probe_count("session.inode_vanished_after_lookup");
      const std::uint64_t client_retry_count = scenario.get_probe_count("client.stale_inode");
      const Result<AnyReply> result = scenario.execute(client, requests[index % requests.size()]).result;
      ASSERT_EQ(result ? Status::ok : result.error().status, expected_status);
      const std::uint64_t attempt_count =
          1 + scenario.get_probe_count("client.stale_inode") - client_retry_count;
      ASSERT_LE(attempt_count, 3U);
      ASSERT_LE(scenario.get_probe_count("session.inode_vanished_after_lookup") - server_retry_count,
                attempt_count);
    }
    EXPECT_GT(scenario.get_probe_count(race_probe), 0U);
    EXPECT_EQ(scenario.get_probe_count("shard.name_reservation_expired"), 0U);
  }
}

TEST(ReplacedNameScenario, StatLooksTheNameUpAtMostTwice) {
  check_during_replacement(FileType::file, {Stat{target, Groups::all}}, Status::ok,
                           "shard.read_before_removal");
  check_during_replacement(FileType::directory, {Stat{target, Groups::all}});
}

TEST(ReplacedNameScenario, MutationsResolveThePathAtMostThreeTimes) {
  check_during_replacement(FileType::file,
                           {Chmod{target, new_mode}, SetSize{target, 1}, SetXattr{target, "user.a", "b"},
                            ListXattr{target}, Link{target, "/link"}, Unlink{"/link"}});
}

TEST(ReplacedNameScenario, QueriesOfADirectoryResolveThePathAtMostThreeTimes) {
  check_during_replacement(FileType::directory, {List{target}, Totals{target}, Locate{target}});
}

TEST(ReplacedNameScenario, AWalkPassesAReplacedAncestorAtMostThreeTimes) {
  check_during_replacement(FileType::directory, {Stat{"/d/target/absent"}}, Status::not_found);
}

}  // namespace
}  // namespace fieldlock::simulation
