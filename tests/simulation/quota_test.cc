#include <gmock/gmock.h>

#include <thread>

#include "history/checker.h"
#include "simulation/campaign.h"
#include "simulation/directed_cluster.h"

namespace fieldlock::simulation {
namespace {

using testing::ElementsAre;
using testing::Field;

TEST(Quotas, PromisesHoldUnderFaults) {
  const CampaignResult result = run_campaign(
      {6001, 6060, std::max(1U, std::thread::hardware_concurrency()), {.variant = Variant::quotas}});
  for (const auto& [seed, failure] : result.failures) ADD_FAILURE() << "seed " << seed << ": " << failure;
  EXPECT_TRUE(result.undecided_seeds.empty());
  EXPECT_GT(result.report.get_counts(history::Check::quota).case_count, 0);
  for (const char* counter : {"fault.power_loss", "split.committed", "txn.prepared_restored", "quota.removed",
                              "quota.allowance_awaited"})
    EXPECT_TRUE(result.counters.contains(counter)) << counter;
}

/// The history of each test is checked too.
class QuotaTest : public testing::Test, protected DirectedCluster {
 protected:
  void SetUp() override {
    options.cluster_map = {3, 6, 1};
    options.authority.split_entry_count = 64;
    ASSERT_TRUE(start_servers());
    add_client(ServerId{1});
    call(Chmod{"/", 0777});
    call(Mkdir{"/q", 0777, 4});
    call(Mkdir{"/other", 0777, 4});
  }

  void TearDown() override {
    const history::Report report = history::check_history(history.records, {});
    EXPECT_EQ(report.get_verdict(), history::Verdict::passed) << history::format_report(report);
  }

  static Status get_status(const HistoryRecord& record) {
    return record.result ? Status::ok : record.result.error().status;
  }

  HistoryRecord execute_as(const Credentials& credentials, const AnyRequest& request) {
    std::optional<HistoryRecord> result;
    clients.front().run_after(0s, [&] {
      clients.front().execute(request, {credentials}, [&](const HistoryRecord& record) { result = record; });
    });
    EXPECT_TRUE(world.run_until([&] { return result.has_value(); }, 60s));
    return result.value();
  }

  Status try_call(const AnyRequest& request, const Credentials& credentials = {}) {
    return get_status(execute_as(credentials, request));
  }

  template <class Request>
  Request::Reply call(const Request& request, const Credentials& credentials = {}) {
    const HistoryRecord record = execute_as(credentials, request);
    EXPECT_EQ(get_status(record), Status::ok) << get_operation_name(request) << ' ' << request.location.path;
    return record.result ? std::get<typename Request::Reply>(*record.result) : typename Request::Reply{};
  }

  void create_file(const std::string& path, std::uint64_t size) {
    call(Create{path});
    call(SetSize{path, size});
  }

  /// Returns the files and the bytes of the innermost quota.
  std::pair<int, int> read_usage(const char* path) {
    const Quota quota = call(GetQuota{path}).quotas.at(0);
    return {static_cast<int>(quota.file_count), static_cast<int>(quota.byte_count)};
  }

  /// Returns how many of the concurrent requests succeed. All others must fail with EDQUOT.
  std::size_t count_successes(const std::vector<AnyRequest>& requests) {
    std::size_t count = 0;
    for (const HistoryRecord& record : execute_concurrently(clients.front(), requests)) {
      if (record.result) {
        ++count;
      } else {
        EXPECT_EQ(get_status(record), Status::quota_exceeded);
      }
    }
    return count;
  }

  template <class Request>
  static std::vector<AnyRequest> make_requests(const std::string& prefix, std::size_t count) {
    std::vector<AnyRequest> requests;
    requests.reserve(count);
    for (std::size_t index = 0; index < count; ++index)
      requests.emplace_back(Request{prefix + std::to_string(index)});
    return requests;
  }

  void crash_server_at(std::string_view probe, std::uint64_t count) {
    const std::uint64_t end = world.get_counters().get(probe) + count;
    for (ServerProcess& server : servers) {
      server.set_probe_observer([=, this](ServerProcess& observed, std::string_view name) {
        if (name != probe || world.get_counters().get(probe) != end) return;
        ++crash_count;
        observed.request_crash(true);
      });
    }
  }

