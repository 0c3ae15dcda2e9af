// Usage: PROGRAM CONFIG IS_CONTROL. See the script of the same name.

#include <chrono>
#include <future>
#include <iostream>
#include <string_view>
#include <thread>

#include "fieldlock/scoped_lock.h"

using namespace fieldlock;
using namespace std::chrono_literals;

int main(int /*argument_count*/, char** arguments) {
  const bool is_control = std::string_view{arguments[2]} == "1";
  Cluster cluster = Cluster::open(arguments[1]).value();
  Client client = cluster.open_session().value();
  Client other = cluster.open_session().value();
  const InodeId inode = client.call(Create{"/file"}).value().inode;
  const Lock request{inode, Groups::xattr};
  const Unlock unlock{inode, Groups::xattr};

  other.call(request).value();
  auto scope = std::async(std::launch::async, [&] { return ScopedLock::acquire(client, request); });
  std::this_thread::sleep_for(200ms);
  const auto lock_and_unlock = [&] {
    client.call(request).value();
    client.call(unlock).value();
  };
  std::future<void> plain_lock;
  if (!is_control) plain_lock = std::async(std::launch::async, lock_and_unlock);
  std::this_thread::sleep_for(200ms);
  other.call(unlock).value();
  const ScopedLock lock = scope.get().value();
  is_control ? lock_and_unlock() : plain_lock.get();

  // No other session has asked for the lock since the scope began.
  const Result<EmptyReply> write = client.call(SetXattr{inode, "user.key", "value"});
  std::cout << (write ? "ok" : get_status_name(write.error().status)) << '\n';
  const Result<LockReply> conflict = other.call(request, {.timeout = 700ms});
  std::cout << (conflict ? "acquired" : "waits") << '\n';
}
