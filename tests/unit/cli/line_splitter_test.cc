#include "cli/line_splitter.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

namespace fieldlock::cli {
namespace {

TEST(LineSplitter, FindsTheSameLinesForEveryChunkSize) {
  constexpr std::string_view input = "abcd\n\nabcde\nlast";
  for (std::size_t chunk_bytes = 1; chunk_bytes <= input.size(); ++chunk_bytes) {
    std::vector<std::string> lines;
    const auto handle_line = [&](std::optional<std::string_view> line) {
      lines.emplace_back(line.value_or("too long"));
    };
    LineSplitter splitter{4};
    for (std::size_t offset = 0; offset < input.size(); offset += chunk_bytes) {
      splitter.add_bytes(input.substr(offset, chunk_bytes), handle_line);
    }
    splitter.end_line(handle_line);
    EXPECT_THAT(lines, testing::ElementsAre("abcd", "", "too long", "last"));
  }
}

}  // namespace
}  // namespace fieldlock::cli
