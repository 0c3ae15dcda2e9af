#pragma once

// What the library must know about fork and exit, both of which can happen while its threads run.

#include <cstdint>

namespace fieldlock {

/// Returns a number that changes in the child of each fork.
[[nodiscard]] std::uint32_t get_fork_generation();

/// Notes the exit of the process if the calling thread is in exit(). That of the main thread is always noted.
void detect_process_exit();

/// Returns whether a thread is known to be in exit(), which destroys static objects while other threads run.
[[nodiscard]] bool is_process_exiting();

/// Delays fork() while it exists. It covers the OpenSSL calls that take process-wide locks, which would stay
/// locked in the child. Guards may nest.
class ForkGuard {
 public:
  ForkGuard();
  ForkGuard(const ForkGuard&) = delete;
  ForkGuard& operator=(const ForkGuard&) = delete;
  ~ForkGuard();
};

}  // namespace fieldlock
