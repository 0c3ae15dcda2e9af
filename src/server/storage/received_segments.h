#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "server/storage/rocks_database.h"
#include "server/storage/table_writer.h"

namespace fieldlock {

/// The table files of a snapshot that is being received. Complete ones outlive this object and the process.
/// Methods block and throw.
class ReceivedSegments {
 public:
  /// Keeps the shard's complete segments of the snapshot `snapshot_id`, and deletes those of any other.
  ReceivedSegments(RocksDatabase& database, ShardId shard, std::uint64_t snapshot_id);
  ReceivedSegments(const ReceivedSegments&) = delete;
  ReceivedSegments& operator=(const ReceivedSegments&) = delete;
  ReceivedSegments(ReceivedSegments&&) = delete;
  ReceivedSegments& operator=(ReceivedSegments&&) = delete;
  ~ReceivedSegments();

  /// Counts the complete segments before the first that is missing.
  [[nodiscard]] std::size_t get_segment_count() const { return segment_count_; }
  void write_chunk(std::string_view chunk);
  /// Verifies the checksum of every block of the counted segments.
  void delete_corrupt_segments();
  /// Moves the segments to the staging directory and returns their paths.
  [[nodiscard]] std::vector<std::string> move_to_staging();

 private:
  void update_segment_count();
  [[nodiscard]] std::filesystem::path make_segment_path(std::size_t index) const;

  RocksDatabase* database_;
  std::filesystem::path directory_;
  std::string name_prefix_;
  std::size_t segment_count_ = 0;
  std::map<std::size_t, TableWriter> partial_segments_;  ///< By index.
};

/// Creates the directory of the segments, and deletes those that were received over a day ago.
void delete_abandoned_segments(const RocksDatabase& database);

}  // namespace fieldlock
