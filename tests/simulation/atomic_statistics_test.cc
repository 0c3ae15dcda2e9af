// Statistics of a directory beside transactions that change its counts on several shards, as in
// tests/reproductions/half_unlink_in_statistics.py.

#include <gtest/gtest.h>

#include <limits>
#include <ranges>
#include <set>

#include "history/checker.h"
#include "simulation/directed_cluster.h"

namespace fieldlock::simulation {
namespace {

struct Variant {
  bool uses_last_agent = false;
  bool uses_two_rounds = false;
  bool has_crashes = false;
};

/// Every file of /target has `file_size` bytes, and was created in another directory.
class AtomicStatisticsTest : public testing::TestWithParam<Variant>, public DirectedCluster {
 protected:
  static constexpr std::uint32_t server_count = 5;
  static constexpr std::size_t source_count = 8;
  static constexpr std::size_t file_count = 400;
  static constexpr std::uint64_t file_size = 100;

  void SetUp() override {
    options.cluster_map = {server_count, server_count, 2};
    TransactionOptions& transactions = options.authority.transactions;
    if (GetParam().uses_last_agent) {
      transactions.min_last_agent_transaction_count = 0;
      transactions.min_last_agent_loop_delay = 0us;
    }
    if (GetParam().uses_two_rounds) transactions.max_staged_participant_count = 0;
    ASSERT_TRUE(start_servers());
    ClientProcess& writer = add_client();
    const InodeId target =
        std::get<InodeReply>(execute(writer, Mkdir{"/target", 0777, 4, 2}).result.value()).inode;
    home = std::to_underlying(options.cluster_map.get_preferred_leader(get_home_shard(target)));
    for (std::size_t index = 0; index < source_count; ++index)
      ASSERT_TRUE(execute(writer, Mkdir{fmt::format("/source{}", index)}).result);
    for (std::size_t index = 0; index < file_count; ++index) {
      ASSERT_TRUE(execute(writer, Create{get_source_path(index)}).result);
      ASSERT_TRUE(execute(writer, SetSize{get_source_path(index), file_size}).result);
    }
  }

  static std::string get_source_path(std::size_t index) {
    return fmt::format("/source{}/{}", index % source_count, index);
  }

  void repeat_statistics_read(ClientProcess& reader) {
    reader.execute(Stat{"/target", Groups::dirstat}, {{}, 30s}, [this, &reader](const HistoryRecord& record) {
      ASSERT_TRUE(record.result);
      const DirstatGroup statistics = std::get<StatReply>(*record.result).attributes.dirstat.value();
      answers.emplace(statistics.file_count, statistics.byte_count);
      if (!is_finished) repeat_statistics_read(reader);
    });
  }

  /// Client 1 + N is the reader on server N.
  void start_readers() {
    for (std::uint32_t index = 0; index < server_count; ++index) {
      ClientProcess& reader = add_client(static_cast<ServerId>(index));
      reader.run_after(0s, [this, &reader] { repeat_statistics_read(reader); });
    }
  }

  Network::Host draw_late_host() {
    return (home + 1 + (random.draw_seed() % (server_count - 1))) % server_count;
  }

  /// `late_host` gets the requests of the gathers only after the others have answered.
  void delay_gathers(Network::Host late_host) {
    network.block(home, late_host);
    world.schedule(40ms, [this] { network.heal(); });
    world.run_for(5ms);
  }

