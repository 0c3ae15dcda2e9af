#pragma once

// The steps by which a mount changes a file's size group. Each travels in a SetSize request, which supplies
// `size` and the permission check. A step whose condition fails returns Status::lock_lost and changes
// nothing. docs/design/write-lock.md describes the protocol. Programs that store no contents need none of
// this.

#include <cstdint>
#include <optional>
#include <variant>

#include "fieldlock/types.h"

namespace fieldlock::write_lock {

/// Sets the size. With a `writer`, that one must hold the lock; otherwise any holder is recalled.
struct Truncate {
  WriterId writer{};
};
/// Recalls any holder, and then gives the lock to `writer` unless the generation is abandoned.
struct Acquire {
  WriterId writer{};
  bool should_truncate = false;       ///< Also sets the size.
  std::int64_t content_mtime_ns = 0;  ///< See RecoveryState.
};
/// Raises the size and the written size to `size`, if `writer` holds the lock.
struct Publish {
  WriterId writer{};
  std::optional<std::int64_t> mtime_ns;  ///< Of the last write. If absent, no size or time changes.
  bool is_tail_valid = false;
  bool should_release = false;
  std::int64_t content_mtime_ns = 0;  ///< See RecoveryState.
};
/// Clears setuid and setgid as a write by the caller does.
struct ClearPrivileges {};
/// Asks `writer` to publish, if it holds the lock.
struct RequestPublication {
  WriterId writer{};
};
/// Publishes `size`, the length of the content file, in place of an unresponsive writer. The size group must
/// still have the `writer`, `generation` and `ctime_ns` that the caller read before it read that length.
struct RecoverSize {
  WriterId writer{};
  std::uint64_t generation = 0;
  std::int64_t ctime_ns = 0;
  std::int64_t mtime_ns = 0;  ///< Of the content file.
};
/// Reserves `generation` for a copy of an abandoned generation, if it is the successor of the last one.
struct ReserveGeneration {
  std::uint64_t generation = 0;
};
/// Replaces the abandoned generation `source` with its copy `target`, which has `size` bytes.
struct SwitchGeneration {
  std::uint64_t source = 0;
  std::uint64_t target = 0;
  std::uint64_t checksum = 0;
  std::int64_t mtime_ns = 0;  ///< Of the content file of `source`.
};

using Step = std::variant<Truncate, Acquire, Publish, ClearPrivileges, RequestPublication, RecoverSize,
                          ReserveGeneration, SwitchGeneration>;

}  // namespace fieldlock::write_lock
