#include "bench/benchmark.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <sstream>

#include "bench/history_service.h"
#include "bench/report.h"
#include "unit/bench/benchmark_support.h"

namespace fieldlock::bench {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

RunResult run_workload(const Workload& workload, FakeService::Interceptor interceptor = {}) {
  FakeService service{std::move(interceptor)};
  return run_benchmark(workload, service, {.totals_deadline = 50ms}).value();
}

class ShippedWorkloadTest : public ::testing::TestWithParam<std::string> {};

TEST_P(ShippedWorkloadTest, AcceptsRightAnswers) {
  const Workload workload = load_small_workload(GetParam());
  const RunResult result = run_workload(workload);
  EXPECT_THAT(result.violations, IsEmpty());
  const Series& jobs = result.groups.front().get_series(Metric::job);
  EXPECT_GT(jobs.started_in_window_count, 0);
  EXPECT_EQ(jobs.failed_count, 0);
  EXPECT_GT(result.checked_count, jobs.started_in_window_count);
  EXPECT_THAT(format_report(build_report(workload, result)), HasSubstr(" 0 violations"));
}

TEST_P(ShippedWorkloadTest, AcceptsRetryAndUnknownOutcomes) {
  std::uint64_t failure_count = 0;
  Random random{1, 1};
  const RunResult result =
      run_workload(load_small_workload(GetParam()), [&](const AnyRequest& request, const Apply& apply) {
        const std::uint64_t choice = random.draw_index(12);
        if (!is_job_mutation(request) || choice > 2) return apply(request);
        ++failure_count;
        if (choice == 0) std::ignore = apply(request);
        return Result<AnyReply>{std::unexpected(Error{choice == 2 ? Status::retry : Status::unknown})};
      });
  EXPECT_THAT(result.violations, IsEmpty());
  std::uint64_t failed_job_count = 0;
  for (const GroupResult& group : result.groups)
    failed_job_count += group.get_series(Metric::job).failed_count;
  EXPECT_EQ(failed_job_count, failure_count);
}

INSTANTIATE_TEST_SUITE_P(All, ShippedWorkloadTest, ::testing::ValuesIn(list_workload_names()), [](auto info) {
  std::ranges::replace(info.param, '-', '_');
  return info.param;
});

void expect_violation(const std::string& workload_name, FakeService::Interceptor bug,
                      const std::string& message) {
  const Workload workload = load_small_workload(workload_name);
  const RunResult result = run_workload(workload, std::move(bug));
  EXPECT_THAT(result.violations, Contains(HasSubstr(message)));
  EXPECT_FALSE(build_report(workload, result)["rate_counts"].get<bool>());
}

TEST(PlantedBugTest, LostCreate) {
  expect_violation("hot-directory", drop_request<Create>, "absent after its creation");
}
TEST(PlantedBugTest, WrongPublishedBytes) {
  const auto bug = [](AnyRequest request, const Apply& apply) {
    if (auto* publish = std::get_if<PublishFile>(&request)) publish->bytes.back() = '\0';
    return apply(request);
  };
  expect_violation("hot-directory-publish-bytes", bug, "the contents differ");
}
TEST(PlantedBugTest, LostMkdir) {
  const auto bug = [](const AnyRequest& request, const Apply& apply) {
    const auto* mkdir = std::get_if<Mkdir>(&request);
    return mkdir != nullptr && mkdir->location.path.contains(subdirectory_name_prefix) ? InodeReply{}
                                                                                       : apply(request);
  };
  expect_violation("cold-tree", bug, "subdirectory_count is 0");
}
TEST(PlantedBugTest, LostUnlink) {
  expect_violation("hot-directory", drop_request<Unlink>, "exists after its removal");
}
TEST(PlantedBugTest, LostChmod) {
  expect_violation("hot-directory", drop_request<Chmod>, "mode has version");
}
TEST(PlantedBugTest, LostChown) {
  expect_violation("hot-directory", drop_request<Chown>, "owner has version");
}
TEST(PlantedBugTest, LostSetSize) {
  expect_violation("hot-directory", drop_request<SetSize>, "byte_count is 0");
}
TEST(PlantedBugTest, LostRename) {
  expect_violation("hot-directory", drop_request<Rename>, "exists after its removal");
}
TEST(PlantedBugTest, LostReplacement) {
  const auto bug = [](const AnyRequest& request, const Apply& apply) {
    const auto* rename = std::get_if<Rename>(&request);
    return rename != nullptr && rename->new_location.path.ends_with(".json") ? apply(Unlink{rename->location})
                                                                             : apply(request);
  };
  expect_violation("replace-storm", bug, "had been replaced before the call");
}
TEST(PlantedBugTest, ReplacedNameIsAbsent) {
  const auto bug = [](const AnyRequest& request, const Apply& apply) {
    const auto* stat = std::get_if<Stat>(&request);
    return stat != nullptr && stat->location.path.ends_with(".json")
               ? std::unexpected(Error{Status::not_found})
               : apply(request);
  };
  expect_violation("replace-storm", bug, "stat returned ENOENT");
}
TEST(PlantedBugTest, LostLink) {
  expect_violation("link-storm", drop_request<Link>, "absent after its creation");
}
TEST(PlantedBugTest, CreateAfterRetry) {
  expect_violation("hot-directory", deny_request<Create>, "file_count is");
}
TEST(PlantedBugTest, PoolRenameAfterRetry) {
  expect_violation("rename-disjoint", deny_request<Rename>, "the name is lost");
}

TEST(PlantedBugTest, StaleDirectoryMode) {
  Workload workload = load_small_workload("revoke-storm");
  workload.actors.at(1).rate = 100;
  EXPECT_THAT(run_workload(workload).violations, IsEmpty());
  EXPECT_THAT(run_workload(workload, drop_request<Chmod>).violations,
              Contains(HasSubstr("mode has version")));
}

TEST(PlantedBugTest, UnexpectedError) {
  const auto bug = [](const AnyRequest& request, const Apply& apply) {
    return std::holds_alternative<SetSize>(request) ? std::unexpected(Error{Status::access_denied})
                                                    : apply(request);
  };
  expect_violation("hot-directory", bug, "set_size returned EACCES");
}

TEST(PlantedBugTest, RenameKeepsTheOldName) {
  const auto bug = [](const AnyRequest& request, const Apply& apply) {
    const auto* rename = std::get_if<Rename>(&request);
    if (rename == nullptr || !is_job_mutation(request)) return apply(request);
    return apply(Link{rename->location, rename->new_location});
  };
  expect_violation("rename-disjoint", bug, "link_count is 2");
}

TEST(PlantedBugTest, RenameDetachesADirectory) {
  const auto bug = [](const AnyRequest& request, const Apply& apply) {
    const auto* rename = std::get_if<Rename>(&request);
    return rename != nullptr && rename->new_location.path.ends_with("/nested")
               ? apply(Unlink{rename->location})
               : apply(request);
  };
  expect_violation("rename-storm", bug, "no path reaches it");
}

TEST(PlantedBugTest, WrongLinkCount) {
  const auto bug = alter_replies<ListReply>([](ListReply& page) {
    for (DirectoryEntry& entry : page.entries) ++entry.attributes.link->link_count;
  });
  expect_violation("link-storm", bug, "link_count is");
  expect_violation("create-only", bug, "link_count is 2; the recount has 1");
}

TEST(PlantedBugTest, ListingOmitsADirectory) {
  const auto bug = alter_replies<ListReply>([](ListReply& page) {
    std::erase_if(page.entries,
                  [](const DirectoryEntry& entry) { return entry.name.starts_with("output_"); });
  });
  expect_violation("create-only", bug, "no listing leads to the directory");
  expect_violation("create-only", bug, "the statistics are");
}

TEST(PlantedBugTest, ListingRepeatsAnEntry) {
  const auto bug =
      alter_replies<ListReply>([](ListReply& page) { page.entries.push_back(page.entries.front()); });
  expect_violation("create-only", bug, "the name appears twice");
  expect_violation("create-only", bug, "the directory has a second name");
}

TEST(PlantedBugTest, TotalsStayWrong) {
  expect_violation("create-only", alter_replies<TotalsReply>([](TotalsReply& reply) { reply.totals = {}; }),
                   "the recursive totals are 0 files");
}

TEST(PlantedBugTest, TotalsExceedWhatWasStarted) {
  expect_violation("hot-directory", alter_replies<TotalsReply>([](TotalsReply& reply) {
                     reply.totals.file_count += 1'000'000;
                   }),
                   "were started");
}

TEST(PlantedBugTest, ReplyLacksAGroup) {
  expect_violation("stat-cold",
                   alter_replies<StatReply>([](StatReply& reply) { reply.attributes.size.reset(); }),
                   "lacks a requested group");
}

TEST(BenchmarkTest, ReportsAFailedSetUp) {
  FakeService service{[](const AnyRequest& request, const Apply& apply) {
    return std::holds_alternative<Create>(request) ? std::unexpected(Error{Status::no_space})
                                                   : apply(request);
  }};
  EXPECT_THAT(run_benchmark(load_small_workload("create-only"), service, {}).error(),
              HasSubstr("preloading \"hot\""));
}

TEST(BenchmarkTest, HistoryHasEveryCall) {
  FakeService service{{}};
  std::stringstream output;
  const HistoryClock clock;
  HistoryService history{service, output, clock, {}};
  ASSERT_TRUE(run_benchmark(load_small_workload("hot-directory"), service,
                            {.history = &history, .totals_deadline = 50ms}));
  std::uint64_t line_count = 0;
  for (std::string line; std::getline(output, line); ++line_count) {
    const auto record = parse_history_record(line);
    ASSERT_TRUE(record) << record.error();
    ASSERT_LE(record->start_ns, record->end_ns);
  }
  EXPECT_EQ(line_count, service.get_call_count());
}

TEST(BenchmarkTest, OverloadCountsQueueingAndMissesTheLimits) {
  Workload workload = load_small_workload("create-no-layout");
  workload.rate = 20'000;
  workload.actors[0].workers_per_session = 1;
  const RunResult result = run_workload(workload, [](const AnyRequest& request, const Apply& apply) {
    if (std::holds_alternative<Create>(request)) std::this_thread::sleep_for(1ms);
    return apply(request);
  });
  const auto report = build_report(workload, result);
  const auto missed_limits = report["missed_limits"].get<std::vector<std::string>>();
  EXPECT_THAT(missed_limits, Contains(HasSubstr("of the offered jobs completed")));
  EXPECT_THAT(missed_limits, Contains(HasSubstr("writers: create p99")));
  EXPECT_THAT(missed_limits, Contains(HasSubstr("writers: create maximum")));
  EXPECT_GT(report["job_p99_ms"], 500);
  EXPECT_EQ(report["verification"]["violation_count"], 0);
}

TEST(BenchmarkTest, HalfOfTheSteadyStatsAreOfPublishedFiles) {
  Workload workload = load_small_workload("hot-directory-steady");
  workload.actors.resize(2);
  double stat_count = 0;
  double published_count = 0;
  run_workload(workload, [&](const AnyRequest& request, const Apply& apply) {
    const auto* stat = std::get_if<Stat>(&request);
    if (const auto index = stat != nullptr ? parse_file_index(stat->location.path) : std::nullopt) {
      ++stat_count;
      published_count += *index >= workload.directories[0].preload_count ? 1 : 0;
    }
    return apply(request);
  });
  EXPECT_NEAR(published_count / stat_count, 0.5, 0.1);
}

TEST(BenchmarkTest, AWideStormChangesEachDirectoryOnce) {
  Workload workload = load_small_workload("revoke-storm-wide");
  workload.directories[0].copy_count = workload.actors.at(1).session_count;
  std::map<std::string, int> chmod_counts;
  run_workload(workload, [&](const AnyRequest& request, const Apply& apply) {
    if (const auto* chmod = std::get_if<Chmod>(&request)) ++chmod_counts[chmod->location.path];
    return apply(request);
  });
  EXPECT_EQ(chmod_counts.size(), 1000);
  EXPECT_THAT(chmod_counts, ::testing::Each(::testing::Pair(::testing::_, 1)));
}

TEST(BenchmarkTest, ReportOmitsTheCountersOfARestartedServer) {
  const Workload workload = load_small_workload("create-only");
  RunResult result = run_workload(workload);
  const auto report_revokes = [&](std::uint64_t final_call_count) {
    const std::string name = "session.revoked_directory_ownership_grants";
    result.status_before.servers = {{.counters = {{"session.calls", 100}}}};
    result.status_after = {.servers = {{.counters = {{"session.calls", final_call_count}, {name, 7}}}}};
    return build_report(workload, result)["revoked_grants"];
  };
  EXPECT_EQ(report_revokes(100)["count"], 7);
  EXPECT_TRUE(report_revokes(99).is_null());
}

TEST(BenchmarkTest, ReportHasTheDocumentedOperations) {
  const Workload workload = load_small_workload("hot-directory");
  const auto report = build_report(workload, run_workload(workload));
  for (const char* key : {"create", "set_size", "rename", "stat", "stat_directory", "totals", "bystander"}) {
    EXPECT_GT(report["operations"].at(key)["count"], 0) << key;
  }
  EXPECT_FALSE(report["operations"].contains("unlink"));
  EXPECT_EQ(report["resources"]["copy_count"], 15);
}

}  // namespace
}  // namespace fieldlock::bench
