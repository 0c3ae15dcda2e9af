#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <utility>

#include "common/base/ids.h"
#include "common/protocol/grant_key.h"

namespace fieldlock {

/// Names a lock that an operation takes. The order of keys is the global acquisition order.
struct LockKey {
  enum class Kind : std::uint8_t { directory_move, layout, name, inode, lock_lease, last = lock_lease };

  Kind kind = Kind::directory_move;
  InodeId inode{};
  ShardId shard{};  ///< The shard that keeps the lock.
  std::uint64_t slot = 0;

  static LockKey for_directory_move() { return {}; }
  static LockKey for_layout(InodeId directory) {
    return {Kind::layout, directory, get_home_shard(directory), 0};
  }
  /// All fragments of `directory` on `shard`. It precedes their names, so one message acquires both.
  static LockKey for_part(InodeId directory, ShardId shard) { return {Kind::name, directory, shard, 0}; }
  static LockKey for_name(InodeId directory, ShardId shard, std::uint64_t name_hash) {
    return {Kind::name, directory, shard, name_hash + 1};
  }
  static LockKey for_group(InodeId inode, Groups group) {
    return {Kind::inode, inode, get_home_shard(inode), std::to_underlying(group)};
  }
  /// One link of `inode`. It orders the changes to that link while the link group is held in update mode.
  static LockKey for_link(InodeId inode, std::uint64_t link_id) {
    return {Kind::inode, inode, get_home_shard(inode), first_link_slot + link_id};
  }

  /// A transaction shares it while it relies on the fence. Nobody else gets the lease's file locks meanwhile.
  static LockKey for_lock_lease(ShardId shard, std::uint64_t lease) {
    return {Kind::lock_lease, {}, shard, lease};
  }

  /// Returns the group of a key made by for_group, else Groups::none.
  [[nodiscard]] Groups get_group() const {
    return kind == Kind::inode && slot < first_link_slot ? static_cast<Groups>(slot) : Groups::none;
  }

  /// Returns the grant that conflicts with a write under this lock, if there is one.
  [[nodiscard]] std::optional<GrantKey> get_grant_key() const {
    if (kind == Kind::name && slot != 0) return GrantKey::for_name(inode, slot - 1);
    if (has_any(get_group(), Groups::simple)) return GrantKey::for_group(inode, get_group());
    return std::nullopt;
  }

  auto operator<=>(const LockKey&) const = default;
  template <class State>
  friend State AbslHashValue(State state, const LockKey& key) {  // NOLINT(readability-identifier-naming)
    return State::combine(std::move(state), key.kind, key.inode, key.slot);
  }

  static constexpr std::uint64_t first_link_slot = std::to_underlying(Groups::all) + 1;
};

enum class LockMode : std::uint8_t {
  shared,
  update,  ///< Shared among writers whose changes commute.
  exclusive,
  last = exclusive,
};

/// What must be out of the way, besides other operations, before a lock is used.
enum class LockIntent : std::uint8_t {
  none,
  hold_shared,     ///< Exclusive explicit locks of other clients.
  hold_exclusive,  ///< All explicit locks of other clients.
  write,           ///< Those, and all grants.
  write_retained,  ///< The same, but cached values stay usable while clients are recalled.
  recall_writer,   ///< The same as for `write`, and the holder of the file's write lease.
  last = recall_writer,
};

/// What is known of a key before it is written. It shows which grants of earlier authorities may exist.
enum class PriorValue : std::uint8_t {
  unknown,
  absent_name,
  created_in_term,  ///< An inode that the shard's current authority created, or a name that is bound to one.
  last = created_in_term,
};

struct LockRequest {
  LockKey key;
  LockMode mode = LockMode::shared;
  LockIntent intent = LockIntent::none;
  PriorValue prior_value = PriorValue::unknown;  ///< Of a written name.
  KeptPermissions kept_permissions;

  /// Returns the grant that must be recalled first, if there is one.
  [[nodiscard]] std::optional<GrantKey> get_written_key() const {
    return intent >= LockIntent::write ? key.get_grant_key() : std::nullopt;
  }
  bool operator==(const LockRequest&) const = default;
};

/// Returns whether holding `held` permits what `needed` does.
constexpr bool covers(LockMode held, LockMode needed) {
  return held == needed || held == LockMode::exclusive;
}

}  // namespace fieldlock
