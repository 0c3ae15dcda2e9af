#include <dirent.h>

#include <memory>

#include "cluster/mount/mount_fixture.h"

namespace fieldlock {
namespace {

// The reproduction readdir_rechecks_mode.
TEST_F(Mount, AnOpenDirectoryIsListedAfterAChmodOnlyForItsOwnersCertificate) {
  std::filesystem::permissions(first_->get_root(), std::filesystem::perms::all);
  ASSERT_TRUE(cluster_->open_session().call(Mkdir{"/foreign", 0711}));
  cluster_->replace_client_certificate({.role = Role::single_user, .name = "user", .user = {1000, 1000}});
  first_.emplace(*cluster_, "first");
  const std::string path = first_->get_path("own");
  std::filesystem::create_directory(path);
  write_path(path + "/file", "");
  const std::unique_ptr<DIR, int (*)(DIR*)> stream{::opendir(path.c_str()), ::closedir};
  ASSERT_NE(stream, nullptr);
  ASSERT_EQ(::chmod(path.c_str(), 0300), 0);
  int entry_count = 0;
  while (::readdir(stream.get()) != nullptr) ++entry_count;  // NOLINT(concurrency-mt-unsafe)
  EXPECT_EQ(entry_count, 3);

  Client client = cluster_->open_session();
  for (const List& call :
       {List{.location = "/own"}, List{.location = "/own", .groups = Groups::size, .is_open = true},
        List{.location = "/foreign", .is_open = true}}) {
    const Result<ListReply> result = client.call(call);
    EXPECT_EQ(result ? Status::ok : result.error().status, Status::access_denied) << call.location.path;
  }
}

}  // namespace
}  // namespace fieldlock
