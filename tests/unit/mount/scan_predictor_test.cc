#include "mount/operations/scan_predictor.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

namespace fieldlock::mount {
namespace {

class ScanPredictorTest : public testing::Test {
 public:
  static constexpr std::size_t entry_count = 5000;
  static constexpr InodeId directory{1};

  ScanPredictorTest() {
    for (std::size_t index = 0; index < entry_count; ++index)
      entries.push_back({std::to_string(random()), {InodeId{random()}}});
  }

  /// Looks up each of `visited` twice, and returns how many of them none of the 1,000 lookups before had
  /// predicted.
  std::size_t count_misses(ScanPredictor& predictor, std::span<const DirectoryEntry> visited,
                           TimePoint now = {}) {
    std::size_t miss_count = 0;
    for (const DirectoryEntry& entry : visited) {
      if (++lookup_count > eviction_counts[entry.name]) ++miss_count;
      for (const std::string& name : predictor.record_lookup(directory, entry.name, now)) {
        eviction_counts[name] = lookup_count + 1000;
        ++prediction_count;
      }
      EXPECT_TRUE(predictor.record_lookup(directory, entry.name, now).empty());
    }
    return miss_count;
  }

  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::vector<DirectoryEntry> entries;
  std::map<std::string, std::size_t> eviction_counts;
  std::size_t lookup_count = 0;
  std::size_t prediction_count = 0;
};

TEST_F(ScanPredictorTest, PredictsLookupsBetweenThePagesOfAListing) {
  ScanPredictor predictor;
  std::size_t miss_count = 0;
  for (std::size_t offset = 0; offset < entry_count; offset += 500) {
    const auto page = std::span{entries}.subspan(offset, 500);
    predictor.add_entries(directory, page, {});
    miss_count += count_misses(predictor, page);
  }
  EXPECT_LT(miss_count, entry_count / 100);
}

TEST_F(ScanPredictorTest, PredictsLookupsInTheOrderOfInodeNumbers) {
  ScanPredictor predictor;
  predictor.add_entries(directory, entries, {});
  std::ranges::sort(entries, {}, [](const DirectoryEntry& entry) { return entry.attributes.inode; });
  EXPECT_EQ(count_misses(predictor, entries), 1);
}

TEST_F(ScanPredictorTest, PredictsLookupsOfEverySecondNameFromTheMiddle) {
  ScanPredictor predictor;
  predictor.add_entries(directory, entries, {});
  std::ranges::sort(entries, {}, &DirectoryEntry::name);
  std::vector<DirectoryEntry> visited;
  for (std::size_t index = entry_count / 2; index < entry_count; index += 2)
    visited.push_back(entries[index]);
  EXPECT_EQ(count_misses(predictor, visited), 2);
}

TEST_F(ScanPredictorTest, FollowsInodeNumbersThatPartlyAgreeWithTheNames) {
  // The files were created in the order of their names, on four shards.
  for (std::size_t index = 0; index < entry_count; ++index)
    entries[index] = {std::to_string(entry_count + index), {InodeId{(random() % 4 * entry_count) + index}}};
  std::ranges::shuffle(entries, random);
  ScanPredictor predictor;
  predictor.add_entries(directory, entries, {});
  std::ranges::sort(entries, {}, [](const DirectoryEntry& entry) { return entry.attributes.inode; });
  EXPECT_EQ(count_misses(predictor, entries), 1);
  EXPECT_LT(prediction_count, entry_count + (entry_count / 10));
}

TEST_F(ScanPredictorTest, PredictsLittleForRandomLookups) {
  ScanPredictor predictor;
  predictor.add_entries(directory, entries, {});
  std::ranges::shuffle(entries, random);
  count_misses(predictor, std::span{entries}.first(500));
  EXPECT_LT(prediction_count, 100);
}

TEST_F(ScanPredictorTest, EvictsListingsByAgeAndBySize) {
  ScanPredictor predictor{{.max_entry_count = entry_count}};
  predictor.add_entries(directory, entries, {});
  EXPECT_EQ(count_misses(predictor, entries, TimePoint{61s}), entry_count);
  predictor.add_entries(directory, entries, {});
  predictor.add_entries(InodeId{2}, std::span{entries}.first(1), {});
  EXPECT_EQ(count_misses(predictor, entries), entry_count);
}

}  // namespace
}  // namespace fieldlock::mount
