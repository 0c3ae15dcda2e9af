#pragma once

#include <memory>
#include <string>

#include "server/storage/snapshot_plan.h"
#include "server/storage/table_stream.h"

namespace fieldlock {

/// Starts each chunk. The rest continues the table file of the segment.
struct ChunkHeader {
  std::size_t segment_index = 0;
  bool ends_segment = false;
};

/// Reads one segment of a snapshot, as a table file that the receiver can ingest unchanged: the senders are
/// many, so they do the work. It keeps no iterator, which would pin obsolete files between chunks.
class SegmentCursor {
 public:
  SegmentCursor(std::shared_ptr<const SnapshotPlan> plan, std::size_t segment_index);

  /// Blocks and throws. The segment must not be finished.
  [[nodiscard]] SharedBytes read_chunk(std::size_t byte_count);
  [[nodiscard]] bool is_finished() const {
    return is_table_finished() && table_->get_pending_byte_count() == 0;
  }

 private:
  [[nodiscard]] const std::string& get_end_key() const { return plan_->boundary_keys.at(segment_index_ + 1); }
  [[nodiscard]] bool is_table_finished() const { return next_key_ == get_end_key(); }
  void extend_table(std::size_t byte_count);

  std::shared_ptr<const SnapshotPlan> plan_;
  std::size_t segment_index_;
  std::string next_key_;
  std::unique_ptr<TableStream> table_;
};

}  // namespace fieldlock
