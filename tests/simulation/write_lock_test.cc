// Simulated mounts append to two files under the write lock, while the library changes the times of one and
// the size of the other. The servers and the client library are the real ones.

#include <gtest/gtest.h>

#include <algorithm>
#include <coroutine>
#include <deque>
#include <map>
#include <set>

#include "common/base/task.h"
#include "simulation/configuration.h"
#include "simulation/fault_injector.h"

namespace fieldlock::simulation {
namespace {

using namespace write_lock;  // NOLINT(google-build-using-namespace)

/// Each byte is the id of the writer that appended it, or zero in a hole.
using Contents = std::vector<WriterId>;

struct SimulatedFile {
  std::string path;
  bool is_truncated = false;
  std::map<std::uint64_t, Contents> generations;
  std::set<std::uint64_t> generations_in_use;  ///< By a writer that has not sent its release.
  std::map<WriterId, std::uint64_t> closed_offsets;
  std::set<WriterId> truncated_bytes;
};

// NOLINTBEGIN(readability-identifier-naming)
struct CallAwaiter : std::suspend_always {
  void await_suspend(std::coroutine_handle<> handle) {
    client.execute(request, {{}, timeout}, [this, handle](const HistoryRecord& record) {
      result = record.result;
      handle.resume();
    });
  }
  Result<AnyReply> await_resume() { return std::move(result); }

  ClientProcess& client;
  AnyRequest request;
  std::chrono::milliseconds timeout;
  Result<AnyReply> result;
};

struct DelayAwaiter : std::suspend_always {
  void await_suspend(std::coroutine_handle<> handle) const { client.run_after(delay, handle); }

  ClientProcess& client;
  Duration delay;
};
// NOLINTEND(readability-identifier-naming)

CallAwaiter call_cluster(ClientProcess& client, AnyRequest request) {
  return {{}, client, std::move(request), 6s};
}

CallAwaiter send_step(ClientProcess& client, const SimulatedFile& file, write_lock::Step step,
                      std::uint64_t size = 0) {
  return call_cluster(client, SetSize{.location = file.path, .size = size, .step = step});
}

Task<std::optional<SizeGroup>> read_size_group(ClientProcess& client, const SimulatedFile& file) {
  const Result<AnyReply> reply = co_await call_cluster(client, Stat{file.path, Groups::size});
  co_return reply ? std::get<StatReply>(*reply).attributes.size : std::nullopt;
}

class WriteLockSimulation {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  explicit WriteLockSimulation(std::uint64_t seed) : random_(seed) {
    const std::uint32_t server_count = configuration_.node.cluster_map.server_count;
    for (std::uint32_t index = 0; index < server_count; ++index) {
      NodeOptions node = configuration_.node;
      node.server = static_cast<ServerId>(index);
      servers_.emplace_back(world_, network_, random_.draw_seed(), node, configuration_.disk);
    }
    for (ServerProcess& server : servers_) server.start();
    for (int index = 0; index < 4; ++index) {
      clients_
          .emplace_back(world_, network_, history_, random_.draw_seed(),
                        SessionCoreOptions{.server_count = server_count})
          .start();
    }
    for (const SimulatedFile& file : files_) measure_call(0, Create{file.path});
    world_.run_for(5s);
  }

  ~WriteLockSimulation() {
    for (ClientProcess& client : clients_) client.crash();
    for (ServerProcess& server : servers_) server.crash(true);
  }

  void run_workload(bool has_faults) {
    has_faults_ = has_faults;
    FaultTargets targets{network_, idle_workload_, {}, {}, configuration_.node.cluster_map.failure_tolerance};
    for (ServerProcess& server : servers_) targets.servers.push_back(&server);
    for (ClientProcess& client : clients_) targets.clients.push_back(&client);
    FaultInjector& injector = injector_.emplace(world_, random_.draw_seed(), std::move(targets));
    if (has_faults) injector.start();
    for (ClientProcess& client : clients_) {
      for (SimulatedFile& file : files_) tasks_.spawn(run_client(client, file));
    }
    world_.run_for(has_faults ? 12s : 3s);
    injector.heal();
    is_finishing_ = true;
    wait_for_tasks();
    for (SimulatedFile& file : files_) {
      measure_call(0, Stat{file.path});
      tasks_.spawn(check_file(clients_.front(), file));
    }
    wait_for_tasks();
  }

