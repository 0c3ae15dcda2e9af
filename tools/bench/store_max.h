#pragma once

#include <atomic>

namespace fieldlock::bench {

template <class Value>
void store_max(std::atomic<Value>& target, Value value) {
  Value current = target;
  while (current < value && !target.compare_exchange_weak(current, value)) {
  }
}

}  // namespace fieldlock::bench
