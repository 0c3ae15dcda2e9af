#include "server/storage/spill_directory.h"

#include <gtest/gtest.h>

#include "unit/storage/storage_fixture.h"

namespace fieldlock {
namespace {

class SpillDirectoryTest : public StorageFixture {
 protected:
  void SetUp() override {
    StorageFixture::SetUp();
    std::filesystem::create_directories(get_directory());
    files.emplace(path, make_poster());
    write_file(1);
  }

  void write_file(std::uint64_t file_id) {
    wait_for_completion([&](Action on_written) {
      files->write_file(file_id, {{share_bytes("a"), share_bytes("b")}, {share_bytes("second")}},
                        std::move(on_written));
    });
  }

  std::optional<std::string> read_last_payload(std::uint64_t file_id, std::size_t block_index) {
    const auto block = wait_for_result<std::optional<SpillBlock>>(
        [&](auto on_read) { files->read_block(file_id, block_index, on_read); });
    return block ? std::optional{*block->back()} : std::nullopt;
  }

  std::filesystem::path path = get_directory() / "spill";
  std::optional<SpillDirectory> files;
};

TEST_F(SpillDirectoryTest, ReadsEachBlockUntilItsFileIsRemoved) {
  EXPECT_EQ(read_last_payload(1, 0), "b");
  EXPECT_EQ(read_last_payload(1, 1), "second");
  files->remove_file(1);
  EXPECT_EQ(read_last_payload(1, 0), std::nullopt);
  EXPECT_FALSE(std::filesystem::exists(path));
}

TEST_F(SpillDirectoryTest, ACorruptOrTruncatedBlockYieldsNothing) {
  overwrite_file(path / "1", 2, "x");
  EXPECT_EQ(read_last_payload(1, 0), std::nullopt);
  EXPECT_EQ(read_last_payload(1, 1), "second");
  std::filesystem::resize_file(path / "1", 7);
  EXPECT_EQ(read_last_payload(1, 1), std::nullopt);
}

TEST_F(SpillDirectoryTest, AFailedWriteLosesOnlyItsFile) {
  std::filesystem::create_directory(path / "2");
  write_file(2);
  EXPECT_EQ(read_last_payload(2, 0), std::nullopt);
  EXPECT_EQ(read_last_payload(1, 0), "b");
}

TEST_F(SpillDirectoryTest, TheNextProcessDeletesTheFiles) {
  files.emplace(path, make_poster());
  EXPECT_FALSE(std::filesystem::exists(path));
}

}  // namespace
}  // namespace fieldlock
