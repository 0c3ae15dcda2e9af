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
