// Sends CALL_COUNT asynchronous SetXattr calls with a value of one byte for /file from one session.
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <latch>
#include <string>

#include "fieldlock/client.h"

int main(int /*argument_count*/, char** arguments) {
  using namespace fieldlock;
  const int call_count = std::atoi(arguments[2]);
  Client client = Cluster::open(arguments[1])->open_session().value();
  const CallOptions options{.credentials = {1000, 1000}, .timeout = std::chrono::seconds{30}};
  const InodeId inode = client.stat("/file", Groups::none, options).value().attributes.inode;
  std::latch remaining_calls{call_count};
  std::atomic<int> success_count = 0;
  std::puts("ready");
  std::fflush(stdout);
  std::getchar();
  for (int index = 0; index < call_count; ++index) {
    client.call_async(SetXattr{inode, "user.state", std::string(1, 'a' + index % 26)}, options,
                      [&](auto result) {
                        success_count += result.has_value();
                        remaining_calls.count_down();
                      });
  }
  remaining_calls.wait();
  std::printf("%d of %d calls succeeded\n", success_count.load(), call_count);
}
