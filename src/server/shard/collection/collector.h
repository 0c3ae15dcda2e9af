#pragma once

#include "server/shard/collection/collection_environment.h"
#include "server/shard/collection/work_cursor.h"

namespace fieldlock {

/// Deletes the objects and bases of one shard that are closed, dead and not pinned. None of these conditions
/// becomes false again once it has committed, so a DELETE is harmless however late it arrives.
class Collector {
 public:
  explicit Collector(const CollectionEnvironment& environment) : environment_(environment) {}

  /// Never ends.
  Task<> run_passes();

 private:
  struct Deletion {
    std::string name;
    std::vector<std::string> keys;  ///< Of the rows to erase afterwards.
  };
  /// Handles one row of a cursor. It may run several times, and has no effect but on the workspace.
  using Selector = std::optional<Deletion> (Collector::*)(Workspace&, const KeyValue&, const DeletionPermit&);

  /// Returns a permit, and schedules a pass over what is retained if that may have become deletable.
  Task<DeletionPermit> renew_permit();
  Task<> run_pass(WorkCursor& cursor, Selector select);
  std::optional<Deletion> select_object(Workspace& workspace, const KeyValue& work,
                                        const DeletionPermit& permit);
  std::optional<Deletion> select_base(Workspace& workspace, const KeyValue& work,
                                      const DeletionPermit& permit);
  std::optional<Deletion> select_removal(Workspace& workspace, const KeyValue& record,
                                         const DeletionPermit& permit);
  /// Returns false if a deletion has failed.
  Task<bool> run_deletions(std::vector<Deletion> deletions);

  const CollectionEnvironment& environment_;
  WorkCursor dead_objects_{environment_.space, make_work_key(WorkKind::dead_object)};
  WorkCursor dead_bases_{environment_.space, make_work_key(WorkKind::dead_base)};
  /// What is pinned or inherited moves to these, so that it costs no further scans.
  WorkCursor retained_objects_{environment_.space, make_work_key(WorkKind::retained_object)};
  WorkCursor retained_bases_{environment_.space, make_work_key(WorkKind::retained_base)};
  /// The records of the files that the mounts of the data directory had not deleted yet.
  WorkCursor removals_{environment_.space, make_key(RowKind::removal)};
  DeletionPermit latest_permit_;
  std::uint64_t seen_release_count_ = 0;
};

/// Moves the row of pending work of `object`, whose current row is `row`.
void set_pending_work(Workspace& workspace, const ObjectKey& object, ObjectRow row, WorkKind kind);

}  // namespace fieldlock
