#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <set>

#include "cluster/support/scenario.h"
#include "cluster/support/test_cluster.h"
#include "fieldlock/fieldlock.h"

namespace fieldlock {
namespace {

constexpr fieldlock_location file{.path = "/file"};

class CApiTest : public testing::Test {
 protected:
  void SetUp() override {
    fieldlock_cluster* cluster = nullptr;
    ASSERT_EQ(fieldlock_open_cluster(cluster_.get_client_config_path().c_str(), &cluster), FIELDLOCK_OK);
    ASSERT_EQ(fieldlock_open_session(cluster, &client_), FIELDLOCK_OK);
    fieldlock_close_cluster(cluster);
    ASSERT_EQ(fieldlock_create(client_, file, 0600, &inode_, nullptr), FIELDLOCK_OK);
  }
  void TearDown() override { fieldlock_close_session(client_); }

  fieldlock_attributes get_attributes(fieldlock_location location, std::uint32_t flags = 0) {
    fieldlock_attributes attributes{};
    EXPECT_EQ(fieldlock_stat(client_, location, FIELDLOCK_GROUPS_ALL, flags, &attributes, nullptr),
              FIELDLOCK_OK);
    return attributes;
  }

  [[nodiscard]] std::string_view get_bytes() const { return {buffer_.data, buffer_.size}; }

