#pragma once

#include <cstdint>
#include <vector>

#include "cli/maintenance/cut.h"

namespace fieldlock {

/// Checks that a backup has every row of a cut. It compares each shard's copied rows with the digest of
/// another replica. For a shard with one replica, it compares the copied names with the counts of their
/// fragments.
class BackupVerifier {
 public:
  explicit BackupVerifier(Cut& cut) : cut_(cut), shards_(cut.get_shard_count()) {}

  [[nodiscard]] OrError<> add_copied_page(ShardId shard, RowKind kind, const RowsQuery::Result& page);
  /// Digests the rows of `kind` on a replica from which the backup does not copy.
  Task<OrError<>> read_reference(ShardId shard, RowKind kind);
  /// Follows all calls of the other methods.
  [[nodiscard]] OrError<> check_completeness() const;

 private:
  struct ShardSums {
    std::uint64_t copied_row_count = 0;
    std::uint64_t copied_digest = 0;
    std::uint64_t reference_row_count = 0;
    std::uint64_t reference_digest = 0;
    bool has_reference = true;
    std::uint64_t copied_entry_count = 0;
    std::uint64_t fragment_entry_count = 0;
  };

  Cut& cut_;
  std::vector<ShardSums> shards_;
};

}  // namespace fieldlock
