// Listings whose pages are large enough to be read in several ranges.

#include <set>

#include "client/list_cursor.h"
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

TEST_F(LargeListingTest, CursorWithSeveralRangesSurvivesSplits) {
  constexpr std::size_t file_count = 600;
  take_value(admin.call(Mkdir{"/d"}));
  call_concurrently(admin, file_count,
                    [](std::size_t index) { return Create{fmt::format("/d/old-{}", index)}; });
  // A directory that is large enough to get such a cursor has already split. These ranges end inside
  // fragments.
  ListCursor cursor;
  constexpr std::uint64_t range_count = 7;
  constexpr std::uint64_t width = name_hash_end / range_count;
  for (std::uint64_t index = 0; index < range_count; ++index)
    cursor.push_back({index * width, {}, (index + 1) * width});
  cursor.back().end_hash = name_hash_end;

  std::set<std::string> names;
  List request{.location = "/d", .cursor = client::format_cursor(cursor), .limit = 450};
  const auto read_page = [&] {
    const ListReply page = take_value(admin.call(request));
    for (const DirectoryEntry& entry : page.entries)
      EXPECT_TRUE(names.insert(entry.name).second) << entry.name;
    request.cursor = page.cursor.value_or("");
  };
  const auto count_fragments = [&] { return take_value(admin.call(Locate{"/d"})).fragment_servers.size(); };
  read_page();
  const std::size_t initial_fragment_count = count_fragments();
  call_concurrently(admin, 4000, [](std::size_t index) { return Create{fmt::format("/d/new-{}", index)}; });
  ASSERT_TRUE(wait_until([&] { return count_fragments() > initial_fragment_count; }));
  while (!request.cursor.empty()) read_page();
  EXPECT_EQ(std::ranges::count_if(names, [](const std::string& name) { return name.starts_with("old-"); }),
            file_count);
}

}  // namespace
}  // namespace fieldlock
