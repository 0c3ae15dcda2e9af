// Publishes an empty file in /example under the name given, and counts it in an xattr of the directory.

#include <cstdlib>
#include <iostream>
#include <string>

#include "fieldlock/client.h"
#include "fieldlock/scoped_lock.h"

namespace {

using namespace fieldlock;

template <class Value>
Value get_or_exit(Result<Value> result) {
  if (result) return std::move(*result);
  std::cerr << get_status_name(result.error().status) << ' ' << result.error().message << '\n';
  std::exit(EXIT_FAILURE);
}

std::string increment_counter(Client& client, const Location& directory) {
  const ScopedLock lock = get_or_exit(ScopedLock::acquire(client, Lock{directory, Groups::xattr}));
  const Result<GetXattrReply> old_count = client.call(GetXattr{directory, "user.file_count"});
  const bool is_first = !old_count && old_count.error().status == Status::no_data;
  std::string count = std::to_string(is_first ? 1 : std::stoull(get_or_exit(old_count).value) + 1);
  // This fails with lock_lost if another session has taken the lock since the read.
  get_or_exit(client.call(SetXattr{directory, "user.file_count", count}));
  return count;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    std::cerr << "Usage: publish_file CLIENT_TOML NAME\n";
    return EXIT_FAILURE;
  }
  const Cluster cluster = get_or_exit(Cluster::open(arguments[1]));
  Client client = get_or_exit(cluster.open_session());

  const Result<InodeReply> directory = client.call(Mkdir{"/example"});
  if (!directory && directory.error().status != Status::exists) get_or_exit(directory);

  const std::string path = std::string{"/example/"} + arguments[2];
  const InodeId file = get_or_exit(client.call(Create{path + ".tmp"})).inode;
  get_or_exit(client.call(Chmod{file, 0640}));
  get_or_exit(client.call(Rename{path + ".tmp", path}));
  std::cout << "Published " << path << " as file " << increment_counter(client, "/example") << '\n';
}
