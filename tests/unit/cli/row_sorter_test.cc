#include "cli/row_sorter.h"

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <random>
#include <set>

namespace fieldlock::cli {
namespace {

constexpr std::size_t max_memory_bytes = 300'000;

/// Returns the peak of the sorter's memory.
std::size_t expect_sorted_rows() {
  RowSorter sorter{max_memory_bytes};
  std::map<std::uint64_t, std::set<std::string>> expected_names;
  std::mt19937_64 random{1};
  std::size_t peak_bytes = 0;
  for (std::uint64_t index = 0; index < 20'000; ++index) {
    const std::uint64_t directory_id = index % 2 == 0 ? 0 : random() % 50;
    const std::string name = std::to_string(random()) + (index % 3 == 0 ? "\xFF" : "");
    expected_names[directory_id].insert(name);
    sorter.add_row(directory_id, {name, "data of " + name, name.size()});
    peak_bytes = std::max(peak_bytes, sorter.get_memory_bytes());
  }
  for (const auto& [directory_id, names] : expected_names) {
    RowSorter::Cursor cursor = sorter.take_rows(directory_id);
    for (const std::string& name : names) {
      const RowSorter::Row row = cursor.read_row().value();
      EXPECT_EQ(std::tuple(row.name, row.data, row.entry_id),
                std::tuple(name, "data of " + name, name.size()));
    }
    EXPECT_FALSE(cursor.read_row());
    EXPECT_FALSE(sorter.take_rows(directory_id).read_row());
  }
  EXPECT_FALSE(sorter.take_read_failure());
  return peak_bytes;
}

TEST(RowSorterTest, SortsEachDirectoryWithinItsMemoryLimit) {
  EXPECT_LE(expect_sorted_rows(), max_memory_bytes);
}

TEST(RowSorterTest, KeepsTheRowsInMemoryWithoutATemporaryDirectory) {
  const std::string temporary_directory = std::filesystem::temp_directory_path();
  ::setenv("TMPDIR", "/dev/null/absent", 1);  // NOLINT(concurrency-mt-unsafe)
  EXPECT_GT(expect_sorted_rows(), 10 * max_memory_bytes);
  ::setenv("TMPDIR", temporary_directory.c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
}

}  // namespace
}  // namespace fieldlock::cli
