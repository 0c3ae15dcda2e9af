// P3: what waits for a client that holds a grant or an explicit lock, and what does not.

#include <csignal>

#include "cluster/promises/holders.h"

namespace fieldlock {
namespace {

class LeaseExpiryTest : public ScenarioTest {
 protected:
  explicit LeaseExpiryTest(const TestClusterOptions& options = {}) : ScenarioTest(options) {
    take_value(admin.call(Mkdir{"/shared", 0777}));
  }

  /// Returns a time before the start of the holder's lease.
  TimePoint cache_directory() {
    const TimePoint start_time = BootClock::now();
    call_until_cached(holder, make_ownership_request("/shared"));
    return start_time;
  }

  void expect_chmod_after_lease(TimePoint earliest_lease_start) {
    const TimePoint start_time = BootClock::now();
    const TimePoint end_time = start_call(admin, Chmod{"/shared", 0775}).get();
    EXPECT_GE(end_time - earliest_lease_start, lease);
    print_duration("chmod", end_time - start_time);
  }

  std::string lock_xattrs() {
    return holder.call({{"op", "lock"}, {"path", "/shared"}, {"groups", {"xattr"}}}).at("status");
  }

  BatchProcess holder{cluster.get_client_config_path()};
};

TEST_F(LeaseExpiryTest, ChmodWaitsForAPausedHolderWhichThenReadsTheNewMode) {
  const TimePoint lease_start = cache_directory();
  pause_process(holder);
  expect_chmod_after_lease(lease_start);
  // The request is already in the pipe when the holder resumes, so it races with the revoke.
  holder.send_request(make_ownership_request("/shared"));
  holder.send_signal(SIGCONT);
  EXPECT_EQ(holder.receive_reply().at("mode"), 0775);
  cache_directory();
  take_value(admin.call(Chmod{"/shared", 0755}));
  EXPECT_EQ(holder.call(make_ownership_request("/shared")).at("mode"), 0755);
}

TEST_F(LeaseExpiryTest, AClosedSocketReleasesNoGrant) {
  const TimePoint lease_start = cache_directory();
  holder.send_signal(SIGKILL);
  expect_chmod_after_lease(lease_start);
}

TEST_F(LeaseExpiryTest, APausedHolderLosesItsExplicitLockAndIsFenced) {
  const TimePoint lease_start = BootClock::now();
  ASSERT_EQ(lock_xattrs(), "ok");
  pause_process(holder);
  const TimePoint end_time = start_call(admin, SetXattr{"/shared", "user.key", "new"}).get();
  EXPECT_GE(end_time - lease_start, lease);
  print_duration("lock and set_xattr", end_time - lease_start);
  holder.send_signal(SIGCONT);
  EXPECT_EQ(holder.call({{"op", "set_xattr"}, {"path", "/shared"}, {"name", "user.key"}, {"value", "old"}})
                .at("status"),
            "lock_lost");
  EXPECT_EQ(take_value(admin.call(GetXattr{"/shared", "user.key"})).value, "new");
}

TEST_F(LeaseExpiryTest, AnAbandonedExplicitLockEndsDespiteACrashOfItsAuthority) {
  const std::uint32_t authority = locate_authority("/shared");
  const TimePoint lease_start = BootClock::now();
  ASSERT_EQ(lock_xattrs(), "ok");
  holder.send_signal(SIGKILL);
  cluster.kill_server(authority);
  const TimePoint end_time = start_call(admin, Lock{"/shared", Groups::xattr}).get();
  EXPECT_GE(end_time - lease_start, lease);
  print_duration("both locks", end_time - lease_start);
  EXPECT_TRUE(admin.call(SetXattr{"/shared", "user.key", "new"}));
}

/// The unresponsive holder is the only one, so no other wait can hide an early write.
class SoleHolderTest : public ScenarioTest {
 protected:
  void expect_chmod_after_grant(std::uint32_t session_server, const std::function<void()>& inject_fault) {
    UnresponsiveHolder holder{cluster.get_client_config_path(), session_server};
    holder.acquire_grant(directory);
    inject_fault();
    const TimePoint end_time = start_call(writer, Chmod{directory, 0700}).get();
    EXPECT_GE(end_time - holder.get_grant_end_time(), 0s);
    print_duration("chmod after the holder's expiry", end_time - holder.get_grant_end_time());
  }

