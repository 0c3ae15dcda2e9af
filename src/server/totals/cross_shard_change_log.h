#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <deque>
#include <map>
#include <span>
#include <vector>

#include "common/protocol/gather_messages.h"
#include "server/namespace/workspace.h"

namespace fieldlock {

/// Returns, in order, the cross-shard `changes` that `is_selected` accepts, and all on which they depend.
[[nodiscard]] std::vector<const ContributionChange*> select_with_dependencies(
    std::span<const ContributionChange> changes, absl::FunctionRef<bool(const TransactionId&)> is_selected);

/// The recent cross-shard transactions that one authority has applied to the counts of directories, and the
/// local changes between them. Only a directory whose changes a gather has requested is logged; the others
/// share the times of their last changes.
class CrossShardChangeLog {
 public:
  CrossShardChangeLog(Scheduler& scheduler, ShardNamespace& space);

  /// Precedes the commit of `workspace`, which applies `share`.
  void record_transaction(Workspace& workspace, const CrossShardShare& share);
  void record_local_changes(std::span<const PartChange> part_changes);
  /// Returns the cursor of a contribution that includes every transaction recorded so far, and the local
  /// changes up to `part_change_count`.
  [[nodiscard]] ChangeCursor make_cursor(InodeId directory, std::uint64_t part_change_count);
  /// Also logs the directory from now on, for long enough that the repetition of the gather finds all
  /// changes.
  [[nodiscard]] ContributionChanges list_changes(const ContributionChangesRead& request);

 private:
  static constexpr unsigned bucket_bit_count = 10;

  struct Entry {
    std::uint64_t number = 0;             ///< The value of `change_count_` after its transaction.
    std::uint64_t part_change_count = 0;  ///< That of the ShardNamespace after its change.
    TimePoint time;
    ContributionChange change;
  };

  /// Times after which no transaction has changed the part of a directory in one hash bucket.
  struct Bucket {
    TimePoint change_time;
    TimePoint count_change_time;  ///< Ignores count-neutral transactions.
  };

  struct DirectoryLog {
    void drop_first_entry();
    void drop_first_local_entry();

    std::deque<Entry> entries;
    std::deque<Entry> local_entries;
    std::uint64_t unlogged_part_change_count = 0;  ///< Each local change after this count has an entry.
    TimePoint unlogged_change_time;                ///< Each change after this time has an entry.
    TimePoint count_change_time;                   ///< As in Bucket, but of this directory.
    TimePoint last_read_time;
    Duration retention{};  ///< Of an entry, and of the log after its last read.
  };

  [[nodiscard]] Bucket& get_bucket(InodeId directory);
  void expire_entries();

  Scheduler& scheduler_;
  ShardNamespace& space_;
  std::uint64_t change_count_ = 0;
  std::array<Bucket, std::size_t{1} << bucket_bit_count> buckets_;
  std::map<InodeId, DirectoryLog> logs_;
  Timer expiry_timer_;
};

}  // namespace fieldlock
