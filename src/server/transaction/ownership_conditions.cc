#include "server/transaction/ownership_conditions.h"

#include "common/protocol/permissions.h"

namespace fieldlock {

OwnershipCondition make_ownership_condition(InodeId directory, const OwnershipGroup& ownership,
                                            const Credentials& credentials) {
  // An ACL can admit a caller whose class has no bits in the mode.
  if (ownership.has_any_acl())
    return {directory, ownership.uid, ownership.gid, ownership.mode, ownership.ctime_ns};
  constexpr std::uint16_t access_mask = write_access | execute_access;
  // Only the bits of one class apply to `credentials`: the others', the group's or the owner's.
  OwnershipGroup own_class{ownership.uid, ownership.gid, access_mask};
  while (!has_access(credentials, FileType::directory, own_class, access_mask)) own_class.mode <<= 3U;
  const unsigned relevant_bits = (is_root(credentials) ? 0U : own_class.mode) | ~unsigned{access_bits};
  return {directory, ownership.uid, ownership.gid,
          static_cast<std::uint16_t>(ownership.mode & relevant_bits)};
}

std::optional<OwnershipGroup> find_ownership_or_bound(OwnershipCache& cache, InodeId directory) {
  const std::optional<OwnershipGroup> ownership = cache.find_ownership(directory);
  return ownership ? ownership : cache.find_ownership_lower_bound(directory);
}

bool verify_condition(const OwnershipCondition& condition, Workspace& workspace, OwnershipCache& cache) {
  const std::optional<OwnershipGroup> ownership =
      get_home_shard(condition.directory) == workspace.get_namespace().shard
          ? workspace.read_inode(condition.directory).transform([](const InodeRow& row) {
              return row.ownership;
            })
          : find_ownership_or_bound(cache, condition.directory);
  return ownership && ownership->uid == condition.uid && ownership->gid == condition.gid &&
         (ownership->has_any_acl() ? ownership->ctime_ns : 0) == condition.ctime_ns &&
         (ownership->mode & (condition.mode | ~unsigned{access_bits})) == condition.mode;
}

}  // namespace fieldlock
