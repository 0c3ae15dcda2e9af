#include "fieldlock/temporary_name.h"

#include <gtest/gtest.h>

#include "common/protocol/name_stem.h"
#include "common/protocol/validation.h"

namespace fieldlock {
namespace {

TEST(TemporaryNameTest, HasTheDirectoryAndTheStemOfTheFinalName) {
  for (const std::string& name : std::vector<std::string>{"a.bam", "a", ".hidden", ".a.aB3xYz", "Cargo.lock",
                                                          "x.tmp.1", std::string(233, 'n')}) {
    const std::string path = make_temporary_path("/out/" + name);
    ASSERT_TRUE(path.starts_with("/out/.")) << path;
    EXPECT_EQ(find_stem(std::string_view{path}.substr(5)), find_stem(name)) << path;
    EXPECT_NE(path, make_temporary_path("/out/" + name));
  }
}

TEST(TemporaryNameTest, IsValidForTheLongestName) {
  EXPECT_EQ(validate_name(make_temporary_path(std::string(255, 'n'))), Status::ok);
}

}  // namespace
}  // namespace fieldlock
