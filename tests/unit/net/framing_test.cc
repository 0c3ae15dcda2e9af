#include "common/net/framing.h"

#include <gmock/gmock.h>

namespace fieldlock {
namespace {

TEST(FrameReaderTest, ReturnsTheSameFramesForEveryInputSize) {
  const std::vector<std::string> frames{"a", "", std::string(100, 'x'), "", "last"};
  std::string stream;
  for (const std::string& frame : frames) append_frame(stream, frame);
  for (std::size_t input_size = 1; input_size <= stream.size(); ++input_size) {
    FrameReader reader{100};
    std::vector<std::string> received;
    for (std::size_t offset = 0; offset < stream.size(); offset += input_size) {
      std::string_view input = std::string_view{stream}.substr(offset, input_size);
      while (const auto frame = reader.read_frame(input).value()) received.emplace_back(*frame);
      EXPECT_TRUE(input.empty());
    }
    EXPECT_EQ(received, frames) << input_size;
  }
}

TEST(FrameReaderTest, RejectsAnOversizedFrameByItsPrefix) {
  std::string stream;
  append_frame(stream, std::string(101, 'x'));
  for (const std::size_t input_size : {sizeof(FrameLength), stream.size()}) {
    std::string_view input{stream.data(), input_size};
    FrameReader reader{100};
    const auto frame = reader.read_frame(input);
    ASSERT_FALSE(frame);
    EXPECT_THAT(frame.error(), ::testing::HasSubstr("101 bytes exceeds the limit of 100"));
  }
}

}  // namespace
}  // namespace fieldlock
