#include <gtest/gtest.h>

#include <list>

#include "common/base/acl_rules.h"
#include "fieldlock/acl.h"
#include "server/namespace/rows.h"
#include "server/namespace/step_applier.h"
#include "server/shard/read_service.h"
#include "server/transaction/coordinator.h"
#include "server/transaction/ownership_conditions.h"
#include "server/transaction/participant.h"
#include "unit/locking/test_server.h"
#include "unit/shard/fake_ownership_cache.h"
#include "unit/shard/test_shard.h"

namespace fieldlock {
namespace {

class TwoPhaseCommitTest : public testing::Test {
 protected:
  /// Asks to add a fragment to `directory`, which is not idempotent.
  Vote prepare(const TransactionId& transaction, const std::vector<OwnershipCondition>& conditions = {}) {
    const PreparedWork work{0, {{part_key, LockMode::exclusive}}, {ExtendPartStep{directory, {HashRange{}}}}};
    const StartedTask vote{participant.handle(
        PrepareRequest{.transaction = transaction, .work = work, .conditions = conditions})};
    shard.commit();
    return vote.get_result().vote;
  }

  void finish(const FinishRequest& request) {
    const StartedTask reply{participant.handle(request)};
    shard.commit();
    EXPECT_TRUE(reply.is_finished());
  }

  std::size_t get_fragment_count() {
    return Workspace{shard.space}.read_part(directory).value_or(PartRow{}).fragments.size();
  }

  Task<std::optional<DirstatGroup>> read_statistics() {
    co_return co_await gatherer.read_statistics(directory);
  }

  /// Plays the other shards: answers the probes for their leaders, and then each ContributionRead.
  void answer_gather(const Contribution& contribution) {
    const Peer self = server.mesh.get_self();
    for (int round = 0; round < 2; ++round) {
      for (const ShardRequest& request : server.take_messages<ShardRequest>()) {
        ShardReplyBody reply = NotLeader{self.server, Term{1}};
        if (std::holds_alternative<ContributionRead>(request.body)) reply = ContributionReply{contribution};
        router.receive(self, {request.request_id, self.incarnation, reply});
      }
      server.scheduler.advance();
    }
  }

  /// Answers each sent `Request` with `reply`, and returns their number.
  template <class Request>
  std::size_t answer_requests(const typename Request::Result& reply) {
    const Peer self = server.mesh.get_self();
    std::size_t request_count = 0;
    for (const ShardRequest& request : server.take_messages<ShardRequest>()) {
      if (!std::holds_alternative<Request>(request.body)) continue;
      ++request_count;
      router.receive(self, {request.request_id, self.incarnation, reply});
    }
    server.scheduler.advance();
    return request_count;
  }

  Decision ask_decision(const TransactionId& transaction) {
    return StartedTask{coordinator.handle(DecisionRequest{transaction})}.get_result();
  }

