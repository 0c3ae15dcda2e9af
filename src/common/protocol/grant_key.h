#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "fieldlock/types.h"

namespace fieldlock {

inline constexpr std::array simple_groups{Groups::link, Groups::ownership, Groups::xattr, Groups::size};

/// The read, write and execute bits that a change of a directory's mode keeps. Absent for any other write.
using KeptPermissions = std::optional<std::uint16_t>;
inline constexpr std::uint16_t access_bits = 0777;

/// What a grant covers: one simple group of an inode, or the names of a directory that have one hash.
struct GrantKey {
  InodeId inode{};              ///< The directory, for a name.
  Groups group = Groups::none;  ///< Groups::none for a name.
  std::uint64_t name_hash = 0;  ///< 0 for a group.

  static GrantKey for_group(InodeId inode, Groups group) { return {inode, group, 0}; }
  static GrantKey for_name(InodeId directory, std::uint64_t name_hash) {
    return {directory, Groups::none, name_hash};
  }

  auto operator<=>(const GrantKey&) const = default;
  template <class State>
  friend State AbslHashValue(State state, const GrantKey& key) {  // NOLINT(readability-identifier-naming)
    return State::combine(std::move(state), key.inode, key.group, key.name_hash);
  }
};

/// Client to session server, or holder to authority. The sender has dropped `keys`, and ignores grants on
/// them in the replies to its earlier requests. The receiver handles it before any later request. It has no
/// answer.
struct GrantReturn {
  std::vector<GrantKey> keys;
};

}  // namespace fieldlock
