#include "server/shard/content_service.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "server/namespace/step_applier.h"
#include "unit/shard/test_shard.h"

namespace fieldlock {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr InodeId first_file{10};
constexpr InodeId second_file{11};

class ContentServiceTest : public testing::Test {
 protected:
  template <class Request>
  ContentResult handle_call(Request request) {
    std::optional<ContentResult> result;
    const auto run_call = [&]() -> Task<> { result = co_await service_->handle({request}); };
    TaskScope tasks;
    tasks.spawn(run_call());
    while (!result) {
      shard_.commit();
      scheduler_.advance(1ms);
    }
    return *result;
  }

  template <class Request>
  typename Request::Reply call(Request request) {
    return std::get<typename Request::Reply>(handle_call(request).reply);
  }

  void change_rows(const std::function<void(Workspace&)>& change) {
    Workspace workspace{shard_.space};
    change(workspace);
    workspace.commit();
    shard_.commit();
  }

  void remove_file(InodeId inode, const InodeRow& row = {.size = {.size = 1, .written_size = 1}}) {
    change_rows([&](Workspace& workspace) { erase_inode(workspace, inode, row); });
  }

  /// Returns the due records of all `pass_count` passes.
  std::vector<RemovalRecord> run_passes(int pass_count) {
    std::vector<RemovalRecord> records;
    for (int pass = 0; pass < pass_count; ++pass) {
      scheduler_.advance(options_.content_retention / retention_pass_count);
      for (RemovalScan scan;;) {
        const RemovalPage page = call(scan);
        EXPECT_FALSE(page.is_refused);
        std::ranges::copy(page.due_records, std::back_inserter(records));
        scan.last_content = page.last_content;
        if (!scan.last_content) break;
      }
    }
    return records;
  }

  std::vector<ContentId> list_due_contents(int pass_count) {
    std::vector<ContentId> contents;
    for (const RemovalRecord& record : run_passes(pass_count)) contents.push_back(record.content);
    return contents;
  }

