// Arguments: client.toml, WRITER_CALL_COUNT.
// 40 sessions of uid 1000 request an exclusive lock on /file, and each keeps it until the next one breaks it.
// Three more sessions then send WRITER_CALL_COUNT Chmod calls for /file in all, which queue behind them.
#include <cstdio>
#include <cstdlib>
#include <thread>
#include <vector>

#include "fieldlock/client.h"

int main(int /*argument_count*/, char** arguments) {
  using namespace fieldlock;
  using namespace std::chrono_literals;
  constexpr int locker_count = 40;
  constexpr int writer_count = 3;
  const int call_count = std::atoi(arguments[2]);
  const Cluster cluster = Cluster::open(arguments[1]).value();
  const CallOptions options{.credentials = {1000, 1000}, .timeout = 100s};
  std::vector<Client> clients;
  for (int index = 0; index < locker_count + writer_count; ++index)
    clients.push_back(cluster.open_session().value());
  const InodeId inode = clients[0].stat("/file", Groups::none, options).value().attributes.inode;
  for (int index = 0; index < locker_count; ++index)
    clients[index].call_async(Lock{inode, Groups::ownership}, options, [](auto /*result*/) {});
  std::this_thread::sleep_for(1s);
  for (int index = 0; index < call_count; ++index)
    clients[locker_count + index % writer_count].call_async(Chmod{inode, 0644}, options,
                                                            [](auto /*result*/) {});
  std::puts("sent");
  std::fflush(stdout);
  std::getchar();
  std::quick_exit(0);
}
