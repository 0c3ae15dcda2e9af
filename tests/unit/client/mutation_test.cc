#include "unit/client/core_fixture.h"

namespace fieldlock::client {
namespace {

class MutationTest : public CoreFixture {
 protected:
  /// Sends `request` and lets it time out.
  std::shared_ptr<PendingMutation> run_until_unknown(AnyRequest request) {
    server.is_withholding_results = true;
    const Result<AnyReply> result = run_call(std::move(request));
    server.is_withholding_results = false;
    EXPECT_EQ(get_status(result), Status::unknown);
    return result.error().pending;
  }

  void lock_file(Groups groups, std::uint64_t token) {
    server.mutation_results = {{.inode = file, .token = FencingToken{token}}};
    ASSERT_EQ(run_for_status(Lock{"/a/b/file", groups}), Status::ok);
  }

  /// Returns the groups of each token that a write carries.
  std::map<std::uint64_t, Groups> get_fences() {
    EXPECT_EQ(run_for_status(Chmod{directory_a}), Status::ok);
    std::map<std::uint64_t, Groups> fences;
    for (const Fence& fence : std::get<Mutation>(server.calls.back().body).fences) {
      fences[std::to_underlying(fence.token)] = fence.groups;
    }
    return fences;
  }
};

TEST_F(MutationTest, FollowsRedirectionUnderNewSequence) {
  server.mutation_results = {{.outcome = MutationOutcome::redirected, .inode = file}};
  EXPECT_EQ(run_for_status(Chmod{"/a/b/file"}), Status::ok);
  const std::vector<Mutation> mutations = server.get_mutations();
  ASSERT_EQ(mutations.size(), 2U);
  EXPECT_EQ(mutations[1].target, Target{file});
  EXPECT_GT(mutations[1].sequence, mutations[0].sequence);
}

TEST_F(MutationTest, FollowsRedirectionThroughSymlinkOnlyOnRequest) {
  const InodeId symlink = server.add_symlink(root_inode, "link", "a/b/file");
  const MutationResult redirection{MutationOutcome::redirected, Status::ok, symlink, FileType::symlink};
  server.mutation_results = {redirection, {}, redirection};
  EXPECT_EQ(run_for_status(Chown{"/link", 1, 1, false}), Status::ok);
  EXPECT_EQ(server.get_mutations().back().target, Target{symlink});
  EXPECT_EQ(run_for_status(Chown{"/link", 1, 1, true}), Status::ok);
  EXPECT_EQ(server.get_mutations().back().target, Target{file});
}

TEST_F(MutationTest, StaleResultResolvesPathAgainButFailsHandle) {
  run_stat("/a/b/file");
  const Outcome outcome = start_call(Create{"/a/b/new"});
  const InodeId replacement = server.add_inode(directory_a, "b", FileType::directory);
  send_to_client(Revoke{1, {ScriptedServer::get_name_key(directory_a, "b")}});
  server.mutation_results = {{.status = Status::stale}};
  EXPECT_EQ(get_status(wait_for_result(outcome)), Status::ok);
  EXPECT_EQ(server.get_mutations().back().target, (Target{replacement, "new"}));

  server.mutation_results = {{.status = Status::stale}};
  EXPECT_EQ(run_for_status(Create{{directory_b, "new"}}), Status::stale);
}

TEST_F(MutationTest, ResendsSameRequestAfterFailover) {
  server.is_withholding_results = true;
  const Outcome outcome = start_call(Create{"/new"});
  deliver_frames();
  server.is_withholding_results = false;
  server.request_epoch = 2;
  disconnect_server();
  EXPECT_EQ(get_status(wait_for_result(outcome)), Status::ok);
  std::vector<Mutation> mutations = server.get_mutations();
  ASSERT_EQ(mutations.size(), 2U);
  EXPECT_FALSE(std::exchange(mutations[0].is_resent, true));
  EXPECT_EQ(encode(mutations[1]), encode(mutations[0]));
}

TEST_F(MutationTest, ReportsRetryIfEveryCopyWasRefused) {
  options.timeout = 2s;
  server.mutation_results.assign(1000, {MutationOutcome::refused});
  EXPECT_EQ(run_for_status(Create{"/new"}), Status::retry);
  EXPECT_GT(server.calls.size(), 5U);
  EXPECT_LT(server.calls.size(), 30U);
}

TEST_F(MutationTest, ReportsUnknownIfRefusalOrExpiryFollowsAmbiguousSend) {
  const auto pending = run_until_unknown(Create{"/new"});
  for (const MutationOutcome outcome : {MutationOutcome::refused, MutationOutcome::expired}) {
    server.mutation_results.assign(1000, {outcome});
    EXPECT_EQ(get_status(run_resend(pending)), Status::unknown);
    EXPECT_EQ(server.get_mutations().back().sequence, 1U);
  }
}

TEST_F(MutationTest, ExpiredFirstCopyTakesNewSequenceAndEpoch) {
  run_stat(file);
  const Outcome outcome = start_call(Create{"/new"});
  send_to_client(LeaseUpdate{.duration = 1s, .request_epoch = 9});
  server.mutation_results = {{MutationOutcome::expired}};
  EXPECT_EQ(get_status(wait_for_result(outcome)), Status::ok);
  EXPECT_EQ(server.get_mutations().back().sequence, 2U);
  EXPECT_EQ(server.get_mutations().back().epoch, 9U);
}

TEST_F(MutationTest, FirstMutationAfterLongIdlenessCarriesTheCurrentEpoch) {
  run_stat(file);
  advance_time(20min);
  server.request_epoch = 1200;
  EXPECT_EQ(run_for_status(Chmod{file}), Status::ok);
  ASSERT_EQ(server.get_mutations().size(), 1U);
  EXPECT_EQ(server.get_mutations().front().epoch, 1200U);
}

TEST_F(MutationTest, AnUpdateThatWaitedDuringAPauseMakesNoEpochRecent) {
  run_stat(file);
  const LeaseUpdate stale_update{.sent_time = scheduler.get_time(), .duration = 1s, .request_epoch = 9};
  advance_time(20min);
  send_to_client(stale_update);
  server.request_epoch = 1200;
  EXPECT_EQ(run_for_status(Chmod{file}), Status::ok);
  ASSERT_EQ(server.get_mutations().size(), 1U);
  EXPECT_EQ(server.get_mutations().front().epoch, 1200U);
}

TEST_F(MutationTest, AMutationWaitsUntilTheServerKnowsAnEpoch) {
  server.request_epoch = 0;
  const Outcome outcome = start_call(Chmod{file});
  advance_time(2s);
  EXPECT_TRUE(server.get_mutations().empty());
  server.request_epoch = 1200;
  EXPECT_EQ(get_status(wait_for_result(outcome)), Status::ok);
  ASSERT_EQ(server.get_mutations().size(), 1U);
  EXPECT_EQ(server.get_mutations().front().epoch, 1200U);
}

TEST_F(MutationTest, ExpiryOfACopyThatTheServerResentIsUnknown) {
  server.mutation_results = {{MutationOutcome::unknown}};
  EXPECT_EQ(run_for_status(Create{"/new"}), Status::unknown);
  EXPECT_EQ(server.get_mutations().size(), 1U);
}

TEST_F(MutationTest, CloseAfterAnUnknownOutcomeSendsNoFinalRelease) {
  run_until_unknown(Create{"/new"});
  ASSERT_EQ(run_for_status(Create{"/second"}), Status::ok);
  core->close([] {});
  deliver_frames();
  ASSERT_EQ(server.releases.size(), 1U);
  EXPECT_EQ(server.releases.front().sequence_floor, 3U);
  EXPECT_FALSE(server.releases.front().is_final);
}

TEST_F(MutationTest, PendingMutationRetainsItsSequenceWhileItExists) {
  auto pending = run_until_unknown(Create{"/first"});
  ASSERT_EQ(run_for_status(Create{"/second"}), Status::ok);
  EXPECT_EQ(server.get_mutations().back().sequence_floor, 2U);
  EXPECT_EQ(server.get_mutations().back().retained_sequences, (std::vector<SequenceRange>{{1, 2}}));
  pending.reset();
  ASSERT_EQ(run_for_status(Create{"/third"}), Status::ok);
  EXPECT_EQ(server.get_mutations().back().sequence_floor, 3U);
  EXPECT_TRUE(server.get_mutations().back().retained_sequences.empty());
}

TEST_F(MutationTest, ResendAppliesOnceEvenAfterRedirection) {
  const auto pending = run_until_unknown(Chmod{{directory_b, "file"}});
  server.mutation_results = {{.outcome = MutationOutcome::redirected, .inode = file}};
  EXPECT_EQ(get_status(run_resend(pending)), Status::ok);
  EXPECT_EQ(get_status(run_resend(pending)), Status::ok);
  const std::vector<Mutation> mutations = server.get_mutations();
  ASSERT_EQ(mutations.size(), 3U);
  EXPECT_TRUE(mutations[1].is_resent);
  EXPECT_FALSE(mutations[2].is_resent);
  EXPECT_EQ(mutations[2].target, Target{file});
}

TEST_F(MutationTest, RejectsResendOfAnotherSession) {
  const auto pending = run_until_unknown(Create{"/new"});
  restart_core({.seed = 1});
  EXPECT_EQ(get_status(run_resend(pending)), Status::invalid_argument);
  EXPECT_EQ(get_status(run_resend(nullptr)), Status::invalid_argument);
}

TEST_F(MutationTest, KeepsOneTokenForEachLockedGroup) {
  using Fences = std::map<std::uint64_t, Groups>;
  lock_file(Groups::xattr | Groups::size, 1);
  lock_file(Groups::size, 2);
  EXPECT_EQ(get_fences(), (Fences{{1, Groups::xattr}, {2, Groups::size}}));
  server.mutation_results = {{.status = Status::lock_lost}};
  EXPECT_EQ(run_for_status(SetSize{file}), Status::lock_lost);
  disconnect_server();
  EXPECT_EQ(get_fences().size(), 2U);
  ASSERT_EQ(run_for_status(Unlock{"/a/b/file", Groups::size}), Status::ok);
  EXPECT_EQ(get_fences(), (Fences{{1, Groups::xattr}}));
}

TEST_F(MutationTest, UnlocksPathWhoseInodeIsGone) {
  lock_file(Groups::xattr, 1);
  server.names.erase({directory_b, "file"});
  server.mutation_results = {{.status = Status::stale}};
  EXPECT_EQ(run_for_status(Unlock{"/a/b/file"}), Status::ok);
  EXPECT_TRUE(get_fences().empty());
  EXPECT_EQ(run_for_status(Unlock{"/a/b/file"}), Status::not_found);
}

TEST_F(MutationTest, BoundsLockCount) {
  for (std::uint64_t index = 0; index < max_session_lock_count; ++index) {
    server.mutation_results = {{.inode = InodeId{100 + index}}};
    ASSERT_EQ(run_for_status(Lock{InodeId{100 + index}}), Status::ok);
  }
  EXPECT_EQ(run_for_status(Lock{"/a/b/file"}), Status::no_locks);
  server.mutation_results = {{.inode = InodeId{100}, .token = FencingToken{1}}};
  EXPECT_EQ(run_for_status(Lock{InodeId{100}}), Status::ok);
}

// concurrent_relocks_disable_session.py shows this on real servers.
TEST_F(MutationTest, ConcurrentRelocksStayWithinTheLockCount) {
  for (std::uint64_t index = 0; index < max_session_lock_count; ++index) {
    server.mutation_results = {{.inode = InodeId{100 + index}, .token = FencingToken{1 + index}}};
    ASSERT_EQ(run_for_status(Lock{InodeId{100 + index}, Groups::xattr}), Status::ok);
  }
  server.mutation_results = {{.inode = InodeId{100}, .token = FencingToken{1000}}};
  const Outcome first = start_call(Lock{InodeId{100}, Groups::xattr | Groups::size});
  const Outcome second = start_call(Lock{InodeId{100}, Groups::xattr | Groups::link});
  EXPECT_EQ(get_status(wait_for_result(first)), Status::ok);
  EXPECT_EQ(get_status(wait_for_result(second)), Status::no_locks);
  EXPECT_EQ(get_fences().size(), max_session_lock_count);
}

TEST_F(MutationTest, CloseEndsCallsReleasesLocksAndSaysGoodbye) {
  lock_file(Groups::xattr, 1);
  server.is_withholding_results = true;
  const Outcome mutation = start_call(Create{"/new"});
  const Outcome read = start_call(Stat{"/absent"});
  bool is_closed = false;
  core->close([&] { is_closed = true; });
  EXPECT_EQ(get_status(mutation->value()), Status::unknown);
  EXPECT_EQ(get_status(read->value()), Status::retry);
  advance_time(1100ms);
  EXPECT_TRUE(is_closed);
  EXPECT_TRUE(std::holds_alternative<UnlockOperation>(server.get_mutations().back().operation));
  EXPECT_EQ(server.goodbye_count, 1U);
  EXPECT_TRUE(open_servers.empty());
}

}  // namespace
}  // namespace fieldlock::client
