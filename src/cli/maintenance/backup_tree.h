#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cli/maintenance/backup_file.h"
#include "common/protocol/extents.h"

namespace fieldlock {

struct BackupInode {
  InodeId id{};
  FileType type = FileType::file;
  std::uint32_t link_count = 0;
  std::uint64_t size = 0;
  std::string link_target;  ///< As in InodeRow.
  ImportedAttributes attributes;
  Extents extents;  ///< Without holes.
};

struct BackupEntry {
  std::size_t directory_index = 0;  ///< In the directories of its listing.
  std::string name;
  InodeId inode{};
};

/// Reads the tree in a backup, with a bounded cache of its blocks. Reading inodes in ascending order
/// decompresses each block once.
class BackupTree {
 public:
  /// The names of some directories that are yet to be read.
  class Listing {
    friend class BackupTree;
    struct ShardPart {
      std::vector<InodeId> directories;
      std::vector<std::size_t> indexes;
    };
    std::map<ShardId, ShardPart> parts_;
    std::string begin_;  ///< In the first part.
  };

  explicit BackupTree(BackupReader& backup, std::size_t max_cached_bytes = std::size_t{128} << 20U);

  [[nodiscard]] const BackupHeader& get_header() const { return backup_.get_summary().header; }
  /// `path` is absolute. It follows no symlink.
  [[nodiscard]] OrError<InodeId> find_path(std::string_view path);
  [[nodiscard]] OrError<BackupInode> read_inode(InodeId inode);

  /// `directories` are sorted.
  [[nodiscard]] OrError<Listing> start_listing(const std::vector<InodeId>& directories);
  /// Returns no entry only at the end.
  [[nodiscard]] OrError<std::vector<BackupEntry>> read_entries(Listing& listing, std::size_t max_count);

 private:
  class ShardRows;
  using Rows = std::shared_ptr<const std::vector<KeyValue>>;
  struct Block {
    BackupReader::BlockLocation location;
    std::string last_key;  ///< Empty until the block is first read.
    Rows rows;             ///< Null unless it is cached.
    std::size_t byte_count = 0;
    std::uint64_t use_number = 0;
  };

  // After a failure, these three find no rows, and set `error_`.
  [[nodiscard]] Rows load_block(Block& block);
  template <class Row>
  [[nodiscard]] std::optional<Row> find_row(ShardId shard, const std::string& key);
  template <class Row>
  [[nodiscard]] Row read_row(RowKind kind, InodeId inode);

  [[nodiscard]] DirstatGroup read_statistics(InodeId directory);
  [[nodiscard]] Extents read_extents(InodeId inode, const InodeRow& row);
  template <class Value>
  [[nodiscard]] OrError<Value> check_errors(Value value) const;

  BackupReader& backup_;
  std::map<std::pair<ShardId, RowKind>, std::vector<Block>> blocks_;  ///< Each in key order.
  std::vector<Block*> cached_blocks_;
  std::size_t max_cached_bytes_;
  std::size_t cached_bytes_ = 0;
  std::uint64_t use_count_ = 0;
  std::string error_;  ///< The first one. It fails all later calls.
};

}  // namespace fieldlock
