#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <filesystem>
#include <vector>

#include "server/storage/disk_reserve.h"
#include "server/storage/file_journal.h"
#include "server/storage/posix_file.h"
#include "server/storage/segment_format.h"

namespace fieldlock {

/// A segment that has a durable name and header, and no batch yet.
struct PreparedSegment {
  PosixFile file;
  SegmentIdentity identity;
  std::uint64_t byte_count = 0;
};

/// A segment that holds records.
struct UsedSegment {
  std::uint64_t generation = 0;
  JournalSequence end_sequence = 0;  ///< Follows its last record.
};

struct RecoveredSegments {
  RecoveredJournal journal;
  std::deque<UsedSegment> segments;
};

/// The files of a journal. A file has the extension `.segment` only while its header is durable, so a crash
/// during recycling never resembles damage. Methods block and throw; one thread at a time may call them.
class SegmentDirectory {
 public:
  /// Creates and locks the directory.
  SegmentDirectory(const std::filesystem::path& path, const FileJournalOptions& options);

  /// Reads the segments that hold untrimmed records, and deletes the other files. Call it once, before the
  /// other methods.
  [[nodiscard]] RecoveredSegments recover();

  /// Recycles or prewrites the segment of the next generation. A prewrite is spread over `prewrite_duration`.
  [[nodiscard]] PreparedSegment prepare_segment(ReserveUse use,
                                                std::chrono::nanoseconds prewrite_duration = {});

  /// Removes the oldest segment from the journal.
  void retire_segment(std::uint64_t generation);

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  /// Returns the path of a spare file of next_byte_count_ prewritten bytes.
  std::filesystem::path take_spare(ReserveUse use, std::chrono::nanoseconds prewrite_duration);
  /// Creates `path` with the blocks of a segment. Lowers next_byte_count_ if the disk is full.
  void allocate_spare(const std::filesystem::path& path, ReserveUse use);

  std::filesystem::path path_;
  FileJournalOptions options_;
  PosixFile directory_;
  std::uint64_t next_generation_ = 1;
  std::uint64_t next_byte_count_;
  std::vector<std::filesystem::path> spares_;
};

}  // namespace fieldlock
