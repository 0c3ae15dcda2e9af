#include "bench/workload.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/algorithm/string/replace.hpp>

namespace fieldlock::bench {
namespace {

const std::string valid_text = R"(rate = 100
[[directories]]
name = "out"
preload = 10
[[actors]]
name = "writers"
rate_factor = 2
jobs = [{ steps = [{ op = "create" }, { op = "set_size" }] }]
)";

TEST(WorkloadTest, FlagsOverrideTheFile) {
  const Workload workload =
      parse_workload(valid_text,
                     {.rate = 7, .duration_seconds = 1.5, .preload_count = 0, .session_count = 3, .seed = 9})
          .value();
  EXPECT_EQ(workload.actors[0].get_rate(workload.rate), 14);
  EXPECT_EQ(workload.duration, 1500ms);
  EXPECT_EQ(workload.directories[0].preload_count, 0);
  EXPECT_EQ(workload.actors[0].session_count, 3);
  EXPECT_EQ(workload.seed, 9);
}

TEST(WorkloadTest, AcceptsAByteOrderMarkAndCrlf) {
  EXPECT_TRUE(parse_workload("\xEF\xBB\xBF" + boost::replace_all_copy(valid_text, "\n", "\r\n\r\n")));
}

TEST(WorkloadTest, ErrorsNameTheKey) {
  const std::vector<std::array<std::string, 3>> cases{
      {"preload", "prelaod", R"(line 4: unknown key "prelaod")"},
      {R"(name = "writers")", R"(nmae = "writers")", R"(unknown key "nmae")"},
      {R"("set_size")", R"("set_size", zipf = 1)", R"(unknown key "zipf")"},
      {"rate_factor = 2", "p99_ms = { craete = 1 }", R"(unknown key "craete")"},
      {"rate_factor = 2", "max_ms = { rename = 1 }", R"("max_ms" limits rename, which no step)"},
      {"preload = 10", "private = true\nzipf = 1", R"(unknown key "zipf")"},
      {R"("set_size")", R"("stat", groups = ["owner"])", "expected any of: link, ownership, xattr"},
      {R"(, { op = "set_size" }] }])", "] }]\nsystem_calls = true", "needs a set_size as the next step"},
      {R"("set_size" }] }])", "\"set_size\" }, { op = \"chmod\" }] }]\nsystem_calls = true",
       "is not available with system_calls"},
      {"preload = 10", "preload = -1", R"(line 4: "preload" must be an integer)"},
      {"preload = 10", "sizes = [{ max_bytes = 9 }, { max_bytes = 9 }]",
       R"("max_bytes" must be an integer from 10)"},
      {"preload = 10", "sizes = [{ weight = 1 }]", R"("max_bytes" is required)"},
      {"preload = 10", "preload = 1.5", R"("preload" must be an integer)"},
      {"preload = 10", "fragments = 3", R"("fragments" must be a power of two)"},
      {"preload = 10", R"(name_template = "a")", R"("name_template" must contain {index})"},
      {"rate = 100", "rate = nan", R"("rate" must be a number)"},
      {"rate = 100", "", R"("rate_factor" needs the workload's rate)"},
      {"rate = 100", "rate = ", "line 1: "},
      {"rate_factor = 2", "rate_factor = 2\nrate = 1", R"("rate" excludes rate_factor)"},
      {"rate_factor = 2", R"(directory = "in")", R"("directory" is "in"; expected one of: out)"},
      {R"("create")", R"("craete", groups = ["size"])", R"("op" is "craete")"},
      {R"({ op = "create" }, )", "", "needs an earlier step"},
      {R"("set_size")", R"("rename")", "step 2 (rename"},
      {R"("set_size")", R"("chown")", "needs uid = 0"},
  };
  for (const auto& [original, replacement, message] : cases) {
    const auto workload = parse_workload(boost::replace_first_copy(valid_text, original, replacement));
    ASSERT_FALSE(workload) << replacement;
    EXPECT_THAT(workload.error(), ::testing::HasSubstr(message));
  }
}

}  // namespace
}  // namespace fieldlock::bench
