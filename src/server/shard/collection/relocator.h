#pragma once

#include "server/shard/collection/object_reader.h"
#include "server/shard/collection/work_cursor.h"

namespace fieldlock {

/// Copies the live bytes of one shard's sparse objects into new packs, so that the collector can delete them.
class Relocator {
 public:
  explicit Relocator(const CollectionEnvironment& environment) : environment_(environment) {}

  /// Never ends.
  Task<> run_passes();

 private:
  Task<> relocate_page();
  /// Returns the extents to move out of `object`, if any.
  Task<std::vector<LiveExtent>> read_source(ObjectKey object, const DeletionPermit& permit);
  /// Writes `extents` as one pack, and makes them name it wherever they still name their source.
  Task<> move_extents(std::vector<LiveExtent> extents, std::size_t source_count);

  const CollectionEnvironment& environment_;
  WorkCursor sparse_objects_{environment_.space, make_work_key(WorkKind::sparse_object)};
  TimePoint next_read_time_;
};

}  // namespace fieldlock
