#include "common/base/acl_rules.h"

#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>

#include <algorithm>
#include <array>
#include <bit>

#include "fieldlock/limits.h"

namespace fieldlock {
namespace {

static_assert(std::endian::native == std::endian::little);
/// Indexed by AclTag.
constexpr std::array<std::uint16_t, 6> xattr_tags{ACL_USER_OBJ, ACL_USER, ACL_GROUP_OBJ,
                                                  ACL_GROUP,    ACL_MASK, ACL_OTHER};
constexpr std::uint32_t undefined_id = ~std::uint32_t{0};

bool is_named(const AclEntry& entry) { return entry.tag == AclTag::user || entry.tag == AclTag::group; }
bool is_in_group_class(const AclEntry& entry) { return is_named(entry) || entry.tag == AclTag::owning_group; }
bool has_tag(const Acl& acl, AclTag tag) { return std::ranges::count(acl, tag, &AclEntry::tag) != 0; }
std::pair<AclTag, std::uint32_t> get_sort_key(const AclEntry& entry) { return {entry.tag, entry.id}; }

unsigned get_permissions(const Acl& acl, AclTag tag) {
  return std::ranges::find(acl, tag, &AclEntry::tag)->permissions;
}

template <class Value>
void append_bytes(std::string& bytes, const Value& value) {
  bytes.append(std::bit_cast<std::array<char, sizeof(Value)>>(value).data(), sizeof(Value));
}

template <class Value>
std::optional<Value> take_value(std::string_view& bytes) {
  if (bytes.size() < sizeof(Value)) return std::nullopt;
  Value value{};
  bytes.copy(reinterpret_cast<char*>(&value), sizeof(Value));
  bytes.remove_prefix(sizeof(Value));
  return value;
}

}  // namespace

Acl normalize_acl(Acl acl) {
  if (std::ranges::any_of(acl, is_named) && !has_tag(acl, AclTag::mask)) {
    AclEntry mask{AclTag::mask};
    for (const AclEntry& entry : acl) {
      if (is_in_group_class(entry)) mask.permissions |= entry.permissions;
    }
    acl.push_back(mask);
  }
  std::ranges::sort(acl, {}, get_sort_key);
  return acl;
}

Status validate_acl(const Acl& acl) {
  if (acl.empty()) return Status::ok;
  if (acl.size() > max_acl_entry_count) return Status::value_too_large;
  const auto is_valid_entry = [](const AclEntry& entry) {
    return entry.tag <= AclTag::last && entry.permissions <= 7 &&
           (is_named(entry) ? entry.id != undefined_id : entry.id == 0);
  };
  const bool is_valid = std::ranges::all_of(acl, is_valid_entry) &&
                        std::ranges::adjacent_find(acl, std::greater_equal{}, get_sort_key) == acl.end() &&
                        has_tag(acl, AclTag::owner) && has_tag(acl, AclTag::owning_group) &&
                        has_tag(acl, AclTag::other) &&
                        (has_tag(acl, AclTag::mask) || std::ranges::none_of(acl, is_named));
  return is_valid ? Status::ok : Status::invalid_argument;
}

void store_acl(OwnershipGroup& ownership, AclKind kind, const Acl& acl) {
  OwnershipExtension extension = ownership.copy_extension();
  if (kind == AclKind::default_acl) {
    extension.default_acl = acl;
  } else {
    const bool has_mask = has_tag(acl, AclTag::mask);
    extension.group_class_entries.clear();
    if (has_mask)
      std::ranges::copy_if(acl, std::back_inserter(extension.group_class_entries), is_in_group_class);
    if (!acl.empty()) {
      ownership.mode = (ownership.mode & 07000U) | (get_permissions(acl, AclTag::owner) << 6U) |
                       (get_permissions(acl, has_mask ? AclTag::mask : AclTag::owning_group) << 3U) |
                       get_permissions(acl, AclTag::other);
    }
  }
  ownership.set_extension(std::move(extension));
}

std::vector<std::uint32_t> list_acl_ids(const OwnershipGroup& ownership, AclTag tag) {
  std::vector<std::uint32_t> ids;
  if (!ownership.extension) return ids;
  for (const AclEntry& entry : ownership.extension->group_class_entries) {
    if (entry.tag == tag) ids.push_back(entry.id);
  }
  return ids;
}

std::string_view get_acl_xattr_name(AclKind kind) {
  return kind == AclKind::access ? "system.posix_acl_access" : "system.posix_acl_default";
}

std::optional<AclKind> parse_acl_xattr_name(std::string_view name) {
  for (const AclKind kind : {AclKind::access, AclKind::default_acl}) {
    if (name == get_acl_xattr_name(kind)) return kind;
  }
  return std::nullopt;
}

std::string encode_acl_xattr(const Acl& acl) {
  std::string value;
  append_bytes(value, posix_acl_xattr_header{POSIX_ACL_XATTR_VERSION});
  for (const AclEntry& entry : acl) {
    append_bytes(value, posix_acl_xattr_entry{xattr_tags.at(std::to_underlying(entry.tag)), entry.permissions,
                                              is_named(entry) ? entry.id : undefined_id});
  }
  return value;
}

std::optional<Acl> decode_acl_xattr(std::string_view value) {
  Acl acl;
  if (value.empty()) return acl;
  const auto header = take_value<posix_acl_xattr_header>(value);
  if (!header || header->a_version != POSIX_ACL_XATTR_VERSION) return std::nullopt;
  while (const auto encoded = take_value<posix_acl_xattr_entry>(value)) {
    const auto* tag = std::ranges::find(xattr_tags, encoded->e_tag);
    if (tag == xattr_tags.end() || encoded->e_perm > 7) return std::nullopt;
    AclEntry& entry = acl.emplace_back(
        AclEntry{static_cast<AclTag>(tag - xattr_tags.begin()), static_cast<std::uint8_t>(encoded->e_perm)});
    if (is_named(entry)) entry.id = encoded->e_id;
  }
  if (!value.empty()) return std::nullopt;
  return acl;
}

}  // namespace fieldlock
