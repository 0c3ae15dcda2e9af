// Arguments: client.toml, FIRST_INODE, INODE_COUNT, IS_OPEN (0 or 1).
// Requests an exclusive flock and range lock on each of these inode numbers, and holds them until input
// arrives.
#include <cstdio>
#include <cstdlib>

#include "fieldlock/file_locks.h"

int main(int /*argument_count*/, char** arguments) {
  using namespace fieldlock;
  Client client = Cluster::open(arguments[1])->open_session().value();
  const std::uint64_t first_inode = std::strtoull(arguments[2], nullptr, 10);
  const std::uint64_t inode_count = std::strtoull(arguments[3], nullptr, 10);
  const bool is_open = std::atoi(arguments[4]) != 0;
  int success_count = 0;
  for (std::uint64_t inode = first_inode; inode < first_inode + inode_count; ++inode) {
    for (const FileLockKind kind : {FileLockKind::flock, FileLockKind::range}) {
      const FileLock lock{.inode = InodeId{inode}, .kind = kind, .is_open = is_open};
      success_count += FileLocks{client}.set_lock(lock, false).has_value();
    }
  }
  std::printf("%d\n", success_count);
  std::fflush(stdout);
  std::getchar();
}
