#pragma once

#include <map>
#include <optional>
#include <vector>

#include "server/namespace/collection_rows.h"
#include "server/namespace/shard_namespace.h"

namespace fieldlock {

/// The pins of one shard, and its pin clock. The changes join the pending entry, so they are ordered with the
/// births and deaths that the clock stamps.
class PinTable {
 public:
  explicit PinTable(ShardNamespace& space) : space_(space) {}

  void restore_pin(const Pin& pin) { pins_[pin.backup.id] = pin; }

  Pin begin_pin(const BackupDescription& backup);
  std::optional<Pin> end_pin(BackupId backup);
  void erase_pin(BackupId backup);

  [[nodiscard]] const std::map<BackupId, Pin>& get_pins() const { return pins_; }
  [[nodiscard]] bool is_pinned(std::uint64_t birth, std::uint64_t death) const;
  /// Counts the changes after which an object that was pinned may no longer be.
  [[nodiscard]] std::uint64_t get_release_count() const { return release_count_; }

 private:
  /// Starts a change, and returns the clock's new value.
  std::uint64_t advance_clock();

  ShardNamespace& space_;
  std::map<BackupId, Pin> pins_;
  std::uint64_t release_count_ = 0;
};

}  // namespace fieldlock
