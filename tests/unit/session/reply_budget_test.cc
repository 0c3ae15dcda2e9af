#include "fieldlock/limits.h"
#include "unit/session/session_fixture.h"

namespace fieldlock {
namespace {

class ReplyBudgetTest : public SessionFixture {
 protected:
  static constexpr std::uint32_t page_entry_count = 256;
  static constexpr std::size_t page_bytes = page_entry_count * max_list_entry_bytes;

  void start_server(const ReplyBudgetOptions& options) {
    restart_server({.replies = options});
    // A flush admits reservations, whose tasks a Node runs in the same iteration.
    on_flush = [this] {
      server->flush();
      scheduler.run_ready();
    };
    connect(client);
    connect(other_client);
    read_ownership(client, directory);
  }

  void start_listings(ConnectionId connection, std::size_t count, std::uint32_t limit = page_entry_count) {
    for (std::size_t index = 0; index < count; ++index)
      start_call(connection, ListCall{{}, directory, {{}}, limit});
  }

  void answer_listing() {
    answer_request(ListPage{Status::ok,
                            std::vector(page_entry_count, DirectoryEntry{std::string(max_name_bytes, 'n')})});
  }
};

TEST_F(ReplyBudgetTest, ManySessionsShareTheMemoryOfTheServer) {
  start_server({.max_reserved_bytes = 3 * page_bytes});
  for (std::uint64_t index = 10; index < 30; ++index) {
    connect(ConnectionId{index});
    start_listings(ConnectionId{index}, 1);
  }
  for (std::size_t remaining_count = 20; remaining_count > 0; --remaining_count) {
    ASSERT_EQ(requests.size(), std::min<std::size_t>(remaining_count, 3));
    answer_listing();
  }
}

TEST_F(ReplyBudgetTest, AClientThatDoesNotReadDelaysOnlyItself) {
  start_server({.max_session_bytes = page_bytes / 2});
  start_listings(client, 10);
  answer_listing();
  EXPECT_TRUE(requests.empty());
  start_listings(other_client, 1);
  answer_listing();
  EXPECT_EQ(clients[other_client].get_last_result<ListPage>().entries.size(), page_entry_count);

  ASSERT_EQ(clients[client].get_all<ReceiptRequest>().size(), 1U);
  send(client, Receipt{});
  EXPECT_EQ(requests.size(), 1U);
  advance_time(ReplyBudgetOptions{}.max_queue_duration);
  EXPECT_EQ(clients[client].get_last_result<ListPage>().status, Status::retry);
  EXPECT_FALSE(clients[client].is_closed);
}

TEST_F(ReplyBudgetTest, ClosesStalledSessionsWhenUnreadRepliesFillTheServer) {
  start_server({.max_unread_bytes = page_bytes / 2, .receipt_timeout = 500ms});
  start_listings(client, 1);
  answer_listing();
  start_listings(other_client, 1);
  EXPECT_TRUE(requests.empty());
  advance_time(800ms);
  EXPECT_TRUE(clients[client].is_closed);
  EXPECT_FALSE(clients[other_client].is_closed);
  EXPECT_EQ(requests.size(), 1U);
}

TEST_F(ReplyBudgetTest, SmallDirectoriesAreListedConcurrentlyWhateverTheLimit) {
  start_server({.max_reserved_bytes = 8 * page_bytes});
  start_listings(client, 9, max_list_entry_count);
  answer_request(ListPage{});
  EXPECT_EQ(requests.size(), 8U);
}

TEST_F(ReplyBudgetTest, RequestsALargeXattrOnlyWithAReservation) {
  start_server({.max_reserved_bytes = 1});
  for (int index = 0; index < 3; ++index)
    start_call(client, ReadCall{{}, {file}, {Groups::xattr, true, "user.large"}});
  for (int index = 0; index < 3; ++index) {
    EXPECT_FALSE(std::get<ShardRead>(requests.at(0).message.body).selection.accepts_large_xattrs);
    answer_read(file);
  }
  ASSERT_EQ(requests.size(), 1U);
  EXPECT_TRUE(std::get<ShardRead>(requests.at(0).message.body).selection.accepts_large_xattrs);
}

TEST_F(ReplyBudgetTest, RejectsAnUnrequestedReceipt) {
  start_server({});
  send(client, Receipt{});
  EXPECT_TRUE(clients[client].is_closed);
}

}  // namespace
}  // namespace fieldlock
