#include <csignal>

#include "cluster/monitoring/monitoring_fixture.h"

namespace fieldlock {
namespace {

class LocksTest : public MonitoringTest {
 protected:
  LocksTest() { take_value(admin.call(Create{path})); }

  [[nodiscard]] json read_lock(const std::string& name) const {
    return find_object(run_json({"locks", path}).at("locks"), "lock", name);
  }

  [[nodiscard]] json wait_for_waiter(const std::string& name) const {
    json lock;
    require_condition("the lock has a waiter",
                      [&] { return !(lock = read_lock(name)).at("waiters").empty(); });
    return lock;
  }

  /// Omits the calls of the setup, which can be slow too.
  [[nodiscard]] json list_slow_chmods() const {
    json chmods = json::array();
    const json report = run_json({"slow-operations"});
    for (const json& operation : report.at("slow_operations")) {
      if (operation.at("operation") == "chmod" && operation.at("path") != "/") chmods.push_back(operation);
    }
    return chmods;
  }

  [[nodiscard]] json wait_for_slow_operation(const std::string& reason) const {
    json operation;
    require_condition("a slow operation is reported", [&] {
      operation = find_object(list_slow_chmods(), "reason", reason);
      return !operation.is_null();
    });
    return operation;
  }

  const std::string path = create_directory_on(1) + "/a\x1B[2J\n.bam";
  BatchProcess holder{cluster.get_client_config_path()};
  Client writer = cluster.open_session(0);
};

TEST_F(LocksTest, NamesThePausedClientThatBlocksAChmod) {
  json request = make_ownership_request(path);
  request["session_server"] = 2;
  call_until_cached(holder, request);
  EXPECT_EQ(read_lock("ownership").at("state"), "shared");
  EXPECT_EQ(find_object(read_lock("ownership").at("holders"), "pid", holder.get_pid()).at("is_recalled"),
            false);
  pause_process(holder);
  auto chmod = start_call(writer, Chmod{path, 0600});

  const json lock = wait_for_waiter("ownership");
  EXPECT_THAT(run_text({"locks", path}),
              testing::ContainsRegex(
                  fmt::format("blocked by: recalled grant of client .*pid {} ", holder.get_pid())));
  EXPECT_EQ(lock.at("state"), "recalling");
  const json& waiter = lock.at("waiters").at(0);
  EXPECT_EQ(waiter.at("pid"), getpid());
  EXPECT_EQ(waiter.at("reason"), "recall");
  const json blocker = find_object(waiter.at("blocked_by"), "pid", holder.get_pid());
  EXPECT_EQ(blocker.at("server"), 2);
  EXPECT_EQ(blocker.at("program"), "fieldlock");
  EXPECT_NE(blocker.at("host"), "");
  EXPECT_NE(blocker.at("user"), "");
  EXPECT_EQ(read_lock("size").at("waiter_count"), 0);

  const json slow = wait_for_slow_operation("recall");
  EXPECT_EQ(slow.at("operation"), "chmod");
  EXPECT_THAT(slow.at("detail").get<std::string>(), HasSubstr(fmt::format("pid {} ", holder.get_pid())));
  holder.send_signal(SIGCONT);
  chmod.get();
  EXPECT_EQ(read_lock("ownership").at("waiter_count"), 0);
}

TEST_F(LocksTest, NamesTheExplicitLockThatBlocksAChmod) {
  ASSERT_EQ(holder.call({{"op", "lock"}, {"path", path}, {"groups", {"ownership"}}}).at("status"), "ok");
  auto chmod = start_call(writer, Chmod{path, 0600});

  const json waiter = wait_for_waiter("ownership").at("waiters").at(0);
  EXPECT_EQ(waiter.at("reason"), "explicit_lock");
  const json blocker = find_object(waiter.at("blocked_by"), "kind", "explicit_lock");
  EXPECT_EQ(blocker.at("pid"), holder.get_pid());
  EXPECT_EQ(blocker.at("is_exclusive"), true);

  EXPECT_EQ(wait_for_slow_operation("explicit_lock").at("path"), path);
  for (const std::string& text : {cluster.read_server_log(0), run_text({"slow-operations"})}) {
    EXPECT_THAT(text, testing::ContainsRegex(R"(chmod ".*/a\\x1b\[2J\\n.bam" .* for explicit_lock)"));
    EXPECT_THAT(text, Not(HasSubstr("\x1B")));
  }
  holder.wait_for_exit();
  chmod.get();
}

TEST_F(LocksTest, LimitsTheRateOfTheSlowOperationLog) {
  constexpr std::size_t call_count = 200;
  ASSERT_EQ(holder.call({{"op", "lock"}, {"path", path}, {"groups", {"ownership"}}}).at("status"), "ok");
  const TimePoint start_time = BootClock::now();
  for (std::size_t index = 0; index < call_count; ++index)
    writer.call_async(Chmod{path, 0600}, {}, [](auto /*result*/) {});
  require_condition("all calls are slow",
                    [&] { return read_metric(0, "fieldlock_slow_operations_total") >= call_count; });
  std::ignore = wait_for_slow_operation("explicit_lock");
  const auto line_count = std::ssize(list_slow_chmods());
  EXPECT_LE(line_count, 5 + ((BootClock::now() - start_time) / 1s));
  EXPECT_THAT(cluster.read_server_log(0), HasSubstr("more were not logged"));
}

TEST_F(LocksTest, ReportsAMissingLeaderWithoutAQuorum) {
  const InodeId inode = take_value(writer.stat(path)).attributes.inode;
  cluster.kill_servers(list_servers(1, server_count));
  writer.call_async(Chmod{inode, 0600}, {.timeout = 3s}, [](auto /*result*/) {});
  EXPECT_THAT(wait_for_slow_operation("leader").at("detail").get<std::string>(),
              HasSubstr("did not answer: 1 2"));
  const auto locks = take_value(cluster.open_cluster().inspect_locks({inode, Groups::ownership}));
  EXPECT_EQ(locks.value.at(0).state, LockState::unknown);
  EXPECT_EQ(locks.silent_servers, list_servers(1, server_count));
}

TEST_F(LocksTest, ShowsTheLocksThatApplyToThePath) {
  const auto list_locks = [&](const std::string& lock_path) {
    std::vector<std::string> names;
    const json report = run_json({"locks", lock_path});
    for (const json& lock : report.at("locks")) names.push_back(lock.at("lock"));
    return names;
  };
  EXPECT_THAT(list_locks(path), testing::ElementsAre("name", "ownership", "link", "xattr", "size"));
  EXPECT_THAT(list_locks("/"), testing::ElementsAre("ownership", "link", "xattr", "dirstat"));
  EXPECT_THAT(list_locks("/absent"), testing::ElementsAre("name"));
  EXPECT_EQ(cluster.run_cli({"locks", "/absent/name"}).exit_code, 1);
}

}  // namespace
}  // namespace fieldlock