  static constexpr std::uint32_t authority = 1;
  const InodeId directory =
      take_value(admin.stat(create_directory_on(authority), Groups::link)).attributes.inode;
  Client writer = cluster.open_session(0);
};

TEST_F(SoleHolderTest, ChmodWaitsForAHolderThatRenewsButNeverReleases) {
  expect_chmod_after_grant(2, [] {});
}

TEST_F(SoleHolderTest, ChmodWaitsForAGrantOfACrashedSessionServer) {
  expect_chmod_after_grant(2, [&] { cluster.kill_server(2); });
}

TEST_F(SoleHolderTest, ChmodWaitsForAGrantOfACrashedAuthority) {
  expect_chmod_after_grant(authority, [&] { cluster.kill_server(authority); });
}

TEST_F(SoleHolderTest, ChmodWaitsForAGrantOfAnAuthorityThatRestartsAtOnce) {
  expect_chmod_after_grant(authority, [&] {
    cluster.kill_server(authority);
    cluster.restart_server(authority);
  });
}

TEST_F(SoleHolderTest, ChmodWaitsForAReassertedGrant) {
  expect_chmod_after_grant(2, [&] { cluster.kill_server(authority); });
}

class WithinLeaseTest : public LeaseExpiryTest {
 protected:
  WithinLeaseTest() : LeaseExpiryTest({.lease_ms = long_lease_ms}) {}

  /// Pauses the holder, and returns when `request` is waiting for it.
  std::future<TimePoint> start_blocked_call(const AnyRequest& request) {
    const std::uint64_t recall_count = read_counter("recall.sent");
    pause_process(holder);
    std::future<TimePoint> call = start_call(blocked_client, request);
    require_condition("a recall is sent", [&] { return read_counter("recall.sent") > recall_count; });
    return call;
  }

  void execute_timed_call(std::string_view description, const AnyRequest& request) {
    const TimePoint start_time = BootClock::now();
    take_value(admin.execute(request));
    print_duration(description, BootClock::now() - start_time);
  }

  Client blocked_client = cluster.open_session();
};

TEST_F(WithinLeaseTest, APausedHolderOfOwnershipDelaysOnlyTheChmod) {
  cache_directory();
  std::future<TimePoint> chmod = start_blocked_call(Chmod{"/shared", 0775});
  execute_timed_call("create", Create{"/shared/file"});
  execute_timed_call("set_xattr", SetXattr{"/shared", "user.key", "value"});
  execute_timed_call("stat of all groups", Stat{"/shared"});
  EXPECT_EQ(read_mode(admin, "/shared"), 0777U);
  EXPECT_TRUE(is_pending(chmod));
  holder.send_signal(SIGCONT);
  chmod.get();
  EXPECT_EQ(holder.call(make_ownership_request("/shared")).at("mode"), 0775);
}

TEST_F(WithinLeaseTest, APausedHolderDelaysOnlyTheRenamesOfWhatItCached) {
  for (const char* path : {"/target", "/shared/cached", "/shared/other"}) take_value(admin.call(Mkdir{path}));
  take_value(admin.call(Create{"/shared/file"}));
  call_until_cached(holder, make_ownership_request("/shared/cached"));
  std::future<TimePoint> rename = start_blocked_call(Rename{"/shared/cached", "/target/cached"});
  execute_timed_call("directory move between the same parents", Rename{"/shared/other", "/target/other"});
  execute_timed_call("file rename between the same parents", Rename{"/shared/file", "/target/file"});
  EXPECT_TRUE(is_pending(rename));
  holder.send_signal(SIGCONT);
  rename.get();
  EXPECT_EQ(holder.call(make_ownership_request("/shared/cached")).at("status"), "ENOENT");
}

TEST_F(WithinLeaseTest, AHolderThatIsBusyReadingAndEvictingReleasesWithoutExpiry) {
  const std::size_t file_count = select_size(500, 100'000);
  const auto get_path = [](std::size_t index) { return fmt::format("/shared/{}", index); };
  call_concurrently(admin, file_count, [&](std::size_t index) { return Create{get_path(index)}; });
  Client busy = take_value(cluster.open_cluster().open_session({.max_cached_grant_count = file_count / 2}));
  const std::jthread evictor{[&](const std::stop_token& token) {
    while (!token.stop_requested()) {
      call_concurrently(busy, file_count, [&](std::size_t index) { return Stat{get_path(index)}; });
    }
  }};
  // A group that was just written is not granted for a while, so each round uses another file.
  for (int round = 0; round < 5; ++round) {
    const InodeId file = take_value(admin.call(Create{fmt::format("/file-{}", round)})).inode;
    const std::jthread reader{[&](const std::stop_token& token) {
      while (!token.stop_requested()) EXPECT_TRUE(busy.stat(file, Groups::ownership));
    }};
    std::this_thread::sleep_for(200ms);
    cache_ownership(busy, file);
    execute_timed_call("chmod", Chmod{file, 0600});
    EXPECT_EQ(read_mode(busy, file), 0600U);
  }
  EXPECT_EQ(read_counter("session.lease_expired_during_revoke"), 0U);
}

}  // namespace
}  // namespace fieldlock
