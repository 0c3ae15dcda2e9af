#include <string>

#include "unit/client/core_fixture.h"

namespace fieldlock::client {
namespace {

class FrameIntervalTest : public CoreFixture {
 protected:
  void SetUp() override {
    ASSERT_EQ(run_for_status(Create{"/a/b/first"}), Status::ok);
    server.calls.clear();
    server.is_withholding_results = true;
  }

  void answer_renewal_after(Duration round_trip) {
    const std::size_t renewal_count = server.renewal_count;
    while (server.renewal_count == renewal_count) {
      scheduler.set_time(scheduler.get_next_deadline(), 0);
      scheduler.run_ready();
      scheduler.set_time(scheduler.get_time() + round_trip, 0);
      deliver_frames();
    }
  }

  void start_creates(int count) {
    for (int index = 0; index < count; ++index) {
      start_call(Create{Location{directory_b, std::to_string(index)}});
      deliver_frames();
    }
  }
};

TEST_F(FrameIntervalTest, TheFourthCallInFlightWaitsForHalfARoundTrip) {
  answer_renewal_after(2ms);
  answer_renewal_after(2ms);
  start_creates(10);
  advance_time(999us);
  EXPECT_EQ(server.calls.size(), 3U);
  advance_time(1us);
  EXPECT_EQ(server.calls.size(), 10U);
}

TEST_F(FrameIntervalTest, OneSlowRenewalDelaysNoCall) {
  answer_renewal_after(50ms);
  start_creates(10);
  EXPECT_EQ(server.calls.size(), 10U);
}

}  // namespace
}  // namespace fieldlock::client
