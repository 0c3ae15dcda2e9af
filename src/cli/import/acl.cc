#include "cli/import/acl.h"

#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>

#include <bit>
#include <optional>

namespace fieldlock::cli {
namespace {

constexpr std::uint32_t all_access = ACL_READ | ACL_WRITE | ACL_EXECUTE;
constexpr std::uint32_t group_and_other_bits = S_IRWXG | S_IRWXO;

template <class Value>
std::optional<Value> take_value(std::string_view& bytes) {
  if (bytes.size() < sizeof(Value)) return std::nullopt;
  Value value{};
  bytes.copy(reinterpret_cast<char*>(&value), sizeof(Value));
  bytes.remove_prefix(sizeof(Value));
  return value;
}

/// Returns the group and other bits that the POSIX ACL grants to every user who may be in that class.
std::uint32_t compute_safe_bits(std::string_view acl) {
  const auto header = take_value<posix_acl_xattr_header>(acl);
  if (!header || header->a_version != POSIX_ACL_XATTR_VERSION) return 0;
  std::uint32_t group = all_access;
  std::uint32_t other = all_access;
  bool has_named_entry = false;
  // The kernel orders the mask after all named entries.
  while (const auto entry = take_value<posix_acl_xattr_entry>(acl)) {
    const std::uint32_t tag = entry->e_tag;
    const bool is_named = tag == ACL_USER || tag == ACL_GROUP;
    has_named_entry = has_named_entry || is_named;
    // A member of both the owning group and a named group gets the access of either.
    if (tag == ACL_USER || tag == ACL_GROUP_OBJ || tag == ACL_MASK) group &= entry->e_perm;
    if (is_named || tag == ACL_OTHER || (tag == ACL_MASK && has_named_entry)) other &= entry->e_perm;
  }
  return acl.empty() ? (group << 3U) | other : 0;
}

/// An NFSv4 server presents every mode as an ACL, in XDR, whose entries name only the three classes.
bool is_mode_only_nfs4_acl(std::string_view acl) {
  struct EntryHeader {
    std::uint32_t type, flags, access_mask, name_bytes;
  };
  if (!take_value<std::uint32_t>(acl)) return false;
  while (const auto entry = take_value<EntryHeader>(acl)) {
    const std::size_t name_bytes = std::byteswap(entry->name_bytes);
    const std::size_t padded_bytes = (name_bytes + 3) / 4 * 4;
    const std::string_view name = acl.substr(0, name_bytes);
    if (padded_bytes > acl.size() || (name != "OWNER@" && name != "GROUP@" && name != "EVERYONE@"))
      return false;
    acl.remove_prefix(padded_bytes);
  }
  return acl.empty();
}

}  // namespace

bool is_extended_acl(const Xattr& xattr) {
  if (xattr.name == "system.nfs4_acl") return !is_mode_only_nfs4_acl(xattr.value);
  return is_acl(xattr);
}

std::uint32_t restrict_mode(std::uint32_t mode, const Xattr& acl) {
  if (!is_extended_acl(acl) || acl.name == "system.posix_acl_default") return mode;
  const std::uint32_t safe_bits = acl.name == "system.posix_acl_access" ? compute_safe_bits(acl.value) : 0;
  return mode & (safe_bits | ~group_and_other_bits);
}

}  // namespace fieldlock::cli
