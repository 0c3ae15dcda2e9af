// Totals and times of a directory whose name or parent is never left alone. See the scripts
// totals_frozen_by_contended_lock, renamed_directory_totals_starve and directory_mtime_goes_back.

#include <gtest/gtest.h>

#include "simulation/directed_cluster.h"

namespace fieldlock::simulation {
namespace {

/// The parameter shifts the shards that the directories get.
class ContendedTotalsTest : public testing::TestWithParam<int>, public DirectedCluster {
 protected:
  void SetUp() override {
    options.cluster_map = {3, 6, 1};
    ASSERT_TRUE(start_servers());
    add_client();
    for (int index = 0; index < GetParam(); ++index) make_directory(Mkdir{fmt::format("/unused{}", index)});
    top = make_directory(Mkdir{"/top", 0777, 4, 3});
    directory = make_directory(Mkdir{"/top/a", 0777, 1});
    make_directory(Mkdir{"/top/b", 0777, 1});
    create_file("first");
  }

  InodeId make_directory(const Mkdir& request) {
    return std::get<InodeReply>(execute(clients.front(), request).result.value()).inode;
  }
  void create_file(const std::string& name) {
    ASSERT_TRUE(execute(clients.front(), Create{{directory, name}}).result);
  }

  void repeat_call(ClientProcess& client, const std::function<AnyRequest()>& make_request) {
    client.execute(make_request(), {{}, 30s}, [=, this, &client](const HistoryRecord& /*record*/) {
      ++call_count;
      repeat_call(client, make_request);
    });
  }

  /// Creates files in `directory` while `client_count` clients repeat their calls.
  void expect_exact_totals(int client_count, const std::function<AnyRequest()>& make_request) {
    for (int index = 0; index < client_count; ++index) {
      ClientProcess& client = add_client(static_cast<ServerId>(index % 3));
      client.run_after(0s, [=, this, &client] { repeat_call(client, make_request); });
    }
    world.run_for(500ms);
    for (std::uint64_t file_count = 2; file_count < 6; ++file_count) {
      create_file(fmt::format("f{}", file_count));
      const std::uint64_t previous_call_count = call_count;
      world.run_for(1s);
      const auto reply = std::get<TotalsReply>(execute(clients.front(), Totals{"/"}).result.value());
      EXPECT_EQ(reply.totals.file_count, file_count);
      EXPECT_GT(call_count, previous_call_count + 10) << "the reports starve the calls";
    }
  }

  std::int64_t read_mtime_ns() {
    const auto reply = execute(clients.front(), Stat{directory, Groups::dirstat}).result.value();
    return std::get<StatReply>(reply).attributes.dirstat.value_or(DirstatGroup{}).mtime_ns;
  }

  InodeId top{};
  InodeId directory{};
  std::uint64_t call_count = 0;
};

TEST_P(ContendedTotalsTest, BesideFailingRmdirs) {
  expect_exact_totals(4, [] { return Rmdir{"/top/a"}; });
}

TEST_P(ContendedTotalsTest, BesideSetTimesOfTheParent) {
  expect_exact_totals(8, [this] { return SetTimes{top, {}, {TimeUpdate::Kind::now}}; });
}

TEST_P(ContendedTotalsTest, BesideExchanges) {
  expect_exact_totals(
      2, [] { return Rename{.location = "/top/a", .new_location = "/top/b", .should_exchange = true}; });
}

TEST_P(ContendedTotalsTest, BesideRenamesToNewNames) {
  ASSERT_TRUE(execute(clients.front(), Rename{"/top/a", "/top/n0"}).result);
  expect_exact_totals(1, [this] {
    return Rename{fmt::format("/top/n{}", call_count), fmt::format("/top/n{}", call_count + 1)};
  });
}

TEST_P(ContendedTotalsTest, ARenameIntoADirectoryDoesNotUndoTheMtimeOfALaterCreate) {
  for (int index = 0; index < 20; ++index) {
    const std::string source = fmt::format("/top/source{}", index);
    ASSERT_TRUE(execute(clients.front(), Create{source}).result);
    ASSERT_TRUE(execute(clients.front(), Rename{source, {directory, fmt::format("moved{}", index)}}).result);
    const std::string name = fmt::format("created{}", index);
    create_file(name);
    const auto file = execute(clients.front(), Stat{{directory, name}, Groups::size}).result.value();
    EXPECT_GE(read_mtime_ns(), std::get<StatReply>(file).attributes.size.value_or(SizeGroup{}).mtime_ns);
  }
}

INSTANTIATE_TEST_SUITE_P(Placements, ContendedTotalsTest, testing::Range(0, 4));

}  // namespace
}  // namespace fieldlock::simulation
