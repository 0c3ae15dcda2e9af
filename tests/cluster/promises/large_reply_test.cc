// Concurrent reads whose replies are large, or come from large rows.

#include <array>

#include "cluster/promises/holders.h"
#include "fieldlock/limits.h"

namespace fieldlock {
namespace {

class LargeReplyTest : public ScenarioTest {
 protected:
  LargeReplyTest() : ScenarioTest({.lease_ms = long_lease_ms}) {
    take_value(admin.call(Create{"/f"}));
    take_value(admin.call(SetXattr{"/f", "user.small", "1"}));
    for (int index = 0; index < 15; ++index)
      take_value(admin.call(SetXattr{"/f", fmt::format("user.{}", index), large_value}));
  }

  [[nodiscard]] std::uint64_t read_reply_bytes() const { return read_counter("network.client_bytes_sent"); }

  const std::string large_value = std::string(max_xattr_value_bytes, 'v');
};

TEST_F(LargeReplyTest, AReadOfOneXattrDoesNotSendTheOthers) {
  const std::uint64_t initial_bytes = read_reply_bytes();
  EXPECT_EQ(take_value(admin.call(GetXattr{"/f", "user.small"})).value, "1");
  EXPECT_EQ(get_result_status(admin.call(GetXattr{"/f", "user.absent"})), Status::no_data);
  EXPECT_EQ(take_value(admin.call(ListXattr{"/f"})).names.size(), 16U);
  EXPECT_LT(read_reply_bytes() - initial_bytes, large_value.size());
}

TEST_F(LargeReplyTest, ALargeXattrIsCachedUntilItChanges) {
  Client reader = cluster.open_session();
  require_condition("a cached xattr",
                    [&] { return take_value(reader.call(GetXattr{"/f", "user.0"})).is_cached; });
  EXPECT_EQ(take_value(reader.call(GetXattr{"/f", "user.0"})).value, large_value);
  EXPECT_EQ(get_result_status(reader.call(GetXattr{"/f", "user.new"})), Status::no_data);
  for (const char* name : {"user.0", "user.new"}) {
    take_value(admin.call(SetXattr{"/f", name, "changed"}));
    EXPECT_EQ(take_value(reader.call(GetXattr{"/f", name})).value, "changed");
  }
}

// A slow server queues these calls in admission control, and a fast one for the reply budget. The simulator's
// test of that budget has no such choice.
TEST_F(LargeReplyTest, ABurstOfLargeListingsSucceeds) {
  take_value(admin.call(Mkdir{"/d"}));
  call_concurrently(admin, 600, [](std::size_t index) { return Create{fmt::format("/d/{:0255}", index)}; });
  // The I/O thread starts all listings before it reads a reply, so they overlap on a host of any speed.
  const auto results = std::make_shared<std::array<std::promise<Result<AnyReply>>, 100>>();
  std::vector<std::future<Result<AnyReply>>> futures;
  for (auto& result : *results) futures.push_back(result.get_future());
  admin.execute_async(Create{"/trigger"}, {}, [this, results](const Result<AnyReply>& /*created*/) {
    for (auto& result : *results) {
      // The last listing's timeout must cover the whole burst.
      admin.execute_async(List{.location = "/d", .limit = max_list_entry_count}, {.timeout = 300s},
                          [results, &result](Result<AnyReply> page) { result.set_value(std::move(page)); });
    }
  });
  for (auto& future : futures) EXPECT_EQ(std::get<ListReply>(take_value(future.get())).entries.size(), 600U);
}

}  // namespace
}  // namespace fieldlock
