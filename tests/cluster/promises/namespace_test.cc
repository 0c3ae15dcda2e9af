// P4 and S3 without server faults: totals after concurrent changes, and renames that conflict.

#include <csignal>
#include <thread>

#include "cluster/promises/holders.h"

namespace fieldlock {
namespace {

class ConcurrentChangeTest : public ScenarioTest {
 protected:
  /// Sends all `requests` at once, spread over the servers.
  std::vector<Status> call_at_once(const std::vector<AnyRequest>& requests) {
    while (clients.size() < server_count) clients.push_back(cluster.open_session(clients.size()));
    std::vector<std::future<Status>> results;
    for (const AnyRequest& request : requests) {
      Client& client = clients[results.size() % server_count];
      results.push_back(
          std::async(std::launch::async, [&] { return get_result_status(client.execute(request)); }));
    }
    std::vector<Status> statuses;
    for (std::future<Status>& result : results) statuses.push_back(result.get());
    return statuses;
  }

  void expect_totals_through_every_server(const std::string& path, const RecursiveTotals& expected) {
    const TimePoint start_time = BootClock::now();
    require_condition("the totals are exact",
                      [&] { return take_value(admin.call(Totals{path})).totals == expected; });
    print_duration("time to exact totals", BootClock::now() - start_time);
    // Until 5 s of quiet, lagging totals may pass through the expected value and leave it again.
    std::this_thread::sleep_until(start_time + 5s);
    for (std::uint32_t server = 0; server < server_count; ++server) {
      EXPECT_EQ(take_value(cluster.open_session(server).call(Totals{path})).totals, expected) << server;
    }
  }

  std::vector<Client> clients;
};

TEST_F(ConcurrentChangeTest, TotalsCountTheFilesOfAClientThatIsKilledAtOnce) {
  constexpr std::uint64_t file_count = 100;
  BatchProcess writer{cluster.get_client_config_path()};
  for (const char* path : {"/a", "/a/b"}) writer.send_request({{"op", "mkdir"}, {"path", path}});
  for (std::uint64_t index = 0; index < file_count; ++index) {
    writer.send_request({{"op", "create"}, {"path", fmt::format("/a/b/{}", index)}});
  }
  for (std::uint64_t index = 0; index < file_count + 2; ++index)
    ASSERT_EQ(writer.receive_reply().at("status"), "ok");
  writer.send_signal(SIGKILL);
  expect_totals_through_every_server("/", {.file_count = file_count, .subdirectory_count = 2});
}

TEST_F(ConcurrentChangeTest, MkdirsInAllFragmentsSucceedAndAreCounted) {
  const std::uint64_t count = select_size(500, 20'000);
  take_value(admin.call(Mkdir{"/hot", 0755, 64}));
  const TimePoint start_time = BootClock::now();
  call_concurrently(admin, count, [](std::size_t index) { return Mkdir{fmt::format("/hot/{}", index)}; });
  print_duration(fmt::format("{} mkdirs", count), BootClock::now() - start_time);
  EXPECT_EQ(take_value(admin.stat("/hot")).attributes.dirstat->subdirectory_count, count);
  expect_totals_through_every_server("/hot", {.subdirectory_count = count});
}

TEST_F(ConcurrentChangeTest, ExactlyOneOfTwoMovesThatWouldFormACycleSucceeds) {
  const std::uint64_t round_count = select_size(20, 200);
  for (std::uint64_t round = 0; round < round_count; ++round) {
    const std::string left = fmt::format("/left-{}", round);
    const std::string right = fmt::format("/right-{}", round);
    const auto create_tree = [&](const std::string& top) {
      take_value(admin.call(Mkdir{top}));
      return take_value(admin.call(Mkdir{top + "/child"})).inode;
    };
    // A handle stays valid after the other move, so only the cycle check can refuse the second.
    const InodeId left_child = create_tree(left);
    const InodeId right_child = create_tree(right);
    std::vector<Status> statuses =
        call_at_once({Rename{left, {right_child, "moved"}}, Rename{right, {left_child, "moved"}}});
    std::ranges::sort(statuses);
    ASSERT_EQ(statuses, (std::vector{Status::ok, Status::invalid_argument}));
  }
  expect_totals_through_every_server("/", {.subdirectory_count = 4 * round_count});
}

TEST_F(ConcurrentChangeTest, OpposingRenamesLinksAndUnlinksOfOneInodeAllEnd) {
  const std::string origin = create_directory_on(0) + "/file";
  const std::vector directories{create_directory_on(0), create_directory_on(1), create_directory_on(2)};
  take_value(admin.call(Create{origin}));
  take_value(admin.call(SetSize{origin, 1000}));
  std::vector<AnyRequest> requests;
  for (std::size_t index = 0; index < select_size(15U, 125U); ++index) {
    const std::string first = directories[index % 3] + "/name";
    const std::string second = directories[(index + 1) % 3] + "/name";
    requests.insert(requests.end(),
                    {Link{origin, first}, Rename{first, second}, Rename{second, first}, Unlink{second}});
  }
  for (int round = 0; round < 5; ++round) {
    const TimePoint start_time = BootClock::now();
    for (const Status status : call_at_once(requests)) {
      EXPECT_TRUE(status == Status::ok || status == Status::not_found || status == Status::exists)
          << get_status_name(status);
    }
    print_duration(fmt::format("{} conflicting calls", requests.size()), BootClock::now() - start_time);
  }
  std::uint64_t name_count = 1;
  for (const std::string& directory : directories)
    name_count += take_value(admin.call(List{directory})).entries.size();
  EXPECT_EQ(take_value(admin.stat(origin)).attributes.link->link_count, name_count);
  const std::uint64_t directory_count = take_value(admin.call(List{"/"})).entries.size();
  expect_totals_through_every_server("/", {name_count, directory_count, 1000});
}

}  // namespace
}  // namespace fieldlock