  const InodeId directory{9};
  const LockKey part_key = LockKey::for_part(directory, ShardId{0});
  const TransactionId id{ShardId{1}, Term{1}, 1};
  TestServer server{{}};
  TestShard shard{server.scheduler, server.cluster_map, ShardId{0}};
  Router router{server.context};
  GrantTable grants{server.context, ShardId{0}, shard.log, 100};
  WriteBarrier barrier{server.context, shard.space, grants};
  FakeOwnershipCache cache;
  Participant participant{server.context, router, shard.space, barrier, cache};
  Coordinator coordinator{server.context, router, shard.space};
  Gatherer gatherer{server.context, router, shard.space,
                    std::bind_front(&Participant::list_prepared_contributors, &participant),
                    std::bind_front(&Participant::wait_for_acknowledged_changes, &participant)};
};

TEST_F(TwoPhaseCommitTest, ReadsThatNeedADirectoryWaitForThePreparedRemovalOfAFile) {
  const InodeId file{10};
  Workspace workspace{shard.space};
  workspace.put_inode(file, make_inode(FileType::file, directory, {}, 0));
  workspace.commit();
  const PreparedWork work{
      0, {{LockKey::for_group(file, Groups::ownership), LockMode::exclusive}}, {RemoveLinkStep{file}}};
  participant.restore(id, work);
  HolderRegistry holders{server.context, shard.state, grants.get_leases()};
  AbsentNameRegistry absent_names{server.context, shard.state, grants,
                                  AuthorityOptions{}.max_absent_grant_changes_per_second};
  GrantIssuer issuer{server.context, shard.space.locks, grants, holders, absent_names};
  ReadService reads{server.context, {}, shard.space, grants, issuer, gatherer};
  const StartedTask layout{reads.handle(ShardLayout{file})};
  const StartedTask lookup{reads.handle({}, ShardRead{file, "name"})};
  const StartedTask listing{reads.handle(ShardList{file})};
  shard.commit();
  finish({{id}, Decision::commit});
  EXPECT_EQ(std::get<ShardLayoutResult>(layout.get_result()).status, Status::stale);
  EXPECT_EQ(std::get<ShardReadResult>(lookup.get_result()).status, Status::stale);
  EXPECT_EQ(std::get<ListPage>(listing.get_result()).status, Status::stale);
}

TEST_F(TwoPhaseCommitTest, AGatherAsksTheDestinationOfAPreparedSplitWithoutWaiting) {
  Workspace workspace{shard.space};
  const StepApplier apply{workspace, 0};
  apply(CreateDirectoryStep{directory, {root_inode, "d"}, {}, {{{HashRange{}, ShardId{0}}}}});
  workspace.put_part(directory, {});
  workspace.commit();
  const LockRequest lock{LockKey::for_group(directory, Groups::dirstat), LockMode::update};
  participant.restore(id, {0, {lock}, {AddContributorStep{directory, ShardId{1}}, SetLayoutStep{directory}}});
  shard.commit();
  for (const Contribution& contribution :
       {Contribution{}, Contribution{.version = 1, .direct = {.file_count = 3}}}) {
    const StartedTask statistics{read_statistics()};
    answer_gather(contribution);
    ASSERT_TRUE(statistics.is_finished());
    EXPECT_EQ(statistics.get_result().value_or(DirstatGroup{9}).file_count, contribution.direct.file_count);
  }
}

TEST_F(TwoPhaseCommitTest, AContributorWaitsForAPreparedNameButNotForAPreparedSplit) {
  EXPECT_EQ(prepare(id), Vote::prepared);
  const StartedTask during_split{gatherer.handle(ContributionRead{directory})};
  shard.commit();
  EXPECT_TRUE(during_split.is_finished());
  participant.restore({ShardId{2}, Term{1}, 1}, {0, {}, {PutEntryStep{directory, "name"}}});
  const StartedTask during_rename{gatherer.handle(ContributionRead{directory})};
  shard.commit();
  EXPECT_FALSE(during_rename.is_finished());
}

// See the script gathers_multiply_inquiries.
TEST_F(TwoPhaseCommitTest, TheGathersOfAllDirectoriesShareTheirInquiries) {
  constexpr std::uint64_t transaction_count = 1000;
  constexpr std::uint64_t gather_count = 200;
  router.update_leader(ShardId{1}, ServerId{0}, Term{1});
  participant.set_inquiries_enabled(false);
  for (std::uint64_t number = 1; number <= transaction_count; ++number)
    participant.restore({ShardId{1}, Term{1}, number},
                        {0, {}, {MoveLinkStep{InodeId{number}, 0, directory}}});
  std::list<StartedTask<void>> gathers;
  while (gathers.size() < gather_count)
    gathers.emplace_back(participant.wait_for_acknowledged_changes(InodeId{2000 + gathers.size()}));
  std::size_t inquiry_count = 0;
  for (int round = 0; round < 100; ++round) {
    server.scheduler.advance(1ms);
    inquiry_count += answer_requests<DecisionRequest>(Decision::pending);
  }
  EXPECT_TRUE(std::ranges::all_of(gathers, &StartedTask<void>::is_finished));
  EXPECT_LE(inquiry_count, 5 * transaction_count);
}

TEST_F(TwoPhaseCommitTest, AGatherDoesNotUseTheAnswerToAnEarlierInquiry) {
  router.update_leader(ShardId{1}, ServerId{0}, Term{1});
  participant.restore(id, {0, {}, {RemoveLinkStep{InodeId{10}}}});
  std::list<StartedTask<void>> gathers;
  while (gathers.size() < 20) gathers.emplace_back(participant.wait_for_acknowledged_changes(directory));
  server.scheduler.advance(10ms);
  const StartedTask later{participant.wait_for_acknowledged_changes(directory)};
  EXPECT_GT(answer_requests<DecisionRequest>(Decision::pending), 0);
  EXPECT_TRUE(gathers.front().is_finished());
  server.scheduler.advance(10ms);
  answer_requests<DecisionRequest>(Decision::commit);
  EXPECT_FALSE(later.is_finished());
  finish({{id}, Decision::commit});
  EXPECT_TRUE(later.is_finished());
}

// See the script reused_sequence_crash. Version 0.2.0 could store such rows.
TEST_F(TwoPhaseCommitTest, RestoredTransactionsThatContradictEachOtherFinish) {
  const TransactionId other_id{ShardId{2}, Term{1}, 1};
  const RecordResultStep result{.client = ClientId{1}, .sequence = 1, .epoch = 1};
  const LockRequest foreign_lock{LockKey::for_part(directory, ShardId{1})};
  for (const TransactionId& transaction : {id, other_id})
    participant.restore(transaction, {0, {{part_key, LockMode::exclusive}, foreign_lock}, {result}});
  const StartedTask copy{shard.space.prepared_results.wait_for_result(result.client, result.sequence)};
  finish({{other_id}, Decision::commit});
  EXPECT_FALSE(copy.is_finished());
  finish({{id}, Decision::commit});
  EXPECT_TRUE(copy.is_finished());
  EXPECT_TRUE(participant.is_idle() && shard.locks.is_empty());
  EXPECT_EQ(shard.space.results.get_row_count(), 1);
}

TEST_F(TwoPhaseCommitTest, ASecondDecisionDoesNotReplaceACommitThatIsBeingApplied) {
  participant.restore(id, {0, {}, {ExtendPartStep{directory, {HashRange{}}}}});
  shard.set_needs_io(true);
  const StartedTask commit{participant.handle(FinishRequest{{id}, Decision::commit})};
  const StartedTask abort{participant.handle(FinishRequest{{id}, Decision::abort})};
  server.scheduler.advance(100ms);
  EXPECT_TRUE(abort.is_finished() && participant.is_idle());
  EXPECT_EQ(get_fragment_count(), 1);
}

TEST_F(TwoPhaseCommitTest, RepeatedRequestsApplyOnce) {
  EXPECT_EQ(prepare(id), Vote::prepared);
  EXPECT_EQ(prepare(id), Vote::prepared);
  EXPECT_EQ(get_fragment_count(), 0);
  finish({{id}, Decision::commit});
  finish({{id}, Decision::commit});
  EXPECT_EQ(get_fragment_count(), 1);
  EXPECT_TRUE(participant.is_idle() && shard.locks.is_empty());
}

TEST_F(TwoPhaseCommitTest, APreparedLockConflictsUntilItsAbort) {
  const TransactionId other_id{ShardId{2}, Term{1}, 1};
  EXPECT_EQ(prepare(id), Vote::prepared);
  EXPECT_EQ(prepare(other_id), Vote::conflict);
  finish({{id}, Decision::abort});
  EXPECT_EQ(get_fragment_count(), 0);
  EXPECT_EQ(prepare(other_id), Vote::prepared);
}

TEST_F(TwoPhaseCommitTest, ALinkPreparesAfterTheLinksThatWerePreparedWhenItArrived) {
  const InodeId file{10};
  const auto make_request = [&](const TransactionId& transaction, std::uint64_t link_id) {
    const LockRequest lock{LockKey::for_group(file, Groups::link), LockMode::update};
    return PrepareRequest{.transaction = transaction,
                          .work = {0, {lock}, {AddLinkStep{file, link_id, directory}}}};
  };
  const StartedTask first{participant.handle(make_request(id, 1))};
  const StartedTask repeated{participant.handle(make_request(id, 1))};
  const StartedTask second{participant.handle(make_request({ShardId{2}, Term{1}, 1}, 2))};
  shard.commit();
  EXPECT_EQ(first.get_result().vote, Vote::prepared);
  EXPECT_EQ(repeated.get_result().vote, Vote::prepared);
  EXPECT_FALSE(second.is_finished());
  finish({{id}, Decision::abort});
  shard.commit();
  EXPECT_EQ(second.get_result().vote, Vote::prepared);
}

TEST_F(TwoPhaseCommitTest, ALeaderWithoutALeaseDoesNotAcknowledgeAnUnknownCommit) {
  shard.log.has_lease = false;
  const StartedTask reply{participant.handle(FinishRequest{{id}, Decision::commit})};
  shard.commit();
  EXPECT_FALSE(reply.is_finished());
  shard.log.has_lease = true;
  shard.commit();
  EXPECT_TRUE(reply.is_finished());
}

TEST_F(TwoPhaseCommitTest, APrepareThatARestoredCommitOvertookIsRefused) {
  EXPECT_EQ(prepare(id), Vote::prepared);
  finish({{id}, Decision::commit, true});
  EXPECT_EQ(prepare(id), Vote::conflict);
  finish({{id}, Decision::commit, true});
  EXPECT_EQ(get_fragment_count(), 1);
  EXPECT_EQ(prepare({id.coordinator, Term{2}, 1}), Vote::prepared);
}

TEST_F(TwoPhaseCommitTest, ARestoredCommitIsDeliveredOnlyWithTheEndOfItsTerm) {
  const TransactionId restored_id{ShardId{0}, Term{1}, 1};
  router.update_leader(ShardId{1}, ServerId{0}, Term{1});
  coordinator.restore(restored_id, {ShardId{1}});
  const auto request = std::get<FinishRequest>(server.take_messages<ShardRequest>().at(0).body);
  EXPECT_TRUE(request.decision == Decision::commit && request.is_restored);
  EXPECT_EQ(ask_decision(restored_id), Decision::undecided);
}

TEST_F(TwoPhaseCommitTest, OnlyATransactionThatCannotCommitIsPresumedAborted) {
  const TransactionId aborted_id = coordinator.begin();
  const TransactionId committed_id = coordinator.begin();
  EXPECT_EQ(ask_decision(aborted_id), Decision::pending);
  shard.log.has_lease = false;
  EXPECT_EQ(ask_decision(aborted_id), Decision::undecided);
  shard.log.has_lease = true;
  coordinator.abort(aborted_id);
  EXPECT_EQ(ask_decision(aborted_id), Decision::abort);
  EXPECT_EQ(ask_decision({ShardId{0}, Term{1}, committed_id.number}), Decision::abort);
  EXPECT_EQ(ask_decision({ShardId{0}, Term{3}, 1}), Decision::undecided);

  coordinator.commit(committed_id, {ShardId{1}});
  EXPECT_EQ(ask_decision(committed_id), Decision::undecided);
  shard.commit();
  EXPECT_EQ(ask_decision(committed_id), Decision::commit);
}

TEST_F(TwoPhaseCommitTest, AResolutionIsAnsweredAfterItsCommitAndEndsTheTerm) {
  const TransactionId missing_id{id.coordinator, id.term, id.number + 1};
  EXPECT_EQ(prepare(id), Vote::prepared);
  const StartedTask found{participant.handle(ResolveRequest{id})};
  const StartedTask missing{participant.handle(ResolveRequest{missing_id})};
  EXPECT_FALSE(found.is_finished() || missing.is_finished());
  shard.commit();
  EXPECT_EQ(found.get_result().vote, Vote::prepared);
  EXPECT_EQ(missing.get_result().vote, Vote::conflict);
  finish({{id}, Decision::commit});
  EXPECT_EQ(prepare(missing_id), Vote::conflict);
  EXPECT_EQ(prepare({id.coordinator, Term{2}, 1}), Vote::prepared);
}

TEST_F(TwoPhaseCommitTest, ASuccessorRevealsTheOutcomeOfAStagedTransactionOnlyAfterACommit) {
  for (const ShardId shard_id : {ShardId{0}, ShardId{1}})
    router.update_leader(shard_id, ServerId{0}, Term{1});
  for (const Vote vote : {Vote::prepared, Vote::conflict}) {
    const TransactionId staged_id{ShardId{0}, Term{1}, std::to_underlying(vote)};
    coordinator.restore_staged(staged_id, {.participants = {ShardId{1}}});
    EXPECT_EQ(answer_requests<ResolveRequest>({vote}), 1);
    EXPECT_EQ(ask_decision(staged_id), Decision::undecided);
    EXPECT_EQ(answer_requests<FinishRequest>({}), 0);
    shard.commit();
    const std::vector<ShardRequest> requests = server.take_messages<ShardRequest>();
    ASSERT_EQ(requests.size(), 2);
    for (const ShardRequest& request : requests)
      EXPECT_EQ(std::get<FinishRequest>(request.body).decision,
                vote == Vote::prepared ? Decision::commit : Decision::abort);
  }
}

TEST_F(TwoPhaseCommitTest, AParticipantRepeatsThePermissionCheckOfAStagedTransaction) {
  const std::vector conditions{
      make_ownership_condition(make_inode_id(ShardId{1}, ShardId{1}, 5), {1, 2, 0777}, {.uid = 3, .gid = 2})};
  EXPECT_EQ(prepare(id, conditions), Vote::unverified);
  for (const OwnershipGroup& ownership :
       std::vector<OwnershipGroup>{{1, 2, 0757}, {1, 2, 0767}, {1, 2, 01777}, {3, 2, 0777}, {1, 4, 0777}}) {
    cache.ownership = ownership;
    EXPECT_EQ(prepare(id, conditions), Vote::unverified);
  }
  cache.ownership = {1, 2, 0030};
  EXPECT_EQ(prepare(id, conditions), Vote::prepared);
}

TEST_F(TwoPhaseCommitTest, AParticipantNoticesEveryChangeOfAnAcl) {
  const auto make_ownership = [](std::int64_t ctime_ns, std::string_view acl,
                                 AclKind kind = AclKind::access) {
    OwnershipGroup ownership{1, 2, 0777, ctime_ns};
    store_acl(ownership, kind, normalize_acl(parse_acl(acl).value()));
    return ownership;
  };
  const auto prepare_under = [&](const OwnershipGroup& planned, const OwnershipGroup& current) {
    cache.ownership = current;
    return prepare(id, {make_ownership_condition(make_inode_id(ShardId{1}, ShardId{1}, 5), planned, {3, 3})});
  };
  const OwnershipGroup admitting = make_ownership(10, "u::rwx,u:3:rwx,g::-,o::-");
  EXPECT_EQ(prepare_under(admitting, make_ownership(11, "u::rwx,u:4:rwx,g::-,o::-")), Vote::unverified);
  EXPECT_EQ(prepare_under(admitting, {1, 2, 0770, 11}), Vote::unverified);
  const OwnershipGroup open{1, 2, 0777, 10};
  EXPECT_EQ(prepare_under(open, make_ownership(11, "u::rwx,u:3:-,g::rwx,o::rwx")), Vote::unverified);
  EXPECT_EQ(prepare_under(open, make_ownership(11, "u::rwx,g::-,o::-", AclKind::default_acl)),
            Vote::unverified);
  EXPECT_EQ(prepare_under(admitting, admitting), Vote::prepared);
}

TEST_F(TwoPhaseCommitTest, AContributorWaitsOnlyForTransactionsThatMayBeAcknowledged) {
  router.update_leader(id.coordinator, ServerId{0}, Term{1});
  const StartedTask vote{participant.handle(
      PrepareRequest{.transaction = id, .work = {0, {}, {PutEntryStep{directory, "name"}}}})};
  const StartedTask before_vote{gatherer.handle(ContributionRead{directory})};
  EXPECT_TRUE(before_vote.is_finished());
  shard.commit();
  EXPECT_TRUE(StartedTask{gatherer.handle(ContributionRead{InodeId{10}})}.is_finished());
  for (const Decision decision :
       {Decision::pending, Decision::abort, Decision::undecided, Decision::commit}) {
    const StartedTask after_vote{gatherer.handle(ContributionRead{directory})};
    server.scheduler.advance(TransactionOptions{}.gather_inquiry_delay);
    EXPECT_FALSE(after_vote.is_finished());
    EXPECT_EQ(answer_requests<DecisionRequest>(decision), 1);
    EXPECT_EQ(after_vote.is_finished(), decision == Decision::pending || decision == Decision::abort);
  }
}

TEST_F(TwoPhaseCommitTest, AContributorOmitsOnlyUncommittedChangesThatAreNotAcknowledged) {
  const auto create_file = [&](const char* name) {
    Workspace workspace{shard.space};
    StepApplier{workspace, 1}(PutEntryStep{directory, name});
    workspace.commit();
  };
  const auto apply_transaction = [&](std::uint64_t number, const Step& step) {
    const TransactionId transaction{id.coordinator, id.term, number};
    participant.restore(transaction, {7, {}, {step}});
    EXPECT_FALSE(
        StartedTask{participant.handle(FinishRequest{{transaction}, Decision::commit})}.is_finished());
  };
  const auto read_contribution = [&] { return gatherer.handle(ContributionRead{directory}); };
  ASSERT_EQ(prepare(id), Vote::prepared);
  finish({{id}, Decision::commit});
  create_file("a");
  EXPECT_FALSE(StartedTask{read_contribution()}.is_finished());
  shard.commit();
  create_file("b");
  shard.commit();
  create_file("uncommitted");
  EXPECT_EQ(StartedTask{read_contribution()}.get_result().contribution.direct.file_count, 2);
  apply_transaction(2, PutEntryStep{.directory = directory, .name = "renamed", .is_counted = false});
  EXPECT_EQ(StartedTask{read_contribution()}.get_result().contribution.mtime_ns, 7);
  apply_transaction(3, PutEntryStep{directory, "linked"});
  EXPECT_EQ(StartedTask{read_contribution()}.get_result().contribution.direct.file_count, 3);

  const auto add_inode = [&](InodeId inode, std::int64_t size) {
    Workspace workspace{shard.space};
    InodeRow row = make_inode(FileType::file, directory, {}, 0);
    row.size.size = size;
    workspace.put_inode(inode, row);
    add_bytes(workspace, directory, InodeId{}, size);
    workspace.commit();
  };
  add_inode(InodeId{10}, 100);
  add_inode(InodeId{11}, 20);
  shard.commit();
  add_inode(InodeId{12}, 3);
  apply_transaction(4, RemoveLinkStep{InodeId{10}});
  EXPECT_EQ(StartedTask{read_contribution()}.get_result().contribution.direct.bytes.get(), 20);
  // A move does not lock the size, so it can take away bytes that no snapshot has.
  apply_transaction(5, MoveLinkStep{.inode = InodeId{12}, .parent = root_inode});
  const StartedTask after_move{read_contribution()};
  EXPECT_FALSE(after_move.is_finished());
  shard.commit();
  EXPECT_EQ(after_move.get_result().contribution.direct.file_count, 4);
  EXPECT_EQ(after_move.get_result().contribution.direct.bytes.get(), 20);
}

class LastAgentTest : public TwoPhaseCommitTest {
 protected:
  LastAgentTest() {
    Workspace workspace{shard.space};
    workspace.put_inode(file, make_inode(FileType::file, directory, {}, 0));
    workspace.commit();
    shard.commit();
  }

