// The identity of explicit locks, with the library and the servers together.

#include <utility>

#include "client/explicit_locks.h"
#include "simulation/scenario.h"

namespace fieldlock::simulation {
namespace {

constexpr LockScope outer_scope{1};
constexpr LockScope inner_scope{2};
constexpr LockScope third_scope{3};
constexpr LockScope other_thread_scope{(std::uint64_t{1} << client::scope_counter_bit_count) + 1};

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

  /// The request arrives, and its reply does not.
  HistoryRecord execute_without_reply(const AnyRequest& request) {
    scenario_.block_direction(0, holder_.get_host());
    HistoryRecord record = execute(request, 100ms);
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

  /// Starts `request` in the holder or in the other session, and lets it reach the servers. The result is
  /// set when the call ends.
  using AsyncResult = std::shared_ptr<std::optional<HistoryRecord>>;
  AsyncResult start_holder_call(const AnyRequest& request) { return start_call(holder_, request, 30s); }
  AsyncResult start_other_call(const AnyRequest& request, std::chrono::milliseconds timeout = 30s) {
    return start_call(other_, request, timeout);
  }

  static Status get_status(const HistoryRecord& record) {
    return record.result ? Status::ok : record.result.error().status;
  }

 private:
  AsyncResult start_call(ClientProcess& client, const AnyRequest& request,
                         std::chrono::milliseconds timeout) {
    auto result = std::make_shared<std::optional<HistoryRecord>>();
    client.run_after(0s, [&client, request, timeout, result] {
      client.execute(request, {{}, timeout}, [result](const HistoryRecord& record) { *result = record; });
    });
    scenario_.run_for(write_margin);
    return result;
  }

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

FencingToken get_token(const HistoryRecord& lock) { return std::get<LockReply>(lock.result.value()).token; }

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

// See the script plain_lock_releases_waiting_scope.
TEST(ExplicitLockScenario, PlainLockKeepsAScopeThatWaitedWithIt) {
  run_lock_scenario([](LockScenario& locks, Scenario& scenario) {
    locks.start_other_call(make_lock());
    const auto scoped = locks.start_holder_call(make_lock(outer_scope));
    const auto plain = locks.start_holder_call(make_lock());
    locks.start_other_call(Unlock{"/f"});
    scenario.run_for(write_margin);
    ASSERT_TRUE(*scoped && *plain);
    EXPECT_EQ(locks.run(Unlock{"/f"}), Status::ok);
    EXPECT_EQ(locks.write(), Status::ok);
    EXPECT_TRUE(locks.break_lock());
  });
}

// See the script dead_lock_holder_waits_in_series.
TEST(ExplicitLockScenario, RecoveryCountsTowardTheLeaseOfADeadHolder) {
  run_scenario(3, [](Scenario& scenario) {
    ClientProcess& holder = scenario.add_holder(0);
    ASSERT_TRUE(scenario.execute(holder, Lock{"/f", Groups::ownership}).result);
    holder.crash();
    scenario.get_server(0).crash(true);
    EXPECT_LT(scenario.measure_write(scenario.add_client(1), Chmod{"/f", new_mode}),
              max_election_duration + lease_duration + write_margin);
  });
}

TEST(ExplicitLockScenario, AWriterKeepsItsPositionAtTheEndOfARecovery) {
  run_scenario(5, [](Scenario& scenario) {
    ASSERT_TRUE(scenario.execute(scenario.add_client(1), Lock{"/f", Groups::ownership}).result);
    ClientProcess& locker = scenario.add_client(2);
    scenario.fail_over_with_silent_holder("/f");
    scenario.run_for(max_election_duration);
    std::optional<HistoryRecord> lock;
    locker.run_after(write_margin, [&] {
      locker.execute(Lock{"/f", Groups::ownership}, {{}, 30s},
                     [&](const HistoryRecord& record) { lock = record; });
    });
    EXPECT_LT(scenario.measure_write(scenario.add_client(3), Chmod{"/f", new_mode}),
              lease_duration + write_margin);
    scenario.run_for(lease_duration);
    EXPECT_TRUE(lock && lock->result);
  });
}

// See the script paused_waiters_delay_two_leases.
TEST(ExplicitLockScenario, PausedWaitersDelayAWriterByOneLease) {
  run_lock_scenario([](LockScenario& locks, Scenario& scenario) {
    ASSERT_EQ(locks.run(Lock{"/f"}), Status::ok);
    std::vector<ClientProcess*> waiters;
    for (std::size_t index = 0; index < 5; ++index) {
      ClientProcess& waiter = *waiters.emplace_back(&scenario.add_client(index % 3));
      waiter.run_after(0s,
                       [&waiter] { waiter.execute(Lock{"/f"}, {}, [](const HistoryRecord& /*record*/) {}); });
    }
    scenario.run_for(30ms);
    for (ClientProcess* waiter : waiters) waiter->pause(1min);
    ASSERT_EQ(locks.run(Unlock{"/f"}), Status::ok);
    EXPECT_LT(scenario.measure_write(scenario.add_client(1), Chmod{"/f", new_mode}),
              lease_duration + write_margin);
  });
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
  run_lock_scenario([](LockScenario& locks, Scenario& /*scenario*/) {
    const FencingToken outer_token = get_token(locks.execute(make_lock(outer_scope)));
    locks.start_other_call(make_lock());
    EXPECT_GT(get_token(locks.execute(make_lock(inner_scope))), outer_token);
    EXPECT_EQ(locks.write(), Status::ok);
  });
}

// new_lock_block_shares_broken_lock
TEST(ExplicitLockScenario, NestedLockOfAnotherGroupOrModeDoesNotQueueBehindAWaiter) {
  const std::vector<std::pair<Lock, Lock>> cases{
      {make_lock(outer_scope), make_lock(inner_scope, Groups::size)},
      {make_lock(outer_scope, Groups::xattr, /*is_exclusive=*/false), make_lock(inner_scope)},
      {make_lock(), make_lock({}, Groups::size)}};
  for (const auto& [outer, inner] : cases) {
    run_lock_scenario([&](LockScenario& locks, Scenario& /*scenario*/) {
      ASSERT_EQ(locks.run(outer), Status::ok);
      const auto waiter = locks.start_other_call(Lock{"/f"});
      const auto nested = locks.start_holder_call(inner);
      ASSERT_TRUE(*nested && (*nested)->result);
      EXPECT_EQ(locks.write(), Status::ok);
      EXPECT_FALSE(*waiter);
    });
  }
}

TEST(ExplicitLockScenario, NestedLockWaitsForTheHolderOfItsGroup) {
  run_lock_scenario([](LockScenario& locks, Scenario& scenario) {
    locks.start_other_call(make_lock({}, Groups::size));
    ASSERT_EQ(locks.run(make_lock(outer_scope)), Status::ok);
    const auto nested = locks.start_holder_call(make_lock(inner_scope, Groups::size));
    EXPECT_FALSE(*nested);
    scenario.run_for(lease_duration);
    EXPECT_TRUE(*nested);
  });
}

// See the script nested_locks_starve_writer.
TEST(ExplicitLockScenario, NestedLockQueuesBehindAWaiterThatTheEnclosingLockDoesNotBlock) {
  run_lock_scenario([](LockScenario& locks, Scenario& /*scenario*/) {
    ASSERT_EQ(locks.run(make_lock(outer_scope, Groups::size)), Status::ok);
    ASSERT_EQ(locks.run(make_lock(other_thread_scope)), Status::ok);
    const auto waiter = locks.start_other_call(SetXattr{"/f", "user.y", "1"});
    const auto nested = locks.start_holder_call(make_lock(inner_scope));
    EXPECT_FALSE(*nested);
    locks.start_holder_call(Unlock{.scope = other_thread_scope});
    EXPECT_TRUE(*waiter && *nested);
  });
}

// See the script nested_lock_queues_behind_blocked_waiter.
TEST(ExplicitLockScenario, UpgradePassesASharedLockerThatWaitsBehindABlockedWriter) {
  run_lock_scenario([](LockScenario& locks, Scenario& /*scenario*/) {
    ASSERT_EQ(locks.run(Lock{"/f", Groups::xattr, false, outer_scope}), Status::ok);
    const auto writer = locks.start_other_call(SetXattr{"/f", "user.y", "1"});
    const auto shared_locker = locks.start_other_call(Lock{"/f", Groups::xattr, false});
    ASSERT_EQ(locks.run(make_lock(inner_scope)), Status::ok);
    EXPECT_FALSE(*writer || *shared_locker);
    EXPECT_EQ(locks.write(), Status::ok);
  });
}

TEST(ExplicitLockScenario, ChainOfPlainLocksQueuesBehindAWaiter) {
  run_lock_scenario([](LockScenario& locks, Scenario& /*scenario*/) {
    ASSERT_EQ(locks.run(make_lock()), Status::ok);
    const auto waiter = locks.start_other_call(Lock{"/f"});
    ASSERT_EQ(locks.run(make_lock({}, Groups::size)), Status::ok);
    ASSERT_EQ(locks.run(Unlock{"/f", Groups::xattr}), Status::ok);
    const auto next = locks.start_holder_call(make_lock());
    locks.start_holder_call(Unlock{"/f", Groups::size});
    EXPECT_TRUE(*waiter);
    EXPECT_FALSE(*next);
  });
}

TEST(ExplicitLockScenario, ScopeInsideABrokenOneWaitsForTheNewHolder) {
  run_lock_scenario([](LockScenario& locks, Scenario& scenario) {
    ASSERT_EQ(locks.run(make_lock(outer_scope)), Status::ok);
    const auto waiter = locks.start_other_call(make_lock());
    scenario.run_for(2 * lease_duration);
    const auto inner = locks.start_holder_call(make_lock(inner_scope));
    EXPECT_FALSE(inner->has_value());
    locks.start_other_call(Unlock{"/f"});
    EXPECT_GT(get_token(inner->value()), get_token(waiter->value()));
    EXPECT_EQ(locks.write(), Status::lock_lost);
  });
}

TEST(ExplicitLockScenario, ScopeOfAnotherThreadQueuesBehindAWaiter) {
  run_lock_scenario([](LockScenario& locks, Scenario& /*scenario*/) {
    ASSERT_EQ(locks.run(make_lock(outer_scope)), Status::ok);
    const auto waiter = locks.start_other_call(make_lock());
    const auto later = locks.start_holder_call(make_lock(other_thread_scope));
    locks.start_holder_call(Unlock{.scope = outer_scope});
    EXPECT_TRUE(waiter->has_value());
    EXPECT_FALSE(later->has_value());
  });
}

TEST(ExplicitLockScenario, ChainOfOverlappingScopesQueuesBehindAWaiter) {
  run_lock_scenario([](LockScenario& locks, Scenario& /*scenario*/) {
    ASSERT_EQ(locks.run(make_lock(outer_scope)), Status::ok);
    const auto waiter = locks.start_other_call(make_lock());
    ASSERT_EQ(locks.run(make_lock(inner_scope)), Status::ok);
    ASSERT_EQ(locks.run(Unlock{.scope = outer_scope}), Status::ok);
    const auto later = locks.start_holder_call(make_lock(third_scope));
    locks.start_holder_call(Unlock{.scope = inner_scope});
    EXPECT_TRUE(waiter->has_value());
    EXPECT_FALSE(later->has_value());
  });
}

TEST(ExplicitLockScenario, NestedScopesRestartNoInterruptedWait) {
  run_lock_scenario([](LockScenario& locks, Scenario& /*scenario*/) {
    ASSERT_EQ(locks.run(make_lock(outer_scope)), Status::ok);
    auto last_scope = std::to_underlying(outer_scope);
    for (Duration elapsed{}; elapsed < 4 * lease_duration; elapsed += write_margin) {
      ASSERT_EQ(locks.run(make_lock(LockScope{++last_scope})), Status::ok);
      locks.start_other_call(SetXattr{"/f", "user.y", std::to_string(last_scope)}, 150ms);
      ASSERT_EQ(locks.run(Unlock{.scope = LockScope{last_scope}}), Status::ok);
    }
    EXPECT_EQ(locks.write(), Status::lock_lost);
  });
}

// timed_out_lock_block_leaves_hold
TEST(ExplicitLockScenario, EndOfAScopeReleasesAnEarlierLockWithAnUnknownOutcome) {
  run_lock_scenario([](LockScenario& locks, Scenario& scenario) {
    ASSERT_EQ(locks.run(make_lock(outer_scope, Groups::size)), Status::ok);
    // The greatest timeout that is too short ends after the servers have added the hold.
    int unknown_count = 0;
    auto last_scope = std::to_underlying(outer_scope);
    for (auto timeout = 1ms;; ++timeout) {
      const Status status =
          LockScenario::get_status(locks.execute(make_lock(LockScope{++last_scope}), timeout));
      if (status == Status::ok) break;
      if (status == Status::unknown) ++unknown_count;
      scenario.run_for(lease_duration);
    }
    ASSERT_GT(unknown_count, 0);
    ASSERT_EQ(locks.run(Unlock{.scope = LockScope{last_scope}}), Status::ok);
    ASSERT_EQ(locks.run(make_lock(LockScope{++last_scope}, Groups::simple)), Status::ok);
    ASSERT_EQ(locks.run(Unlock{.scope = LockScope{last_scope}}), Status::ok);
    EXPECT_FALSE(locks.break_lock());
    EXPECT_EQ(locks.run(SetSize{"/f", 1}), Status::ok);
  });
}

// unlock_keeps_unknown_lock
TEST(ExplicitLockScenario, UnlockReleasesALockWithAnUnknownOutcomeBesideAWaitingScope) {
  run_lock_scenario([](LockScenario& locks, Scenario& scenario) {
    ASSERT_EQ(locks.run(Create{"/other"}), Status::ok);
    ASSERT_EQ(locks.run(Stat{"/f"}), Status::ok);
    ASSERT_EQ(LockScenario::get_status(locks.execute_without_reply(make_lock())), Status::unknown);
    scenario.run_for(5s);
    locks.start_other_call(Lock{"/other"});
    const auto scoped = locks.start_holder_call(Lock{"/other", Groups::xattr, true, other_thread_scope});
    ASSERT_EQ(locks.run(Unlock{"/f"}), Status::ok);
    ASSERT_FALSE(*scoped);
    EXPECT_FALSE(locks.break_lock());
  });
}

TEST(ExplicitLockScenario, UnlockOfUnknownLocksKeepsAScopeWhoseReplyIsOnItsWay) {
  run_lock_scenario([](LockScenario& locks, Scenario& scenario) {
    for (const bool is_scope_first : {true, false}) {
      ASSERT_EQ(locks.run(Stat{"/f"}), Status::ok);
      ASSERT_EQ(LockScenario::get_status(locks.execute_while_cut_off(make_lock())), Status::unknown);
      scenario.run_for(5s);
      const InodeId inode = std::get<LockReply>(locks.execute(make_lock()).result.value()).inode;
      std::vector<AnyRequest> requests{Lock{inode, Groups::xattr, true, outer_scope}, Unlock{inode}};
      if (!is_scope_first) std::ranges::reverse(requests);
      for (const HistoryRecord& record : locks.execute_concurrently(requests)) ASSERT_TRUE(record.result);
      EXPECT_EQ(locks.write(), Status::ok);
      ASSERT_EQ(locks.run(Unlock{.scope = outer_scope}), Status::ok);
      EXPECT_FALSE(locks.break_lock());
    }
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
