#pragma once

#include <cstdint>

namespace fieldlock::mount {

/// Copies the first `byte_count` bytes of the file `source` to the empty file `destination`, and keeps their
/// holes. Throws std::system_error, with EIO if `source` is shorter.
void copy_sparse_file(int source, int destination, std::uint64_t byte_count);

}  // namespace fieldlock::mount