  HistoryRecord execute_call(std::size_t client_index, const AnyRequest& request) {
    std::optional<HistoryRecord> result;
    ClientProcess& client = clients_.at(client_index);
    client.run_after(0s, [&] {
      client.execute(request, {{}, long_timeout}, [&](const HistoryRecord& record) { result = record; });
    });
    while (!result) world_.run_for(1ms);
    return *result;
  }

  Duration measure_call(std::size_t client_index, const AnyRequest& request) {
    const HistoryRecord record = execute_call(client_index, request);
    EXPECT_TRUE(record.result);
    return Duration{record.end_ns - record.start_ns};
  }

  void crash_client(std::size_t index) { clients_.at(index).crash(); }
  [[nodiscard]] Duration get_lease_duration() const { return configuration_.node.cluster_map.lease_duration; }
  [[nodiscard]] std::map<std::string, int>& get_event_counts() { return event_counts_; }

 private:
  void wait_for_tasks() {
    EXPECT_TRUE(world_.run_until([&] { return tasks_.get_task_count() == 0; }, 120s));
  }

  /// With faults, some delays outlast a lease.
  DelayAwaiter draw_delay(ClientProcess& client) {
    const Duration max_delay = has_faults_ && random_.draw_percent(10) ? 3 * get_lease_duration() : 5ms;
    return {{}, client, random_.draw_duration(0s, max_delay)};
  }

  Task<> run_client(ClientProcess& client, SimulatedFile& file) {
    while (!is_finishing_) {
      co_await DelayAwaiter{{}, client, random_.draw_duration(0s, 200ms)};
      const std::size_t choice = random_.pick_weighted({5, 2, 2, 1});
      if (choice == 0) co_await append_byte(client, file);
      if (choice == 1) co_await check_file(client, file);
      if (choice == 2) co_await recover_size(client, file);
      if (choice == 3) co_await change_through_library(client, file);
    }
  }

  Task<> append_byte(ClientProcess& client, SimulatedFile& file) {
    const WriterId writer{++writer_count_};
    if (!co_await send_step(client, file, Acquire{writer})) co_return;
    const std::optional<SizeGroup> group = co_await read_size_group(client, file);
    if (group && group->content.is_abandoned) co_await replace_generation(client, file, *group);
    if (!group || group->content.writer != writer) co_return;

    EXPECT_TRUE(file.generations_in_use.insert(group->content.generation).second)
        << "a generation has two writers";
    Contents& contents = file.generations[group->content.generation];
    co_await draw_delay(client);
    EXPECT_GE(contents.size(), group->written_size);
    contents.resize(group->written_size);
    if (!group->content.is_tail_valid &&
        !co_await send_step(client, file, Publish{.writer = writer, .is_tail_valid = true}))
      co_return;
    co_await draw_delay(client);
    contents.resize(group->size);
    contents.push_back(writer);
    co_await wait_for_recall(client, file, writer);

    file.generations_in_use.erase(group->content.generation);
    const Publish publish{.writer = writer, .mtime_ns = 1, .is_tail_valid = true, .should_release = true};
    const Result<AnyReply> result = co_await send_step(client, file, publish, group->size + 1);
    if (result) file.closed_offsets[writer] = group->size;
    ++event_counts_[result ? "closed" : std::string{get_status_name(result.error().status)}];
  }

  Task<> wait_for_recall(ClientProcess& client, const SimulatedFile& file, WriterId writer) {
    while (!is_finishing_) {
      co_await draw_delay(client);
      const std::optional<SizeGroup> group = co_await read_size_group(client, file);
      if (!group || group->content.writer != writer || group->content.is_recalled ||
          group->content.is_publication_requested)
        co_return;
    }
  }

  Task<> replace_generation(ClientProcess& client, SimulatedFile& file, SizeGroup group) {
    const std::uint64_t source = group.content.generation;
    const std::uint64_t target = group.content.last_generation + 1;
    if (!co_await send_step(client, file, ReserveGeneration{target})) co_return;
    EXPECT_FALSE(file.generations.contains(target));
    Contents& copy = file.generations[target] = file.generations[source];
    if (!group.content.is_tail_valid) copy.resize(group.written_size);
    const std::uint64_t length = copy.size();
    co_await draw_delay(client);
    if (co_await send_step(client, file, SwitchGeneration{source, target}, length))
      ++event_counts_["switched"];
  }

