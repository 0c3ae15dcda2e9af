#include "server/maintenance/entry_filter.h"

#include <fnmatch.h>

#include <algorithm>

namespace fieldlock {

FoundAttributes make_found_attributes(const Attributes& attributes) {
  const OwnershipGroup ownership = attributes.ownership.value_or(OwnershipGroup{});
  FoundAttributes found{.uid = ownership.uid, .gid = ownership.gid, .mode = ownership.mode};
  if (const std::optional<SizeGroup>& size = attributes.size) {
    found.size = size->size;
    found.mtime_ns = size->mtime_ns;
    found.atime_ns = size->atime_ns;
    found.ctime_ns = attributes.get_ctime_ns();
    found.has_writer = size->summary.has_writer;
  }
  return found;
}

bool EntryFilter::matches_entry(const std::string& name, FileType type) const {
  if ((type == FileType::directory && has_size_or_time()) || (type != FileType::file && atime_before_ns))
    return false;
  return (types.empty() || std::ranges::count(types, type) != 0) &&
         (!name_pattern || ::fnmatch(name_pattern->c_str(), name.c_str(), 0) == 0);
}

bool EntryFilter::matches_attributes(const FoundAttributes& attributes) const {
  const auto is_before = [](std::int64_t time_ns, std::optional<std::int64_t> limit_ns) {
    return !limit_ns || time_ns < *limit_ns;
  };
  return (!uid || attributes.uid == *uid) && (!gid || attributes.gid == *gid) &&
         attributes.size >= min_size.value_or(0) && attributes.size <= max_size.value_or(UINT64_MAX) &&
         is_before(attributes.mtime_ns, mtime_before_ns) && is_before(attributes.ctime_ns, ctime_before_ns) &&
         is_before(attributes.atime_ns, atime_before_ns);
}

}  // namespace fieldlock