  Network::Host home = 0;  ///< Of /target.
  std::set<std::pair<std::uint64_t, std::uint64_t>> answers;
  bool is_finished = false;
};

TEST_P(AtomicStatisticsTest, CountAndBytesIncludeTheSameTransactions) {
  start_readers();
  std::size_t request_count = 0;
  bool are_all_running = true;
  for (ServerProcess& server : servers) {
    server.set_probe_observer([&](ServerProcess& source, std::string_view probe) {
      if (GetParam().has_crashes && probe == "gather.request_received" && ++request_count % 1500 == 0 &&
          std::exchange(are_all_running, false)) {
        source.request_crash(false);
        world.schedule(100ms, [&source] { source.start(); });
        world.schedule(3s, [&] { are_all_running = true; });
      }
    });
  }
  ClientProcess& writer = clients.front();
  for (std::size_t index = 0; index < file_count; index += 2) {
    const std::string path = fmt::format("/target/{}", index);
    ASSERT_TRUE(execute(writer, Rename{get_source_path(index), path}).result);
    ASSERT_TRUE(execute(writer, Rename{get_source_path(index + 1), path}).result);
    ASSERT_TRUE(index % 6 == 0 ? execute(writer, Rename{path, get_source_path(index)}).result
                               : execute(writer, Unlink{path}).result);
  }
  is_finished = true;
  world.run_for(5s);
  for (ServerProcess& server : servers) server.set_probe_observer({});
  using Answer = decltype(answers)::value_type;
  EXPECT_EQ(answers, (std::set{Answer{0, 0}, Answer{1, file_size}}));
  EXPECT_EQ(world.get_counters().get("txn.committed_by_last_agent") > 0, GetParam().uses_last_agent);
  const history::Report report = history::check_history(history.records, {});
  EXPECT_EQ(report.get_verdict(), history::Verdict::passed) << history::format_report(report);
}

// See tests/reproductions/statistics_mix_truncation_and_unlink.py.
TEST_P(AtomicStatisticsTest, ATransactionCountsOnlyWithTheChangesThatItDependsOn) {
  start_readers();
  constexpr std::uint64_t reduced_size = 30;
  for (std::size_t index = 0; index < file_count / 2; ++index) {
    const Network::Host late_host = draw_late_host();
    ClientProcess& writer = clients[1 + late_host];
    const std::string path = fmt::format("/target/{}", index);
    ASSERT_TRUE(execute(writer, Rename{get_source_path(index), path}).result);
    delay_gathers(late_host);
    ASSERT_TRUE(execute(writer, SetSize{path, reduced_size}).result);
    ASSERT_TRUE(index % 2 == 0 ? execute(writer, Unlink{path}).result
                               : execute(writer, Rename{path, get_source_path(index)}).result);
    world.run_for(200ms);
  }
  is_finished = true;
  world.run_for(5s);
  // A slow read can include one file's arrival without the previous one's removal.
  for (const auto& [count, byte_count] : answers) {
    bool is_possible = false;
    for (std::uint64_t reduced_count = 0; reduced_count <= count; ++reduced_count)
      is_possible =
          is_possible || byte_count == (reduced_count * reduced_size) + ((count - reduced_count) * file_size);
    EXPECT_TRUE(is_possible) << count << " files with " << byte_count << " bytes";
  }
  EXPECT_GT(world.get_counters().get("gather.local_change_added"), 0U);
}

// As tests/reproductions/statistics_count_bytes_without_their_file.py.
TEST_P(AtomicStatisticsTest, NoBytesCountWithoutAFileThatIsEmptyAtItsTransaction) {
  start_readers();
  for (std::size_t index = 0; index < 60; ++index) {
    const Network::Host late_host = draw_late_host();
    ClientProcess& writer = clients[1 + late_host];
    const std::string path = fmt::format("/target/{}", index);
    ASSERT_TRUE(execute(writer, SetSize{get_source_path(index), 0}).result);
    delay_gathers(late_host);
    ASSERT_TRUE(execute(writer, Rename{get_source_path(index), path}).result);
    ASSERT_TRUE(execute(writer, SetSize{path, file_size}).result);
    world.run_for(200ms);
    delay_gathers(late_host);
    ASSERT_TRUE(execute(writer, SetSize{path, 0}).result);
    ASSERT_TRUE(index % 2 == 0 ? execute(writer, Unlink{path}).result
                               : execute(writer, Rename{path, get_source_path(index)}).result);
    world.run_for(200ms);
  }
  is_finished = true;
  world.run_for(5s);
  EXPECT_FALSE(answers.contains({0, file_size}));
  EXPECT_TRUE(answers.contains({1, file_size}));
}

// As tests/reproductions/statistics_count_bytes_before_link.py.
TEST_P(AtomicStatisticsTest, NoBytesCountWithoutTheLinkThatInheritsThem) {
  start_readers();
  for (std::size_t index = 0; index < 40; ++index) {
    const Network::Host late_host = draw_late_host();
    ClientProcess& writer = clients[1 + late_host];
    const std::string path = fmt::format("/target/{}", index);
    delay_gathers(late_host);
    ASSERT_TRUE(execute(writer, Link{get_source_path(index), path}).result);
    ASSERT_TRUE(execute(writer, Unlink{get_source_path(index)}).result);
    world.run_for(200ms);
    ASSERT_TRUE(execute(writer, Unlink{path}).result);
    world.run_for(200ms);
  }
  is_finished = true;
  world.run_for(5s);
  EXPECT_FALSE(answers.contains({0, file_size}));
  EXPECT_TRUE(answers.contains({1, file_size}));
}

// As tests/reproductions/statistics_miss_bytes_of_promoted_link.py.
TEST_P(AtomicStatisticsTest, ALinkCountsWithTheBytesThatItInheritedBeforeItsUnlink) {
  ClientProcess& writer = clients.front();
  const InodeId inode = std::get<InodeReply>(execute(writer, Create{"/target/file"}).result.value()).inode;
  ASSERT_TRUE(execute(writer, SetSize{"/target/file", file_size}).result);
  const auto get_link_path = [](std::size_t index) {
    return fmt::format("/source{}/link{}", index % source_count, index);
  };
  ASSERT_TRUE(execute(writer, Rename{"/target/file", get_link_path(0)}).result);
  start_readers();
  std::set<std::pair<std::uint64_t, std::uint64_t>> later_answers;
  for (std::size_t index = 0; index < 40; ++index) {
    ClientProcess& unlinker = clients[1 + home];
    ASSERT_TRUE(execute(writer, Link{inode, "/target/link"}).result);
    ASSERT_TRUE(execute(writer, Link{inode, get_link_path(index + 1)}).result);
    const std::size_t record_count = history.records.size();
    std::int64_t unlink_end_ns = std::numeric_limits<std::int64_t>::max();
    unlinker.run_after(0s, [&] {
      unlinker.execute(Unlink{get_link_path(index)}, {{}, 30s}, [&](const HistoryRecord& record) {
        EXPECT_TRUE(record.result);
        unlink_end_ns = record.end_ns;
        unlinker.execute(Unlink{"/target/link"}, {{}, 30s}, [](const HistoryRecord& /*record*/) {});
      });
    });
    world.run_for(100ms);
    for (const HistoryRecord& record : history.records | std::views::drop(record_count)) {
      if (record.start_ns <= unlink_end_ns || !std::holds_alternative<Stat>(record.request)) continue;
      const DirstatGroup statistics = std::get<StatReply>(record.result.value()).attributes.dirstat.value();
      later_answers.emplace(statistics.file_count, statistics.byte_count);
    }
  }
  is_finished = true;
  world.run_for(5s);
  EXPECT_FALSE(later_answers.contains({1, 0}));
  EXPECT_TRUE(later_answers.contains({0, 0}));
}

TEST_P(AtomicStatisticsTest, ARenameToAnAbsentNameInTheDirectoryNeedsNoSecondRound) {
  start_readers();
  ClientProcess& writer = clients.front();
  const std::uint64_t prepare_count = world.get_counters().get("txn.prepare_sent");
  for (std::size_t index = 0; index < 40; ++index) {
    const std::string path = fmt::format("/target/source{}", index);
    ASSERT_TRUE(execute(writer, Create{path}).result);
    ASSERT_TRUE(execute(writer, Rename{path, fmt::format("/target/destination{}", index)}).result);
  }
  is_finished = true;
  world.run_for(1s);
  EXPECT_GT(world.get_counters().get("txn.prepare_sent"), prepare_count + 10);
  EXPECT_EQ(world.get_counters().get("gather.changes_requested"), 0U);
}

// The source's shard keeps counting the renamed file, and the destination's subtracts the replaced one.
TEST_P(AtomicStatisticsTest, ANewSourceCountsOnlyWithTheReplacingRenameThatFreedItsName) {
  ClientProcess& writer = clients.front();
  ASSERT_TRUE(execute(writer, Create{"/target/0"}).result);
  start_readers();
  for (std::size_t index = 0; index < 60; ++index) {
    const std::string destination = fmt::format("/target/{}", index);
    const std::string source = fmt::format("/target/{}", index + 1);
    ASSERT_TRUE(execute(writer, Create{source}).result);
    world.run_for(100ms);
    const Network::Host late_host = draw_late_host();
    delay_gathers(late_host);
    ASSERT_TRUE(execute(clients[1 + late_host], Rename{source, destination}).result);
    ASSERT_TRUE(execute(clients[1 + late_host], Create{source}).result);
    world.run_for(100ms);
    ASSERT_TRUE(execute(writer, Unlink{destination}).result);
    world.run_for(100ms);
  }
  is_finished = true;
  world.run_for(5s);
  using Answer = decltype(answers)::value_type;
  EXPECT_EQ(answers, (std::set{Answer{1, 0}, Answer{2, 0}}));
}

// The unlink is local if the rename has moved the name to the shard of its inode.
TEST_P(AtomicStatisticsTest, AnUnlinkCountsOnlyWithTheLinkThatARenameHasMoved) {
  start_readers();
  for (std::size_t index = 0; index < 100; ++index) {
    const Network::Host late_host = draw_late_host();
    ClientProcess& writer = clients[1 + late_host];
    const std::string source = fmt::format("/target/source{}", index);
    const std::string destination = fmt::format("/target/destination{}", index);
    ASSERT_TRUE(execute(writer, Create{"/target/other"}).result);
    world.run_for(100ms);
    const std::size_t record_count = history.records.size();
    delay_gathers(late_host);
    ASSERT_TRUE(execute(writer, Link{get_source_path(index), source}).result);
    ASSERT_TRUE(execute(writer, Rename{source, destination}).result);
    ASSERT_TRUE(execute(writer, Unlink{destination}).result);
    world.run_for(100ms);
    for (const HistoryRecord& record : history.records | std::views::drop(record_count)) {
      if (!std::holds_alternative<Stat>(record.request)) continue;
      ASSERT_GE(std::get<StatReply>(record.result.value()).attributes.dirstat.value().file_count, 1U);
    }
    ASSERT_TRUE(execute(writer, Unlink{"/target/other"}).result);
  }
  is_finished = true;
  world.run_for(5s);
}

INSTANTIATE_TEST_SUITE_P(Commits, AtomicStatisticsTest,
                         testing::Values(Variant{}, Variant{.uses_last_agent = true},
                                         Variant{.uses_two_rounds = true}, Variant{.has_crashes = true},
                                         Variant{.uses_last_agent = true, .has_crashes = true}));

}  // namespace
}  // namespace fieldlock::simulation
