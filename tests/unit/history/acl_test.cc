#include "fieldlock/acl.h"

#include "common/base/acl_rules.h"
#include "unit/history/history_builder.h"

namespace fieldlock::history {
namespace {

const Acl reader_acl = normalize_acl(parse_acl("u::rwx,u:7:r,g::-,o::-").value());
const Acl other_reader_acl = normalize_acl(parse_acl("u::rwx,u:8:r,g::-,o::-").value());

StatReply make_acl_stat(InodeId inode, const Acl& acl) {
  OwnershipGroup ownership;
  store_acl(ownership, AclKind::access, acl);
  return {{.inode = inode, .ownership = ownership}};
}

TEST(AclCheck, AWithdrawnEntryAuthorizesNothingAfterTheAcknowledgement) {
  const auto history =
      HistoryBuilder{}.with(1, 2, SetAcl{"/d/f", reader_acl}).with(10, 20, SetAcl{"/d/f", other_reader_acl});
  const auto add_access = [&](std::int64_t start, Result<AnyReply> result) {
    return history.with([&](HistoryBuilder& copy) {
      copy.add(start, 30, Access{"/d/f", 4}, result).credentials = {.uid = 7, .gid = 7};
    });
  };
  EXPECT_TRUE(add_access(15, AccessReply{}).passes(Check::permission));
  EXPECT_TRUE(add_access(21, make_error(Status::access_denied)).passes(Check::permission));
  EXPECT_EQ(add_access(21, AccessReply{}).check().get_verdict(), Verdict::violated);
  // Both ACLs give the same mode.
  EXPECT_TRUE(history.with(21, 30, Stat{"/d/f"}, make_acl_stat(file_inode, other_reader_acl))
                  .passes(Check::field_group));
  EXPECT_TRUE(
      history.with(21, 30, Stat{"/d/f"}, make_acl_stat(file_inode, reader_acl)).violates(Check::field_group));
}

TEST(AclCheck, ANewFileInheritsTheCurrentDefaultAcl) {
  const auto history =
      HistoryBuilder{}
          .with(1, 2, SetAcl{"/d", reader_acl, AclKind::default_acl})
          .with(3, 4, SetAcl{"/d", other_reader_acl, AclKind::default_acl})
          .with(5, 6, Create{.location = "/d/g", .mode = 0777, .umask = 077}, InodeReply{other_inode});
  const auto check_stat = [&](const Acl& acl) {
    return history.with(7, 8, Stat{"/d/g"}, make_acl_stat(other_inode, acl)).check().get_verdict();
  };
  EXPECT_EQ(check_stat(other_reader_acl), Verdict::passed);
  EXPECT_EQ(check_stat(reader_acl), Verdict::violated);
}

}  // namespace
}  // namespace fieldlock::history
