#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <type_traits>
#include <vector>

#include "server/namespace/rows.h"
#include "server/namespace/shard_namespace.h"
#include "server/namespace/state/row_batch.h"
#include "server/namespace/usage_rows.h"

namespace fieldlock {

/// A RowBatch over the rows of the namespace.
class Workspace : public RowBatch {
 public:
  explicit Workspace(ShardNamespace& space) : RowBatch(space.state), space_(&space) {}

  [[nodiscard]] ShardNamespace& get_namespace() const { return *space_; }

  [[nodiscard]] std::optional<InodeRow> read_inode(InodeId inode);
  // Only these three may write an inode's row, because they account for the usage of its owner.
  void put_inode(InodeId inode, const InodeRow& row);
  void insert_inode(InodeId inode, const InodeRow& row);
  void erase_inode_row(InodeId inode);

  [[nodiscard]] std::optional<DirectoryRow> read_directory(InodeId directory) {
    return read<DirectoryRow>(make_key(RowKind::directory, directory));
  }
  void put_directory(InodeId directory, const DirectoryRow& row) {
    put(make_key(RowKind::directory, directory), row);
  }

  [[nodiscard]] std::optional<PartRow> read_part(InodeId directory);
  /// Returns the fragment of this shard that contains `name_hash`. A reader need not wait for the commit: the
  /// counters in the same row change constantly, and a fragment arrives only after its transaction is
  /// decided.
  [[nodiscard]] std::optional<PartRow::OwnedFragment> find_fragment(InodeId directory,
                                                                    std::uint64_t name_hash);
  /// Stores `part` without a change to its counters.
  void put_part(InodeId directory, const PartRow& part) { put(make_key(RowKind::part, directory), part); }
  /// Stores `part` under its next version, and marks it unreported.
  void put_changed_part(InodeId directory, PartRow part, std::optional<PartRow::OwnedFragment> fragment = {});
  /// Reports that `inode` has gained or lost a link in `directory` that carries no bytes. That changes no
  /// part, but a gather must order it with the changes that move or resize those bytes.
  void record_uncounted_link(InodeId directory, InodeId inode);
  /// Returns what the last put_changed_part reports at the commit.
  [[nodiscard]] PartChange& get_last_part_change() { return part_changes_.back(); }
  [[nodiscard]] std::span<const PartChange> get_part_changes() const { return part_changes_; }
  void mark_cross_shard() { is_cross_shard_ = true; }
  void erase_part(InodeId directory);
  /// Returns the tags of the part, without those of removed quotas.
  [[nodiscard]] QuotaIds read_quotas(InodeId directory);
  /// Must accompany each change of a part's direct counts, with its tags.
  void add_quota_usage(std::span<const QuotaId> quotas, const Usage& amount) {
    for (const QuotaId quota : quotas) quota_changes_.push_back({quota, amount});
  }

  [[nodiscard]] std::vector<Xattr> read_xattrs(InodeId inode, const InodeRow& row);
  [[nodiscard]] std::vector<ExplicitHold> read_holds(InodeId inode, const InodeRow& row);
  /// Drops the holds without groups, and stores the rest with `row`.
  void put_holds(InodeId inode, InodeRow row, std::vector<ExplicitHold> holds);

  /// Journals that the collector must delete `content`. It replaces an earlier record of `content`.
  void add_removal(ContentId content, const RemovalRow& row) {
    put(make_removal_key(content), StoredRemoval{row});
  }

  /// Puts a row of pending work. The commit reports it to ShardNamespace::pending_work_observers.
  template <class Row>
  void add_pending_work(std::string key, const Row& row) {
    put(pending_work_keys_.emplace_back(std::move(key)), row);
  }

  void add_result_sources(const AddResultSourcesStep& step) { result_sources_.push_back(step); }
  void add_result(const RecordResultStep& step) { results_.push_back(step); }
  /// The commit reports it.
  void skip_step(const Inconsistency& cause) { skipped_steps_.push_back(cause); }

  void discard_changes();
  /// Starts a change of the state with everything that was buffered.
  void commit();

 private:
  struct OwnerChange {
    InodeId inode{};
    InodeUsage usage;  ///< The difference.
  };

  void change_inode_usage(InodeId inode, const InodeUsage& usage);

  ShardNamespace* space_;
  absl::InlinedVector<PartChange, 2> part_changes_;
  absl::InlinedVector<OwnerChange, 1> owner_changes_;
  absl::InlinedVector<QuotaAmount, 1> quota_changes_;
  /// The inode that was last read or written, so that a write need not decode its row again.
  InodeId latest_inode_{};
  InodeUsage latest_inode_usage_;
  std::vector<AddResultSourcesStep> result_sources_;
  std::vector<RecordResultStep> results_;
  std::vector<Inconsistency> skipped_steps_;
  std::vector<std::string> pending_work_keys_;
  bool is_cross_shard_ = false;
};

/// Repeats `compute(Workspace&)` until it has all its rows, and returns its result. `workspace` is then the
/// one of that last run, which ended without suspension before the caller resumes.
template <class Computation>
Task<std::invoke_result_t<Computation, Workspace&>> compute_with_rows(Workspace& workspace,
                                                                      Computation compute) {
  while (true) {
    workspace = Workspace{workspace.get_namespace()};
    auto result = compute(workspace);
    if (workspace.is_complete()) co_return result;
    co_await workspace.load_missing_rows();
  }
}

/// A directory's mtime that is further ahead came from a wrong clock, and the next change replaces it.
inline constexpr std::int64_t max_mtime_lead_ns = 60'000'000'000;

/// Returns a change time that is later than `previous_ns`, so that equal groups are the same version.
constexpr std::int64_t advance_ctime(std::int64_t previous_ns, std::int64_t time_ns) {
  return std::max(previous_ns + 1, time_ns);
}

}  // namespace fieldlock
