// Calls behind abandoned requests, and calls on a name that renames keep replacing.

#include <deque>
#include <thread>

#include "cluster/promises/holders.h"
#include "cluster/support/batch_process.h"

namespace fieldlock {
namespace {

class ContentionTest : public ScenarioTest {
 protected:
  ContentionTest() : ScenarioTest({.lease_ms = long_lease_ms}) {}
};

TEST_F(ContentionTest, KilledWaitersNeverGetTheLock) {
  constexpr std::size_t waiter_count = 3;
  take_value(admin.call(Create{"/f", 0666}));
  std::deque<BatchProcess> waiters;
  while (waiters.size() < waiter_count)
    waiters.emplace_back(cluster.get_client_config_path()).call({{"op", "stat"}, {"path", "/"}});
  take_value(admin.call(Lock{"/f", Groups::xattr, true}));
  const std::uint64_t initial_call_count = read_counter("session.calls");
  for (BatchProcess& waiter : waiters)
    waiter.send_request({{"op", "lock"}, {"path", "/f"}, {"groups", {"xattr"}}});
  require_condition("queued waiters",
                    [&] { return read_counter("session.calls") >= initial_call_count + waiter_count; });
  waiters.clear();
  require_condition("dropped waiters", [&] { return read_counter("mutation.dropped") >= waiter_count; });
  take_value(admin.call(Unlock{"/f", Groups::xattr}));
  take_value(admin.call(SetXattr{"/f", "user.a", "b"}));
  EXPECT_EQ(read_counter("recall.explicit_lock_expired"), 0U);
}

TEST_F(ContentionTest, CallsByPathSucceedWhileTheNameIsReplaced) {
  take_value(admin.call(Mkdir{"/d", 0777, 4, 3}));
  take_value(admin.call(Create{"/d/target"}));
  std::vector<std::jthread> writers;
  while (writers.size() < 8) {
    writers.emplace_back(
        [this, source = fmt::format("/d/source{}", writers.size())](const std::stop_token& stop) {
          Client writer = cluster.open_session();
          while (!stop.stop_requested()) {
            EXPECT_TRUE(writer.call(Create{source}));
            EXPECT_TRUE(writer.call(Rename{source, "/d/target"}));
          }
        });
  }
  require_condition("reserved names", [&] {
    for (int index = 0; index < 10; ++index) {
      take_value(admin.call(Stat{"/d/target"}));
      take_value(admin.call(Chmod{"/d/target", 0600}));
    }
    return read_counter("shard.name_reserved") >= 3;
  });
}

}  // namespace
}  // namespace fieldlock
