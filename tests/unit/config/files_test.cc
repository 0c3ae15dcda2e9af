#include "common/config/files.h"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include "support/temporary_directory.h"

namespace fieldlock {
namespace {

class ReplaceFileTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(replace_file(path, "old", private_file_mode)); }

  [[nodiscard]] struct stat replace_and_stat(const std::filesystem::path& replaced_path) const {
    EXPECT_TRUE(replace_file(replaced_path, "new", private_file_mode));
    EXPECT_EQ(read_file(path), "new");
    struct stat status{};
    EXPECT_EQ(stat(path.c_str(), &status), 0);
    return status;
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "server.toml";
};

TEST_F(ReplaceFileTest, KeepsTheMode) {
  for (const mode_t mode : {0400, 0640, 0660, 0644}) {
    ASSERT_EQ(chmod(path.c_str(), mode), 0);
    EXPECT_EQ(replace_and_stat(path).st_mode & ALLPERMS, mode);
  }
}

TEST_F(ReplaceFileTest, KeepsTheOwnerAndGroup) {
  if (chown(path.c_str(), 1234, 5678) != 0) GTEST_SKIP() << "changing a file's owner needs root";
  const struct stat status = replace_and_stat(path);
  EXPECT_EQ(status.st_uid, 1234U);
  EXPECT_EQ(status.st_gid, 5678U);
}

TEST_F(ReplaceFileTest, ReplacesTheTargetOfASymlink) {
  const std::filesystem::path link_path = directory.get_path() / "link";
  std::filesystem::create_symlink(path, link_path);
  EXPECT_EQ(replace_and_stat(link_path).st_mode & ALLPERMS, private_file_mode);
  EXPECT_TRUE(std::filesystem::is_symlink(link_path));
}

}  // namespace
}  // namespace fieldlock
