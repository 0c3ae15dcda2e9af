#pragma once

#include <cstdint>

namespace fieldlock::mount {

/// Copies the first `byte_count` bytes of the file `source` to the empty file `destination`, and keeps their
/// holes. The bytes before `start_offset` become a hole. Throws std::system_error, with EIO if `source` is
/// shorter.
void copy_sparse_file(int source, int destination, std::uint64_t byte_count, std::uint64_t start_offset = 0);

}  // namespace fieldlock::mount
