#include "mount/inode_cache/forced_reply.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <future>
#include <system_error>

#include "mount/fuse/request_wait.h"

namespace fieldlock::mount {
namespace {

/// Returns whether a request of `thread_id` can pass `reply` without waiting.
bool can_pass(ForcedReply& reply, pid_t thread_id) {
  const DeadlineScope expired_scope{{BootClock::now(), 0}};
  try {
    reply.wait_until_applied(thread_id);
  } catch (const std::system_error&) {
    return false;
  }
  return true;
}

// As tests/reproductions/late_setattr_restores_old_mode.py.
TEST(ForcedReply, OnlyItsCallerPassesBeforeTheReply) {
  ForcedReply reply{ForcedReply::Kind::other_setattr, ::gettid()};
  EXPECT_TRUE(can_pass(reply, ::gettid()));
  EXPECT_FALSE(can_pass(reply, ::gettid() + 1));
}

TEST(ForcedReply, ItIsAppliedOnceItsCallerHasRunOrExited) {
  for (const pid_t thread_id : {::gettid(), std::async(std::launch::async, ::gettid).get()}) {
    ForcedReply reply{ForcedReply::Kind::link, thread_id};
    reply.record_end();
    reply.wait_until_applied(0);
    EXPECT_TRUE(can_pass(reply, 0));
  }
}

}  // namespace
}  // namespace fieldlock::mount
