#include "server/replication/raft/raft_group.h"

#include <gtest/gtest.h>

namespace fieldlock {
namespace {

constexpr RaftTiming timing = RaftTiming::from_lease(1500ms);
constexpr ServerId second{1};
constexpr ServerId third{2};
constexpr Incarnation own_incarnation{7};
constexpr Incarnation first_incarnation{1};

/// Hosts the preferred one of three voters; each test scripts the other two.
class RaftGroupTest : public testing::Test, public RaftHost {
 public:
  void send(ServerId server, RaftMessage message, bool /*is_urgent*/) override {
    sent_messages.emplace_back(server, std::move(message));
  }
  void write_entry(LogIndex /*index*/, const LogEntry& /*entry*/) override {}
  void write_vote(Term /*term*/, std::optional<ServerId> /*voted_for*/) override {}
  void request_sync() override {}
  void call_when_synced(Action on_synced) override { sync_callbacks.push_back(std::move(on_synced)); }
  [[nodiscard]] Backlog get_backlog() const override { return Backlog::none; }
  [[nodiscard]] std::optional<LogPosition> find_retained_base() const override { return std::nullopt; }
  [[nodiscard]] LogPosition get_retained_position(LogIndex /*index*/) const override { return {}; }
  void read_retained_entries(ServerId /*server*/, LogIndex /*index*/) override {}
  [[nodiscard]] bool is_slow() const override { return false; }
  void on_commit(std::size_t /*byte_count*/) override {}
  void on_leadership_acquired() override { is_authority = true; }
  void on_leadership_lost() override { is_authority = false; }
  void on_progress() override {}
  void on_superseded() override { ADD_FAILURE() << "no test starts a second process"; }

  void advance_time(Duration duration) {
    scheduler.set_time(scheduler.get_time() + duration, 0);
    scheduler.run_ready();
  }

  void sync_journal() {
    group.begin_sync();
    group.finish_sync();
    for (Action& callback : std::exchange(sync_callbacks, {})) callback();
  }

  template <class Message>
  std::optional<Message> find_last_sent(ServerId server) const {
    std::optional<Message> last_message;
    for (const auto& [receiver, message] : sent_messages) {
      if (receiver == server && std::holds_alternative<Message>(message))
        last_message = std::get<Message>(message);
    }
    return last_message;
  }

  template <class Message>
  Message get_last_sent(ServerId server) const {
    const std::optional<Message> message = find_last_sent<Message>(server);
    EXPECT_TRUE(message.has_value());
    return message.value_or(Message{});
  }

  void grant_vote(ServerId server, bool is_confirmed, Duration leader_contact_age = 1s) {
    const auto request = get_last_sent<VoteRequest>(server);
    group.receive(server, first_incarnation,
                  VoteResponse{group.get_state().term,
                               request.term,
                               request.kind,
                               true,
                               is_confirmed,
                               leader_contact_age,
                               {},
                               false,
                               own_incarnation,
                               {},
                               {},
                               request.send_time});
  }

  void acknowledge(ServerId server, LogIndex match_index, bool is_confirmed,
                   Incarnation incarnation = first_incarnation) {
    const auto request = get_last_sent<AppendRequest>(server);
    group.receive(server, incarnation, make_response(server, request, match_index, is_confirmed));
  }

  /// A confirmed `server` has its newest stamp.
  [[nodiscard]] AppendResponse make_response(ServerId server, const AppendRequest& request,
                                             LogIndex match_index, bool is_confirmed) const {
    return {.term = request.term,
            .send_time = request.send_time,
            .generation = request.generation,
            .match_index = match_index,
            .is_confirmed = is_confirmed,
            .stamp = is_confirmed ? group.get_state().known_stamps.get_stamp(server) : ConfirmationStamp{},
            .stamp_version = request.stamp_version};
  }

  void win_pre_vote() {
    advance_time(timing.get_start_wait());
    grant_vote(second, false);
    grant_vote(third, false);
    sync_journal();
  }

  void become_authority() {
    win_pre_vote();
    grant_vote(second, false);
    grant_vote(third, false, 100ms);
    sync_journal();
    acknowledge(second, 1, true);
    acknowledge(third, 1, true);
    ASSERT_TRUE(is_authority);
  }

  void receive_first_entry(Incarnation confirmed_incarnation) {
    group.receive(second, first_incarnation,
                  AppendRequest{.term = Term{1},
                                .mode = AppendMode::eager,
                                .entries = {{Term{1}, share_bytes("")}},
                                .last_index = 1,
                                .confirmation = Confirmation{confirmed_incarnation, 1},
                                .stamp_version = 1,
                                .known_stamps = std::vector<ServerStamp>{}});
  }

