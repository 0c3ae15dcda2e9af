// The parts of MutationPlanner that charge quotas. The coordinator's allowance covers all growth of a plan,
// wherever that growth is counted, so no participant has to check a quota.

#include <algorithm>
#include <iterator>

#include "server/namespace/mutation_planner.h"

namespace fieldlock {
namespace {

constexpr Usage one_name{.file_count = 1};

QuotaIds subtract_quotas(const QuotaIds& quotas, const QuotaIds& excluded_quotas) {
  QuotaIds difference;
  std::ranges::set_difference(quotas, excluded_quotas, std::back_inserter(difference));
  return difference;
}

}  // namespace

const QuotaIds& MutationPlanner::read_quotas(const NameSlot& slot) {
  if (!slot.quotas) {
    slot.quotas = planner_.read(slot.shard, QuotasQuery{slot.target->inode}, quota_guess_);
    if (planner_.has_remote_work()) quota_guess_ = *slot.quotas;
  }
  return *slot.quotas;
}

void MutationPlanner::charge_quotas(const QuotaIds& quotas, ShardId shard, const Usage& amount) {
  if (amount == Usage{}) return;
  for (const QuotaId quota : quotas) {
    // A remote fact may predate the quota's removal. Its allowance never arrives, and the fact is only
    // validated after the reservation.
    if (!planner_.get_workspace().get_namespace().usage.has_quota(quota)) continue;
    planner_.add_quota_charge(quota, amount);
    if (shard == planner_.get_shard()) continue;
    planner_.add_step(shard, ShiftUsageStep{quota, -amount});
    planner_.add_step(planner_.get_shard(), ShiftUsageStep{quota, amount});
  }
}

void MutationPlanner::charge_new_name(const NameSlot& slot) {
  charge_quotas(read_quotas(slot), slot.shard, one_name);
}

void MutationPlanner::inherit_quotas(const NameSlot& slot, InodeId directory, ShardId shard) {
  if (const QuotaIds& quotas = read_quotas(slot); !quotas.empty())
    planner_.add_step(shard, TagPartStep{directory, quotas});
}

Status MutationPlanner::charge_file_entry(const FileEntryQuery& query, const QuotaIds& entered_quotas) {
  const ShardId shard = get_home_shard(query.inode);
  const auto [is_refused, byte_count] =
      planner_.read(shard, query, query.is_move ? std::nullopt : std::optional{FileEntryQuery::Fact{}});
  // A concurrent link must not rely on the directory that this one replaces.
  if (query.is_move || byte_count != 0)
    planner_.lock(LockKey::for_group(query.inode, Groups::link), LockMode::exclusive);
  if (is_refused) return Status::cross_device;
  charge_quotas(entered_quotas, shard, Usage::make(0, byte_count));
  return Status::ok;
}

Status MutationPlanner::charge_link(const NameSlot& slot, const EntryRow& entry) {
  if (entry.type != FileType::file) return Status::ok;
  const QuotaIds& quotas = read_quotas(slot);
  return charge_file_entry({entry.inode, quotas}, quotas);
}

Status MutationPlanner::charge_move(const NameSlot& source, const EntryRow& moved,
                                    const NameSlot& destination) {
  const bool is_directory = moved.type == FileType::directory;
  const bool changes_parent = source.target->inode != destination.target->inode;
  if (!changes_parent && !is_directory) return Status::ok;
  // The local directory comes first, because its quotas are the guess for the other.
  if (source.shard != planner_.get_shard()) std::ignore = read_quotas(destination);
  const QuotaIds& old_quotas = read_quotas(source);
  const QuotaIds& new_quotas = changes_parent ? read_quotas(destination) : old_quotas;
  if (is_directory && old_quotas != new_quotas) return Status::cross_device;
  // The walk of a new quota would miss a directory that moves while its parent is listed.
  if (is_directory && !old_quotas.empty() &&
      !std::ranges::includes(planner_.read(get_home_shard(moved.inode), QuotasQuery{moved.inode}, old_quotas),
                             old_quotas))
    return Status::cross_device;
  const QuotaIds entered_quotas = subtract_quotas(new_quotas, old_quotas);
  // This offsets the charge of put_entry.
  if (changes_parent && !destination.entry)
    charge_quotas(subtract_quotas(new_quotas, entered_quotas), source.shard, -one_name);
  if (moved.type != FileType::file || old_quotas == new_quotas) return Status::ok;
  return charge_file_entry({.inode = moved.inode, .is_move = true}, entered_quotas);
}

Status MutationPlanner::check_quotas() {
  const QuotaCharges& charges = planner_.get_quota_charges();
  return !charges.empty() && planner_.get_inputs().is_refused(charges) ? Status::quota_exceeded : Status::ok;
}

}  // namespace fieldlock
