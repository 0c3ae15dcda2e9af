#include "server/locking/issuer/name_reservations.h"

#include <gtest/gtest.h>

#include "unit/locking/test_server.h"

namespace fieldlock {
namespace {

class NameReservationsTest : public testing::Test {
 protected:
  static constexpr Duration duration = 250ms;
  TestServer server{{}};
  LockTable locks{server.scheduler};
  NameReservations reservations{server.context, locks, duration};
  const LockKey name = LockKey::for_name(InodeId{10}, ShardId{0}, 1);
  const LockRequest write{name, LockMode::exclusive};
};

TEST_F(NameReservationsTest, ReadersAndWritersAlternate) {
  LockOwner first_writer{locks};
  LockOwner second_writer{locks};
  first_writer.acquire_now({&write, 1});
  const StartedTask second_write{second_writer.acquire_in_order(write)};
  const StartedTask first_read{reservations.reserve_name({}, 1, name)};
  first_writer.release_all();
  const StartedTask second_read{reservations.reserve_name({}, 2, name)};
  server.scheduler.advance();
  EXPECT_TRUE(first_read.is_finished());
  EXPECT_FALSE(second_write.is_finished());
  reservations.release_name({}, 1);
  server.scheduler.advance();
  EXPECT_TRUE(second_write.is_finished());
  EXPECT_FALSE(second_read.is_finished());
}

TEST_F(NameReservationsTest, AnUnreleasedReservationExpires) {
  const StartedTask read{reservations.reserve_name({}, 1, name)};
  server.scheduler.advance(duration - 1ms);
  EXPECT_FALSE(locks.is_empty());
  server.scheduler.advance(1ms);
  EXPECT_TRUE(locks.is_empty());
}

}  // namespace
}  // namespace fieldlock
