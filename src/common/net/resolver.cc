#include "common/net/resolver.h"

#include <pthread.h>

#include <system_error>

#include "common/base/thread_placement.h"
#include "common/net/event_loop.h"

namespace fieldlock {

void Resolver::resolve(const Address& address, Callback callback) {
  if (const auto numeric = convert_numeric_address(address)) {
    loop_.post([callback = std::move(callback), result = *numeric] mutable { callback(result); });
    return;
  }
  const std::string key = format_address(address);
  Lookup& lookup = lookups_[key];
  lookup.callbacks.push_back(std::move(callback));
  if (lookup.callbacks.size() > 1) return;
  const auto post_result = [this, key](OrError<SocketAddress> result) {
    loop_.post([this, key, result = std::move(result)] {
      const auto finished = lookups_.extract(key);
      for (Callback& waiting : finished.mapped().callbacks) waiting(result);
    });
  };
  try {
    lookup.thread = std::jthread{[address, post_result] {
      pthread_setname_np(pthread_self(), "fl-resolver");
      place_thread(ThreadRole::worker);
      post_result(resolve_address(address));
    }};
  } catch (const std::system_error& error) {
    post_result(make_failure("cannot start a thread to resolve {}: {}", key, error.what()));
  }
}

}  // namespace fieldlock
