#pragma once

// A backup is a signature, a format version and checksummed records: a header, blocks and a trailer.
// docs/guide/maintenance.md describes the format.

#include <array>
#include <cstdint>
#include <functional>
#include <iosfwd>
#include <vector>

#include "common/net/or_error.h"
#include "server/maintenance/row_block.h"
#include "server/namespace/rows.h"

namespace fieldlock {

/// The rows of the tree. Locks, transactions and the results of requests belong to the cluster's clients.
inline constexpr std::array backup_row_kinds{
    RowKind::entry,        RowKind::inode,      RowKind::link,     RowKind::xattrs, RowKind::directory,
    RowKind::part,         RowKind::layout,     RowKind::identity, RowKind::chunk,  RowKind::object,
    RowKind::pending_work, RowKind::collection, RowKind::usage};

struct BackupHeader {
  std::uint64_t row_format_version = 0;  ///< The store_format_version of the rows.
  std::uint64_t backup_id = 0;
  std::int64_t time_ns = 0;
  std::uint32_t shard_count = 0;
  std::uint64_t name_hash_seed = 0;
  std::uint64_t allocator_end = 0;  ///< Above every counter value that a shard has issued.
};

/// The blocks of one shard and kind are in key order.
struct BackupBlock {
  ShardId shard{};
  RowKind kind = RowKind::entry;
  RowBlock rows;
};

struct BackupSummary {
  BackupHeader header;
  std::uint64_t entry_count = 0;
  std::uint64_t byte_count = 0;
};

class BackupWriter {
 public:
  explicit BackupWriter(std::ostream& output) : output_(output) {}

  [[nodiscard]] OrError<> write_header(const BackupHeader& header);
  [[nodiscard]] OrError<> write_block(BackupBlock block);
  [[nodiscard]] OrError<BackupSummary> write_trailer();

 private:
  [[nodiscard]] OrError<> write_record(std::string_view payload);

  std::ostream& output_;
  BackupSummary summary_;
};

/// A backup whose every byte has been checked.
class BackupReader {
 public:
  struct BlockLocation {
    std::uint64_t offset = 0;
    ShardId shard{};
    RowKind kind = RowKind::entry;
  };

  /// Reads all of `input`, which must be seekable. `on_progress` receives the number of entries so far.
  [[nodiscard]] static OrError<BackupReader> open(std::istream& input,
                                                  const std::function<void(std::uint64_t)>& on_progress);

  /// Reads and checks only the header, so the backup may be incomplete.
  [[nodiscard]] static OrError<BackupHeader> peek_header(std::istream& input);

  [[nodiscard]] const BackupSummary& get_summary() const { return summary_; }
  /// Returns the blocks of `kinds`, in the order of the file.
  [[nodiscard]] std::vector<BlockLocation> find_blocks(std::initializer_list<RowKind> kinds) const;
  [[nodiscard]] OrError<std::vector<KeyValue>> read_rows(const BlockLocation& location);

 private:
  explicit BackupReader(std::istream& input) : input_(&input) {}

  [[nodiscard]] OrError<> read_header();
  [[nodiscard]] OrError<> index_blocks(const std::function<void(std::uint64_t)>& on_progress);
  [[nodiscard]] OrError<std::string> read_bytes(std::size_t byte_count);
  template <class Record>
  [[nodiscard]] OrError<Record> read_record();

  std::istream* input_;
  std::uint64_t offset_ = 0;
  BackupSummary summary_;
  std::vector<BlockLocation> blocks_;
};

}  // namespace fieldlock
