// The identity of explicit locks, with the library and the servers together.

#include "simulation/scenario.h"

namespace fieldlock::simulation {
namespace {

constexpr LockScope outer_scope{1};
constexpr LockScope inner_scope{2};

/// A holder and another session, on three servers.
class LockScenario {
 public:
  explicit LockScenario(Scenario& scenario)
      : scenario_(scenario), holder_(scenario.add_client(0)), other_(scenario.add_client(1)) {}

  HistoryRecord execute(const AnyRequest& request, std::chrono::milliseconds timeout = 30s) {
    return scenario_.execute(holder_, request, timeout);
  }
  Status run(const AnyRequest& request) { return get_status(execute(request)); }
  Status write(const Location& location = "/f") { return run(SetXattr{location, "user.x", make_value()}); }

  /// The holder's frames do not arrive during the call.
  HistoryRecord execute_while_cut_off(const AnyRequest& request) {
    scenario_.block_link(holder_.get_host(), 0);
    HistoryRecord record = execute(request, 100ms);
    scenario_.run_for(lease_duration);
    scenario_.heal_network();
    return record;
  }

  Status resend(const HistoryRecord& unknown) {
    std::optional<Status> status;
    holder_.run_after(0s, [&] {
      holder_.resend(unknown, 30s, [&](const HistoryRecord& record) { status = get_status(record); });
    });
    while (!status) scenario_.run_for(1ms);
    return *status;
  }

  /// The other session writes, which breaks a lock. Returns whether it waited for one.
  bool break_lock(const Location& location = "/f") {
    return scenario_.measure_write(other_, SetXattr{location, "user.x", make_value()}) >= lease_duration;
  }

  std::vector<HistoryRecord> execute_concurrently(const std::vector<AnyRequest>& requests) {
    return scenario_.execute_concurrently(holder_, requests, 30s);
  }
  ClientProcess& get_other() { return other_; }

  static Status get_status(const HistoryRecord& record) {
    return record.result ? Status::ok : record.result.error().status;
  }

 private:
  std::string make_value() { return std::to_string(++write_count_); }

