#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>
#include <optional>

#include "fieldlock/client.h"

namespace fieldlock::client {

/// The sequence numbers whose results the session may still ask for.
class SequenceWindow {
 public:
  /// Returns a new sequence number, which holds the floor back until it is released.
  [[nodiscard]] std::uint64_t allocate() {
    holders_.emplace_hint(holders_.end(), ++last_sequence_, std::nullopt);
    return last_sequence_;
  }

  void release(std::uint64_t sequence) { holders_.erase(sequence); }

  /// Releases `sequence` when `pending` is destroyed, on whichever thread.
  void release_with(std::uint64_t sequence, const std::shared_ptr<PendingMutation>& pending) {
    holders_[sequence] = pending;
  }

  /// Returns the lowest sequence number that is not released.
  [[nodiscard]] std::uint64_t get_floor() {
    for (auto first = holders_.begin(); first != holders_.end(); first = holders_.erase(first)) {
      if (!first->second || !first->second->expired()) return first->first;
    }
    return last_sequence_ + 1;
  }

 private:
  absl::btree_map<std::uint64_t, std::optional<std::weak_ptr<PendingMutation>>> holders_;
  std::uint64_t last_sequence_ = 0;
};

}  // namespace fieldlock::client
