#include "common/net/process_lifetime.h"

#include <openssl/crypto.h>
#include <pthread.h>
#include <unistd.h>
#include <unwind.h>

#include <atomic>
#include <bit>
#include <chrono>
#include <cstdlib>
#include <thread>

namespace fieldlock {
namespace {

constexpr std::chrono::microseconds poll_interval{50};

// Atomics, because a child cannot unlock a pthread_rwlock_t that its parent locked.
// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables)
std::atomic<std::uint32_t> guarded_thread_count = 0;
std::atomic<std::uint32_t> pending_fork_count = 0;
thread_local std::uint32_t guard_depth = 0;
alignas(128) std::atomic<std::uint32_t> fork_generation = 0;
std::atomic<bool> is_exiting = false;
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

/// exit() destroys the calling thread's thread_local objects before any static object.
struct ExitDetector {  // NOLINT(cppcoreguidelines-special-member-functions)
  ~ExitDetector() { is_exiting = true; }
};

_Unwind_Reason_Code check_stack_frame(_Unwind_Context* frame, void* /*argument*/) {
  if (_Unwind_GetRegionStart(frame) != std::bit_cast<_Unwind_Ptr>(&::exit)) return _URC_NO_REASON;
  is_exiting = true;
  return _URC_END_OF_STACK;
}

void prepare_fork() {
  ++pending_fork_count;
  while (guarded_thread_count > (guard_depth > 0 ? 1U : 0U)) std::this_thread::sleep_for(poll_interval);
}

void resume_parent() { --pending_fork_count; }

void resume_child() {
  guarded_thread_count = guard_depth > 0 ? 1 : 0;
  pending_fork_count = 0;
  ++fork_generation;
}

/// The priority puts it before the constructors of a program's static objects, which may open a cluster.
[[gnu::constructor(101)]] void install_process_handlers() {
  // OpenSSL's exit handler would free its global state under the I/O threads and the static clients.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  pthread_atfork(prepare_fork, resume_parent, resume_child);
  if (gettid() == getpid()) {
    thread_local const ExitDetector detector;
  }
}

}  // namespace

std::uint32_t get_fork_generation() { return fork_generation.load(std::memory_order_relaxed); }

// An atexit handler cannot tell: it would run after the destructors of static objects that were built later.
void detect_process_exit() {
  if (!is_exiting) _Unwind_Backtrace(check_stack_frame, nullptr);
}

bool is_process_exiting() { return is_exiting; }

ForkGuard::ForkGuard() {
  if (guard_depth++ > 0) return;
  for (++guarded_thread_count; pending_fork_count > 0; ++guarded_thread_count) {
    --guarded_thread_count;
    while (pending_fork_count > 0) std::this_thread::sleep_for(poll_interval);
  }
}

ForkGuard::~ForkGuard() {
  if (--guard_depth == 0) --guarded_thread_count;
}

}  // namespace fieldlock
