#include "common/json/text.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <random>

namespace fieldlock {
namespace {

std::string quote_bytes(std::string_view bytes) {
  std::string output;
  append_json_string(output, bytes);
  return output;
}

TEST(JsonText, KeepsUtf8AndEscapesControlCharacters) {
  EXPECT_EQ(quote_bytes("é日本😀"), "\"é日本😀\"");
  EXPECT_EQ(quote_bytes("a\"\\\n\x1b\x7f"), R"("a\"\\\u000a\u001b\u007f")");
  EXPECT_EQ(quote_bytes("\u0085\u2028"), R"("\u0085\u2028")");
}

TEST(JsonText, EscapesEachByteOfMalformedUtf8) {
  EXPECT_EQ(quote_bytes("\xff"), R"("\uefff")");
  EXPECT_EQ(quote_bytes("\xe0\x80\x80"), R"("\uefe0\uef80\uef80")");            // Overlong.
  EXPECT_EQ(quote_bytes("\xed\xa0\x80"), R"("\uefed\uefa0\uef80")");            // Surrogate.
  EXPECT_EQ(quote_bytes("\xf4\x90\x80\x80"), R"("\ueff4\uef90\uef80\uef80")");  // Above U+10FFFF.
  EXPECT_EQ(quote_bytes("\xe6\x97"), R"("\uefe6\uef97")");                      // Truncated.
}

TEST(JsonText, EscapesTheEscapeCharacters) { EXPECT_EQ(quote_bytes("\uef80"), R"("\uefee\uefbe\uef80")"); }

TEST(JsonText, RandomBytesSurviveAStrictParser) {
  constexpr std::string_view alphabet{
      "\0a\"\\\x7f\x80\x8f\x90\xa8\xbd\xbe\xbf\xc0\xc2\xe0\xe2\xed\xee\xf0\xf4\xff", 21};
  std::mt19937 random{1};
  for (int iteration = 0; iteration < 100'000; ++iteration) {
    std::string bytes(random() % 8, '\0');
    for (char& byte : bytes) byte = alphabet[random() % alphabet.size()];
    ASSERT_EQ(unescape_bytes(nlohmann::json::parse(quote_bytes(bytes)).get<std::string>()), bytes);
  }
}

}  // namespace
}  // namespace fieldlock