  Scenario& scenario_;
  ClientProcess& holder_;
  ClientProcess& other_;
  int write_count_ = 0;
};

void run_lock_scenario(const std::function<void(LockScenario&, Scenario&)>& run_calls) {
  run_scenario(3, [&](Scenario& scenario) {
    LockScenario locks{scenario};
    run_calls(locks, scenario);
  });
}

Lock make_lock(LockScope scope = {}, Groups groups = Groups::xattr, bool is_exclusive = true) {
  return {"/f", groups, is_exclusive, scope};
}

TEST(ExplicitLockScenario, UnlockReleasesTheLockThatWasTakenThroughItsPath) {
  run_lock_scenario([](LockScenario& locks, Scenario& /*scenario*/) {
    ASSERT_EQ(locks.run(Create{"/new"}), Status::ok);
    ASSERT_EQ(locks.run(Lock{"/new"}), Status::ok);
    ASSERT_EQ(locks.run(Lock{"/f"}), Status::ok);
    ASSERT_EQ(locks.run(Rename{"/new", "/f"}), Status::ok);
    EXPECT_EQ(locks.run(Unlock{"/f"}), Status::ok);
    EXPECT_TRUE(locks.break_lock());
    EXPECT_EQ(locks.write(), Status::lock_lost);
    EXPECT_EQ(locks.run(Unlock{"/new"}), Status::ok);
    EXPECT_EQ(locks.write(), Status::ok);
  });
}

TEST(ExplicitLockScenario, ScopeOutlastsEveryOtherLockOfItsSession) {
  for (const Lock& inner : {make_lock(inner_scope), make_lock(inner_scope, Groups::simple),
                            make_lock(inner_scope, Groups::simple, false), make_lock()}) {
    run_lock_scenario([&](LockScenario& locks, Scenario& /*scenario*/) {
      ASSERT_EQ(locks.run(make_lock(outer_scope)), Status::ok);
      ASSERT_EQ(locks.run(inner), Status::ok);
      EXPECT_EQ(locks.write(), Status::ok);
      ASSERT_EQ(locks.run(Unlock{"/f", Groups::simple, inner.scope}), Status::ok);
      EXPECT_EQ(locks.write(), Status::ok);
      EXPECT_TRUE(locks.break_lock());
      EXPECT_EQ(locks.write(), Status::lock_lost);
      ASSERT_EQ(locks.run(Unlock{.scope = outer_scope}), Status::ok);
      EXPECT_EQ(locks.write(), Status::ok);
    });
  }
}

TEST(ExplicitLockScenario, NewScopeHidesNoLossFromAnOpenOne) {
  run_lock_scenario([](LockScenario& locks, Scenario& /*scenario*/) {
    ASSERT_EQ(locks.run(make_lock(outer_scope)), Status::ok);
    EXPECT_TRUE(locks.break_lock());
    EXPECT_EQ(locks.write(), Status::lock_lost);
    ASSERT_EQ(locks.run(make_lock(inner_scope)), Status::ok);
    EXPECT_EQ(locks.write(), Status::lock_lost);
    ASSERT_EQ(locks.run(Unlock{.scope = outer_scope}), Status::ok);
    EXPECT_EQ(locks.write(), Status::ok);
    EXPECT_TRUE(locks.break_lock());
  });
}

TEST(ExplicitLockScenario, NestedScopeDoesNotQueueBehindAWaiter) {
  run_lock_scenario([](LockScenario& locks, Scenario& scenario) {
    ASSERT_EQ(locks.run(make_lock(outer_scope)), Status::ok);
    ClientProcess& waiter = locks.get_other();
    waiter.run_after(0s, [&] { waiter.execute(make_lock(), {}, [](const HistoryRecord& /*record*/) {}); });
    scenario.run_for(write_margin);
    ASSERT_EQ(locks.run(make_lock(inner_scope)), Status::ok);
    EXPECT_EQ(locks.write(), Status::ok);
  });
}

TEST(ExplicitLockScenario, ScopeThatEndsDuringItsLockIsReleased) {
  run_lock_scenario([](LockScenario& locks, Scenario& scenario) {
    for (const HistoryRecord& record :
         locks.execute_concurrently({make_lock(outer_scope), Unlock{.scope = outer_scope}}))
      EXPECT_TRUE(record.result);
    scenario.run_for(write_margin);
    EXPECT_FALSE(locks.break_lock());
    EXPECT_EQ(locks.write(), Status::ok);
  });
}

TEST(ExplicitLockScenario, SessionCompletesAFailedUnlockOfAScope) {
  run_lock_scenario([](LockScenario& locks, Scenario& scenario) {
    ASSERT_EQ(locks.run(make_lock(outer_scope)), Status::ok);
    EXPECT_EQ(LockScenario::get_status(locks.execute_while_cut_off(Unlock{.scope = outer_scope})),
              Status::unknown);
    scenario.run_for(10s);
    EXPECT_FALSE(locks.break_lock());
    EXPECT_EQ(locks.write(), Status::ok);
  });
}

TEST(ExplicitLockScenario, ResentUnlockKeepsALaterLock) {
  run_lock_scenario([](LockScenario& locks, Scenario& /*scenario*/) {
    ASSERT_EQ(locks.run(make_lock()), Status::ok);
    const HistoryRecord unlock = locks.execute_while_cut_off(Unlock{"/f"});
    ASSERT_EQ(LockScenario::get_status(unlock), Status::unknown);
    ASSERT_EQ(locks.run(make_lock()), Status::ok);
    EXPECT_EQ(locks.resend(unlock), Status::ok);
    EXPECT_TRUE(locks.break_lock());
    EXPECT_EQ(locks.write(), Status::lock_lost);
  });
}

TEST(ExplicitLockScenario, ResentWriteKeepsItsFenceAfterTheUnlock) {
  run_lock_scenario([](LockScenario& locks, Scenario& /*scenario*/) {
    ASSERT_EQ(locks.run(Mkdir{"/d"}), Status::ok);
    ASSERT_EQ(locks.run(Create{"/d/f"}), Status::ok);
    ASSERT_EQ(locks.run(Lock{"/d/f"}), Status::ok);
    EXPECT_TRUE(locks.break_lock("/d/f"));
    // It drops the cached name, so that the write travels with its lookup, and the resend takes a new
    // sequence.
    ASSERT_EQ(locks.run(Rename{"/d", "/e"}), Status::ok);
    const HistoryRecord write = locks.execute_while_cut_off(SetXattr{"/e/f", "user.x", "late"});
    ASSERT_EQ(LockScenario::get_status(write), Status::unknown);
    ASSERT_EQ(locks.run(Unlock{"/d/f"}), Status::ok);
    EXPECT_EQ(locks.resend(write), Status::lock_lost);
  });
}

TEST(ExplicitLockScenario, ScopeReplacesAPlainLockOnlyAfterItsLossWasReported) {
  run_lock_scenario([](LockScenario& locks, Scenario& /*scenario*/) {
    ASSERT_EQ(locks.run(make_lock()), Status::ok);
    EXPECT_TRUE(locks.break_lock());
    for (const auto& [scope, expected] :
         {std::pair{outer_scope, Status::lock_lost}, {inner_scope, Status::ok}}) {
      ASSERT_EQ(locks.run(make_lock(scope)), Status::ok);
      EXPECT_EQ(locks.write(), expected);
      ASSERT_EQ(locks.run(Unlock{.scope = scope}), Status::ok);
    }
  });
}

}  // namespace
}  // namespace fieldlock::simulation
