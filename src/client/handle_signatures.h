#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <vector>

#include "common/protocol/client_messages.h"

namespace fieldlock::client {

struct SavedSignatures;

/// The signatures that servers have issued to one certificate. Thread-safe.
class HandleSignatures {
 public:
  /// It keeps those of all retained handles, and of at least `min_kept_count` others that were used last.
  explicit HandleSignatures(std::size_t min_kept_count = 131'072) : min_kept_count_(min_kept_count) {}

  void record_handles(const std::vector<SignedHandle>& handles);
  /// Sets `call.handles`.
  void attach_handles(Call& call);

  /// See Client::retain_handle.
  void retain_handle(InodeId inode);
  void release_handle(InodeId inode);

  [[nodiscard]] std::vector<SavedSignatures> save_state();
  /// Must follow the retain_handle of the saved handles that are retained.
  void restore_state(const std::vector<SavedSignatures>& saved);

 private:
  /// Indexed by the access mask divided by write_access. Zero means none.
  using Macs = std::array<std::uint64_t, 4>;
  struct RetainedHandle {
    Macs macs{};
    std::size_t reference_count = 0;
  };

  /// Marks the entry as used. Returns null if there is none and `should_add` is false.
  Macs* find_macs(InodeId inode, bool should_add);

  const std::size_t min_kept_count_;
  std::atomic<bool> has_signatures_ = false;  ///< An unrestricted role gets none, and its calls take no lock.
  std::mutex mutex_;
  absl::flat_hash_map<InodeId, RetainedHandle> retained_;
  absl::flat_hash_map<InodeId, Macs> recent_;
  absl::flat_hash_map<InodeId, Macs> older_;  ///< `recent_` replaces it when that is full.
};

}  // namespace fieldlock::client