  bool request_vote(ServerId server, VoteRequest request) {
    sent_messages.clear();
    group.receive(server, first_incarnation, request);
    sync_journal();
    return get_last_sent<VoteResponse>(server).is_granted;
  }

  Scheduler scheduler;
  Counters counters;
  std::mt19937_64 random{std::uint64_t{1}};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  FollowerRanking ranking{3};
  std::vector<std::pair<ServerId, RaftMessage>> sent_messages;
  std::vector<Action> sync_callbacks;
  bool is_authority = false;
  RaftGroup group{
      {*this, scheduler, counters, random, ranking, timing, {}},
      {.incarnation = own_incarnation, .configuration = {.voters = {ServerId{0}, second, third}}}};
};

TEST_F(RaftGroupTest, IsSilentDuringStartWait) {
  advance_time(timing.ballot_duration);
  receive_first_entry(own_incarnation);
  group.receive(third, first_incarnation, VoteRequest{Term{2}, ElectionKind::transfer});
  sync_journal();
  EXPECT_TRUE(sent_messages.empty());
}

TEST_F(RaftGroupTest, HotLeaderStartsItsElectionAfterLessPreferredIdleOne) {
  group.reconfigure({.version = 1, .voters = {second, ServerId{0}, third}});
  advance_time(timing.get_start_wait());
  const auto measure_election_timeout = [&] {
    receive_first_entry(own_incarnation);
    sent_messages.clear();
    const TimePoint start_time = scheduler.get_time();
    while (!find_last_sent<VoteRequest>(third) && scheduler.get_time() < start_time + 10s) advance_time(1ms);
    return scheduler.get_time() - start_time;
  };
  const Duration idle_timeout = measure_election_timeout();
  ranking.record_proposal(1'000'000);
  ranking.tick(ServerId{0});
  EXPECT_EQ(measure_election_timeout(), idle_timeout + (timing.promise_duration / 8));
}

TEST_F(RaftGroupTest, UnconfirmedCandidateNeedsEveryVote) {
  win_pre_vote();
  grant_vote(second, true);
  EXPECT_EQ(group.find_leader_role(), nullptr);
  grant_vote(third, false);
  EXPECT_NE(group.find_leader_role(), nullptr);
}

TEST_F(RaftGroupTest, RefusesCandidateWithOlderConfiguration) {
  advance_time(timing.get_start_wait());
  group.reconfigure({.version = 3, .voters = {second, third}});
  EXPECT_FALSE(request_vote(second, {Term{1}, ElectionKind::vote, {}, 2}));
  EXPECT_TRUE(request_vote(second, {Term{1}, ElectionKind::vote, {}, 3}));
}

TEST_F(RaftGroupTest, StaysUnconfirmedWithoutTheLeadersConfiguration) {
  advance_time(timing.get_start_wait());
  const AppendRequest request{.term = Term{1},
                              .confirmation = Confirmation{own_incarnation, 0},
                              .configuration_version = 1,
                              .stamp_version = 1,
                              .known_stamps = std::vector<ServerStamp>{}};
  group.receive(second, first_incarnation, request);
  EXPECT_FALSE(group.get_state().is_confirmed);
  group.reconfigure({.version = 1, .voters = {ServerId{0}, second, third}});
  group.receive(second, first_incarnation, request);
  EXPECT_TRUE(group.get_state().is_confirmed);
}

TEST_F(RaftGroupTest, JointConfigurationCommitsWithBothMajorities) {
  become_authority();
  group.reconfigure({.version = 2, .voters = {ServerId{0}, third}, .outgoing_voters = {ServerId{0}, second}});
  for (const auto& [early_server, late_server] : {std::pair{second, third}, std::pair{third, second}}) {
    group.find_leader_role()->propose(share_bytes(""));
    sync_journal();
    const LogIndex index = group.get_state().log.get_last_index();
    acknowledge(early_server, index, true);
    EXPECT_EQ(group.get_state().commit_index, index - 1);
    acknowledge(late_server, index, true);
    EXPECT_EQ(group.get_state().commit_index, index);
  }
}

TEST_F(RaftGroupTest, ConfigurationSettlesOnceAQuorumHasItAndTheEarlierEntries) {
  become_authority();
  group.find_leader_role()->propose(share_bytes(""));
  sync_journal();
  group.reconfigure({.version = 2, .voters = {ServerId{0}, third}, .outgoing_voters = {ServerId{0}, second}});
  const auto is_settled_after = [&](ServerId server, LogIndex match_index, std::uint64_t version) {
    AppendResponse response = make_response(server, get_last_sent<AppendRequest>(server), match_index, true);
    response.configuration_version = version;
    group.receive(server, first_incarnation, response);
    return group.find_leader_role()->is_configuration_settled();
  };
  EXPECT_FALSE(is_settled_after(second, 2, 2));
  EXPECT_FALSE(is_settled_after(third, 1, 2));
  EXPECT_FALSE(is_settled_after(third, 2, 1));
  EXPECT_TRUE(is_settled_after(third, 2, 2));
}

TEST_F(RaftGroupTest, AcknowledgementOfLearnerDoesNotCountAfterItsPromotion) {
  become_authority();
  group.reconfigure({.version = 1, .voters = {ServerId{0}, second}, .learners = {third}});
  group.find_leader_role()->propose(share_bytes(""));
  sync_journal();
  acknowledge(third, 2, true);
  const auto old_request = get_last_sent<AppendRequest>(third);
  advance_time(1ms);
  group.reconfigure({.version = 3, .voters = {ServerId{0}, third}});
  group.receive(third, first_incarnation, make_response(third, old_request, 2, true));
  EXPECT_EQ(group.get_state().commit_index, 1);
  acknowledge(third, 2, true);
  EXPECT_EQ(group.get_state().commit_index, 2);
}

TEST_F(RaftGroupTest, IgnoresVotesAfterBallotDuration) {
  win_pre_vote();
  grant_vote(second, true);
  scheduler.set_time(scheduler.get_time() + timing.ballot_duration, 0);
  grant_vote(third, true);
  EXPECT_EQ(group.find_leader_role(), nullptr);
}

TEST_F(RaftGroupTest, CountsOnlyVotesThatWereRenewedWithinTheBallot) {
  win_pre_vote();
  grant_vote(second, false);
  for (int count = 0; count < 8; ++count) {
    advance_time(timing.ballot_duration / 4);
    const auto request = get_last_sent<VoteRequest>(third);
    group.receive(third, first_incarnation,
                  VoteResponse{.term = request.term,
                               .election_term = request.term,
                               .kind = request.kind,
                               .candidate_incarnation = own_incarnation,
                               .request_time = request.send_time,
                               .is_pending = true});
  }
  grant_vote(third, false);
  EXPECT_EQ(group.find_leader_role(), nullptr);
  grant_vote(second, false);
  EXPECT_NE(group.find_leader_role(), nullptr);
}

TEST_F(RaftGroupTest, RenewsAVoteOnlyForTheSameIncarnationOfItsCandidate) {
  advance_time(timing.get_start_wait());
  const auto make_request = [](Duration time) {
    return VoteRequest{.term = Term{1}, .kind = ElectionKind::vote, .send_time = TimePoint{time}};
  };
  group.receive(second, first_incarnation, make_request(1s));
  group.receive(second, first_incarnation, make_request(2s));
  EXPECT_TRUE(get_last_sent<VoteResponse>(second).is_pending);
  EXPECT_FALSE(get_last_sent<VoteResponse>(second).is_granted);
  sync_journal();
  EXPECT_TRUE(get_last_sent<VoteResponse>(second).is_granted);
  EXPECT_EQ(get_last_sent<VoteResponse>(second).request_time, TimePoint{2s});
  EXPECT_TRUE(request_vote(second, make_request(3s)));
  group.receive(second, Incarnation{2}, make_request(4s));
  EXPECT_FALSE(get_last_sent<VoteResponse>(second).is_granted);
}

TEST_F(RaftGroupTest, GrantsOneVotePerTermAfterSync) {
  advance_time(timing.get_start_wait());
  group.receive(second, first_incarnation, VoteRequest{Term{1}, ElectionKind::vote});
  EXPECT_FALSE(find_last_sent<VoteResponse>(second));
  sync_journal();
  EXPECT_TRUE(get_last_sent<VoteResponse>(second).is_granted);
  EXPECT_FALSE(request_vote(third, {Term{1}, ElectionKind::vote}));
  EXPECT_FALSE(request_vote(second, {Term{1}, ElectionKind::vote}));
}

TEST_F(RaftGroupTest, OnlyTransferOverridesPromise) {
  advance_time(timing.get_start_wait());
  receive_first_entry(own_incarnation);
  advance_time(timing.promise_duration - 1ns);
  EXPECT_FALSE(request_vote(third, {Term{2}, ElectionKind::pre_vote, {Term{1}, 1}}));
  EXPECT_FALSE(request_vote(third, {Term{2}, ElectionKind::vote, {Term{1}, 1}}));
  EXPECT_FALSE(request_vote(third, {Term{2}, ElectionKind::transfer, {}}));
  EXPECT_TRUE(request_vote(third, {Term{2}, ElectionKind::transfer, {Term{1}, 1}}));
}

TEST_F(RaftGroupTest, ConfirmationNeedsOwnIncarnationAndDurableLog) {
  advance_time(timing.get_start_wait());
  receive_first_entry(Incarnation{6});
  sync_journal();
  EXPECT_FALSE(group.get_state().is_confirmed);
  group.receive(second, first_incarnation,
                AppendRequest{.term = Term{1},
                              .previous = {Term{1}, 1},
                              .entries = {{Term{1}, share_bytes("")}},
                              .last_index = 2,
                              .confirmation = Confirmation{own_incarnation, 2},
                              .stamp_version = 1,
                              .known_stamps = std::vector<ServerStamp>{}});
  EXPECT_FALSE(group.get_state().is_confirmed);
  sync_journal();
  EXPECT_TRUE(get_last_sent<AppendResponse>(second).is_confirmed);
}

TEST_F(RaftGroupTest, DelayedRequestBelowCommitIndexIsNoDivergence) {
  advance_time(timing.get_start_wait());
  receive_first_entry(own_incarnation);
  group.receive(second, first_incarnation,
                AppendRequest{.term = Term{1}, .previous = {Term{1}, 1}, .commit_index = 1, .last_index = 1});
  group.receive(second, first_incarnation, AppendRequest{.term = Term{1}});
  EXPECT_EQ(get_last_sent<AppendResponse>(second).outcome, AppendOutcome::paused);
  group.receive(third, first_incarnation, AppendRequest{.term = Term{lost_voter_term_gap}});
  EXPECT_EQ(get_last_sent<AppendResponse>(third).outcome, AppendOutcome::diverged);
}

TEST_F(RaftGroupTest, RestartedFollowerCountsOnlyAfterFreshQuorumContact) {
  become_authority();
  Leader& leader = *group.find_leader_role();
  leader.propose(share_bytes("entry"));
  leader.flush();
  sync_journal();
  acknowledge(third, 2, false, Incarnation{2});
  EXPECT_EQ(group.get_state().commit_index, 1);
  advance_time(timing.heartbeat_interval);
  acknowledge(second, 1, true);
  group.tick();
  EXPECT_FALSE(get_last_sent<AppendRequest>(third).confirmation);
  acknowledge(second, 1, true);
  group.tick();
  EXPECT_EQ(get_last_sent<AppendRequest>(third).confirmation.value_or(Confirmation{}).index, 2);
  acknowledge(third, 2, true, Incarnation{2});
  EXPECT_EQ(group.get_state().commit_index, 2);
}

TEST_F(RaftGroupTest, LeaseAndPredecessorBoundAllowForDrift) {
  become_authority();
  const Leader& leader = *group.find_leader_role();
  EXPECT_EQ(leader.get_predecessor_contact_bound(), scheduler.get_time() - subtract_drift(100ms));
  advance_time(subtract_drift(timing.promise_duration) - 1ns);
  EXPECT_TRUE(leader.has_read_lease());
  advance_time(1ns);
  EXPECT_FALSE(leader.has_read_lease());
}

TEST_F(RaftGroupTest, TransferDrainsLogAndEndsLeadershipFirst) {
  become_authority();
  advance_time(1s);
  Leader& leader = *group.find_leader_role();
  leader.propose(share_bytes("entry"));
  leader.flush();
  leader.prepare_transfer(third);
  EXPECT_FALSE(leader.is_ready_for_proposal());
  sync_journal();
  acknowledge(second, 2, true);
  advance_time(5ms);
  EXPECT_TRUE(is_authority);
  acknowledge(third, 2, true);
  EXPECT_FALSE(find_last_sent<TransferRequest>(third));
  advance_time(5ms);
  EXPECT_FALSE(is_authority);
  EXPECT_EQ(get_last_sent<TransferRequest>(third).term, Term{1});
}

}  // namespace
}  // namespace fieldlock
