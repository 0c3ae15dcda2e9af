#pragma once

// Selects the published bytes that a publication writes again, so that a file keeps few extents.

#include <optional>
#include <vector>

#include "common/protocol/extents.h"

namespace fieldlock::contents {

/// Bounds the bytes that an append writes again, together with its own.
inline constexpr std::uint64_t max_merged_append_bytes = std::uint64_t{1} << 20U;

/// `extents` are those before `append`, in order. Returns the end of them that the append should include:
/// each extent that is at most twice as long as the bytes after it. A log thus has a logarithmic count of
/// extents in each max_merged_append_bytes. The result may be empty.
[[nodiscard]] FileRange select_append_prefix(const std::vector<FileRange>& extents, FileRange append);

/// Returns the extents of a chunk after a publication that punches `hole` and then writes `pieces`.
[[nodiscard]] std::vector<FileRange> apply_ranges(const std::vector<FileRange>& extents, FileRange hole,
                                                  const std::vector<FileRange>& pieces);

/// If a chunk has compaction_extent_count `extents` or more, returns the shortest range that leaves half of
/// that count when it becomes one extent.
[[nodiscard]] std::optional<FileRange> select_chunk_merge(const std::vector<FileRange>& extents);

}  // namespace fieldlock::contents
