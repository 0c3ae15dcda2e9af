#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <mutex>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "fieldlock/types.h"

namespace fieldlock::mount {

struct SavedAlias;

/// An **alias** is a further kernel inode of a directory, with a lock of its own. The tables of the kernel's
/// state treat it as a subdirectory, and each call to the cluster names the directory itself. Thread-safe.
class AliasTable {
 public:
  /// Returns the index in an alias name, or nothing for any other name.
  [[nodiscard]] static std::optional<unsigned> parse_name(std::string_view name);
  [[nodiscard]] static bool is_alias(InodeId node) {
    return std::to_underlying(node) - first_number <= UINT32_MAX;
  }

  /// Counts one reference of the kernel, and returns the alias.
  [[nodiscard]] InodeId add_reference(InodeId directory, unsigned index);
  /// Has no effect for another node.
  void remove_references(InodeId node, std::uint64_t reference_count);

  /// Returns the directory of an alias, and any other `node` unchanged.
  [[nodiscard]] InodeId resolve_inode(InodeId node);

  template <class Call>
  void resolve_call(Call& call) {
    if constexpr (requires { call.location; }) call.location.base = resolve_inode(call.location.base);
    if constexpr (requires { call.new_location; })
      call.new_location.base = resolve_inode(call.new_location.base);
  }

  [[nodiscard]] std::vector<SavedAlias> save_state();
  void restore_state(const std::vector<SavedAlias>& saved);

 private:
  /// The range ends at that of PlaceholderInodes.
  static constexpr std::uint64_t first_number = 0xffff'fffd'0000'0000;

  using Key = std::pair<InodeId, unsigned>;  ///< A directory and an index.
  struct Entry {
    Key key;
    std::uint64_t reference_count = 0;
  };

  std::mutex mutex_;
  absl::flat_hash_map<InodeId, Entry> entries_;
  absl::flat_hash_map<Key, InodeId> aliases_;
  std::uint32_t next_offset_ = 0;
};

}  // namespace fieldlock::mount
