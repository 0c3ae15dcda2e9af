#pragma once

#include <optional>
#include <string>

#include "server/storage/posix_file.h"
#include "server/storage/table_format.h"

namespace fieldlock {

/// Reads all of a table that has no page checksums, such as one of release 0.1.0, and describes the first
/// block that is corrupt or contradicts the index, the filter or the properties. It misses only a data block
/// of another table with the same size, key range and totals. Blocks and throws.
[[nodiscard]] std::optional<std::string> find_table_damage(const PosixFile& file,
                                                           const TableMetadata& metadata);

}  // namespace fieldlock
