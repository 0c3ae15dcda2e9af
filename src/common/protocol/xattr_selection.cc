#include "common/protocol/xattr_selection.h"

#include <algorithm>

namespace fieldlock {

const XattrLookup* find_xattr_lookup(const PartialXattrs& xattrs, std::string_view name) {
  const auto lookup = std::ranges::lower_bound(xattrs.lookups, name, {}, &XattrLookup::name);
  return lookup != xattrs.lookups.end() && lookup->name == name ? &*lookup : nullptr;
}

bool has_selected_xattrs(const InodeValue& value, const Selection& selection) {
  if (!selection.with_xattrs || value.xattrs) return true;
  return selection.xattr_name.empty()
             ? value.partial_xattrs.names.has_value()
             : find_xattr_lookup(value.partial_xattrs, selection.xattr_name) != nullptr;
}

void merge_partial_xattrs(PartialXattrs& destination, const PartialXattrs& source) {
  if (!destination.names) destination.names = source.names;
  std::vector<XattrLookup>& lookups = destination.lookups;
  for (const XattrLookup& lookup : source.lookups) {
    const auto position = std::ranges::lower_bound(lookups, lookup.name, {}, &XattrLookup::name);
    if (position == lookups.end() || position->name != lookup.name) lookups.insert(position, lookup);
  }
}

std::size_t count_variable_bytes(const InodeValue& value) {
  std::size_t byte_count = value.link_target.size();
  if (value.xattrs) {
    for (const Xattr& xattr : *value.xattrs)
      byte_count += sizeof(Xattr) + xattr.name.size() + xattr.value.size();
  }
  if (const auto& names = value.partial_xattrs.names) {
    for (const std::string& name : *names) byte_count += sizeof(std::string) + name.size();
  }
  for (const XattrLookup& lookup : value.partial_xattrs.lookups)
    byte_count += sizeof(XattrLookup) + lookup.name.size() + (lookup.value ? lookup.value->size() : 0);
  return byte_count;
}

}  // namespace fieldlock