  ManualScheduler scheduler_;
  ClusterMap cluster_map_{.shard_count = 1};
  AuthorityOptions options_{.max_removal_page_size = 2, .max_timed_removal_count = 3};
  TestShard shard_{scheduler_, cluster_map_, ShardId{}};
  std::optional<ContentService> service_{std::in_place, scheduler_, shard_.space, options_};
};

TEST_F(ContentServiceTest, RecordsEachGenerationOfARemovedFileUntilItsErasure) {
  EXPECT_THAT(list_due_contents(1), IsEmpty());
  remove_file(first_file, {.content = {.generation = 2, .last_generation = 4}});
  remove_file(second_file, {.size = {.size = 100}});
  shard_.write_checkpoint();
  EXPECT_THAT(list_due_contents(retention_pass_count + 1), IsEmpty());
  EXPECT_THAT(list_due_contents(1),
              ElementsAre(ContentId{first_file, 2}, ContentId{first_file, 3}, ContentId{first_file, 4}));
  call(RemovalErasure{run_passes(1)});
  EXPECT_THAT(list_due_contents(2 * retention_pass_count), IsEmpty());
}

TEST_F(ContentServiceTest, AnOpenFileReportRestartsTheRetention) {
  remove_file(first_file);
  remove_file(second_file);
  EXPECT_THAT(list_due_contents(retention_pass_count + 1), IsEmpty());
  EXPECT_THAT(call(OpenFileReport{{first_file, InodeId{12}}}), ElementsAre(first_file));
  const std::vector<RemovalRecord> records = run_passes(1);
  ASSERT_EQ(records.size(), 1);
  call(RemovalErasure{{records.front(), {{first_file}, records.front().row}}});
  EXPECT_THAT(list_due_contents(retention_pass_count - 1), IsEmpty());
  EXPECT_THAT(list_due_contents(1), ElementsAre(ContentId{first_file}));
}

TEST_F(ContentServiceTest, NeitherAnOutageNorFrequentScansNorANewAuthorityShortenTheRetention) {
  remove_file(first_file);
  EXPECT_THAT(list_due_contents(1), IsEmpty());
  for (int index = 0; index < 100; ++index) EXPECT_TRUE(call(RemovalScan{}).is_refused);
  scheduler_.advance(10 * options_.content_retention);
  EXPECT_THAT(list_due_contents(retention_pass_count), IsEmpty());
  service_.emplace(scheduler_, shard_.space, options_);
  EXPECT_THAT(list_due_contents(retention_pass_count + 1), IsEmpty());
  EXPECT_THAT(list_due_contents(1), ElementsAre(ContentId{first_file}));
}

TEST_F(ContentServiceTest, RecordsBeyondTheTimedCountBecomeDueLater) {
  for (std::uint64_t number = 10; number < 15; ++number) remove_file(InodeId{number});
  const std::vector<RemovalRecord> records = run_passes(retention_pass_count + 2);
  EXPECT_EQ(records.size(), 3);
  call(RemovalErasure{records});
  EXPECT_EQ(run_passes(retention_pass_count + 2).size(), 2);
}

TEST_F(ContentServiceTest, AnErasureKeepsARecordThatWasReplaced) {
  const auto truncate_file = [&](std::int64_t ctime_ns) {
    change_rows(
        [&](Workspace& rows) { rows.add_removal({first_file}, {RemovalCause::truncated, ctime_ns}); });
  };
  truncate_file(1);
  const std::vector<RemovalRecord> records = run_passes(1);
  ASSERT_EQ(records.size(), 1);
  truncate_file(2);
  call(RemovalErasure{records});
  EXPECT_THAT(list_due_contents(1), ElementsAre(ContentId{first_file}));
}

TEST_F(ContentServiceTest, KeepsTheFirstBindingOfItsEpoch) {
  constexpr NamespaceEpoch epoch{7};
  change_rows([&](Workspace& rows) { rows.put(make_identity_key(), NamespaceIdentity{.epoch = epoch}); });
  const auto bind_directory = [&](NamespaceEpoch binding_epoch, std::uint64_t id) {
    return std::to_underlying(
        call(DirectoryBinding{binding_epoch, DataDirectoryId{id}}).identity.data_directory);
  };
  EXPECT_EQ(bind_directory(NamespaceEpoch{8}, 1), 0);
  EXPECT_EQ(bind_directory(epoch, 2), 2);
  EXPECT_EQ(bind_directory(epoch, 3), 2);
}

TEST_F(ContentServiceTest, KeepsTheFirstFingerprintOfItsDirectoryUnlessItIsReplaced) {
  constexpr NamespaceEpoch epoch{7};
  change_rows([&](Workspace& rows) {
    rows.put(make_identity_key(), NamespaceIdentity{.epoch = epoch, .data_directory = DataDirectoryId{2}});
  });
  const auto bind_directory = [&](std::uint64_t id, std::uint64_t fingerprint, bool should_replace) {
    return std::to_underlying(
        call(DirectoryBinding{epoch, DataDirectoryId{id}, DirectoryFingerprint{fingerprint}, should_replace})
            .fingerprint);
  };
  EXPECT_EQ(bind_directory(3, 10, true), 0);
  EXPECT_EQ(bind_directory(2, 11, false), 11);
  EXPECT_EQ(bind_directory(2, 12, false), 11);
  EXPECT_EQ(bind_directory(2, 13, true), 13);
  EXPECT_EQ(call(IdentityRead{}).fingerprint, DirectoryFingerprint{13});
}

TEST_F(ContentServiceTest, ReportsTheFinalSizeOfARemovedFileUntilItsErasure) {
  change_rows([&](Workspace& rows) {
    for (std::uint64_t generation = 0; generation < 5; ++generation)
      rows.add_removal({first_file, generation}, {RemovalCause::superseded});
  });
  remove_file(first_file, {.size = {.size = 8, .mtime_ns = 9, .written_size = 4},
                           .content = {.generation = 5, .last_generation = 6, .is_tail_valid = true}});
  for (const std::uint64_t expected_generation : {0, 4, 5})
    EXPECT_EQ(call(RemovalRead{first_file, expected_generation}), (FinalSize{8, 4, 9, 5, true}));
  EXPECT_EQ(call(RemovalRead{InodeId{9}}), std::nullopt);
  call(RemovalErasure{run_passes(retention_pass_count + 2)});
  EXPECT_EQ(call(RemovalRead{first_file}), std::nullopt);
}

TEST_F(ContentServiceTest, KeepsTheXattrsOfARemovedFileUntilItsErasure) {
  const std::vector<Xattr> xattrs{{"user.stage", "done"}};
  change_rows([&](Workspace& rows) { rows.put(make_key(RowKind::xattrs, first_file), xattrs); });
  remove_file(first_file, {.xattr = {.xattr_count = 1}, .size = {.size = 1, .written_size = 1}});
  EXPECT_EQ(call(FinalXattrsRead{first_file}).value().xattrs, xattrs);
  call(RemovalErasure{run_passes(retention_pass_count + 2)});
  EXPECT_FALSE(call(FinalXattrsRead{first_file}).has_value());
}

TEST_F(ContentServiceTest, ReplacesOnlyTheExpectedToken) {
  change_rows(
      [&](Workspace& rows) { rows.put(make_identity_key(), NamespaceIdentity{.epoch = NamespaceEpoch{7}}); });
  constexpr DirectoryToken first_token{1, 10};
  EXPECT_EQ(call(TokenReplacement{{}, first_token}).token, first_token);
  EXPECT_EQ(call(TokenReplacement{{}, {1, 11}}).token, first_token);
  EXPECT_EQ(call(TokenReplacement{first_token, {2, 12}}).token, (DirectoryToken{2, 12}));
}

TEST_F(ContentServiceTest, RefusesOnlyAMountsProbeOfTheTokenWhileSpaceIsCritical) {
  change_rows(
      [&](Workspace& rows) { rows.put(make_identity_key(), NamespaceIdentity{.epoch = NamespaceEpoch{7}}); });
  constexpr DirectoryToken token{1, 10};
  call(TokenReplacement{{}, token});
  const LogIndex index = shard_.state.get_latest_index();
  EXPECT_EQ(call(TokenReplacement{token, token}).token, token);
  shard_.log.has_critical_space = true;
  EXPECT_EQ(handle_call(TokenReplacement{token, token}).status, Status::no_space);
  EXPECT_EQ(call(TokenReplacement{{}, token}).token, token);
  EXPECT_EQ(shard_.state.get_latest_index(), index);
  constexpr DirectoryToken bound_token{2, 11};
  EXPECT_EQ(call(TokenReplacement{token, bound_token}).token, bound_token);
}

TEST_F(ContentServiceTest, ErasesARecordOfFormatVersion2) {
  remove_file(second_file);
  change_rows([&](Workspace& rows) { rows.put(make_removal_key({first_file}), RemovalRow{}); });
  EXPECT_EQ(call(RemovalRead{first_file}), std::nullopt);
  const std::vector<RemovalRecord> records = run_passes(retention_pass_count + 2);
  EXPECT_EQ(records.size(), 2);
  call(RemovalErasure{records});
  EXPECT_THAT(list_due_contents(retention_pass_count + 2), IsEmpty());
}

}  // namespace
}  // namespace fieldlock
