#include <fmt/format.h>

#include "unit/client/core_fixture.h"

namespace fieldlock::client {
namespace {

class PacingTest : public CoreFixture {
 protected:
  /// The credit of a notice and of the first interval.
  static constexpr std::size_t initial_credit = 17;

  void SetUp() override {
    ASSERT_EQ(run_for_status(Create{"/a/b/first"}), Status::ok);
    server.calls.clear();
    server.is_withholding_results = true;
    send_to_client(OverloadNotice{{options.credentials.uid}});
  }

  std::vector<Outcome> start_creates(std::size_t count) {
    std::vector<Outcome> outcomes;
    while (outcomes.size() < count)
      outcomes.push_back(start_call(Create{Location{directory_b, fmt::format("{}", ++name_count_)}}));
    deliver_frames();
    return outcomes;
  }

  void answer_call(std::size_t index) {
    send_to_client(server.answer_call(server.calls.at(index)));
    deliver_frames();
  }

  [[nodiscard]] std::string get_last_sent_name() const {
    return std::get<Mutation>(server.calls.back().body).target.name;
  }

 private:
  std::size_t name_count_ = 0;
};

TEST_F(PacingTest, SendsFewerCallsThanAreAnsweredAfterANotice) {
  start_creates(100);
  ASSERT_EQ(server.calls.size(), initial_credit);
  for (std::size_t index = 0; index < 16; ++index) answer_call(index);
  EXPECT_EQ(server.calls.size(), initial_credit + 13);
}

TEST_F(PacingTest, SendsNineCallsForEightAnswersOnceNoticesStop) {
  start_creates(100);
  ASSERT_EQ(server.calls.size(), initial_credit);
  advance_time(160ms);
  answer_call(0);
  const std::size_t sent_count = server.calls.size();
  for (std::size_t index = 1; index <= 8; ++index) answer_call(index);
  EXPECT_EQ(server.calls.size(), sent_count + 9);
}

TEST_F(PacingTest, ACallThatWasHeldBackEndsWithRetry) {
  options.timeout = 100ms;
  const std::vector<Outcome> outcomes = start_creates(100);
  EXPECT_EQ(get_status(wait_for_result(outcomes.front())), Status::unknown);
  EXPECT_EQ(get_status(wait_for_result(outcomes.at(50))), Status::retry);
}

TEST_F(PacingTest, PrefersTheNewestCallOnceTheOldestHasUsedHalfItsTimeout) {
  options.timeout = 40ms;
  start_creates(100);
  advance_time(25ms);
  start_creates(1);
  const std::size_t sent_count = server.calls.size();
  answer_call(0);
  answer_call(1);
  EXPECT_EQ(server.calls.size(), sent_count + 1);
  EXPECT_EQ(get_last_sent_name(), "101");
}

TEST_F(PacingTest, DoesNotHoldBackAnotherUser) {
  start_creates(100);
  options.credentials.uid = 0;
  start_creates(100);
  EXPECT_EQ(server.calls.size(), initial_credit + 100);
}

TEST_F(PacingTest, DoesNotHoldBackTheReadsOfAUserWhoseMutationsArePaced) {
  start_creates(100);
  start_call(Stat{Location{directory_b, "absent"}});
  deliver_frames();
  EXPECT_EQ(server.calls.size(), initial_credit + 1);
}

TEST_F(PacingTest, SendsEverythingAfterTheOverloadEvenWithoutAnswers) {
  start_creates(1000);
  advance_time(4s);
  EXPECT_EQ(server.calls.size(), 1000U);
}

TEST_F(PacingTest, ASessionDeclinesARedirectOnlyWithABacklog) {
  constexpr ServerId first_target{5};
  start_creates(100);
  EXPECT_FALSE(core->has_backlog({options.credentials.uid}));
  send_to_client(Redirect{first_target});
  deliver_frames();
  ASSERT_EQ(core->get_server(), first_target);

  start_creates(200);
  EXPECT_TRUE(core->has_backlog({options.credentials.uid}));
  send_to_client(Redirect{ServerId{4}});
  deliver_frames();
  EXPECT_EQ(core->get_server(), first_target);
}

TEST_F(PacingTest, AUserStaysPacedOnTheNextServer) {
  start_creates(100);
  server.calls.clear();
  disconnect_server();
  advance_time(500ms);
  EXPECT_GT(server.calls.size(), 0U);
  EXPECT_LT(server.calls.size(), 100U);
}

TEST_F(PacingTest, SendsTheHeldCallsToTheNextServer) {
  const std::vector<Outcome> outcomes = start_creates(100);
  server.is_withholding_results = false;
  disconnect_server();
  for (const Outcome& outcome : outcomes) EXPECT_EQ(get_status(wait_for_result(outcome)), Status::ok);
}

}  // namespace
}  // namespace fieldlock::client
