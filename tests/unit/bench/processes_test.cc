#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <ranges>
#include <set>

#include "bench/benchmark.h"
#include "bench/report.h"
#include "bench/workload_split.h"
#include "unit/bench/benchmark_support.h"

namespace fieldlock::bench {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using RunOutcome = std::expected<RunResult, std::string>;

constexpr std::uint32_t process_count = 3;

RunOptions make_options(std::uint32_t index) {
  return {.coordination = {.process = {index, process_count}, .run_id = "test"}, .totals_deadline = 50ms};
}

std::vector<RunOutcome> run_processes(
    const Workload& workload, Service& service,
    const std::function<RunOptions(std::uint32_t)>& get_options = make_options) {
  std::vector<RunOutcome> outcomes(process_count);
  run_in_parallel(process_count, [&](std::size_t index) {
    outcomes[index] = run_benchmark(workload, service, get_options(static_cast<std::uint32_t>(index)));
  });
  return outcomes;
}

RunResult run_split_workload(const Workload& workload, FakeService::Interceptor interceptor = {}) {
  FakeService service{std::move(interceptor)};
  return run_processes(workload, service).front().value();
}

/// Acknowledges each Request on a file of the last process without applying it.
template <class Request>
Result<AnyReply> drop_in_last_process(const AnyRequest& request, const Apply& apply) {
  const auto* typed = std::get_if<Request>(&request);
  const auto index = typed != nullptr ? parse_file_index(typed->location.path) : std::nullopt;
  return index && *index % process_count == process_count - 1 ? drop_request<Request>(request, apply)
                                                              : apply(request);
}

TEST(ProcessesTest, EveryDivisibleWorkloadAcceptsRightAnswersAndUnknownOutcomes) {
  std::set<std::string> divisible_names;
  for (const std::string& name : list_workload_names()) {
    const Workload workload = load_small_workload(name);
    if (find_split_error(workload)) continue;
    divisible_names.insert(name);
    Random random{1, 1};
    const RunResult result = run_split_workload(workload, [&](const AnyRequest& request, const Apply& apply) {
      const std::uint64_t choice = random.draw_index(12);
      if (!is_job_mutation(request) || choice > 1) return apply(request);
      if (choice == 0) std::ignore = apply(request);
      return Result<AnyReply>{std::unexpected(Error{Status::unknown})};
    });
    EXPECT_THAT(result.violations, IsEmpty()) << name;
  }
  EXPECT_THAT(divisible_names, ::testing::IsSupersetOf(
                                   {"hot-directory", "many-sessions", "scale-out", "revoke-storm-wide",
                                    "rename-storm", "rename-disjoint", "three-storms", "hot-directory-steady",
                                    "hot-directory-burst", "replace-storm", "gather-crash"}));
}

TEST(ProcessesTest, ReportCoversAllProcesses) {
  const Workload workload = load_small_workload("create-only");
  std::uint64_t created_count = 0;
  std::set<std::string> directories;
  const RunResult result = run_split_workload(workload, [&](const AnyRequest& request, const Apply& apply) {
    if (const auto* create = std::get_if<Create>(&request);
        create != nullptr && parse_file_index(create->location.path)) {
      ++created_count;
      directories.insert(std::filesystem::path{create->location.path}.parent_path());
    }
    return apply(request);
  });
  const auto report = build_report(workload, result);
  EXPECT_EQ(directories.size(), 1);
  EXPECT_EQ(report["operations"]["create"]["count"], created_count - workload.directories[0].preload_count);
  EXPECT_NEAR(report["offered_jobs_per_second"].get<double>(), workload.rate, workload.rate / 4);
  EXPECT_GT(result.audit.entry_count, created_count);
  EXPECT_EQ(report["resources"]["process_count"], process_count);
}

TEST(ProcessesTest, EachProcessCleansItsOwnFiles) {
  Workload workload = load_small_workload("hot-directory-steady");
  workload.directories[0].retained_count = 10;
  // Without writers, every unlink is of a preloaded file.
  std::erase_if(workload.actors,
                [](const ActorSpec& actor) { return actor.name == "writers" || actor.name == "bystanders"; });
  std::multiset<std::uint64_t> indexes;
  const RunResult result = run_split_workload(workload, [&](const AnyRequest& request, const Apply& apply) {
    if (const auto* unlink = std::get_if<Unlink>(&request);
        unlink != nullptr && unlink->location.path.contains("/hot/"))
      indexes.insert(parse_file_index(unlink->location.path).value());
    return apply(request);
  });
  EXPECT_THAT(result.violations, IsEmpty());
  const auto expected_indexes = std::views::iota(10UZ, 50UZ);
  EXPECT_TRUE(std::ranges::equal(indexes, expected_indexes));
  EXPECT_THAT(run_split_workload(workload, drop_in_last_process<Unlink>).violations,
              Contains(HasSubstr("exists after its removal")));
}

TEST(ProcessesTest, RecountFindsALostRenameOfAnotherProcess) {
  EXPECT_THAT(
      run_split_workload(load_small_workload("hot-directory"), drop_in_last_process<Rename>).violations,
      Contains(HasSubstr("exists after its removal")));
}

TEST(ProcessesTest, RecountFindsALostRenameInAPoolOfAnotherProcess) {
  const Workload workload = load_small_workload("rename-disjoint");
  const std::uint64_t first_slot =
      2 * get_process_workload(workload, {1, process_count}).actors[0].first_worker_index;
  std::set<std::uint64_t> moved_pairs;
  // Drops the first rename of a pair and refuses the later ones, so that only the recount can notice.
  const auto bug = [&](const AnyRequest& request, const Apply& apply) -> Result<AnyReply> {
    const auto* rename = std::get_if<Rename>(&request);
    if (rename == nullptr || !is_job_mutation(request)) return apply(request);
    const std::uint64_t slot = parse_file_index(rename->location.path).value();
    if (slot < first_slot) return apply(request);
    if (moved_pairs.insert(slot / 2).second) return drop_request<Rename>(request, apply);
    return std::unexpected(Error{Status::retry});
  };
  EXPECT_THAT(run_split_workload(workload, bug).violations, Contains(HasSubstr("the name is lost")));
}

TEST(ProcessesTest, RecountFindsALostChmodOfAnotherProcess) {
  Workload workload = load_small_workload("create-only");
  workload.actors[0].jobs[0].steps.push_back({.operation = Metric::chmod});
  EXPECT_THAT(run_split_workload(workload).violations, IsEmpty());
  EXPECT_THAT(run_split_workload(workload, drop_in_last_process<Chmod>).violations,
              Contains(HasSubstr("mode has version")));
}

TEST(ProcessesTest, ViolationsOfAnotherProcessReachTheReport) {
  const auto bug = [](const AnyRequest& request, const Apply& apply) {
    const auto* set_size = std::get_if<SetSize>(&request);
    return set_size != nullptr && parse_file_index(set_size->location.path).value_or(0) % process_count == 1
               ? std::unexpected(Error{Status::access_denied})
               : apply(request);
  };
  EXPECT_THAT(run_split_workload(load_small_workload("hot-directory"), bug).violations,
              Contains(HasSubstr("set_size returned EACCES")));
}

TEST(ProcessesTest, UpperBoundsAreCheckedAfterTheRun) {
  const auto bug =
      alter_replies<TotalsReply>([](TotalsReply& reply) { reply.totals.file_count += 1'000'000; });
  EXPECT_THAT(run_split_workload(load_small_workload("hot-directory"), bug).violations,
              Contains(HasSubstr("were started")));
}

TEST(ProcessesTest, TotalsLagIsTheAgeOfTheFirstLargerCount) {
  CountTimeline timeline;
  const TimePoint start{};
  EXPECT_EQ(timeline.get_lag(0, start), std::nullopt);
  timeline.record(10, start + 1s);
  timeline.record(20, start + 2s);
  timeline.record(15, start + 3s);
  EXPECT_EQ(timeline.get_lag(9, start + 5s), 4s);
  EXPECT_EQ(timeline.get_lag(10, start + 5s), 3s);
  EXPECT_EQ(timeline.get_lag(10, start + 1s), 0s);
  EXPECT_EQ(timeline.get_lag(20, start + 5s), 0s);
}

TEST(ProcessesTest, SharesAddUpAndSharedWritesStayInProcessZero) {
  const Workload workload = load_small_workload("hot-directory");
  for (std::size_t group = 0; group < workload.actors.size(); ++group) {
    const ActorSpec& whole = workload.actors[group];
    double rate = 0;
    std::size_t worker_count = 0;
    for (std::uint32_t index = 0; index < process_count; ++index) {
      const ActorSpec part = get_process_workload(workload, {index, process_count}).actors[group];
      if (part.session_count == 0) continue;
      EXPECT_TRUE(index == 0 || whole.credentials.uid != 0) << whole.name;
      EXPECT_EQ(part.first_worker_index, worker_count) << whole.name;
      rate += part.get_rate(workload.rate);
      worker_count += part.get_worker_count();
    }
    EXPECT_NEAR(rate, whole.get_rate(workload.rate), 1e-6) << whole.name;
    EXPECT_EQ(worker_count, whole.get_worker_count()) << whole.name;
  }
}

TEST(ProcessesTest, DifferentWorkloadsEndAllProcesses) {
  FakeService service{{}};
  const auto get_options = [](std::uint32_t index) {
    RunOptions options = make_options(index);
    options.coordination.fingerprint = index / 2;
    return options;
  };
  for (const RunOutcome& outcome : run_processes(load_small_workload("create-only"), service, get_options)) {
    ASSERT_FALSE(outcome);
    EXPECT_THAT(outcome.error(), HasSubstr("differs from that of process 0"));
  }
}

TEST(ProcessesTest, RejectsAMissingProcessAReusedRunIdAndACleaner) {
  FakeService service{{}};
  RunOptions options = make_options(1);
  options.coordination.timeout = 10ms;
  const Workload workload = load_small_workload("create-only");
  EXPECT_THAT(run_benchmark(workload, service, options).error(),
              HasSubstr("from-process-0.0 did not appear"));
  EXPECT_THAT(run_benchmark(workload, service, options).error(), HasSubstr("needs a new run id"));
  Workload without_preload = load_small_workload("hot-directory");
  without_preload.directories[0].preload_count = 0;
  EXPECT_THAT(run_benchmark(without_preload, service, options).error(), HasSubstr("without preload"));
}

TEST(CoordinatorTest, DeliversLongMessagesDespiteUnknownOutcomes) {
  std::set<std::pair<std::size_t, std::string>> failed_calls;
  FakeService service{[&](const AnyRequest& request, const Apply& apply) {
    Result<AnyReply> result = apply(request);
    const std::string path = std::visit([](const auto& each) { return each.location.path; }, request);
    return failed_calls.emplace(request.index(), path).second ? std::unexpected(Error{Status::unknown})
                                                              : result;
  }};
  const auto make_message = [](std::size_t index) {
    return std::string(50'000 * index, static_cast<char>(index));
  };
  std::vector<std::string> messages;
  run_in_parallel(process_count, [&](std::size_t index) {
    Coordinator coordinator{service, make_options(static_cast<std::uint32_t>(index)).coordination};
    coordinator.join_run();
    std::vector<std::string> gathered = coordinator.gather("text", make_message(index));
    if (index == 0) messages = std::move(gathered);
  });
  EXPECT_EQ(messages, (std::vector{make_message(1), make_message(2)}));
}

}  // namespace
}  // namespace fieldlock::bench
