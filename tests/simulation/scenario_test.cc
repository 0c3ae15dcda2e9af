// Fault sequences that random seeds rarely produce. Each test repeats its sequence with different latencies,
// clock rates and phases of the leases.

#include <gtest/gtest.h>

#include <algorithm>

#include "client/message_codec.h"
#include "history/checker.h"
#include "simulation/client_process.h"
#include "simulation/server_process.h"

namespace fieldlock::simulation {
namespace {

constexpr std::uint64_t seed_count = 12;
constexpr Duration lease_duration = ClusterMap{}.lease_duration;
constexpr Duration write_margin = 200ms;
constexpr Duration max_election_duration = 1s;
constexpr std::uint32_t old_mode = 0644;
constexpr std::uint32_t new_mode = 0600;

/// The client side of the operator's connections. The scenarios observe effects, not replies.
class OperatorEndpoint final : public ClientEndpoint {
 public:
  void receive(ServerId /*server*/, ConnectionId /*connection*/,
               std::optional<std::string> /*frame*/) override {}
};

/// A cluster with the file "/f". Its history is checked when it is destroyed.
class Scenario {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  Scenario(std::uint64_t seed, std::uint32_t server_count, std::uint32_t shard_count)
      : seed_(seed), random_(seed), network_(world_, random_.draw_seed(), 500us) {
    NodeOptions options;
    options.cluster_map = {server_count, shard_count, (server_count - 1) / 2};
    for (std::uint32_t index = 0; index < server_count; ++index) {
      options.server = static_cast<ServerId>(index);
      servers_.emplace_back(world_, network_, random_.draw_seed(), options, SimulatedDiskOptions{});
    }
    for (ServerProcess& server : servers_) server.start();
    wait_until_up();
    EXPECT_TRUE(execute(add_client(0), Create{"/f", old_mode}).result);
    run_for(random_.draw_duration(2s, 4s));
    EXPECT_EQ(get_server(0).get_led_shard_count(), 1U);
  }

  ~Scenario() {
    for (ClientProcess& client : clients_) client.crash();
    for (ServerProcess& server : servers_) server.crash(true);
    const history::Report report = history::check_history(history_.records, {});
    EXPECT_EQ(report.get_verdict(), history::Verdict::passed) << "seed " << seed_ << "\n"
                                                              << history::format_report(report);
  }

  /// Server 0 is the first authority.
  ServerProcess& get_server(std::size_t index) { return servers_.at(index); }
  std::deque<ServerProcess>& get_servers() { return servers_; }
  void run_for(Duration duration) { world_.run_for(duration); }

  void wait_until_up() {
    EXPECT_TRUE(world_.run_until([&] { return std::ranges::all_of(servers_, &ServerProcess::is_up); }, 30s));
  }

  void declare_lost(std::size_t lost_index) {
    std::string frame;
    client::append_message(frame, Hello{protocol_version, ClientId{1}});
    client::append_message(frame, Call{1, 1000, DeclareLostCall{{static_cast<ServerId>(lost_index)}}});
    const Network::Host host = network_.add_client();
    for (const ServerProcess& server : servers_)
      network_.send_to_server(network_.connect(host, operator_endpoint_, server.get_id()), frame);
  }

  /// Returns a client that can reach only the server `server_index`.
  ClientProcess& add_client(std::size_t server_index) {
    ClientProcess& client =
        clients_.emplace_back(world_, network_, history_, random_.draw_seed(),
                              SessionCoreOptions{.server_count = static_cast<std::uint32_t>(servers_.size()),
                                                 .first_server = static_cast<ServerId>(server_index)});
    block_other_servers(client.get_host(), server_index);
    client.start();
    return client;
  }

  /// Returns a client of `server_index` that has "/f" in its cache and keeps reading `path`.
  ClientProcess& add_holder(std::size_t server_index, const char* path = "/f") {
    ClientProcess& holder = add_client(server_index);
    schedule_read(holder, path);
    execute(holder, Stat{"/f", Groups::ownership});
    run_for(random_.draw_duration(1s, 2s));
    const Result<AnyReply> result = execute(holder, Stat{"/f", Groups::ownership}).result;
    EXPECT_TRUE(result && std::get<StatReply>(*result).is_cached);
    return holder;
  }

