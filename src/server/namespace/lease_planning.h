#pragma once

// The write lease and the publications of a file with an extent map. docs/design/contents.md describes them.

#include <cstdint>

#include "server/namespace/extent_maps.h"
#include "server/namespace/mutation_planner.h"

namespace fieldlock {

enum class PublicationState : std::uint8_t {
  applicable,
  committed,  ///< An earlier copy has applied.
  lease_lost,
  out_of_order,
  awaits_trim,
};

[[nodiscard]] PublicationState classify_publication(const MapState& map, ClientId client,
                                                    const Publication& publication);

/// Returns whether the payload of `publication` is stored in the file's row, so that it needs no pack.
[[nodiscard]] bool is_payload_inline(const Publication& publication);

/// Returns the PublishOperation in `operation` if its bytes need a pack, and otherwise null.
[[nodiscard]] inline const PublishOperation* find_packed_publish(const Operation& operation) {
  const auto* publish = std::get_if<PublishOperation>(&operation);
  return publish != nullptr && publish->bytes.size() > max_inline_bytes ? publish : nullptr;
}

/// What the authority has done for a publication before it plans it.
struct StagedPublication {
  Status status = Status::ok;  ///< Any other refuses the publication, unless it is committed.
  NamespaceEpoch epoch{};      ///< Of its blocks.
  ObjectId pack;               ///< It holds the payload, unless that is inline.
  ObjectRow pack_row;          ///< See ExtentEditor::declare_object.
  std::uint64_t payload_offset = 0;
  InodeId new_inode{};  ///< Of a PublishOperation. The checksums of its payload depend on it.
};

/// Locks the size group for a change that must follow all writes of the lease's holder, and ends the lease in
/// `map`. A plan that finds a holder takes effect only after its recall has expired.
void revoke_write_lease(MutationPlanner& planner, InodeId inode, MapState& map);

/// Plans a truncation by a caller without the lease, who has permission.
void plan_unleased_truncation(MutationPlanner& planner, LocalInode& inode, std::uint64_t size);

/// Ends the lease of a refused publication, so that no other copy of it can apply. The plan has no changes.
void end_refused_lease(MutationPlanner& planner, const Publication& publication);

}  // namespace fieldlock
