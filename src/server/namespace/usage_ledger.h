#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <string_view>
#include <vector>

#include "common/protocol/quota_messages.h"
#include "server/namespace/state/shard_state.h"

namespace fieldlock {

/// One shard's share of the usage of each owner and each quota. A change only updates memory. The changed
/// rows are written once for each log entry, just before its proposal.
class UsageLedger {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  explicit UsageLedger(ShardState& state);
  ~UsageLedger() { state_.set_deferred_writer({}); }

  /// Takes the rows of RowKind::usage in ascending order, and ignores those of the quota manager.
  void restore_row(std::string_view key, std::string_view value);

  // These two must follow the writes that they account for, within the same change of the state.

  /// Does nothing if `inode` is not counted yet.
  void add_owner_usage(InodeId inode, Owner owner, const Usage& amount);
  /// Does nothing if `quota` is removed.
  void add_quota_usage(QuotaId quota, const Usage& amount);

  /// The usage by owner includes the inodes below this one.
  [[nodiscard]] InodeId get_counted_end() const { return counted_end_; }
  /// Extends that range to `end`, and counts `inode_rows`, which are the current rows of the added range.
  void count_inodes(const std::vector<KeyValue>& inode_rows, InodeId end);
  [[nodiscard]] OwnerUsagePage list_owners(Owner first, std::size_t max_row_count) const;

  [[nodiscard]] bool has_quotas() const { return !quotas_.empty(); }
  [[nodiscard]] bool has_quota(QuotaId quota) const { return quotas_.contains(quota); }
  [[nodiscard]] Usage get_quota_usage(QuotaId quota) const;
  // These two are idempotent.
  void open_quota(QuotaId quota);
  void close_quota(QuotaId quota);

 private:
  struct Account {
    Usage usage;
    bool is_changed = false;
  };

  void change_owner_account(Owner owner, const Usage& amount);
  void write_changed_rows();

  ShardState& state_;
  absl::btree_map<Owner, Account> owners_;
  absl::flat_hash_map<QuotaId, Account> quotas_;
  std::vector<Owner> changed_owners_;
  std::vector<QuotaId> changed_quotas_;
  InodeId counted_end_{};
  bool is_counted_end_changed_ = false;
};

}  // namespace fieldlock
