#include "mount/directory_path/page_images.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <string>
#include <system_error>

namespace fieldlock::mount {
namespace {

using namespace std::string_literals;

constexpr std::int64_t memory_bytes = 100;

class PageImagesTest : public testing::Test {
 protected:
  void write_back(const std::string& pages) {
    std::string merged = pages;
    images_.merge_writeback(merged, 0, read_page_);
    file_.replace(0, merged.size(), merged);
    images_.record_write(pages, 0, read_page_);
  }

  std::string file_ = "abcdef";
  std::atomic<std::int64_t> available_bytes_ = memory_bytes;
  PageImages images_{/*page_bytes=*/4, available_bytes_};
  const PageImages::PageReader read_page_ = [this](std::span<char> page, std::uint64_t offset) {
    std::ranges::fill(page, '\0');
    file_.copy(page.data(), page.size(), offset);
  };
};

TEST_F(PageImagesTest, AWritebackChangesOnlyTheStoredBytes) {
  images_.record_read(file_, 0);
  file_ = "aBcdeF";
  write_back("Abcd5f");
  EXPECT_EQ(file_, "ABcd5F");
  file_ = "1Bcd5F";
  write_back("AbCd5f");
  EXPECT_EQ(file_, "1BCd5F");
  images_.clear_images();
  EXPECT_EQ(available_bytes_, memory_bytes);
}

TEST_F(PageImagesTest, AWritebackDoesNotRepeatACachedWrite) {
  images_.record_read(file_, 0);
  images_.record_write("XY"s, 3, read_page_);
  file_ = "abc45f";
  write_back("AbcXYf");
  EXPECT_EQ(file_, "Abc45f");
}

TEST_F(PageImagesTest, WithoutMemoryOnlyAConflictFails) {
  available_bytes_ = 0;
  images_.record_read(file_, 0);
  images_.record_write("X"s, 1, read_page_);
  file_ = "aXcdef";
  write_back("AXcdef");
  EXPECT_EQ(file_, "AXcdef");
  file_ = "AXCdef";
  EXPECT_THROW(write_back("1Xcdef"), std::system_error);
}

TEST_F(PageImagesTest, AStoreIsWrittenAgainAfterAFailedWriteback) {
  images_.record_read(file_, 0);
  std::string unwritten = "Abcdef";
  images_.merge_writeback(unwritten, 0, read_page_);
  write_back("Abcdef");
  EXPECT_EQ(file_, "Abcdef");
}

TEST_F(PageImagesTest, WithoutMemoryATruncationKeepsTheImageOfItsLastPage) {
  available_bytes_ = 0;
  images_.record_read(file_, 0);
  images_.retain_image(/*size=*/5, read_page_);
  file_.resize(5);
  write_back("abcdE");
  EXPECT_EQ(file_, "abcdE");
}

TEST_F(PageImagesTest, WithoutMemoryTheLatestDirectWritesAreNoConflict) {
  available_bytes_ = 0;
  file_.assign(4 * (PageImages::max_retained_count + 1), '.');
  images_.record_read(file_, 0);
  for (std::size_t offset = file_.size(); offset != 0;) {
    offset -= 4;
    images_.retain_images(offset + 1, 1, read_page_);
    file_[offset + 1] = 'w';
  }
  EXPECT_EQ(available_bytes_, -4 * static_cast<std::int64_t>(PageImages::max_retained_count));
  write_back("S....s..");
  EXPECT_EQ(file_.substr(0, 12), "Sw...s...w..");
  images_.clear_images();
  EXPECT_EQ(available_bytes_, 0);
}

TEST_F(PageImagesTest, AZeroBeyondTheKernelsSizeIsNoStore) {
  images_.record_read(file_, 0);
  images_.record_padding(/*size=*/2);
  write_back("\0b\0D"s);
  EXPECT_EQ(file_, "\0bcDef"s);
  images_.record_read(file_, 0);
  write_back("\0b\0D"s);
  EXPECT_EQ(file_, "\0b\0Def"s);
}

TEST_F(PageImagesTest, PagesOfZerosNeedNoMemory) {
  available_bytes_ = 0;
  images_.record_read("\0\0\0\0"s, 0);
  file_ = "\0B\0\0"s;
  write_back("A\0\0\0"s);
  EXPECT_EQ(file_, "AB\0\0"s);
}

}  // namespace
}  // namespace fieldlock::mount
