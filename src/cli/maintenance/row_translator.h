#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <string>
#include <vector>

#include "common/base/codec.h"
#include "common/protocol/cluster_map.h"
#include "common/protocol/collection_calls.h"
#include "common/protocol/quota_messages.h"
#include "server/namespace/rows.h"
#include "server/storage/store.h"

namespace fieldlock {

/// Rows for the shards of the restored cluster, in any order.
struct ShardRows {
  std::map<ShardId, std::vector<KeyValue>> rows;

  template <class Row>
  void add_row(ShardId shard, std::string key, const Row& row) {
    rows[shard].push_back({std::move(key), encode(row)});
  }
};

/// Adapts a backup's rows to a cluster with another name hash seed and shard count. Shard N becomes shard N
/// modulo the shard count. It takes all layouts first, then the entries, and then the directories. A
/// backup with extents needs at least its own shard count, because the names of objects contain their shards.
class RowTranslator {
 public:
  RowTranslator(const ClusterMap& cluster_map, BackupId backup)
      : shard_count_(cluster_map.shard_count), name_hash_seed_(cluster_map.name_hash_seed), backup_(backup) {}

  /// Takes any row but a part or a directory row. Returns false if it is malformed.
  [[nodiscard]] bool translate_row(ShardId shard, const KeyValue& row, ShardRows& output);

  /// `parts` are those of row.contributors, in the same order.
  void translate_directory(InodeId directory, DirectoryRow row, const std::vector<PartRow>& parts,
                           ShardRows& output) const;

  /// Follows all other rows. The restored shards count the usage by owner themselves.
  void add_usage_rows(ShardRows& output) const;

 private:
  struct CountedFragment {
    Fragment fragment;
    std::uint64_t entry_count = 0;
  };

  [[nodiscard]] ShardId map_shard(ShardId shard) const {
    return static_cast<ShardId>(std::to_underlying(shard) % shard_count_);
  }
  /// The allocator and the counter, which stay, make the result unique.
  [[nodiscard]] InodeId map_inode(InodeId inode) const;

  [[nodiscard]] bool translate_collection_row(ShardId shard, const KeyValue& row, ShardRows& output);
  [[nodiscard]] bool collect_usage_row(const KeyValue& row);
  void translate_entry(ShardId shard, std::string_view key, EntryRow entry, ShardRows& output);
  void translate_layout(InodeId directory, Layout layout, ShardRows& output);
  /// Returns one part for each shard, with the sums of the counters and without times.
  [[nodiscard]] std::map<ShardId, PartRow> merge_parts(InodeId directory, const DirectoryRow& row,
                                                       const std::vector<PartRow>& parts) const;

  std::uint32_t shard_count_;
  std::uint64_t name_hash_seed_;
  BackupId backup_;
  std::map<ShardId, std::uint64_t> pin_clocks_;  ///< Each is one step beyond the cut.
  std::vector<QuotaDefinition> quotas_;
  std::map<QuotaId, Usage> quota_usages_;  ///< The sums over all shards.
  /// Only the directories with several fragments, whose names may change shards.
  absl::flat_hash_map<InodeId, std::vector<CountedFragment>> split_directories_;
};

}  // namespace fieldlock
