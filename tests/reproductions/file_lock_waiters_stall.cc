// Arguments: client.toml, OWNER_COUNT, AWAITED_OFFSET.
// In one session, OWNER_COUNT owners each lock one byte of /records, and as many others wait for
// AWAITED_OFFSET.
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <latch>

#include "fieldlock/file_locks.h"

int main(int /*argument_count*/, char** arguments) {
  using namespace fieldlock;
  const std::uint64_t owner_count = std::atoi(arguments[2]);
  const std::uint64_t awaited_offset = std::atoi(arguments[3]);
  Client client = Cluster::open(arguments[1])->open_session().value();
  const CallOptions options{.credentials = {1000, 1000}, .timeout = std::chrono::seconds{100}};
  const InodeId inode = client.stat("/records", Groups::none, options).value().attributes.inode;
  const FileLocks locks{client};
  std::latch remaining_calls{static_cast<std::ptrdiff_t>(owner_count)};
  std::atomic<int> success_count = 0;
  for (std::uint64_t index = 0; index < owner_count; ++index) {
    const FileLock lock{.inode = inode, .start = index, .length = 1, .owner = index};
    locks.set_lock_async(lock, false, options, [&](auto result) {
      success_count += result.has_value();
      remaining_calls.count_down();
    });
  }
  remaining_calls.wait();
  for (std::uint64_t index = 0; index < owner_count; ++index) {
    const FileLock lock{.inode = inode, .start = awaited_offset, .length = 1, .owner = owner_count + index};
    locks.set_lock_async(lock, true, options, [](auto /*result*/) {});
  }
  std::printf("%d locks are held\n", success_count.load());
  std::fflush(stdout);
  std::getchar();
  std::quick_exit(0);
}