  std::uint64_t crash_count = 0;
};

TEST_F(QuotaTest, ConcurrentCreatesStopExactlyAtTheLimit) {
  call(SetQuota{"/q", 500});
  EXPECT_EQ(count_successes(make_requests<Create>("/q/f", 800)), 500U);
  EXPECT_EQ(read_usage("/q"), std::pair(500, 0));
  call(Create{"/other/f"});
}

TEST_F(QuotaTest, ConcurrentTransactionsStopExactlyAtTheLimit) {
  call(SetQuota{"/q", 50});
  EXPECT_EQ(count_successes(make_requests<Mkdir>("/q/d", 120)), 50U);
  EXPECT_EQ(count_successes(make_requests<Create>("/other/f", 40)), 40U);
  call(SetQuota{"/q", 60});
  std::vector<AnyRequest> renames;
  renames.reserve(40);
  for (int index = 0; index < 40; ++index)
    renames.emplace_back(Rename{fmt::format("/other/f{}", index), fmt::format("/q/g{}", index)});
  EXPECT_EQ(count_successes(renames), 10U);
}

TEST_F(QuotaTest, RenamesBetweenShardsFreeNothing) {
  constexpr int file_count = 12;
  call(Mkdir{"/q/a", 0777, 2});
  call(Mkdir{"/q/b", 0777, 2});
  call(SetQuota{"/q", file_count + 2});
  ASSERT_EQ(count_successes(make_requests<Create>("/q/a/", file_count)), file_count);
  ClientProcess& renamer = add_client(ServerId{2});
  bool should_stop = false;
  int running_count = file_count;
  const std::function<void(Rename)> rename_repeatedly = [&](const Rename& rename) {
    renamer.execute(rename, {}, [&, rename](const HistoryRecord& record) {
      EXPECT_EQ(get_status(record), Status::ok);
      if (!should_stop) return rename_repeatedly({rename.new_location, rename.location});
      --running_count;
    });
  };
  renamer.run_after(0s, [&] {
    for (int index = 0; index < file_count; ++index)
      rename_repeatedly({fmt::format("/q/a/{}", index), fmt::format("/q/b/{}", index)});
  });
  for (int index = 0; index < 150; ++index) EXPECT_EQ(try_call(Create{"/q/f"}), Status::quota_exceeded);
  should_stop = true;
  ASSERT_TRUE(world.run_until([&] { return running_count == 0; }, 30s));
}

TEST_F(QuotaTest, TheLimitHoldsIfAServerCrashesDuringARound) {
  call(SetQuota{"/q", 500});
  crash_server_at("quota.allowances_recalled", 1);
  EXPECT_EQ(count_successes(make_requests<Create>("/q/f", 800)), 500U);
  EXPECT_EQ(crash_count, 1U);
}

TEST_F(QuotaTest, CreatesBelowTheLimitWaitForNoRound) {
  call(SetQuota{"/q", 5000});
  for (const AnyRequest& request : make_requests<Create>("/q/f", 2500))
    ASSERT_EQ(try_call(request), Status::ok);
  EXPECT_EQ(world.get_counters().get("quota.allowance_awaited"), 0U);
  EXPECT_GT(world.get_counters().get("quota.allowances_granted"), 2U);
}

TEST_F(QuotaTest, ARemovalFreesTheQuotaAtOnce) {
  call(SetQuota{"/q", 1, 100});
  for (int index = 0; index < 20; ++index) {
    create_file(fmt::format("/q/a{}", index), 100);
    call(Rename{fmt::format("/q/a{}", index), fmt::format("/q/b{}", index)});
    EXPECT_EQ(try_call(Symlink{"/q/link", "target"}), Status::quota_exceeded);
    EXPECT_EQ(try_call(SetSize{fmt::format("/q/b{}", index), 101}), Status::quota_exceeded);
    call(Unlink{fmt::format("/q/b{}", index)});
  }
  EXPECT_EQ(read_usage("/q"), std::pair(0, 0));
}

TEST_F(QuotaTest, AboveALoweredLimitOnlyGrowthFails) {
  call(Mkdir{"/q/d", 0777, 4});
  call(SetQuota{"/q", 100, 1000});
  for (const char* path : {"/q/a", "/q/b", "/q/c"}) create_file(path, 100);
  call(SetQuota{"/q", 2, 50});
  EXPECT_EQ(try_call(Create{"/q/e"}), Status::quota_exceeded);
  EXPECT_EQ(try_call(Create{"/q/a"}), Status::exists);
  for (int index = 0; index < 8; ++index) {
    call(Rename{"/q/a", fmt::format("/q/d/{}", index)});
    call(Rename{fmt::format("/q/d/{}", index), "/q/a"});
  }
  call(SetSize{"/q/a", 99});
  call(Rename{"/q/b", "/other/b"});
  EXPECT_EQ(try_call(Create{"/q/e"}), Status::quota_exceeded);
  EXPECT_EQ(read_usage("/q"), std::pair(3, 199));
  call(SetQuota{"/q", no_quota_limit});
  call(Create{"/q/e"});
  EXPECT_EQ(try_call(SetSize{"/q/e", 1}), Status::quota_exceeded);
}

TEST_F(QuotaTest, NestedQuotasBothApply) {
  call(Mkdir{"/q/inner"});
  call(SetQuota{"/q/inner", 2, 1000});
  call(SetQuota{"/q", 100, 300});
  create_file("/q/inner/a", 200);
  create_file("/q/b", 100);
  EXPECT_EQ(try_call(SetSize{"/q/inner/a", 201}), Status::quota_exceeded);
  call(Rename{"/q/b", "/q/inner/b"});
  EXPECT_EQ(try_call(Mkdir{"/q/inner/d"}), Status::quota_exceeded);
  EXPECT_EQ(read_usage("/q"), std::pair(3, 300));
  EXPECT_THAT(call(GetQuota{"/q/inner/a"}).quotas,
              ElementsAre(Field(&Quota::path, "/q/inner"), Field(&Quota::path, "/q")));
  EXPECT_THAT(call(ListQuotas{"/q/inner"}).quotas, ElementsAre(Field(&Quota::file_count, 2)));
}

TEST_F(QuotaTest, OnlyAFileWithOneLinkCrossesTheBoundary) {
  call(SetQuota{"/q", 100, 100});
  create_file("/other/large", 101);
  create_file("/other/small", 60);
  EXPECT_EQ(try_call(Rename{"/other/large", "/q/large"}), Status::quota_exceeded);
  EXPECT_EQ(try_call(Link{"/other/small", "/q/small"}), Status::cross_device);
  call(Rename{"/other/small", "/q/small"});
  EXPECT_EQ(try_call(Rename{.location = "/other/large", .new_location = "/q/small", .should_exchange = true}),
            Status::quota_exceeded);
  EXPECT_EQ(try_call(Link{"/q/small", "/other/small"}), Status::cross_device);
  call(Link{"/q/small", "/q/second"});
  EXPECT_EQ(try_call(Rename{"/q/second", "/other/second"}), Status::cross_device);
  call(Mkdir{"/q/d"});
  EXPECT_EQ(try_call(Rename{"/q/d", "/other/d"}), Status::cross_device);
  EXPECT_EQ(try_call(Rename{"/other", "/q/other"}), Status::cross_device);
  call(Rename{"/q", "/other/q"});
  EXPECT_EQ(read_usage("/other/q/d"), std::pair(3, 60));
  call(RemoveQuota{"/other/q"});
  call(Rename{"/other/q/d", "/d"});
  call(Rename{"/other/large", "/other/q/large"});
  EXPECT_TRUE(call(GetQuota{"/other/q"}).quotas.empty());
}

TEST_F(QuotaTest, ANewQuotaCountsItsTreeAlthoughTheManagerCrashes) {
  EXPECT_EQ(count_successes(make_requests<Mkdir>("/q/d", 100)), 100U);
  for (int index = 0; index < 100; ++index) {
    call(Mkdir{fmt::format("/q/d{}/e", index)});
    create_file(fmt::format("/q/d{}/e/f", index), 3);
  }
  crash_server_at("quota.directory_tagged", 50);
  call(SetQuota{"/q", 300});
  EXPECT_EQ(crash_count, 1U);
  EXPECT_EQ(read_usage("/q/d99/e"), std::pair(300, 300));
  EXPECT_EQ(try_call(Create{"/q/d7/e/g"}), Status::quota_exceeded);
}

TEST_F(QuotaTest, ANewQuotaMissesNoDirectoryThatIsRenamedMeanwhile) {
  constexpr int directory_count = 400;
  ASSERT_EQ(count_successes(make_requests<Mkdir>("/q/d", directory_count)), directory_count);
  std::vector<AnyRequest> creates;
  std::vector<AnyRequest> renames;
  for (int index = 0; index < directory_count; ++index) {
    creates.emplace_back(Create{fmt::format("/q/d{}/f", index)});
    renames.emplace_back(Rename{fmt::format("/q/d{}", index), fmt::format("/q/e{}", index)});
  }
  ASSERT_EQ(count_successes(creates), directory_count);
  ClientProcess& administrator = add_client(ServerId{2});
  administrator.run_after(
      0s, [&] { administrator.execute(SetQuota{"/q"}, {}, [](const HistoryRecord& /*record*/) {}); });
  ASSERT_TRUE(world.run_until([&] { return world.get_counters().get("quota.directory_tagged") != 0; }, 30s));
  EXPECT_THAT(execute_concurrently(clients.front(), renames),
              testing::Contains(testing::ResultOf(get_status, Status::cross_device)));
  call(SetQuota{"/q"});
  EXPECT_EQ(read_usage("/q"), std::pair(2 * directory_count, 0));
}

TEST_F(QuotaTest, ARenameThatWaitsForAllowanceEndsWhenTheQuotaIsRemoved) {
  constexpr int file_count = 12;
  ClientProcess& administrator = add_client(ServerId{2});
  for (int delay_ms = 0; delay_ms < 40; delay_ms += 4) {
    const std::string source = fmt::format("/other/{}_", delay_ms);
    ASSERT_EQ(count_successes(make_requests<Create>(source, file_count)), file_count);
    call(SetQuota{"/q", 0});
    std::vector<AnyRequest> renames;
    for (int index = 0; index < file_count; ++index)
      renames.emplace_back(
          Rename{fmt::format("{}{}", source, index), fmt::format("/q/{}_{}", delay_ms, index)});
    bool is_removed = false;
    administrator.run_after(std::chrono::milliseconds{delay_ms}, [&] {
      administrator.execute(RemoveQuota{"/q"}, {},
                            [&](const HistoryRecord& /*record*/) { is_removed = true; });
    });
    const std::uint64_t old_wait_count = world.get_counters().get("quota.allowance_awaited");
    count_successes(renames);
    EXPECT_LE(world.get_counters().get("quota.allowance_awaited") - old_wait_count, renames.size());
    ASSERT_TRUE(world.run_until([&] { return is_removed; }, 30s));
  }
}

TEST_F(QuotaTest, AResentChangeAppliesOnce) {
  const HistoryRecord unknown = execute_concurrently(clients.front(), {SetQuota{"/q", 1}}, 8ms).front();
  ASSERT_EQ(get_status(unknown), Status::unknown);
  world.run_for(1s);
  ASSERT_EQ(call(GetQuota{"/q"}).quotas.at(0).file_limit, 1U);
  call(SetQuota{"/q", 2});
  for (ServerProcess& server : servers) server.crash(true);
  for (ServerProcess& server : servers) server.start();
  std::optional<Status> status;
  clients.front().run_after(0s, [&] {
    clients.front().resend(unknown, 30s, [&](const HistoryRecord& record) { status = get_status(record); });
  });
  ASSERT_TRUE(world.run_until([&] { return status.has_value(); }, 60s));
  EXPECT_EQ(status, Status::ok);
  EXPECT_EQ(call(GetQuota{"/q"}).quotas.at(0).file_limit, 2U);
}

TEST_F(QuotaTest, TheQuotaOfARemovedDirectoryEnds) {
  call(SetQuota{"/q", 0});
  call(Rmdir{"/q"});
  call(Mkdir{"/q"});
  call(Create{"/q/f"});
  EXPECT_TRUE(call(ListQuotas{}).quotas.empty());
  world.run_for(1s);
  EXPECT_EQ(world.get_counters().get("quota.removed"), 1U);
}

TEST_F(QuotaTest, OnlyRootChangesAndListsQuotas) {
  const Credentials user{1000, 100};
  call(SetQuota{"/q", 1});
  for (const AnyRequest& request :
       std::vector<AnyRequest>{SetQuota{"/q", 2}, RemoveQuota{"/q"}, ListQuotas{}})
    EXPECT_EQ(try_call(request, user), Status::not_permitted);
  EXPECT_EQ(call(GetQuota{"/q"}, user).quotas.at(0).file_limit, 1U);
  call(Create{"/q/f"});
  EXPECT_EQ(try_call(SetQuota{"/q/f", 1}), Status::not_directory);
}

TEST_F(QuotaTest, TheUsageByOwnerFollowsEveryChangeAtOnce) {
  const Credentials user{1000, 100};
  call(Create{"/q/a"}, user);
  call(SetSize{"/q/a", 70}, user);
  call(Link{"/q/a", "/other/a"}, user);
  call(Mkdir{"/q/d"}, user);
  call(Symlink{"/q/link", "target"}, {1001, 100});
  EXPECT_THAT(call(GetUsage{}).users,
              ElementsAre(OwnerUsage{1000, 2, 70}, OwnerUsage{0, 3, 0}, OwnerUsage{1001, 1, 0}));
  const UsageReply own_usage = call(GetUsage{}, user);
  EXPECT_THAT(own_usage.users, ElementsAre(OwnerUsage{1000, 2, 70}));
  EXPECT_THAT(own_usage.groups, ElementsAre(OwnerUsage{100, 3, 70}));

  call(Chown{"/q/a", 1001, 101});
  call(Unlink{"/q/a"});
  call(Rmdir{"/q/d"});
  for (ServerProcess& server : servers) server.crash(true);
  for (ServerProcess& server : servers) server.start();
  EXPECT_THAT(call(GetUsage{}).users, ElementsAre(OwnerUsage{1001, 2, 70}, OwnerUsage{0, 3, 0}));
  call(Unlink{"/other/a"});
  EXPECT_THAT(call(GetUsage{}).groups, ElementsAre(OwnerUsage{0, 3, 0}, OwnerUsage{100, 1, 0}));
}

}  // namespace
}  // namespace fieldlock::simulation
