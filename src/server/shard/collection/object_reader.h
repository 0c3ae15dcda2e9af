#pragma once

#include <expected>
#include <string>
#include <vector>

#include "server/shard/collection/collection_environment.h"

namespace fieldlock {

/// An extent that names an object, and its verified bytes.
struct LiveExtent {
  InodeId inode{};
  Extent extent;
  std::string bytes;
};

struct ReadFailure {
  enum class Kind : std::uint8_t { unavailable, missing, damaged };
  Kind kind = Kind::unavailable;
  InodeId inode{};      ///< Zero if it is unknown.
  std::string message;  ///< It continues the object's name, unless the store is unavailable.
};

/// Reads a whole object, and checks its size and the checksums of all pieces whose position is known: those
/// of a pack, the only piece of a block, and the units of extents. Returns the extents that name it.
Task<std::expected<std::vector<LiveExtent>, ReadFailure>> read_live_extents(
    const CollectionEnvironment& environment, ObjectKey object, ObjectRow row);

/// Answers a VerificationRequest.
Task<CollectionResult> verify_page(const CollectionEnvironment& environment, VerificationRequest request);

}  // namespace fieldlock
