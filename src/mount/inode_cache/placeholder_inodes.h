#pragma once

#include <atomic>
#include <cstdint>
#include <utility>

#include "fieldlock/types.h"

namespace fieldlock::mount {

/// A placeholder has the attributes of a rename's source or target under a number that the kernel does not
/// know. The rename request has only names, and the next lookup of the name replaces the placeholder's
/// dentry. Thread-safe.
class PlaceholderInodes {
 public:
  [[nodiscard]] InodeId allocate_inode() { return InodeId{first_number + next_index_++}; }

  [[nodiscard]] std::uint32_t save_state() const { return next_index_; }
  void restore_state(std::uint32_t next_index) { next_index_ = next_index; }

  [[nodiscard]] static bool is_placeholder(InodeId inode) {
    return std::to_underlying(inode) - first_number <= UINT32_MAX;
  }

 private:
  /// The range ends at the first alias of DeferredCreates.
  static constexpr std::uint64_t first_number = 0xffff'fffe'0000'0000;

  std::atomic<std::uint32_t> next_index_ = 0;
};

}  // namespace fieldlock::mount
