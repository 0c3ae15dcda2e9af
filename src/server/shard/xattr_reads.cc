#include "server/shard/xattr_reads.h"

#include <algorithm>
#include <string_view>
#include <vector>

namespace fieldlock {
namespace {

/// Decodes like Xattr, without a copy of the row.
struct XattrView {
  std::string_view name;
  std::string_view value;
};

}  // namespace

void read_selected_xattrs(Workspace& workspace, const Selection& selection, std::size_t max_small_bytes,
                          InodeValue& value) {
  std::vector<XattrView> stored;
  if (value.attributes.xattr && value.attributes.xattr->xattr_count != 0)
    stored =
        workspace.read_existing<std::vector<XattrView>>(make_key(RowKind::xattrs, value.attributes.inode));
  std::size_t name_bytes = 0;
  std::size_t value_bytes = 0;
  for (const XattrView& xattr : stored) {
    name_bytes += sizeof(std::string) + xattr.name.size();
    value_bytes += sizeof(std::string) + xattr.value.size();
  }
  const auto is_accepted = [&](std::size_t byte_count) {
    return byte_count <= max_small_bytes || selection.accepts_large_xattrs;
  };

  if (name_bytes + value_bytes <= max_small_bytes) {
    std::vector<Xattr>& xattrs = value.xattrs.emplace();
    for (const XattrView& xattr : stored)
      xattrs.push_back({std::string{xattr.name}, std::string{xattr.value}});
  } else if (selection.xattr_name.empty()) {
    if (!is_accepted(name_bytes)) return;
    std::vector<std::string>& names = value.partial_xattrs.names.emplace();
    for (const XattrView& xattr : stored) names.emplace_back(xattr.name);
  } else if (const auto xattr = std::ranges::find(stored, selection.xattr_name, &XattrView::name);
             xattr == stored.end()) {
    value.partial_xattrs.lookups.push_back({selection.xattr_name});
  } else if (is_accepted(xattr->value.size())) {
    value.partial_xattrs.lookups.push_back({selection.xattr_name, std::string{xattr->value}});
  }
}

}  // namespace fieldlock