  TestCluster cluster_;
  fieldlock_client* client_ = nullptr;
  std::uint64_t inode_ = 0;
  std::array<char, 64> storage_{};
  fieldlock_buffer buffer_{.data = storage_.data(), .capacity = storage_.size()};
};

TEST_F(CApiTest, SetsAndReadsAnAcl) {
  EXPECT_EQ(fieldlock_set_acl(client_, file, "u::rw,u:7:r,g::-,o::-", 0, nullptr), FIELDLOCK_OK);
  EXPECT_EQ(fieldlock_get_acl(client_, file, 0, &buffer_, nullptr), FIELDLOCK_OK);
  EXPECT_EQ(get_bytes(), "user::rw-,user:7:r--,group::---,mask::r--,other::---");
  EXPECT_EQ(fieldlock_get_acl(client_, file, FIELDLOCK_DEFAULT_ACL, &buffer_, nullptr), FIELDLOCK_OK);
  EXPECT_EQ(get_bytes(), "");
  EXPECT_EQ(fieldlock_set_acl(client_, file, "u::rw,g::-,o::-", FIELDLOCK_DEFAULT_ACL, nullptr),
            FIELDLOCK_EACCES);
  for (const char* acl : {"u:alice:r", "u:7:r", static_cast<const char*>(nullptr)})
    EXPECT_EQ(fieldlock_set_acl(client_, file, acl, 0, nullptr), FIELDLOCK_EINVAL);
  EXPECT_EQ(get_attributes(file).mode, 0640);
}

TEST(CStatusTest, EnumeratorsMatchNames) {
  const std::vector<std::pair<fieldlock_status, std::string_view>> names{
      {FIELDLOCK_OK, "ok"},
      {FIELDLOCK_ENOENT, "ENOENT"},
      {FIELDLOCK_EEXIST, "EEXIST"},
      {FIELDLOCK_EACCES, "EACCES"},
      {FIELDLOCK_EPERM, "EPERM"},
      {FIELDLOCK_ENOTDIR, "ENOTDIR"},
      {FIELDLOCK_EISDIR, "EISDIR"},
      {FIELDLOCK_ENOTEMPTY, "ENOTEMPTY"},
      {FIELDLOCK_EINVAL, "EINVAL"},
      {FIELDLOCK_ENAMETOOLONG, "ENAMETOOLONG"},
      {FIELDLOCK_ELOOP, "ELOOP"},
      {FIELDLOCK_ENODATA, "ENODATA"},
      {FIELDLOCK_EMLINK, "EMLINK"},
      {FIELDLOCK_ESTALE, "ESTALE"},
      {FIELDLOCK_EBUSY, "EBUSY"},
      {FIELDLOCK_ENOSPC, "ENOSPC"},
      {FIELDLOCK_E2BIG, "E2BIG"},
      {FIELDLOCK_ERANGE, "ERANGE"},
      {FIELDLOCK_EOPNOTSUPP, "EOPNOTSUPP"},
      {FIELDLOCK_EFBIG, "EFBIG"},
      {FIELDLOCK_ENOLCK, "ENOLCK"},
      {FIELDLOCK_EDEADLK, "EDEADLK"},
      {FIELDLOCK_EDQUOT, "EDQUOT"},
      {FIELDLOCK_EXDEV, "EXDEV"},
      {FIELDLOCK_RETRY, "retry"},
      {FIELDLOCK_UNKNOWN, "unknown"},
      {FIELDLOCK_LOCK_LOST, "lock_lost"}};
  for (const auto& [status, name] : names) EXPECT_EQ(fieldlock_get_status_name(status), name);
  EXPECT_EQ(fieldlock_get_errno(FIELDLOCK_RETRY), EAGAIN);
}

TEST_F(CApiTest, ChangesAttributes) {
  EXPECT_EQ(fieldlock_chmod(client_, {.base = inode_}, 0640, nullptr), FIELDLOCK_OK);
  EXPECT_EQ(fieldlock_chown(client_, file, FIELDLOCK_KEEP_ID, 7, 0, nullptr), FIELDLOCK_OK);
  EXPECT_EQ(fieldlock_set_size(client_, file, 123, nullptr), FIELDLOCK_OK);
  EXPECT_EQ(fieldlock_set_times(client_, file, 5, 6, 0, nullptr), FIELDLOCK_OK);
  EXPECT_EQ(fieldlock_set_times(client_, file, FIELDLOCK_KEEP_TIME, 8, 0, nullptr), FIELDLOCK_OK);
  const fieldlock_attributes actual = get_attributes(file);
  EXPECT_THAT(std::tuple(actual.inode, actual.mode, actual.uid, actual.gid, actual.size, actual.atime_ns,
                         actual.mtime_ns),
              testing::FieldsAre(inode_, 0640, 0, 7, 123, 5, 8));
  EXPECT_TRUE(wait_until([&] {
    fieldlock_totals totals{};
    return fieldlock_get_totals(client_, {.path = "/"}, &totals, nullptr) == FIELDLOCK_OK &&
           totals.byte_count == 123;
  }));

  const std::uint32_t gid = 7;
  fieldlock_options user{.uid = 1000, .gid = 100};
  EXPECT_EQ(fieldlock_access(client_, file, 4, &user), FIELDLOCK_EACCES);
  user.supplementary_gids = &gid;
  user.supplementary_gid_count = 1;
  EXPECT_EQ(fieldlock_access(client_, file, 4, &user), FIELDLOCK_OK);
}

TEST_F(CApiTest, SetsQuotasAndReadsUsage) {
  const fieldlock_location root{.path = "/"};
  ASSERT_EQ(fieldlock_set_quota(client_, root, 1, 50, nullptr), FIELDLOCK_OK);
  ASSERT_EQ(fieldlock_set_quota(client_, root, FIELDLOCK_KEEP_LIMIT, FIELDLOCK_NO_LIMIT, nullptr),
            FIELDLOCK_OK);
  EXPECT_EQ(fieldlock_create(client_, {.path = "/second"}, 0644, nullptr, nullptr), FIELDLOCK_EDQUOT);
  std::vector<std::uint64_t> values;
  const auto add_quota = [](void* context, const fieldlock_quota* quota) {
    auto& output = *static_cast<std::vector<std::uint64_t>*>(context);
    output.insert(output.end(), {quota->file_count, quota->file_limit, quota->byte_limit});
    return true;
  };
  ASSERT_EQ(fieldlock_get_quotas(client_, {.base = inode_}, add_quota, &values, nullptr), FIELDLOCK_OK);
  ASSERT_EQ(fieldlock_remove_quota(client_, root, nullptr), FIELDLOCK_OK);
  ASSERT_EQ(fieldlock_list_quotas(client_, root, add_quota, &values, nullptr), FIELDLOCK_OK);
  EXPECT_EQ(std::exchange(values, {}), (std::vector<std::uint64_t>{1, 1, FIELDLOCK_NO_LIMIT}));
  const auto add_usage = [](void* context, const fieldlock_usage* usage) {
    static_cast<std::vector<std::uint64_t>*>(context)->push_back(usage->file_count);
    return true;
  };
  ASSERT_EQ(fieldlock_get_usage(client_, add_usage, &values, nullptr), FIELDLOCK_OK);
  EXPECT_EQ(values, (std::vector<std::uint64_t>{2, 2}));
}

TEST_F(CApiTest, LocksRangesOfAFile) {
  fieldlock_file_lock held{
      .inode = inode_, .mode = FIELDLOCK_MODE_SHARED, .start = 5, .length = 3, .owner = 1};
  fieldlock_file_lock other{.inode = inode_, .mode = FIELDLOCK_MODE_EXCLUSIVE, .owner = 2};
  ASSERT_EQ(fieldlock_set_file_lock(client_, held, false, nullptr), FIELDLOCK_OK);
  EXPECT_EQ(fieldlock_set_file_lock(client_, other, false, nullptr), FIELDLOCK_EBUSY);
  fieldlock_file_lock conflict{};
  EXPECT_EQ(fieldlock_find_file_lock_conflict(client_, other, &conflict, nullptr), FIELDLOCK_OK);
  EXPECT_THAT(conflict, testing::FieldsAre(inode_, FIELDLOCK_MODE_SHARED, 5, 3, false, 1, ::getpid()));
  EXPECT_EQ(fieldlock_confirm_file_locks(client_, held, nullptr, nullptr), FIELDLOCK_OK);
  held.mode = FIELDLOCK_MODE_UNLOCKED;
  EXPECT_EQ(fieldlock_set_file_lock(client_, held, false, nullptr), FIELDLOCK_OK);
  EXPECT_EQ(fieldlock_confirm_file_locks(client_, held, nullptr, nullptr), FIELDLOCK_ENOLCK);
  EXPECT_EQ(fieldlock_set_file_lock(client_, other, true, nullptr), FIELDLOCK_OK);
  other.mode = 256;
  EXPECT_EQ(fieldlock_set_file_lock(client_, other, true, nullptr), FIELDLOCK_EINVAL);
}

TEST_F(CApiTest, CreatesAndExchangesASpecialFile) {
  const fieldlock_location node{.path = "/node"};
  EXPECT_EQ(fieldlock_mknod(client_, node, FIELDLOCK_DIRECTORY, 0600, 0, nullptr, nullptr), FIELDLOCK_EINVAL);
  EXPECT_EQ(fieldlock_mknod(client_, node, FIELDLOCK_FIFO, 0600, 0, nullptr, nullptr), FIELDLOCK_OK);
  EXPECT_EQ(get_attributes(node).type, FIELDLOCK_FIFO);
  EXPECT_EQ(fieldlock_rename(client_, node, file, FIELDLOCK_EXCHANGE, nullptr), FIELDLOCK_OK);
  EXPECT_EQ(get_attributes(node).inode, inode_);
  EXPECT_EQ(get_attributes(file).type, FIELDLOCK_FIFO);
}

TEST_F(CApiTest, ChangesNames) {
  std::uint64_t directory = 0;
  ASSERT_EQ(fieldlock_mkdir(client_, {.path = "/directory"}, 0755, 0, 0, &directory, nullptr), FIELDLOCK_OK);
  const fieldlock_location link{directory, "link"};
  const fieldlock_location symlink{directory, "symlink"};
  EXPECT_EQ(fieldlock_link(client_, file, link, nullptr), FIELDLOCK_OK);
  EXPECT_EQ(fieldlock_symlink(client_, symlink, "link", nullptr, nullptr), FIELDLOCK_OK);
  EXPECT_EQ(get_attributes(symlink).link_count, 2U);
  EXPECT_EQ(get_attributes(symlink, FIELDLOCK_NO_FOLLOW).type, FIELDLOCK_SYMLINK);
  EXPECT_EQ(fieldlock_wait(client_, symlink, FIELDLOCK_NO_FOLLOW, nullptr), FIELDLOCK_OK);
  EXPECT_EQ(fieldlock_wait(client_, symlink, FIELDLOCK_NO_REPLACE, nullptr), FIELDLOCK_EINVAL);
  EXPECT_EQ(fieldlock_readlink(client_, symlink, &buffer_, nullptr), FIELDLOCK_OK);
  EXPECT_EQ(get_bytes(), "link");

  std::set<std::string> names;
  const auto add_name = [](void* context, const char* name, const fieldlock_attributes* /*attributes*/) {
    return static_cast<std::set<std::string>*>(context)->insert(name).second;
  };
  EXPECT_EQ(fieldlock_list(client_, {directory}, 0, add_name, &names, nullptr), FIELDLOCK_OK);
  EXPECT_THAT(names, testing::ElementsAre("link", "symlink"));

  EXPECT_EQ(fieldlock_rename(client_, symlink, link, FIELDLOCK_NO_REPLACE, nullptr), FIELDLOCK_EEXIST);
  EXPECT_EQ(fieldlock_rename(client_, symlink, link, 0, nullptr), FIELDLOCK_OK);
  EXPECT_EQ(fieldlock_unlink(client_, link, nullptr), FIELDLOCK_OK);
  EXPECT_EQ(fieldlock_rmdir(client_, {.path = "/directory"}, nullptr), FIELDLOCK_OK);
}

TEST_F(CApiTest, ListContinuesInADirectoryThatIsRenamed) {
  constexpr std::size_t file_count = 1500;
  static constexpr fieldlock_location current{.path = "/current"};
  struct Listing {
    fieldlock_client* client = nullptr;
    std::size_t entry_count = 0;
  } listing{client_};
  ASSERT_EQ(fieldlock_mkdir(client_, current, 0755, 0, 0, nullptr, nullptr), FIELDLOCK_OK);
  Client writer = Cluster::open(cluster_.get_client_config_path()).value().open_session().value();
  call_concurrently(writer, file_count,
                    [](std::size_t index) { return Create{"/current/" + std::to_string(index)}; });
  const auto replace_directory = [](void* context, const char* /*name*/,
                                    const fieldlock_attributes* /*attributes*/) {
    auto& [client, entry_count] = *static_cast<Listing*>(context);
    return ++entry_count > 1 ||
           (fieldlock_rename(client, current, {.path = "/previous"}, 0, nullptr) == FIELDLOCK_OK &&
            fieldlock_mkdir(client, current, 0755, 0, 0, nullptr, nullptr) == FIELDLOCK_OK);
  };
  EXPECT_EQ(fieldlock_list(client_, current, 0, replace_directory, &listing, nullptr), FIELDLOCK_OK);
  EXPECT_EQ(listing.entry_count, file_count);
}

TEST_F(CApiTest, ChangesXattrsUnderLock) {
  std::uint64_t token = 0;
  EXPECT_EQ(fieldlock_lock(client_, file, FIELDLOCK_GROUP_XATTR, 0, &token, nullptr), FIELDLOCK_OK);
  EXPECT_NE(token, 0U);
  EXPECT_EQ(fieldlock_set_xattr(client_, file, "user.a", "", 0, FIELDLOCK_MUST_REPLACE, nullptr),
            FIELDLOCK_ENODATA);
  EXPECT_EQ(fieldlock_set_xattr(client_, file, "user.a", "x\0y", 3, 0, nullptr), FIELDLOCK_OK);
  EXPECT_EQ(fieldlock_set_xattr(client_, file, "user.a", "", 0, FIELDLOCK_NO_REPLACE, nullptr),
            FIELDLOCK_EEXIST);
  EXPECT_EQ(fieldlock_unlock(client_, file, FIELDLOCK_GROUP_XATTR, nullptr), FIELDLOCK_OK);

  fieldlock_buffer empty{};
  EXPECT_EQ(fieldlock_get_xattr(client_, file, "user.a", &empty, nullptr), FIELDLOCK_ERANGE);
  EXPECT_EQ(empty.size, 3U);
  EXPECT_EQ(fieldlock_get_xattr(client_, file, "user.a", &buffer_, nullptr), FIELDLOCK_OK);
  EXPECT_EQ(get_bytes(), std::string_view("x\0y", 3));
  EXPECT_EQ(fieldlock_list_xattr(client_, file, &buffer_, nullptr), FIELDLOCK_OK);
  EXPECT_EQ(get_bytes(), std::string_view("user.a\0", 7));
  EXPECT_EQ(fieldlock_remove_xattr(client_, file, "user.a", nullptr), FIELDLOCK_OK);
  EXPECT_EQ(get_attributes(file).xattr_count, 0U);
}

TEST_F(CApiTest, ResendsMutationWithUnknownOutcome) {
  const fieldlock_options short_timeout{.timeout_ms = 100};
  const fieldlock_location new_file{.path = "/new"};
  fieldlock_status status = FIELDLOCK_RETRY;
  // The status is `retry` if the session has no lease or no server when the call starts.
  while (status == FIELDLOCK_RETRY) {
    ASSERT_EQ(fieldlock_access(client_, new_file, 0, nullptr), FIELDLOCK_ENOENT);
    for (const std::uint32_t server : {0, 1, 2}) cluster_.pause_server(server);
    status = fieldlock_create(client_, new_file, 0644, nullptr, &short_timeout);
    for (const std::uint32_t server : {0, 1, 2}) cluster_.resume_server(server);
  }
  ASSERT_EQ(status, FIELDLOCK_UNKNOWN);
  fieldlock_pending* pending = fieldlock_take_pending();
  EXPECT_EQ(fieldlock_take_pending(), nullptr);
  std::uint64_t inode = 0;
  EXPECT_EQ(fieldlock_resend(client_, pending, &inode, nullptr), FIELDLOCK_OK);
  fieldlock_free_pending(pending);
  EXPECT_EQ(get_attributes(new_file).inode, inode);
}

TEST_F(CApiTest, RejectsBadArguments) {
  fieldlock_cluster* cluster = nullptr;
  EXPECT_EQ(fieldlock_open_cluster("/absent/client.toml", &cluster), FIELDLOCK_EINVAL);
  EXPECT_THAT(fieldlock_get_error_message(), testing::HasSubstr("/absent/client.toml"));
  EXPECT_EQ(fieldlock_unlink(nullptr, file, nullptr), FIELDLOCK_EINVAL);
  EXPECT_EQ(fieldlock_remove_xattr(client_, file, nullptr, nullptr), FIELDLOCK_EINVAL);
  EXPECT_EQ(fieldlock_stat(client_, file, 256, 0, nullptr, nullptr), FIELDLOCK_EINVAL);
  EXPECT_EQ(fieldlock_stat(client_, file, 0, FIELDLOCK_SHARED, nullptr, nullptr), FIELDLOCK_EINVAL);
  EXPECT_THAT(fieldlock_get_error_message(), testing::HasSubstr("flags is 8"));
  const fieldlock_options without_gids{.supplementary_gid_count = 1};
  EXPECT_EQ(fieldlock_unlink(client_, file, &without_gids), FIELDLOCK_EINVAL);
}

}  // namespace
}  // namespace fieldlock