  void block_link(Network::Host left, Network::Host right) {
    network_.block(left, right);
    network_.block(right, left);
  }
  void isolate_server(std::size_t index) { block_other_servers(index, index); }
  void heal_network() { network_.heal(); }

  /// Returns the records in the order in which the calls ended.
  std::vector<HistoryRecord> execute_concurrently(ClientProcess& client,
                                                  const std::vector<AnyRequest>& requests,
                                                  std::chrono::milliseconds timeout) {
    std::vector<HistoryRecord> records;
    client.run_after(0s, [&] {
      for (const AnyRequest& request : requests)
        client.execute(request, {{}, timeout},
                       [&](const HistoryRecord& record) { records.push_back(record); });
    });
    while (records.size() < requests.size()) run_for(1ms);
    return records;
  }

  HistoryRecord execute(ClientProcess& client, const AnyRequest& request,
                        std::chrono::milliseconds timeout = 30s) {
    return execute_concurrently(client, {request}, timeout).front();
  }

  /// Changes the mode of "/f", and gives the holders time to return a stale one. Returns the latency.
  Duration change_mode(std::size_t server_index) {
    const Duration latency = measure_write(add_client(server_index), Chmod{"/f", new_mode});
    run_for(lease_duration);
    return latency;
  }

  Duration measure_write(ClientProcess& client, const AnyRequest& request) {
    const HistoryRecord record = execute(client, request);
    EXPECT_TRUE(record.result) << "seed " << seed_;
    return Duration{record.end_ns - record.start_ns};
  }

  /// Adds a client that keeps locking the link group of `path` for `hold_duration`, until `path` is gone.
  void add_locker(const std::string& path, Duration hold_duration) {
    repeat_lock(add_client(0), path, hold_duration);
  }

  /// Crashes the authority, and cuts off server 4 and its client, which keeps reading `path` from its cache.
  void fail_over_with_silent_holder(const char* path) {
    block_link(add_holder(4, path).get_host(), 4);
    isolate_server(4);
    get_server(0).crash(true);
  }

 private:
  void block_other_servers(Network::Host host, std::size_t excluded_index) {
    for (std::size_t index = 0; index < servers_.size(); ++index) {
      if (index != excluded_index) block_link(host, index);
    }
  }

  void schedule_read(ClientProcess& client, const char* path) {
    client.run_after(5ms, [this, &client, path] {
      client.execute(Stat{path, Groups::ownership}, {{}, 20ms},
                     [this, &client, path](const HistoryRecord& /*record*/) { schedule_read(client, path); });
    });
  }

  void repeat_lock(ClientProcess& client, const std::string& path, Duration hold_duration) {
    const auto unlock = [=, this, &client] {
      client.execute(Unlock{path, Groups::link}, {}, [=, this, &client](const HistoryRecord& /*record*/) {
        repeat_lock(client, path, hold_duration);
      });
    };
    client.run_after(0s, [=, &client] {
      client.execute(Lock{path, Groups::link, true}, {}, [=, &client](const HistoryRecord& record) {
        if (record.result) client.run_after(hold_duration, unlock);
      });
    });
  }

