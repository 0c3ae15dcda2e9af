// The reply budget, between a real session server and the real library.

#include <gtest/gtest.h>

#include "fieldlock/limits.h"
#include "simulation/directed_cluster.h"

namespace fieldlock::simulation {
namespace {

class SimulatedLargeReplies : public testing::Test, public DirectedCluster {};

// These servers take no CPU time, so admission control does not serialize the burst before the budget does.
TEST_F(SimulatedLargeReplies, ListingsBeyondTheBudgetOfASessionWaitAndSucceed) {
  constexpr std::size_t entry_count = 600;
  constexpr std::size_t listing_count = 100;
  options.cluster_map = {3, 3, 1};
  options.session.replies.max_reserved_bytes *= listing_count;  // Only the session's limit applies.
  ASSERT_TRUE(start_servers());
  ClientProcess& client = add_client();
  ASSERT_TRUE(execute(client, Mkdir{"/d"}).result);
  std::vector<AnyRequest> creates;
  for (std::size_t index = 0; index < entry_count; ++index)
    creates.emplace_back(Create{fmt::format("/d/{:0255}", index)});
  for (const HistoryRecord& record : execute_concurrently(client, creates)) ASSERT_TRUE(record.result);
  world.run_for(2s);  // The admission windows that the creates have opened end.

  const std::vector<AnyRequest> listings(listing_count,
                                         List{.location = "/d", .limit = max_list_entry_count});
  for (const HistoryRecord& record : execute_concurrently(client, listings)) {
    ASSERT_TRUE(record.result);
    EXPECT_EQ(std::get<ListReply>(*record.result).entries.size(), entry_count);
  }
  const std::size_t max_concurrent_count =
      (ReplyBudgetOptions{}.max_session_bytes / (max_list_entry_count * max_list_entry_bytes)) + 1;
  EXPECT_GE(world.get_counters().get("session.queued_replies"), listing_count - max_concurrent_count);
}

}  // namespace
}  // namespace fieldlock::simulation
