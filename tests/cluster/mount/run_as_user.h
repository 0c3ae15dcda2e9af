#pragma once

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <future>
#include <vector>

namespace fieldlock {

/// Runs `action` on a thread whose file accesses are those of `uid`.
void run_as_user(uid_t uid, auto action, std::vector<gid_t> supplementary_gids = {}) {
  std::async(std::launch::async, [&] {
    // The C library's functions would change all threads.
    ASSERT_EQ(::syscall(SYS_setgroups, supplementary_gids.size(), supplementary_gids.data()), 0);
    ASSERT_EQ(::syscall(SYS_setresgid, -1, uid, -1), 0);
    ASSERT_EQ(::syscall(SYS_setresuid, -1, uid, -1), 0);
    action();
  }).get();
}

}  // namespace fieldlock
