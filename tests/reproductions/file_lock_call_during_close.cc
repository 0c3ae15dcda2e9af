// Destroys a Client while the callbacks of its unfinished calls start file lock calls. See the .py file.
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <string_view>
#include <thread>

#include "fieldlock/client.h"
#include "fieldlock/file_locks.h"

using namespace fieldlock;
using namespace std::chrono_literals;

int main(int argument_count, char** /*arguments*/) {
  const bool is_control = argument_count > 1;
  const Cluster cluster = Cluster::open(std::getenv("FIELDLOCK_CONFIG")).value();
  static std::atomic<int> unfinished_count = 0;
  const auto deadline = std::chrono::steady_clock::now() + 30s;
  for (int round = 0; std::chrono::steady_clock::now() < deadline; ++round) {
    {
      Client client = cluster.open_session().value();
      const InodeId inode = client.stat("/file").value().attributes.inode;
      for (int index = 0; index < 50; ++index) {
        ++unfinished_count;
        client.call_async(Totals{"/"}, {}, [&client, inode, is_control](Result<TotalsReply> /*reply*/) {
          const auto finish_call = [](auto /*result*/) { --unfinished_count; };
          if (is_control) return client.call_async(Chmod{inode, 0644}, {}, finish_call);
          FileLocks{client}.find_conflict_async({.inode = inode, .mode = FileLockMode::exclusive}, {},
                                                finish_call);
        });
      }
      std::this_thread::sleep_for(std::chrono::microseconds{round * 37 % 600});
    }
    for (int count = 0; unfinished_count != 0; ++count) {
      std::this_thread::sleep_for(1ms);
      if (count < 3000) continue;
      std::printf("round %d: %d callbacks never ran\n", round, unfinished_count.load());
      return 1;
    }
  }
}
