#include "server/namespace/usage_ledger.h"

#include <utility>

#include "server/namespace/state/row_batch.h"
#include "server/namespace/usage_rows.h"

namespace fieldlock {

UsageLedger::UsageLedger(ShardState& state) : state_(state) {
  state_.set_deferred_writer([this] { write_changed_rows(); });
}

void UsageLedger::restore_row(std::string_view key, std::string_view value) {
  switch (parse_usage_row_kind(key)) {
    case UsageRowKind::counted_end:
      counted_end_ = decode_row<InodeId>(value);
      return;
    case UsageRowKind::definition:
    case UsageRowKind::change:
      return;
    case UsageRowKind::owner: {
      const auto owner = decode_row<Owner>(get_usage_row_id(key));
      // A restore leaves the rows of the empty cluster behind.
      if (counted_end_ == InodeId{}) return change_owner_account(owner, {});
      owners_[owner] = {decode_row<Usage>(value)};
      return;
    }
    case UsageRowKind::quota:
      quotas_[decode_row<QuotaId>(get_usage_row_id(key))] = {decode_row<Usage>(value)};
      return;
  }
  abort_with_message("the key of a usage row has a UsageRowKind");
}

void UsageLedger::change_owner_account(Owner owner, const Usage& amount) {
  Account& account = owners_[owner];
  account.usage += amount;
  if (!std::exchange(account.is_changed, true)) changed_owners_.push_back(owner);
}

void UsageLedger::add_owner_usage(InodeId inode, Owner owner, const Usage& amount) {
  if (inode < counted_end_) change_owner_account(owner, amount);
}

void UsageLedger::add_quota_usage(QuotaId quota, const Usage& amount) {
  const auto position = quotas_.find(quota);
  if (position == quotas_.end()) return;
  position->second.usage += amount;
  if (!std::exchange(position->second.is_changed, true)) changed_quotas_.push_back(quota);
}

void UsageLedger::count_inodes(const std::vector<KeyValue>& inode_rows, InodeId end) {
  state_.begin_change();
  // A shard that has never had an inode stays without a log entry.
  is_counted_end_changed_ = counted_end_ == InodeId{} && inode_rows.empty();
  counted_end_ = end;
  if (!is_counted_end_changed_) state_.write(make_key(UsageRowKind::counted_end), encode(end));
  for (const KeyValue& row : inode_rows) {
    const InodeUsage usage = InodeUsage::make(decode_row<InodeRow>(row.value));
    if (usage.file_count != 0) change_owner_account(usage.owner, usage.get_amount());
  }
}

OwnerUsagePage UsageLedger::list_owners(Owner first, std::size_t max_row_count) const {
  OwnerUsagePage page{.is_counting = counted_end_ != all_inodes_end};
  auto position = owners_.lower_bound(first);
  for (; position != owners_.end() && page.rows.size() < max_row_count; ++position) {
    if (position->second.usage != Usage{}) page.rows.push_back({position->first, position->second.usage});
  }
  if (position != owners_.end()) page.next = position->first;
  return page;
}

Usage UsageLedger::get_quota_usage(QuotaId quota) const {
  const auto position = quotas_.find(quota);
  return position != quotas_.end() ? position->second.usage : Usage{};
}

void UsageLedger::open_quota(QuotaId quota) {
  if (!quotas_.try_emplace(quota).second) return;
  state_.begin_change();
  state_.write(make_key(UsageRowKind::quota, quota), encode(Usage{}));
}

void UsageLedger::close_quota(QuotaId quota) {
  if (!has_quota(quota)) return;
  state_.begin_change();
  quotas_.erase(quota);
  state_.write(make_key(UsageRowKind::quota, quota), std::nullopt);
}

void UsageLedger::write_changed_rows() {
  if (!changed_owners_.empty() && std::exchange(is_counted_end_changed_, false))
    state_.write(make_key(UsageRowKind::counted_end), encode(counted_end_));
  for (const Owner owner : changed_owners_) {
    const auto position = owners_.find(owner);
    position->second.is_changed = false;
    if (position->second.usage != Usage{}) {
      state_.write(make_key(UsageRowKind::owner, owner), encode(position->second.usage));
    } else {
      state_.write(make_key(UsageRowKind::owner, owner), std::nullopt);
      owners_.erase(position);
    }
  }
  changed_owners_.clear();
  for (const QuotaId quota : changed_quotas_) {
    const auto position = quotas_.find(quota);
    if (position == quotas_.end()) continue;
    position->second.is_changed = false;
    state_.write(make_key(UsageRowKind::quota, quota), encode(position->second.usage));
  }
  changed_quotas_.clear();
}

}  // namespace fieldlock
