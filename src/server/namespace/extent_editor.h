#pragma once

#include <map>

#include "server/namespace/extent_rows.h"
#include "server/namespace/workspace.h"

namespace fieldlock {

/// Changes the chunks of one inode, and with them the live bytes of their objects.
class ExtentEditor {
 public:
  /// The caller stores `map` afterwards.
  ExtentEditor(Workspace& workspace, InodeId inode, MapState& map)
      : workspace_(workspace), inode_(inode), map_(map) {}

  /// Returns the extents of a chunk, which the caller may change.
  [[nodiscard]] Extents& edit_chunk(std::uint64_t index);
  /// Puts `extent`, which may span chunks, in place of whatever it overlaps.
  void write_extent(const Extent& extent);
  /// Makes `range` read as zeros.
  void punch_hole(FileRange range);
  /// Describes an object that may have no row yet, by `size`, `data_bytes` and `file_range`. It must precede
  /// the first reference to the object.
  void declare_object(const ObjectId& object, const ObjectRow& row) { new_objects_.emplace(object, row); }

  /// Returns the most extents that an edited chunk has.
  [[nodiscard]] std::size_t get_max_extent_count() const;
  /// Writes the changed chunks, their objects and the pending work of these, and updates the sums in `map`.
  void write_changes();

 private:
  struct Chunk {
    Extents stored;
    Extents edited;
  };
  using ByteChanges = std::map<ObjectId, std::int64_t>;

  /// `sign` is 1 for extents that the file gains, and -1 for those that it loses.
  void count_extents(const Extents& extents, std::int64_t sign, ByteChanges& live_changes);
  void write_object(const ObjectKey& key, ObjectRow row, std::int64_t live_change);

  Workspace& workspace_;
  InodeId inode_;
  MapState& map_;
  std::map<std::uint64_t, Chunk> chunks_;
  std::map<ObjectId, ObjectRow> new_objects_;
};

}  // namespace fieldlock
