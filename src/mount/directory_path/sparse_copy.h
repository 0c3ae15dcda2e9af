#pragma once

#include <cstdint>

namespace fieldlock::mount {

/// Copies the first `byte_count` bytes of the file `source` to the empty file `destination`, and keeps their
/// holes. The bytes before `start_offset` become a hole. Throws std::system_error, with EIO if `source` is
/// shorter.
void copy_sparse_file(int source, int destination, std::uint64_t byte_count, std::uint64_t start_offset = 0);

/// Allocates the ranges of `destination` that fallocate has reserved in `source` below `end_offset`, and
/// changes neither its length nor its bytes. It omits those for which there is no space. Without
/// FS_IOC_FIEMAP, it finds only a reservation that leaves no hole in `source`. Throws std::system_error.
void copy_reserved_ranges(int source, int destination, std::uint64_t end_offset);

}  // namespace fieldlock::mount
