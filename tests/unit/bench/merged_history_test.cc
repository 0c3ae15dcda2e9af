#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <sstream>

#include "bench/benchmark.h"
#include "common/net/descriptor.h"
#include "history/checker.h"
#include "unit/bench/benchmark_support.h"

namespace fieldlock::bench {
namespace {

constexpr std::uint32_t process_count = 3;
constexpr std::int64_t hour_ns = 3'600'000'000'000;

Address find_free_address() {
  const Descriptor probe{::socket(AF_INET, SOCK_DGRAM, 0)};
  SocketAddress address = convert_numeric_address({"127.0.0.1", 0}).value();
  EXPECT_EQ(::bind(probe.get(), address.get(), address.length), 0);
  EXPECT_EQ(::getsockname(probe.get(), address.get(), &address.length), 0);
  return get_numeric_address(address);
}

/// Runs `three-storms` in processes whose clocks are hours apart, and returns all their records.
std::vector<HistoryRecord> record_history(FakeService::Interceptor interceptor) {
  Workload workload = load_small_workload("three-storms");
  for (ActorSpec& actor : workload.actors) {
    actor.session_count = std::min(actor.session_count, 6U);
    actor.rate = actor.name == "admin" ? 20 : 1000;
    actor.rate_factor = 0;
  }
  workload.duration = 1s;
  FakeService service{std::move(interceptor)};
  ClockOptions clock_options{find_free_address(), "test"};
  std::vector<std::unique_ptr<HistoryClock>> clocks;
  clocks.push_back(serve_clock(clock_options));
  for (const std::int64_t offset_ns : {hour_ns, -2 * hour_ns}) {
    clock_options.read_local_ns = [offset_ns] { return read_monotonic_ns() + offset_ns; };
    clocks.push_back(follow_clock(clock_options));
  }
  std::vector<std::stringstream> outputs(process_count);
  std::uint64_t reported_call_count = 0;
  run_in_parallel(process_count, [&](std::size_t index) {
    const Process process{static_cast<std::uint32_t>(index), process_count};
    HistoryService history{service, outputs[index], *clocks[index], process};
    const RunOptions options{.history = &history, .coordination = {process, "test"}, .totals_deadline = 50ms};
    const RunResult result = run_benchmark(workload, service, options).value();
    if (index == 0) reported_call_count = result.clock_uncertainties.get_count();
  });
  std::vector<HistoryRecord> records;
  for (std::stringstream& output : outputs) {
    for (std::string line; std::getline(output, line);) records.push_back(parse_history_record(line).value());
  }
  EXPECT_EQ(reported_call_count, records.size());
  return records;
}

TEST(MergedHistoryTest, RightAnswersPassDespiteClockOffsets) {
  const history::Report report = history::check_history(record_history({}));
  EXPECT_EQ(report.get_verdict(), history::Verdict::passed) << format_report(report);
  EXPECT_GT(report.get_counts(history::Check::atomic_rename).case_count, 0);
}

TEST(MergedHistoryTest, AStaleReadIsFoundInEveryProcess) {
  const std::vector<HistoryRecord> records = record_history(alter_replies<StatReply>([](StatReply& reply) {
    Attributes& attributes = reply.attributes;
    if (attributes.type == FileType::directory && attributes.get_groups() == Groups::ownership &&
        attributes.ownership->mode != 0755) {
      attributes.ownership->mode = encode_mode(FileType::directory, 0);
    }
  }));
  std::set<std::uint64_t> process_indexes;
  for (const history::Violation& violation : history::check_history(records).violations)
    process_indexes.insert(records.at(violation.record_index).session % process_count);
  EXPECT_THAT(process_indexes, ::testing::ElementsAre(0, 1, 2));
}

TEST(HistoryClockTest, IgnoresTheClockOfAnotherRun) {
  const Address address = find_free_address();
  const auto server = serve_clock({address, "first"});
  EXPECT_THROW(std::ignore = follow_clock({address, "second", 100ms}), RunError);
  EXPECT_THROW(std::ignore = serve_clock({address, "second"}), RunError);
}

TEST(HistoryClockTest, AClockStepFailsTheRun) {
  const Address address = find_free_address();
  const auto server = serve_clock({address, "test"});
  int reading_count = 0;
  const auto clock = follow_clock({.address = address, .run_id = "test", .read_local_ns = [&] {
                                     return read_monotonic_ns() + (++reading_count > 4 ? hour_ns : 0);
                                   }});
  FakeService service{{}};
  std::stringstream output;
  HistoryService history{service, output, *clock, {}};
  EXPECT_THROW(std::ignore = history.finish_history(), RunError);
}

TEST(ClockBoundsTest, ContainsTheReferenceTimeUnderDriftAndAsymmetricDelays) {
  for (const std::int64_t drift_ppm : {-999, 0, 999}) {
    const auto get_reference_ns = [&](std::int64_t local_ns) {
      return hour_ns + local_ns + (local_ns * drift_ppm / 1'000'000);
    };
    std::mt19937 random{1};
    std::uniform_int_distribution<std::int64_t> delay_ns{0, 10'000'000};
    ClockBounds bounds{{0, get_reference_ns(0), 2'000'000'000}};
    for (std::int64_t send_ns = 3'000'000'000; send_ns < hour_ns; send_ns += 1'000'000'000) {
      const std::int64_t answer_ns = send_ns + (delay_ns(random) / 100);
      const std::int64_t receive_ns = answer_ns + delay_ns(random);
      ASSERT_TRUE(bounds.add_sample({send_ns, get_reference_ns(answer_ns), receive_ns}));
      const std::int64_t now_ns = send_ns + 900'000'000;
      const TimeInterval interval = bounds.convert_time(now_ns);
      ASSERT_LE(interval.earliest_ns, get_reference_ns(now_ns));
      ASSERT_GE(interval.latest_ns, get_reference_ns(now_ns));
      ASSERT_LE(interval.latest_ns - interval.earliest_ns, receive_ns - send_ns + 2'000'000);
    }
  }
}

TEST(ClockBoundsTest, RejectsADriftAboveTheLimit) {
  for (const std::int64_t error_ns : {-2'000'000, 2'000'000}) {
    ClockBounds bounds{{0, 0, 1000}};
    EXPECT_FALSE(bounds.add_sample({1'000'000'000, 1'000'000'000 + error_ns, 1'000'001'000}));
  }
}

}  // namespace
}  // namespace fieldlock::bench
