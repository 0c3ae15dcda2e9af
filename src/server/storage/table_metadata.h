#pragma once

#include <cstdint>
#include <optional>

#include "server/storage/posix_file.h"

namespace fieldlock {

/// The version of RocksDB's block-based table format that every store uses, with XXH3 checksums.
inline constexpr std::uint32_t table_format_version = 5;

/// Returns a hash of the properties of the table `file`, which identify it, or nothing if they, the footer or
/// the metaindex block are corrupt. RocksDB 7.8 parses the properties before it verifies their checksum, and
/// corrupt ones can abort the process. Blocks and throws.
[[nodiscard]] std::optional<std::uint64_t> read_table_id(const PosixFile& file);

}  // namespace fieldlock
