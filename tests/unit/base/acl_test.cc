#include "fieldlock/acl.h"

#include <gtest/gtest.h>

#include "common/base/acl_rules.h"
#include "common/base/codec.h"
#include "fieldlock/limits.h"

namespace fieldlock {
namespace {

Acl make_acl(std::string_view text) { return normalize_acl(parse_acl(text).value()); }

TEST(AclText, IsSortedAndGetsAMask) {
  EXPECT_EQ(format_acl(make_acl("o::- g:9:x,\r\nuser:7:wr,g::r,u::rwx,")),
            "user::rwx,user:7:rw-,group::r--,group:9:--x,mask::rwx,other::---");
}

TEST(AclText, AnErrorNamesTheEntry) {
  for (const std::string entry :
       {"u:alice:r", "u:-1:r", "u:4294967296:r", "m:1:r", "u::", "u:r", "x::r", "u::7", "d:u::r"})
    EXPECT_TRUE(parse_acl("u::r," + entry).error().contains('"' + entry + '"')) << entry;
}

TEST(AclRules, RejectAnIncompleteAmbiguousOrOversizedAcl) {
  for (const char* text : {"u:7:r", "u::r,g::r", "u::r,u::w,g::r,o::r", "u::r,u:7:r,u:7:w,g::r,o::r",
                           "u::r,u:4294967295:r,g::r,o::r"})
    EXPECT_EQ(validate_acl(make_acl(text)), Status::invalid_argument) << text;
  EXPECT_EQ(validate_acl(parse_acl("u::r,u:7:r,g::r,o::r").value()), Status::invalid_argument);
  Acl acl = make_acl("u::r,g::r,m::r,o::r");
  for (std::uint32_t uid = 0; acl.size() < max_acl_entry_count; ++uid) acl.push_back({AclTag::user, 4, uid});
  EXPECT_EQ(validate_acl(normalize_acl(acl)), Status::ok);
  acl.push_back({AclTag::group, 4, 1});
  EXPECT_EQ(validate_acl(normalize_acl(acl)), Status::value_too_large);
}

TEST(AclEncoding, AGroupWithoutAnAclKeepsItsEarlierEncoding) {
  struct EarlierGroup {
    std::uint32_t uid;
    std::uint32_t gid;
    std::uint16_t mode;
    std::int64_t ctime_ns;
  };
  const OwnershipGroup plain{1000, 100, 07777, 5};
  EXPECT_EQ(encode(plain), encode(EarlierGroup{1000, 100, 07777, 5}));
  OwnershipGroup extended = plain;
  store_acl(extended, AclKind::access, make_acl("u::rw,u:7:r,g::-,o::-"));
  store_acl(extended, AclKind::default_acl, make_acl("u::rw,g::r,o::-"));
  const std::vector groups{extended, plain};
  EXPECT_EQ(decode<std::vector<OwnershipGroup>>(encode(groups)), groups);
  // A reused value loses its ACLs.
  const std::string bytes = encode(plain);
  ASSERT_TRUE(Decoder{bytes}.read(extended));
  EXPECT_EQ(extended, plain);
}

}  // namespace
}  // namespace fieldlock
