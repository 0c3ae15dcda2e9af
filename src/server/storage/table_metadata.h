#pragma once

#include <cstdint>

#include "server/storage/posix_file.h"

namespace fieldlock {

/// The version of RocksDB's block-based table format that every store uses, with XXH3 checksums.
inline constexpr std::uint32_t table_format_version = 5;

/// Returns whether the footer, the metaindex block and the properties block of the table `file` are intact.
/// RocksDB 7.8 parses the properties before it verifies their checksum, and corrupt ones can abort the
/// process. Blocks and throws.
[[nodiscard]] bool has_intact_table_metadata(const PosixFile& file);

}  // namespace fieldlock
