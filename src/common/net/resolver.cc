#include "common/net/resolver.h"

#include <pthread.h>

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
  if (lookup.thread.joinable()) return;
  lookup.thread = std::jthread{[this, address, key] {
    pthread_setname_np(pthread_self(), "fl-resolver");
    place_thread(ThreadRole::worker);
    loop_.post([this, key, result = resolve_address(address)] {
      const auto finished = lookups_.extract(key);
      for (Callback& waiting : finished.mapped().callbacks) waiting(result);
    });
  }};
}

}  // namespace fieldlock
