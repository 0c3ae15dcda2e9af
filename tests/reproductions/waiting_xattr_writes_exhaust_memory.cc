// Usage: waiting_xattr_writes_exhaust_memory CLIENT_TOML INODE WRITE_COUNT
// Waits for a line on standard input, and then sets one xattr of INODE WRITE_COUNT times at once, as uid
// 1000.
#include <atomic>
#include <cstdio>
#include <latch>
#include <string>
#include <vector>

#include "fieldlock/client.h"

using namespace fieldlock;

int main(int /*argument_count*/, char** arguments) {
  const InodeId inode{std::stoull(arguments[2])};
  const int write_count = std::stoi(arguments[3]);
  const Cluster cluster = Cluster::open(arguments[1], {.io_thread_count = 2}).value();
  std::vector<Client> clients;
  for (int index = 0; index < 64; ++index) {
    clients.push_back(cluster.open_session().value());
    clients.back().call(Stat{"/"}).value();
  }
  std::getchar();

  std::latch pending{write_count};
  std::atomic<int> failure_count = 0;
  for (int index = 0; index < write_count; ++index) {
    clients[index % clients.size()].call_async(
        SetXattr{inode, "user.state", std::string(1 + (index % 101), 'x')},
        {.credentials = {.uid = 1000, .gid = 1000}}, [&](Result<EmptyReply> result) {
          if (!result) ++failure_count;
          pending.count_down();
        });
  }
  pending.wait();
  std::printf("%d of %d writes failed\n", failure_count.load(), write_count);
}
