#pragma once

#include <chrono>
#include <deque>
#include <future>
#include <string>
#include <vector>

#include "server/storage/segment_directory.h"
#include "server/storage/sequence_mark.h"
#include "server/storage/worker_pool.h"

namespace fieldlock {

/// Writes batches into segments, while its own thread prepares and retires them. Methods block and throw.
class JournalWriter {
 public:
  /// Starts a new segment after `used_segments`, so that nothing follows a torn batch in its segment.
  JournalWriter(SegmentDirectory directory, std::deque<UsedSegment> used_segments);

  /// Makes `records` durable, then retires the segments below `trim_sequence`.
  void write_batch(const std::vector<JournalRecord>& records, JournalSequence first_sequence,
                   JournalSequence trim_sequence);
  /// Makes it durable that the written batches are durable.
  void sync_mark() const { synced_mark_.sync_sequence(); }

 private:
  void request_next_segment();
  void switch_segment_if_full(std::uint64_t batch_size);
  void retire_segments(JournalSequence trim_sequence);

  SegmentDirectory directory_;
  SequenceMark synced_mark_{directory_.get_path()};
  std::deque<UsedSegment> used_segments_;
  PreparedSegment segment_;
  std::uint64_t offset_ = journal_block_size;
  std::future<PreparedSegment> next_segment_;
  std::chrono::steady_clock::time_point switch_time_ = std::chrono::steady_clock::now();
  std::string body_;
  BlockBuffer blocks_;
  WorkerPool directory_thread_{"journal-recycle", 1, ThreadRole::worker};
};

}  // namespace fieldlock
