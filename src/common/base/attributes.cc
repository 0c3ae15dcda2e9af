#include <algorithm>
#include <limits>

#include "fieldlock/types.h"

namespace fieldlock {
namespace {

/// Calls `visit(group, member pointer)` for each field group.
template <class Visitor>
void for_each_group(Visitor visit) {
  visit(Groups::ownership, &Attributes::ownership);
  visit(Groups::link, &Attributes::link);
  visit(Groups::xattr, &Attributes::xattr);
  visit(Groups::size, &Attributes::size);
  visit(Groups::dirstat, &Attributes::dirstat);
}

}  // namespace

Acl OwnershipGroup::get_acl(AclKind kind) const {
  if (!has_acl(kind)) return {};
  if (kind == AclKind::default_acl) return extension->default_acl;
  const auto get_bits = [&](unsigned shift) {
    return static_cast<std::uint8_t>((unsigned{mode} >> shift) & 7U);
  };
  Acl acl{{AclTag::owner, get_bits(6)}};
  acl.insert(acl.end(), extension->group_class_entries.begin(), extension->group_class_entries.end());
  acl.insert(acl.end(), {{AclTag::mask, get_bits(3)}, {AclTag::other, get_bits(0)}});
  return acl;
}

void OwnershipGroup::set_extension(OwnershipExtension value) {
  extension =
      value == OwnershipExtension{} ? nullptr : std::make_shared<const OwnershipExtension>(std::move(value));
}

Groups Attributes::get_groups() const {
  Groups groups = Groups::none;
  for_each_group([&](Groups group, auto member) {
    if (this->*member) groups = groups | group;
  });
  return groups;
}

std::int64_t Attributes::get_ctime_ns() const {
  std::int64_t ctime_ns = 0;
  for_each_group([&](Groups /*group*/, auto member) {
    if (const auto& value = this->*member) ctime_ns = std::max(ctime_ns, value->ctime_ns);
  });
  return ctime_ns;
}

void Attributes::copy_groups(const Attributes& source, Groups groups) {
  for_each_group([&](Groups group, auto member) {
    if (has_any(groups, group) && source.*member) this->*member = source.*member;
  });
}

}  // namespace fieldlock
