#include "mount/directory_path/writeback_undo_log.h"

#include <gtest/gtest.h>

#include <string>

namespace fieldlock::mount {
namespace {

using namespace std::string_literals;

TEST(WritebackUndoLog, RevertsOnlyTheBytesThatAWritebackTookFromTheWrite) {
  WritebackUndoLog log{/*max_bytes=*/100};
  log.record_change(1, 10, "aaaaaa"s, "sbbsba"s);
  std::string bytes = "bbscab";  // Another mount has written the c since.
  EXPECT_TRUE(log.revert_bytes(bytes, 11, "bbbbbb"s));
  EXPECT_EQ(bytes, "aascab");
  EXPECT_FALSE(log.revert_bytes(bytes, 11, "bbbbbb"s));
}

TEST(WritebackUndoLog, ForgetsTheOldestChangesBeyondItsLimit) {
  WritebackUndoLog log{/*max_bytes=*/3};
  log.record_change(1, 0, "aa"s, "bb"s);
  log.record_change(2, 2, "aa"s, "bb"s);
  std::string bytes = "bbbb";
  EXPECT_TRUE(log.revert_bytes(bytes, 0, "bbbb"s));
  EXPECT_EQ(bytes, "bbaa");
  log.erase_changes(1);
  EXPECT_FALSE(log.is_empty());
  log.erase_changes(2);
  EXPECT_TRUE(log.is_empty());
}

}  // namespace
}  // namespace fieldlock::mount