  Task<> recover_size(ClientProcess& client, SimulatedFile& file) {
    const std::optional<SizeGroup> group = co_await read_size_group(client, file);
    if (!group || !group->content.is_tail_valid) co_return;
    const ContentState& content = group->content;
    const std::uint64_t length = file.generations[content.generation].size();
    if (length <= group->written_size) co_return;
    co_await send_step(client, file, RequestPublication{content.writer});
    co_await draw_delay(client);
    if (co_await send_step(client, file, RecoverSize{content.writer, content.generation, group->ctime_ns},
                           length))
      ++event_counts_["recovered"];
  }

  Task<> change_through_library(ClientProcess& client, SimulatedFile& file) {
    if (!file.is_truncated) {
      co_await call_cluster(client, SetTimes{file.path, {}, {TimeUpdate::Kind::now}});
      co_return;
    }
    const std::uint64_t size = random_.draw_below(4);
    const auto closed_offsets = file.closed_offsets;
    if (!co_await call_cluster(client, SetSize{file.path, size})) co_return;
    for (const auto& [writer, offset] : closed_offsets) {
      if (offset >= size && file.truncated_bytes.insert(writer).second) ++event_counts_["truncated"];
    }
  }

  static Task<> check_file(ClientProcess& client, SimulatedFile& file) {
    co_await DelayAwaiter{{}, client, 0s};
    const auto closed_offsets = file.closed_offsets;
    const auto truncated_bytes = file.truncated_bytes;
    const std::optional<SizeGroup> group = co_await read_size_group(client, file);
    if (!group) co_return;
    Contents contents = file.generations[group->content.generation];
    contents.resize(group->written_size);
    for (const WriterId byte : contents)
      EXPECT_FALSE(truncated_bytes.contains(byte)) << "a truncated byte returned";
    if (file.is_truncated) co_return;
    EXPECT_EQ(std::ranges::count(contents, WriterId{}), 0) << "the log has a hole";
    for (const auto& [writer, offset] : closed_offsets)
      EXPECT_TRUE(offset < contents.size() && contents[offset] == writer) << "a closed byte is lost";
  }

  Random random_;
  Configuration configuration_ = draw_configuration(random_);
  World world_{false};
  Network network_{world_, random_.draw_seed(), configuration_.max_network_latency};
  History history_;
  std::deque<ServerProcess> servers_;
  std::deque<ClientProcess> clients_;
  Workload idle_workload_{world_, 0, {}, 0};
  std::optional<FaultInjector> injector_;

  std::vector<SimulatedFile> files_{{"/log"}, {"/rotated", /*is_truncated=*/true}};
  std::uint64_t writer_count_ = 0;
  std::map<std::string, int> event_counts_;
  bool has_faults_ = false;
  bool is_finishing_ = false;
  TaskScope tasks_;
};

TEST(WriteLock, ResponsiveWritersNeverLoseTheLock) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    WriteLockSimulation simulation{seed};
    simulation.run_workload(/*has_faults=*/false);
    EXPECT_GT(simulation.get_event_counts()["closed"], 10);
    EXPECT_EQ(simulation.get_event_counts()["lock_lost"], 0);
  }
}

TEST(WriteLock, ContentsStayCorrectUnderFaults) {
  std::map<std::string, int> event_counts;
  // With --gtest_shuffle, --gtest_repeat runs further seeds.
  const std::uint64_t seed_count = 40;
  const std::uint64_t first_seed =
      GTEST_FLAG_GET(shuffle) ? seed_count * testing::UnitTest::GetInstance()->random_seed() : 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    SCOPED_TRACE(seed);
    WriteLockSimulation simulation{seed};
    simulation.run_workload(/*has_faults=*/true);
    for (const auto& [event, count] : simulation.get_event_counts()) event_counts[event] += count;
  }
  for (const char* event : {"closed", "lock_lost", "switched", "recovered", "truncated"})
    EXPECT_GT(event_counts[event], 0) << event;
}