  std::uint64_t seed_;
  Random random_;
  World world_{false};
  Network network_;
  History history_;
  OperatorEndpoint operator_endpoint_;
  std::deque<ServerProcess> servers_;
  std::deque<ClientProcess> clients_;
};

void run_scenario(std::uint32_t server_count, const std::function<void(Scenario&)>& run_faults,
                  std::uint32_t shard_count = 1) {
  for (std::uint64_t seed = 1; seed <= seed_count; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Scenario scenario{seed, server_count, shard_count};
    run_faults(scenario);
  }
}

TEST(DurabilityScenario, WriteIsNotAcknowledgedUntilAQuorumHasSynced) {
  for (std::size_t synced_index = 0; synced_index < 3; ++synced_index) {
    run_scenario(3, [&](Scenario& scenario) {
      for (ServerProcess& server : scenario.get_servers()) {
        if (&server != &scenario.get_server(synced_index)) server.stall_disk(1s);
      }
      EXPECT_FALSE(scenario.execute(scenario.add_client(0), Chmod{"/f", new_mode}, 250ms).result);
      for (ServerProcess& server : scenario.get_servers()) server.crash(true);
      scenario.get_server(synced_index).get_disk() = {};
      for (ServerProcess& server : scenario.get_servers()) server.start();
      EXPECT_TRUE(scenario.execute(scenario.add_client(1), Stat{"/f", Groups::ownership}).result);
    });
  }
}

TEST(DurabilityScenario, RolledBackServerElectsNoLeaderWithoutTheCurrentCopy) {
  run_scenario(3, [](Scenario& scenario) {
    const SimulatedDisk backup = scenario.get_server(1).get_disk();
    scenario.isolate_server(2);
    scenario.change_mode(0);
    scenario.get_server(0).crash(true);
    scenario.get_server(1).crash(true);
    scenario.get_server(1).get_disk() = backup;
    scenario.get_server(1).start();
    scenario.heal_network();
    EXPECT_FALSE(scenario.execute(scenario.add_client(2), Stat{"/f", Groups::ownership}, 8s).result);
    scenario.get_server(0).start();
    EXPECT_TRUE(scenario.execute(scenario.add_client(2), Stat{"/f", Groups::ownership}).result);
  });
}

TEST(DurabilityScenario, DeclaringAServerLostRestoresServiceAfterPowerLoss) {
  for (std::size_t lost_index = 0; lost_index < 3; ++lost_index) {
    run_scenario(3, [&](Scenario& scenario) {
      EXPECT_TRUE(scenario.execute(scenario.add_client(0), SetSize{"/f", 1}).result);
      for (ServerProcess& server : scenario.get_servers()) server.crash(true);
      for (const std::size_t offset : {1, 2}) scenario.get_server((lost_index + offset) % 3).start();
      ClientProcess& client = scenario.add_client((lost_index + 1) % 3);
      EXPECT_FALSE(scenario.execute(client, Stat{"/f"}, 5s).result);
      scenario.declare_lost(lost_index);
      EXPECT_TRUE(scenario.execute(client, Stat{"/f"}).result);
      EXPECT_TRUE(scenario.execute(client, SetSize{"/f", 2}).result);
      scenario.get_server(lost_index).start();
      scenario.wait_until_up();
      EXPECT_TRUE(scenario.execute(scenario.add_client(lost_index), Stat{"/f"}).result);
    });
  }
}

TEST(LeaseScenario, WriteRevokesEveryHolderWithoutWaitingForALease) {
  run_scenario(3, [](Scenario& scenario) {
    for (const std::size_t server_index : {0, 1, 1, 2, 2}) scenario.add_holder(server_index);
    EXPECT_LT(scenario.change_mode(0), write_margin);
  });
}

TEST(LeaseScenario, WriteWaitsOneLeaseForAllCutOffClients) {
  run_scenario(3, [](Scenario& scenario) {
    // These keep the replica leases alive, whose expiry would otherwise end the wait as well.
    for (const std::size_t server_index : {0, 1, 2}) scenario.add_holder(server_index);
    const std::array holders{&scenario.add_holder(0), &scenario.add_holder(1), &scenario.add_holder(2)};
    for (std::size_t index = 0; index < holders.size(); ++index)
      scenario.block_link(holders.at(index)->get_host(), index);
    EXPECT_LT(scenario.change_mode(0), lease_duration + write_margin);
  });
}

TEST(LeaseScenario, WriteWaitsOneLeaseForACutOffSessionServer) {
  run_scenario(5, [](Scenario& scenario) {
    scenario.block_link(scenario.add_holder(4).get_host(), 4);
    scenario.isolate_server(4);
    EXPECT_LT(scenario.change_mode(1), lease_duration + write_margin);
  });
}

TEST(LeaseScenario, NewAuthorityWaitsForASilentSessionServer) {
  run_scenario(5, [](Scenario& scenario) {
    scenario.fail_over_with_silent_holder("/f");
    EXPECT_LT(scenario.change_mode(1), max_election_duration + lease_duration + write_margin);
  });
}

TEST(LeaseScenario, NewAuthorityDoesNotWaitForAServerWhoseGrantsHaveEnded) {
  run_scenario(5, [](Scenario& scenario) {
    scenario.add_holder(4).crash();
    scenario.run_for(10 * lease_duration);
    scenario.isolate_server(4);
    // The client that created "/f" is idle, so server 0 holds no grant either.
    scenario.get_server(0).crash(true);
    EXPECT_LT(scenario.change_mode(1), max_election_duration);
  });
}

TEST(LeaseScenario, NewAuthorityPublishesANewFileWithoutWaitingForASilentHolder) {
  run_scenario(5, [](Scenario& scenario) {
    scenario.fail_over_with_silent_holder("/f");
    ClientProcess& writer = scenario.add_client(1);
    Duration latency = scenario.measure_write(writer, Create{"/temporary"});
    latency += scenario.measure_write(writer, SetSize{"/temporary", 1});
    latency += scenario.measure_write(writer, Rename{"/temporary", "/published"});
    EXPECT_LT(latency, max_election_duration);
  });
}

TEST(LeaseScenario, NewAuthorityWaitsForASilentHolderOfAnAbsentName) {
  run_scenario(5, [](Scenario& scenario) {
    scenario.fail_over_with_silent_holder("/absent");
    EXPECT_GT(scenario.measure_write(scenario.add_client(1), Create{"/absent"}), max_election_duration);
    scenario.run_for(lease_duration);
  });
}

TEST(LeaseScenario, ABusyDirectoryEndsItsGrantsOfAbsentNames) {
  run_scenario(5, [](Scenario& scenario) {
    scenario.add_holder(4, "/absent");
    ClientProcess& writer = scenario.add_client(1);
    for (int index = 0; index < 300; ++index) {
      scenario.measure_write(writer, Create{fmt::format("/{}", index)});
      scenario.run_for(8ms);
    }
    scenario.isolate_server(4);
    scenario.get_server(0).crash(true);
    EXPECT_LT(scenario.measure_write(writer, Create{"/absent"}), max_election_duration);
    scenario.run_for(lease_duration);
  });
}

TEST(LeaseScenario, NewAuthorityWaitsForTheClientsOfARestartedSessionServer) {
  run_scenario(5, [](Scenario& scenario) {
    scenario.block_link(scenario.add_holder(4).get_host(), 4);
    for (const std::size_t index : {0, 4}) {
      scenario.get_server(index).crash(true);
      scenario.get_server(index).start();
    }
    EXPECT_LT(scenario.change_mode(1), max_election_duration + lease_duration + write_margin);
  });
}

TEST(LockOrderScenario, OpposingRenamesAcrossShardsDoNotDeadlock) {
  const auto run_renames = [](Scenario& scenario) {
    ClientProcess& client = scenario.add_client(0);
    ASSERT_TRUE(scenario.execute(client, Mkdir{"/d", 0777, 4, 3}).result);
    for (int round = 0; round < 16; ++round) {
      const std::string left = fmt::format("/d/left{}", round);
      const std::string right = fmt::format("/d/right{}", round);
      scenario.execute_concurrently(client, {Create{left}, Create{right}}, 1s);
      for (const HistoryRecord& record :
           scenario.execute_concurrently(client, {Rename{left, right}, Rename{right, left}}, 1s)) {
        ASSERT_TRUE(record.result) << "round " << round;
      }
    }
  };
  run_scenario(3, run_renames, 3);
}

TEST(LockOrderScenario, StreamsOfLocksOnBothInodesDoNotStarveARename) {
  const auto run_rename = [](Scenario& scenario) {
    ClientProcess& client = scenario.add_client(0);
    ASSERT_TRUE(scenario.execute(client, Mkdir{"/d", 0777, 4, 3}).result);
    for (const auto& [path, hold_duration] : {std::pair{"/d/source", 400ms}, {"/d/target", 900ms}}) {
      ASSERT_TRUE(scenario.execute(client, Create{path}).result);
      for (int index = 0; index < 3; ++index) scenario.add_locker(path, hold_duration);
    }
    scenario.run_for(1s);
    // One pass through the queues takes 3.9 s, and the second pass must succeed.
    EXPECT_TRUE(scenario.execute(client, Rename{"/d/source", "/d/target"}, 9s).result);
  };
  for (const std::uint32_t shard_count : {1, 3}) run_scenario(3, run_rename, shard_count);
}

}  // namespace
}  // namespace fieldlock::simulation
