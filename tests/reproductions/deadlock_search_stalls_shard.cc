// Arguments: client.toml, OWNER_COUNT, IS_OPEN.
// OWNER_COUNT owners each lock one byte of /records, and then wait for byte 0, whose holder waits for
// nothing.
#include <cstdio>
#include <cstdlib>
#include <latch>

#include "fieldlock/file_locks.h"

int main(int /*argument_count*/, char** arguments) {
  using namespace fieldlock;
  const std::uint64_t owner_count = std::atoi(arguments[2]);
  const bool is_open = std::atoi(arguments[3]) != 0;
  Client client = Cluster::open(arguments[1])->open_session().value();
  const CallOptions options{.credentials = {1000, 1000}, .timeout = std::chrono::seconds{200}};
  const InodeId inode = client.stat("/records", Groups::none, options).value().attributes.inode;
  const FileLocks locks{client};
  std::latch remaining_calls{static_cast<std::ptrdiff_t>(owner_count)};
  for (std::uint64_t index = 0; index < owner_count; ++index) {
    const FileLock lock{.inode = inode, .start = index, .length = 1, .owner = index, .is_open = is_open};
    locks.set_lock_async(lock, false, options, [&](auto result) {
      result.value();
      remaining_calls.count_down();
    });
  }
  remaining_calls.wait();
  for (std::uint64_t index = 1; index < owner_count; ++index) {
    const FileLock lock{.inode = inode, .length = 1, .owner = index, .is_open = is_open};
    locks.set_lock_async(lock, true, options, [](auto /*result*/) {});
  }
  std::puts("the owners are waiting");
  std::fflush(stdout);
  std::getchar();
  std::quick_exit(0);
}