TEST(WriteLock, ASizeIsRecoveredOnlyFromAValidTail) {
  WriteLockSimulation simulation{1};
  const WriterId writer{1};
  const auto apply_step = [&](write_lock::Step step, std::uint64_t size) {
    return simulation.execute_call(0, SetSize{.location = "/log", .size = size, .step = step}).result;
  };
  ASSERT_TRUE(apply_step(Acquire{writer}, 0));
  for (const bool is_tail_valid : {false, true}) {
    ASSERT_TRUE(apply_step(Publish{.writer = writer, .is_tail_valid = is_tail_valid}, 0));
    const Result<AnyReply> reply = simulation.execute_call(0, Stat{"/log", Groups::size}).result;
    ASSERT_TRUE(reply);
    const SizeGroup group = std::get<StatReply>(*reply).attributes.size.value_or(SizeGroup{});
    EXPECT_EQ(apply_step(RecoverSize{writer, group.content.generation, group.ctime_ns}, 5).has_value(),
              is_tail_valid);
  }
}

TEST(WriteLock, ADeadWriterDelaysATruncationByOneLease) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    WriteLockSimulation simulation{seed};
    simulation.measure_call(1, Create{.location = "/new", .writer = WriterId{1}});
    // The leases of its grant and of its lock must run out together.
    for (int index = 0; index < 3; ++index) simulation.measure_call(1, Stat{"/new"});
    simulation.crash_client(1);
    const Duration duration = simulation.measure_call(0, SetSize{"/new", 5});
    EXPECT_GE(duration, simulation.get_lease_duration());
    EXPECT_LE(duration, simulation.get_lease_duration() + 200ms);
  }
}

// As tests/reproductions/dead_writer_delays_two_leases.py.
TEST(WriteLock, AReadersWaitForADeadWriterCountsTowardsItsRecall) {
  WriteLockSimulation simulation{1};
  simulation.measure_call(1, Create{.location = "/new", .writer = WriterId{1}});
  for (int index = 0; index < 3; ++index) simulation.measure_call(1, Stat{"/new"});
  simulation.crash_client(1);
  const InodeId inode =
      std::get<StatReply>(simulation.execute_call(0, Stat{"/new"}).result.value()).attributes.inode;
  const Duration duration =
      simulation.measure_call(0, SetSize{.location = inode, .step = RequestPublication{WriterId{1}}}) +
      simulation.measure_call(0, SetSize{.location = inode, .step = Acquire{WriterId{2}}});
  EXPECT_GE(duration, simulation.get_lease_duration());
  EXPECT_LE(duration, (simulation.get_lease_duration() * 5 / 4) + 200ms);
}

// As tests/reproductions/library_change_after_dead_writer.py.
TEST(WriteLock, TruncationsLimitTheTailOfADeadWriterAndKeepTheirMtime) {
  for (const bool is_copied : {false, true}) {
    WriteLockSimulation simulation{1};
    const auto read_group = [&] {
      const Result<AnyReply> reply = simulation.execute_call(0, Stat{"/new", Groups::size}).result;
      return std::get<StatReply>(reply.value()).attributes.size.value_or(SizeGroup{});
    };
    const auto apply_step = [&](write_lock::Step step) {
      simulation.measure_call(0, SetSize{.location = "/new", .size = 30, .step = step});
    };
    simulation.measure_call(1, Create{.location = "/new", .writer = WriterId{1}});
    for (const std::uint64_t size : {10, 5, 20}) simulation.measure_call(0, SetSize{"/new", size});
    const SizeGroup truncated = read_group();
    if (is_copied) apply_step(ReserveGeneration{1});
    apply_step(is_copied ? write_lock::Step{SwitchGeneration{.target = 1, .mtime_ns = 7}}
                         : RecoverSize{.ctime_ns = truncated.ctime_ns, .mtime_ns = 7});
    const SizeGroup recovered = read_group();
    EXPECT_EQ(recovered.size, 20);
    EXPECT_EQ(recovered.written_size, 5);
    EXPECT_EQ(recovered.mtime_ns, truncated.mtime_ns);
    // The copy has the truncated bytes, and no limit.
    EXPECT_EQ(recovered.content.is_tail_valid, !is_copied);
  }
}

}  // namespace
}  // namespace fieldlock::simulation
