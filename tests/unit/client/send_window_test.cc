// The deterministic test of the script own_writes_starve_lock_renewal.

#include <algorithm>

#include "client/file_lock_client.h"
#include "unit/client/core_fixture.h"

namespace fieldlock::client {
namespace {

class SendWindowTest : public CoreFixture {
 protected:
  static constexpr std::size_t write_count = 100;

  void SetUp() override {
    ASSERT_EQ(run_for_status(Create{"/a/b/first"}), Status::ok);
    server.calls.clear();
    server.is_withholding_results = true;
  }

  void start_file_lock(std::uint64_t call_id) {
    core->get_file_locks().set_lock(call_id, {.inode = file, .mode = FileLockMode::exclusive}, false, options,
                                    [](const auto& /*result*/) {});
    scheduler.run_ready();
  }

  /// Returns how many writes the session sends before the server has answered any of them.
  std::size_t count_unconfirmed_writes() {
    const std::size_t initial_count = counters.get("client.sent_call");
    for (std::size_t index = 0; index < write_count; ++index)
      start_call(SetXattr{file, "user.data", std::string(max_xattr_value_bytes, 'x')});
    scheduler.run_ready();
    return counters.get("client.sent_call") - initial_count;
  }

  SendWindowTest() { restart_core({.first_server = ServerId{0}, .counters = &counters}); }
  ~SendWindowTest() override { core.reset(); }

  Counters counters;
};

TEST_F(SendWindowTest, ASessionWithFileLocksQueuesFewBytes) {
  start_file_lock(1);
  EXPECT_EQ(count_unconfirmed_writes(), 4U);
  // No write is answered, so only the confirmations can open the window.
  deliver_frames();
  EXPECT_EQ(server.get_mutations().size(), write_count);
}

TEST_F(SendWindowTest, AFileLockCallDoesNotWaitForTheWindow) {
  start_file_lock(1);
  count_unconfirmed_writes();
  const std::size_t sent_count = counters.get("client.sent_call");
  core->get_file_locks().query_locks({.inode = file}, options, [](const auto& /*result*/) {});
  scheduler.run_ready();
  EXPECT_EQ(counters.get("client.sent_call"), sent_count + 1);
}

TEST_F(SendWindowTest, ASessionWithoutFileLocksHasNoWindow) {
  EXPECT_EQ(count_unconfirmed_writes(), write_count);
}

TEST_F(SendWindowTest, PacedCallsWaitForTheWindow) {
  start_file_lock(1);
  send_to_client(OverloadNotice{{options.credentials.uid, /*is_read=*/false}});
  // These use up the credit, so the large writes queue in the pacer while the window is open.
  const std::uint64_t first_small_count = counters.get("client.sent_call");
  for (int index = 0; index < 16; ++index) start_call(Chmod{file});
  scheduler.run_ready();
  ASSERT_EQ(counters.get("client.sent_call"), first_small_count + 16);
  const std::uint64_t initial_count = counters.get("client.sent_call");
  ASSERT_LE(count_unconfirmed_writes(), 1U);
  // Each 50 ms adds the credit for one call. No frame is delivered.
  for (int step = 0; step < 35; ++step) {
    scheduler.set_time(scheduler.get_time() + 10ms, 0);
    scheduler.run_ready();
  }
  EXPECT_EQ(counters.get("client.sent_call") - initial_count, 4U);
  advance_time(500ms);
  EXPECT_GT(server.get_mutations().size(), 16U + 4U);
}

TEST_F(SendWindowTest, ARenewalOfFileLocksIsNotPaced) {
  options.credentials = {};
  send_to_client(OverloadNotice{{0, /*is_read=*/false}});
  for (std::size_t index = 0; index < write_count; ++index) start_call(Chmod{file});
  scheduler.run_ready();
  const std::uint64_t sent_count = counters.get("client.sent_call");
  start_file_lock(1);
  EXPECT_EQ(counters.get("client.sent_call"), sent_count + 1);
}

}  // namespace
}  // namespace fieldlock::client
