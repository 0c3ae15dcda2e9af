#include "server/namespace/unlink_condition.h"

#include <xxhash.h>

#include <array>

#include "server/namespace/extent_rows.h"

namespace fieldlock {
namespace {

std::uint64_t compute_digest(const InodeRow& row, bool covers_links) {
  const MapState map = get_map_state(row);
  const std::array values{row.ownership.ctime_ns,
                          row.xattr.ctime_ns,
                          row.size.ctime_ns,
                          row.size.atime_ns,
                          covers_links ? row.link.ctime_ns : 0,
                          static_cast<std::int64_t>(map.generation),
                          static_cast<std::int64_t>(map.version)};
  return XXH3_64bits(values.data(), sizeof(values));
}

}  // namespace

UnlinkCondition make_unlink_condition(InodeId inode, const InodeRow& row) {
  const bool is_only_link = row.link.link_count == 1;
  return {inode, compute_digest(row, is_only_link), is_only_link};
}

bool meets_condition(const InodeRow& row, const UnlinkCondition& condition) {
  return compute_digest(row, condition.is_only_link) == condition.digest;
}

}  // namespace fieldlock
