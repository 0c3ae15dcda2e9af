// Listings whose pages are large enough to be read in several ranges.

#include <set>

#include "cluster/promises/holders.h"

namespace fieldlock {
namespace {

using LargeListingTest = ScenarioTest;

TEST_F(LargeListingTest, EachNameAppearsOnceInFullPagesOfAnySize) {
  constexpr std::size_t file_count = 9000;
  take_value(admin.call(Mkdir{"/d"}));
  call_concurrently(admin, file_count,
                    [](std::size_t index) { return Create{fmt::format("/d/{}", index), 0600}; });

  const std::vector<std::uint32_t> limits{2500, 1, 100, 3001, 1000};
  std::set<std::string> names;
  List request{.location = "/d", .groups = Groups::ownership};
  for (std::size_t index = 0; index == 0 || !request.cursor.empty(); ++index) {
    request.limit = limits[index % limits.size()];
    const ListReply page = take_value(admin.call(request));
    ASSERT_EQ(page.entries.size(), std::min<std::size_t>(request.limit, file_count - names.size()));
    for (const DirectoryEntry& entry : page.entries) {
      ASSERT_TRUE(names.insert(entry.name).second) << entry.name;
      ASSERT_EQ(entry.attributes.ownership.value().mode, 0600);
    }
    request.cursor = page.cursor.value_or("");
  }
  EXPECT_EQ(names.size(), file_count);
}

}  // namespace
}  // namespace fieldlock
