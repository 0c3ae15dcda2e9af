#include "unit/client/core_fixture.h"

namespace fieldlock::client {
namespace {

using CachingTest = CoreFixture;

TEST_F(CachingTest, AnswersRepeatedReadsFromCache) {
  EXPECT_FALSE(run_stat("/a/b/file").is_cached);
  EXPECT_TRUE(run_stat("/a/b/file").is_cached);
  EXPECT_TRUE(run_stat(file).is_cached);
  EXPECT_EQ(run_stat(file, Groups::size).attributes.get_groups(), Groups::size);
  EXPECT_FALSE(run_call(Stat{"/a/absent"}).error().is_cached);
  EXPECT_TRUE(run_call(Stat{"/a/absent"}).error().is_cached);
  EXPECT_EQ(count_calls(GetXattr{file, "user.color"}), 1U);
  EXPECT_EQ(count_calls(ListXattr{file}), 0U);
}

TEST_F(CachingTest, NeverCachesDirectoryStatistics) {
  run_stat("/a/b", Groups::all);
  EXPECT_EQ(count_calls(Stat{"/a/b"}), 1U);
}

TEST_F(CachingTest, NeedsOneCallUnderCachedParent) {
  run_stat("/a/b/file");
  server.add_inode(directory_b, "other", FileType::file);
  EXPECT_EQ(count_calls(Stat{"/a/b/other"}), 1U);
  EXPECT_EQ(count_calls(Chmod{"/a/b/uncached"}), 1U);
  EXPECT_EQ(server.get_mutations().back().target, (Target{directory_b, "uncached"}));
  EXPECT_EQ(count_calls(Chmod{"/a/b/file"}), 1U);
  EXPECT_EQ(server.get_mutations().back().target, Target{file});

  send_to_client(Revoke{1, {GrantKey::for_group(directory_b, Groups::ownership)}});
  EXPECT_EQ(count_calls(Create{"/a/b/new"}), 1U);
  EXPECT_EQ(count_calls(Chmod{"/a/b/file"}), 1U);
  EXPECT_EQ(count_calls(Stat{"/a/b/file"}), 1U);
  EXPECT_EQ(count_calls(Stat{"/a/b/other"}), 0U);
}

TEST_F(CachingTest, RevokeDropsOnlyItsGroup) {
  run_stat(file);
  server.inodes[file].attributes.size->size = 9;
  send_to_client(Revoke{5, {GrantKey::for_group(file, Groups::size), GrantKey::for_name(file, 1)}});
  deliver_frames();
  EXPECT_EQ(server.acknowledged_sequence, 5U);
  EXPECT_TRUE(run_stat(file, Groups::ownership).is_cached);
  EXPECT_EQ(run_stat(file).attributes.size->size, 9U);
}

TEST_F(CachingTest, RevokeDropsXattrValues) {
  ASSERT_EQ(run_for_status(GetXattr{file, "user.color"}), Status::no_data);
  server.inodes[file].xattrs = std::vector{Xattr{"user.color", "red"}};
  send_to_client(Revoke{1, {GrantKey::for_group(file, Groups::xattr)}});
  run_stat(file);
  EXPECT_EQ(run_for_status(GetXattr{file, "user.color"}), Status::ok);
}

TEST_F(CachingTest, ChangeOfAncestorGovernsCachedPaths) {
  run_stat("/a/b/file");
  server.inodes[directory_a].attributes.ownership->mode = 0700;
  send_to_client(Revoke{1, {GrantKey::for_group(directory_a, Groups::ownership)}});
  EXPECT_EQ(run_for_status(Stat{"/a/b/file"}), Status::access_denied);
  server.names.erase({root_inode, "a"});
  send_to_client(Revoke{2, {ScriptedServer::get_name_key(root_inode, "a")}});
  EXPECT_EQ(run_for_status(Stat{"/a/b/file"}), Status::not_found);
}

TEST_F(CachingTest, SharesAncestorReadOnlyWithCallsThatBeganBeforeItWasSent) {
  run_stat("/a/b/file");
  send_to_client(Revoke{1, {GrantKey::for_group(directory_a, Groups::ownership)}});
  server.calls.clear();
  server.is_granting = false;
  server.is_withholding_results = true;
  const std::vector early_calls{start_call(Stat{"/a/b/file"}), start_call(Stat{"/a/b/file"})};
  deliver_frames();
  ASSERT_EQ(server.calls.size(), 1U);
  const CallResult old_answer = server.answer_call(server.calls[0]);

  server.inodes[directory_a].attributes.ownership->mode = 0700;
  const Outcome late_call = start_call(Stat{"/a/b/file"});
  deliver_frames();
  ASSERT_EQ(server.calls.size(), 2U);
  send_to_client(old_answer);
  send_to_client(server.answer_call(server.calls[1]));
  for (const Outcome& outcome : early_calls) EXPECT_EQ(get_status(wait_for_result(outcome)), Status::ok);
  EXPECT_EQ(get_status(wait_for_result(late_call)), Status::access_denied);
}

// shared_read_resolves_out_of_order.py shows this on real servers.
TEST_F(CachingTest, StepSharesNoReadThatWasSentBeforeThePreviousStepEnded) {
  server.add_symlink(root_inode, "link", "/elsewhere");
  server.is_granting = false;
  server.is_withholding_results = true;
  const Outcome through_link = start_call(Stat{"/link/b/file"});
  const Outcome direct = start_call(Stat{"/a/b/file"});
  deliver_frames();
  ASSERT_EQ(server.calls.size(), 2U);
  const CallResult old_answer = server.answer_call(server.calls[1]);

  const InodeId new_file = server.add_inode(directory_b, "file", FileType::file);
  server.add_symlink(root_inode, "link", "/a");
  send_to_client(server.answer_call(server.calls[0]));
  send_to_client(old_answer);
  server.is_withholding_results = false;
  EXPECT_EQ(std::get<StatReply>(wait_for_result(direct).value()).attributes.inode, file);
  EXPECT_EQ(std::get<StatReply>(wait_for_result(through_link).value()).attributes.inode, new_file);
}

TEST_F(CachingTest, SecondPathSharesNoReadThatWasSentBeforeTheFirstWasResolved) {
  server.is_granting = false;
  server.is_withholding_results = true;
  const Outcome link = start_call(Link{"/source", "/a/b/new"});
  const Outcome rename = start_call(Rename{"/staging/file", "/a/b/other"});
  start_call(Mkdir{"/a/b/directory/"});
  deliver_frames();
  ASSERT_EQ(server.calls.size(), 3U);
  const CallResult old_answer = server.answer_call(server.calls[2]);

  const InodeId new_directory = server.add_inode(directory_a, "b", FileType::directory);
  server.add_inode(root_inode, "source", FileType::file);
  server.add_inode(root_inode, "staging", FileType::directory);
  send_to_client(server.answer_call(server.calls[0]));
  send_to_client(server.answer_call(server.calls[1]));
  send_to_client(old_answer);
  server.is_withholding_results = false;
  ASSERT_EQ(get_status(wait_for_result(link)), Status::ok);
  ASSERT_EQ(get_status(wait_for_result(rename)), Status::ok);
  const std::vector<Mutation> mutations = server.get_mutations();
  ASSERT_EQ(mutations.size(), 3U);
  // The link and the rename are concurrent, so they can be sent in either order.
  const auto get_new_name = [](const Mutation& mutation) {
    const auto* operation = std::get_if<RenameOperation>(&mutation.operation);
    return operation != nullptr ? operation->destination : mutation.target;
  };
  const bool is_rename_first = std::holds_alternative<RenameOperation>(mutations[1].operation);
  EXPECT_EQ(get_new_name(mutations[is_rename_first ? 2 : 1]), (Target{new_directory, "new"}));
  EXPECT_EQ(get_new_name(mutations[is_rename_first ? 1 : 2]), (Target{new_directory, "other"}));
}

TEST_F(CachingTest, SearchCheckReusesNoAnswerFromBeforeACachedStep) {
  run_stat("/a/b", Groups::all);
  send_to_client(Revoke{1, {GrantKey::for_group(directory_a, Groups::ownership)}});
  server.calls.clear();
  server.is_granting = false;
  server.is_withholding_results = true;
  const Outcome outcome = start_call(Stat{"/a/b/../b/file", Groups::none});
  deliver_frames();
  ASSERT_EQ(server.calls.size(), 1U);
  const CallResult old_answer = server.answer_call(server.calls[0]);
  server.inodes[directory_a].attributes.ownership->mode = 0700;
  server.is_withholding_results = false;
  send_to_client(old_answer);
  EXPECT_EQ(get_status(wait_for_result(outcome)), Status::access_denied);
}

TEST_F(CachingTest, SharedReadSurvivesTimeoutOfItsFirstCall) {
  server.is_withholding_results = true;
  options.timeout = 100ms;
  const Outcome first_call = start_call(Stat{"/a/b/file"});
  options.timeout = 10s;
  const Outcome second_call = start_call(Stat{"/a/b/file"});
  deliver_frames();
  server.is_withholding_results = false;
  EXPECT_EQ(get_status(wait_for_result(first_call)), Status::retry);
  EXPECT_EQ(get_status(wait_for_result(second_call)), Status::ok);
}

TEST_F(CachingTest, ResolvesAgainWhenInodeIsReplacedDuringRead) {
  run_stat("/a/b/file", Groups::none);
  const Outcome outcome = start_call(Stat{"/a/b/file"});
  server.inodes.erase(file);
  const InodeId replacement = server.add_inode(directory_b, "file", FileType::file);
  send_to_client(Revoke{1, {ScriptedServer::get_name_key(directory_b, "file")}});
  EXPECT_EQ(std::get<StatReply>(wait_for_result(outcome).value()).attributes.inode, replacement);
}

TEST_F(CachingTest, AbsentNameBelowAHandleNeedsAGrantOnTheDirectory) {
  options.credentials = {};
  const Stat stat{{directory_b, "absent"}};
  for (const std::size_t expected_count : {1, 1, 0}) EXPECT_EQ(count_calls(stat), expected_count);
  server.inodes.erase(directory_b);
  send_to_client(Revoke{1, {GrantKey::for_group(directory_b, Groups::ownership)}});
  EXPECT_EQ(run_for_status(stat), Status::stale);
}

TEST_F(CachingTest, GrantsEndWithLeaseLessDrift) {
  run_stat(file);
  // The process is paused, so no timer runs.
  scheduler.set_time(TimePoint{subtract_drift(ScriptedServer::lease_duration) - 1ns}, 0);
  EXPECT_TRUE(start_call(Stat{file})->has_value());
  scheduler.set_time(scheduler.get_time() + 1ns, 0);
  EXPECT_FALSE(start_call(Stat{file})->has_value());
}

TEST_F(CachingTest, RenewalAfterLapseDoesNotReviveGrants) {
  run_stat(file);
  scheduler.set_time(TimePoint{2s}, 0);
  deliver_frames();
  ASSERT_EQ(server.renewal_count, 2U);
  EXPECT_FALSE(run_stat(file).is_cached);
}

TEST_F(CachingTest, DropsGrantsOnNewLeaseEpochShortenedLeaseOrDisconnect) {
  run_stat(file);
  ++server.lease_epoch;
  advance_time(500ms);
  EXPECT_FALSE(run_stat(file).is_cached);
  send_to_client(LeaseUpdate{TimePoint{375ms}, 1ms, server.lease_epoch});
  EXPECT_FALSE(run_stat(file).is_cached);
  ASSERT_TRUE(run_stat(file).is_cached);
  disconnect_server();
  EXPECT_FALSE(run_stat(file).is_cached);
}

TEST_F(CachingTest, KeepsLeaseForThirtySecondsAfterLastCall) {
  run_stat(file);
  for (int round = 0; round < 3; ++round) {
    advance_time(30s);
    EXPECT_TRUE(run_stat(file).is_cached);
  }
  advance_time(33s);
  const std::size_t renewal_count = server.renewal_count;
  advance_time(60s);
  EXPECT_EQ(server.renewal_count, renewal_count);
  EXPECT_FALSE(run_stat(file).is_cached);
  advance_time(10s);
  EXPECT_TRUE(run_stat(file).is_cached);
}

TEST_F(CachingTest, RenewsAThirdAsOftenWhileTheCacheIsUnused) {
  const auto count_renewals = [&](bool is_reading) {
    const std::size_t initial_count = server.renewal_count;
    for (int step = 0; step < 90; ++step) {
      if (is_reading) run_stat(file);
      advance_time(100ms);
    }
    return static_cast<double>(server.renewal_count - initial_count);
  };
  EXPECT_NEAR(count_renewals(true), 24, 1);
  EXPECT_NEAR(count_renewals(false), 8, 1);
  EXPECT_TRUE(run_stat(file).is_cached);
}

TEST_F(CachingTest, RenewsInTimeAfterSlowHandshake) {
  const Outcome outcome = start_call(Stat{file});
  scheduler.set_time(TimePoint{1300ms}, 0);
  ASSERT_EQ(get_status(wait_for_result(outcome)), Status::ok);
  advance_time(2s);
  EXPECT_TRUE(run_stat(file).is_cached);
}

TEST_F(CachingTest, EvictsOldestEntriesAtCapacity) {
  restart_core({.max_cached_grant_count = 8});
  std::vector<InodeId> files;
  for (int index = 0; index < 9; ++index) {
    files.push_back(server.add_inode(root_inode, std::to_string(index), FileType::file));
  }
  for (int index = 0; index < 8; ++index) run_stat(files[index]);
  EXPECT_TRUE(run_stat(files[0]).is_cached);
  run_stat(files[8]);
  EXPECT_TRUE(run_stat(files[8]).is_cached);
  EXPECT_FALSE(run_stat(files[0]).is_cached);
}

}  // namespace
}  // namespace fieldlock::client
