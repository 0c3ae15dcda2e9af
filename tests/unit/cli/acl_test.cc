#include "cli/import/acl.h"

#include <gtest/gtest.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>

#include <bit>
#include <string>
#include <vector>

namespace fieldlock::cli {
namespace {

void append_bytes(std::string& bytes, const auto& value) {
  bytes.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

Xattr make_posix_acl(const std::vector<posix_acl_xattr_entry>& entries) {
  Xattr acl{"system.posix_acl_access", {}};
  append_bytes(acl.value, posix_acl_xattr_header{POSIX_ACL_XATTR_VERSION});
  for (const auto& entry : entries) append_bytes(acl.value, entry);
  return acl;
}

Xattr make_nfs4_acl(const std::vector<std::string>& names) {
  Xattr acl{"system.nfs4_acl", {}};
  append_bytes(acl.value, std::byteswap<std::uint32_t>(names.size()));
  for (const std::string& name : names) {
    acl.value.append(12, '\0');
    append_bytes(acl.value, std::byteswap<std::uint32_t>(name.size()));
    acl.value.append(name).append(-name.size() % 4, '\0');
  }
  return acl;
}

TEST(RestrictMode, GrantsNoUserMoreThanThePosixAcl) {
  for (std::uint32_t bits = 0; bits < 0100000; ++bits) {
    const auto get_digit = [&](unsigned index) {
      return static_cast<std::uint16_t>((bits >> (3 * index)) & 7U);
    };
    const auto [user, group, named_group, mask, other] =
        std::tuple{get_digit(0), get_digit(1), get_digit(2), get_digit(3), get_digit(4)};
    const Xattr acl = make_posix_acl({{ACL_USER_OBJ, 6},
                                      {ACL_USER, user, 1},
                                      {ACL_GROUP_OBJ, group},
                                      {ACL_GROUP, named_group, 2},
                                      {ACL_MASK, mask},
                                      {ACL_OTHER, other}});
    // Each class keeps what all its possible members had: the named user may be in either.
    const std::uint32_t expected_group = group & user & mask;
    const std::uint32_t expected_other = other & user & named_group & mask;
    ASSERT_EQ(restrict_mode(04600U | (mask << 3U) | other, acl),
              04600U | (expected_group << 3U) | expected_other)
        << bits;
  }
}

TEST(RestrictMode, LeavesOnlyTheOwnerUnderAnAclThatItCannotEvaluate) {
  EXPECT_EQ(restrict_mode(0664, {"system.posix_acl_access", "x"}), 0600);
  EXPECT_EQ(restrict_mode(0664, {"system.richacl", ""}), 0600);
  EXPECT_EQ(restrict_mode(0664, make_nfs4_acl({"OWNER@", "ann@site", "EVERYONE@"})), 0600);
}

TEST(RestrictMode, KeepsTheModeWithoutAnExtendedAccessAcl) {
  EXPECT_EQ(restrict_mode(0664, {"user.note", "x"}), 0664);
  EXPECT_EQ(restrict_mode(0775, {"system.posix_acl_default", ""}), 0775);
  EXPECT_EQ(restrict_mode(0664, make_nfs4_acl({"OWNER@", "GROUP@", "EVERYONE@"})), 0664);
}

}  // namespace
}  // namespace fieldlock::cli
