#include "cli/terminal_text.h"

#include <gtest/gtest.h>

namespace fieldlock::cli {
namespace {

TEST(TerminalText, EscapesWhatATerminalWouldInterpret) {
  EXPECT_EQ(escape_for_terminal("é 日本.bam"), "é 日本.bam");
  EXPECT_EQ(escape_for_terminal("\x1b[2J\n\x7f"), R"(\x1b[2J\x0a\x7f)");
  EXPECT_EQ(escape_for_terminal("\u009b\u202e\xff"), R"(\xc2\x9b\xe2\x80\xae\xff)");
  EXPECT_EQ(escape_for_terminal(R"(\x0a)"), R"(\\x0a)");
}

TEST(TerminalText, FormatsSpecialPermissionBits) {
  EXPECT_EQ(format_permissions(FileType::file, 04654), "-rwSr-xr--");
  EXPECT_EQ(format_permissions(FileType::directory, 03775), "drwxrwsr-t");
  EXPECT_EQ(format_permissions(FileType::symlink, 0777), "lrwxrwxrwx");
}

TEST(TerminalText, RoundsTimesDown) {
  EXPECT_EQ(format_time(1'700'000'000'999'999'999), "2023-11-14T22:13:20Z");
  EXPECT_EQ(format_time(-1'500'000'000), "1969-12-31T23:59:58Z");
}

}  // namespace
}  // namespace fieldlock::cli
