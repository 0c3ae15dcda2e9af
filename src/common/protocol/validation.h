#pragma once

// Checks of arguments that need no stored state. The library and the servers both apply them.

#include <string_view>

#include "common/protocol/mutation.h"
#include "common/protocol/reads.h"
#include "fieldlock/status.h"

namespace fieldlock {

/// Accepts one path component: 1 to max_name_bytes bytes without '/' or NUL, and neither "." nor "..".
[[nodiscard]] Status validate_name(std::string_view name);

/// Checks the length and the characters of an xattr name, but not its namespace.
[[nodiscard]] Status validate_xattr_name(std::string_view name);

/// Checks the arguments that Linux checks before it resolves a path.
[[nodiscard]] Status validate_operation(const Operation& operation);

/// Accepts up to max_retained_range_count ascending, disjoint and nonempty ranges below `sequence_floor`.
[[nodiscard]] bool is_valid_sequence_window(std::uint64_t sequence_floor,
                                            const std::vector<SequenceRange>& retained_sequences);

[[nodiscard]] Status validate_mutation(const Mutation& mutation);

/// Returns whether `mutation` is the resend of a chained mutation whose directory the client has not learned.
/// It is not executed: it finds the result of an earlier copy, or voids its sequence with Status::retry.
[[nodiscard]] inline bool is_void_request(const Mutation& mutation) {
  return mutation.is_resent && mutation.target.inode == InodeId{};
}

/// Accepts 1 to max_list_range_count ascending ranges that do not overlap.
[[nodiscard]] bool is_valid_cursor(const ListCursor& cursor);

/// Returns null unless `operation` is one.
[[nodiscard]] const Publication* find_publication(const Operation& operation);

}  // namespace fieldlock
