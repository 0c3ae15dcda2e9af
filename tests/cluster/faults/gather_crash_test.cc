// S2: crashes inside gathers over 64 fragments, while files are created and renamed.

#include <atomic>
#include <thread>

#include "cluster/support/scenario.h"

namespace fieldlock {
namespace {

class GatherCrashTest : public ScenarioTest {
 protected:
  GatherCrashTest() : ScenarioTest({.is_relayed = true}) {}

  static std::string get_path(std::uint64_t index) { return fmt::format("/hot/{}", index); }

  /// Each rename moves a name to another fragment, and must not change the count.
  void write_files(const std::stop_token& token, std::uint32_t server) {
    Client client = cluster.open_session(server);
    const CallOptions options{.timeout = 120s};
    while (!token.stop_requested()) {
      const std::string path = get_path(started_count++);
      ASSERT_TRUE(client.call(Create{path + ".tmp"}, options));
      ++acknowledged_count;
      ASSERT_TRUE(client.call(SetSize{path + ".tmp", 10}, options));
      ASSERT_TRUE(client.call(Rename{path + ".tmp", path}, options));
      std::this_thread::sleep_for(20ms);
    }
  }

  void expect_count_within_bounds(std::uint32_t session_server) {
    const std::uint64_t min_count = acknowledged_count;
    const StatReply reply =
        take_value(cluster.open_session(session_server).stat(directory, Groups::dirstat, {.timeout = 120s}));
    EXPECT_GE(reply.attributes.dirstat->file_count, min_count);
    EXPECT_LE(reply.attributes.dirstat->file_count, started_count);
  }

  /// Holds back one contributor's answers so that a gather stays open, and kills the authority or that
  /// contributor. Returns whether the authority's counters showed the open gather just before.
  bool crash_inside_gather(bool kills_authority) {
    const LocateReply layout = take_value(admin.call(Locate{directory}));
    const std::uint32_t authority = layout.server;
    const auto contributor =
        std::ranges::find_if(layout.fragment_servers, [&](auto id) { return id != authority; });
    if (contributor == layout.fragment_servers.end()) return false;
    const auto count_answers = [&] { return read_counter("gather.answer_received", authority); };
    const std::uint64_t initial_answer_count = count_answers();
    expect_count_within_bounds(authority);
    const std::uint64_t answer_count = count_answers();
    const std::uint64_t answers_per_gather = answer_count - initial_answer_count;
    const std::uint64_t gather_count = read_counter("gather.started", authority);

    cluster.get_relay().block_direction({*contributor, authority});
    auto read = std::async(std::launch::async, [&] { expect_count_within_bounds(authority); });
    const bool has_started =
        wait_until([&] { return read_counter("gather.started", authority) > gather_count; }, 5s);
    const std::uint64_t received_count = count_answers() - answer_count;
    const bool is_read_pending = read.wait_for(0s) == std::future_status::timeout;
    const std::uint32_t victim = kills_authority ? authority : *contributor;
    const TimePoint crash_time = BootClock::now();
    cluster.kill_server(victim);
    read.get();
    cluster.get_relay().unblock_direction({*contributor, authority});
    print_duration(
        fmt::format("read after a crash of {} at {} of {} answers",
                    kills_authority ? "the authority" : "a contributor", received_count, answers_per_gather),
        BootClock::now() - crash_time);
    cluster.start_all_servers();
    return has_started && is_read_pending && received_count < answers_per_gather;
  }

  const InodeId directory = take_value(admin.call(Mkdir{"/hot", 0755, 64, std::min(server_count, 8U)})).inode;
  const std::uint64_t preload_count = select_size(500, 100'000);
  std::atomic<std::uint64_t> started_count = preload_count;
  std::atomic<std::uint64_t> acknowledged_count = preload_count;
};

TEST_F(GatherCrashTest, CountsStayWithinBoundsAndEndExact) {
  call_concurrently(admin, started_count, [](std::size_t index) { return Create{get_path(index)}; });
  std::vector<std::jthread> writers;
  for (std::uint32_t index = 0; index < select_size(3U, 64U); ++index) {
    writers.emplace_back(
        [this, index](const std::stop_token& token) { write_files(token, index % server_count); });
  }
  for (int round = 0; round < select_size(2, 6); ++round) {
    require_condition("a crash lands inside a gather", [&] { return crash_inside_gather(round % 2 == 0); });
  }
  for (std::jthread& writer : writers) writer.request_stop();
  writers.clear();

  const TimePoint quiet_time = BootClock::now();
  const auto has_root_totals = [&](const RecursiveTotals& expected) {
    return take_value(admin.call(Totals{"/"})).totals == expected;
  };
  const std::uint64_t byte_count = 10 * (started_count - preload_count);
  EXPECT_TRUE(wait_until([&] { return has_root_totals({started_count, 1, byte_count}); }));
  print_duration("from quiet until exact totals at the root", BootClock::now() - quiet_time);
  EXPECT_EQ(recount_directory(directory), started_count);

  // Drift that the sums hide would show as a directory that is empty but cannot be removed.
  call_concurrently(admin, started_count, [](std::size_t index) { return Unlink{get_path(index)}; });
  EXPECT_EQ(recount_directory(directory), 0U);
  EXPECT_TRUE(admin.call(Rmdir{"/hot"}));
  EXPECT_TRUE(wait_until([&] { return has_root_totals({}); }));
}

}  // namespace
}  // namespace fieldlock