  Task<PrepareResult> remove_link(const TransactionId& transaction,
                                  std::vector<OwnershipCondition> conditions = {}) {
    return participant.handle(PrepareRequest{
        .transaction = transaction,
        .work = {0, {{LockKey::for_group(file, Groups::link), LockMode::exclusive}}, {RemoveLinkStep{file}}},
        .conditions = std::move(conditions),
        .is_last_agent = true});
  }

  Vote resolve_removal(const TransactionId& transaction) {
    const StartedTask resolution{participant.handle(ResolveRequest{transaction, file})};
    shard.commit();
    return resolution.get_result().vote;
  }

  bool has_file() { return Workspace{shard.space}.read_inode(file).has_value(); }

  const InodeId file{10};
};

TEST_F(LastAgentTest, EachCopyReportsTheRemovalAfterItsCommit) {
  const StartedTask first{remove_link(id)};
  const StartedTask second{remove_link(id)};
  EXPECT_FALSE(has_file());
  EXPECT_FALSE(first.is_finished() || second.is_finished());
  shard.commit();
  EXPECT_EQ(first.get_result().vote, Vote::prepared);
  EXPECT_EQ(second.get_result().vote, Vote::prepared);
  EXPECT_TRUE(participant.is_idle());
  EXPECT_EQ(resolve_removal(id), Vote::prepared);
}

TEST_F(LastAgentTest, AnAbortedUnlinkNeitherAppliesNorReportsTheRemovalByAnother) {
  EXPECT_EQ(resolve_removal(id), Vote::conflict);
  EXPECT_EQ(StartedTask{remove_link(id)}.get_result().vote, Vote::conflict);
  EXPECT_TRUE(has_file());
  const StartedTask other{remove_link({id.coordinator, Term{2}, 1})};
  shard.commit();
  EXPECT_FALSE(has_file());
  EXPECT_EQ(StartedTask{remove_link(id)}.get_result().vote, Vote::conflict);
}

TEST_F(LastAgentTest, ASuspendedCopyDoesNotApplyAfterTheRefusalOfALaterOne) {
  const OwnershipCondition condition{make_inode_id(ShardId{1}, ShardId{1}, 5), 0, 0, 0700};
  cache.fetch_end.emplace(server.scheduler);
  const StartedTask suspended{remove_link(id, {condition})};
  ASSERT_FALSE(suspended.is_finished());
  cache.ownership = OwnershipGroup{.mode = 0500};
  EXPECT_EQ(StartedTask{remove_link(id, {condition})}.get_result().vote, Vote::unverified);
  cache.ownership = OwnershipGroup{.mode = 0700};
  cache.fetch_end->set();
  shard.commit();
  EXPECT_EQ(suspended.get_result().vote, Vote::conflict);
  EXPECT_TRUE(has_file());
}

TEST_F(TwoPhaseCommitTest, OnlyALoadedCoordinatorDefersTheDeliveryOfCommits) {
  router.update_leader(ShardId{1}, ServerId{0}, Term{1});
  coordinator.commit(coordinator.begin(), {ShardId{1}}, true);
  shard.commit();
  EXPECT_EQ(answer_requests<FinishRequest>({}), 1);
  const TransactionOptions options;
  for (std::size_t index = 0; index < options.min_batched_transaction_count; ++index)
    std::ignore = coordinator.begin();
  for (int index = 0; index < 3; ++index) {
    coordinator.commit(coordinator.begin(), {ShardId{1}}, true);
    shard.commit();
  }
  EXPECT_EQ(answer_requests<FinishRequest>({}), 0);
  server.scheduler.advance(options.max_delivery_delay);
  EXPECT_EQ(std::get<FinishRequest>(server.take_messages<ShardRequest>().at(0).body).transactions.size(), 3);
}

}  // namespace
}  // namespace fieldlock
