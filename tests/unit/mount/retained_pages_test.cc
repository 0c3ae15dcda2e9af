#include "mount/directory_path/retained_pages.h"

#include <gtest/gtest.h>

#include <string>
#include <string_view>

namespace fieldlock::mount {
namespace {

std::string read_range(const RetainedPages& pages, std::uint64_t offset, std::size_t length) {
  std::string buffer(length, '.');
  pages.overlay_bytes(buffer, offset);
  return buffer;
}

TEST(RetainedPages, AReadGetsTheLatestBytesOfEachPage) {
  RetainedPages pages{4};
  pages.store_pages(std::string_view{"abcdefghij"}, 4);
  pages.store_pages(std::string_view{"EFGH"}, 8);
  EXPECT_EQ(read_range(pages, 0, 16), "....abcdEFGHij..");
  EXPECT_EQ(read_range(pages, 6, 3), "cdE");
  EXPECT_EQ(read_range(pages, 15, 2), "..");
}

TEST(RetainedPages, AnErasureRemovesWholePagesAndATruncationSingleBytes) {
  RetainedPages pages{4};
  pages.store_pages(std::string_view{"abcdefghijklmnop"}, 0);
  EXPECT_FALSE(pages.erase_pages(5, 0));
  EXPECT_TRUE(pages.erase_pages(5, 3));
  EXPECT_FALSE(pages.erase_pages(4, 4));
  pages.truncate_pages(11);
  EXPECT_FALSE(pages.erase_pages(11, 1));
  EXPECT_EQ(read_range(pages, 0, 16), "abcd....ijk.....");
  EXPECT_FALSE(pages.is_empty());
  pages.truncate_pages(0);
  EXPECT_TRUE(pages.is_empty());
}

}  // namespace
}  // namespace fieldlock::mount
