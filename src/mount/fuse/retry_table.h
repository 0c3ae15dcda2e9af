#pragma once

#include <sys/types.h>

#include <atomic>
#include <mutex>
#include <optional>
#include <unordered_map>

#include "common/base/clock.h"

namespace fieldlock::mount {

/// After ESTALE, the kernel releases its locks and repeats the system call once. This table carries a value
/// from a request to a later one of the same thread. Thread-safe.
template <class Value>
class RetryTable {
 public:
  void put_value(pid_t thread_id, Value value) {
    const std::scoped_lock lock{mutex_};
    entries_.insert_or_assign(thread_id, Entry{std::move(value), BootClock::now() + entry_lifetime});
    is_empty_ = false;
  }

  [[nodiscard]] bool has_value(pid_t thread_id) {
    if (is_empty_) return false;
    const std::scoped_lock lock{mutex_};
    const auto position = entries_.find(thread_id);
    return position != entries_.end() && BootClock::now() <= position->second.expiry_time;
  }

  [[nodiscard]] std::optional<Value> take_value(pid_t thread_id) {
    if (is_empty_) return std::nullopt;
    const std::scoped_lock lock{mutex_};
    auto node = entries_.extract(thread_id);
    std::erase_if(entries_,
                  [now = BootClock::now()](const auto& item) { return item.second.expiry_time < now; });
    is_empty_ = entries_.empty();
    if (!node) return std::nullopt;
    return std::move(node.mapped().value);
  }

  /// Calls `visit(thread_id, const Value&)` for each entry that has not expired.
  void visit_values(auto visit) {
    const std::scoped_lock lock{mutex_};
    for (const auto& [thread_id, entry] : entries_) {
      if (BootClock::now() <= entry.expiry_time) visit(thread_id, entry.value);
    }
  }

 private:
  static constexpr Duration entry_lifetime = 10s;

  struct Entry {
    Value value;
    TimePoint expiry_time;
  };

  std::atomic<bool> is_empty_ = true;
  std::mutex mutex_;
  std::unordered_map<pid_t, Entry> entries_;
};

}  // namespace fieldlock::mount
