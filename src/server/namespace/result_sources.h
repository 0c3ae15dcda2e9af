#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <utility>
#include <vector>

#include "server/namespace/result_table.h"

namespace fieldlock {

/// For each directory, the other shards that may have executed mutations on names which this shard now
/// decides. A result stays on the shard that executed it, so a split, a merge or an rmdir passes on only this
/// list, which has at most one element for each shard.
class ResultSources {
 public:
  /// The shards to ask before a mutation is executed.
  struct Selection {
    std::vector<ShardId> shards;
    std::uint64_t version = 0;  ///< Changes whenever names of the directory arrive, which outdates answers.
  };

  ResultSources(ShardId shard, ShardState& state, ResultTable& results, const ResultOptions& options = {})
      : shard_(shard), state_(state), results_(results), options_(options) {}

  void restore_sources(InodeId directory, const std::vector<ResultSource>& sources);
  /// Adds to the current change of the state.
  void add_sources(const AddResultSourcesStep& step);

  /// Returns the sources for the next owner of names of `directory`, including this shard.
  [[nodiscard]] std::vector<ResultSource> list_for_move(InodeId directory) const;
  /// Returns the sources for the home shard of a removed directory. The value rarely changes, so a
  /// transaction can validate it as a fact.
  [[nodiscard]] std::vector<ResultSource> list_for_removal(InodeId directory) const;

  [[nodiscard]] Selection select_shards(const Mutation& mutation) const;

  /// Erases the sources of up to `max_count` directories, and returns their number.
  std::size_t expire_sources(std::uint32_t current_epoch, std::size_t max_count);

 private:
  struct DirectorySources {
    std::vector<ResultSource> sources;
    std::uint32_t latest_epoch = 0;
    std::uint64_t version = 0;
  };

  ShardId shard_;
  ShardState& state_;
  ResultTable& results_;
  ResultOptions options_;
  absl::btree_map<InodeId, DirectorySources> directories_;
  absl::btree_set<std::pair<std::uint32_t, InodeId>> directories_by_epoch_;
  ResultSource max_epochs_;  ///< Of all sources. Most mutations are later, and need no lookup of a directory.
  std::size_t source_count_ = 0;
  std::uint64_t latest_version_ = 0;
};

/// Adds `additions` to `sources`, and keeps one element with the highest epochs for each shard.
void merge_result_sources(std::vector<ResultSource>& sources, const std::vector<ResultSource>& additions);

}  // namespace fieldlock
