#include "cluster/cli/command_fixture.h"

namespace fieldlock {
namespace {

class QuotaCommandTest : public CommandFixture {
 protected:
  CommandResult run_quota(std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(), "quota");
    arguments.insert(arguments.end(), {"--uid", "0", "--json"});
    return cluster_.run_cli(std::move(arguments));
  }

  [[nodiscard]] nlohmann::json read_quotas(std::vector<std::string> arguments) const {
    return nlohmann::json::parse(run_quota(std::move(arguments)).standard_output).at("quotas");
  }
};

TEST_F(QuotaCommandTest, SetsChangesAndRemovesLimits) {
  expect_success({"mkdir", "-p", "/q/d"});
  ASSERT_EQ(run_quota({"set", "/q", "--files", "2k", "--bytes", "3M"}).exit_code, 0);
  nlohmann::json quota = read_quotas({"get", "/q/d"}).at(0);
  EXPECT_EQ(quota["path"], "/q");
  EXPECT_EQ(quota["file_count"], 1);
  EXPECT_EQ(quota["file_limit"], 2000);
  EXPECT_EQ(quota["byte_limit"], 3 << 20);

  ASSERT_EQ(run_quota({"set", "/q", "--files", "1"}).exit_code, 0);
  expect_failure({"create", "/q/f"}, "EDQUOT");
  expect_failure({"rename", "/q/d", "/d"}, "boundary of a quota");
  ASSERT_EQ(run_quota({"set", "/q", "--files", "none"}).exit_code, 0);
  quota = read_quotas({"list"}).at(0);
  EXPECT_FALSE(quota.contains("file_limit"));
  EXPECT_EQ(quota["byte_limit"], 3 << 20);
  EXPECT_EQ(run_json({"usage"})["users"].at(0)["file_count"], 3);

  EXPECT_THAT(run_quota({"remove", "/q/d"}).standard_error, testing::HasSubstr("no quota of its own"));
  ASSERT_EQ(run_quota({"remove", "/q"}).exit_code, 0);
  EXPECT_TRUE(read_quotas({"list", "/q"}).empty());
}

TEST_F(QuotaCommandTest, BadInputChangesNothing) {
  for (const char* count : {"-1", "", "K", "1.5G", "10X", "9999999P", "18446744073709551615"}) {
    const CommandResult result = run_quota({"set", "/", "--bytes", count});
    EXPECT_EQ(result.exit_code, 2) << count;
    EXPECT_THAT(result.standard_error, testing::HasSubstr("--bytes"));
  }
  EXPECT_THAT(run_quota({"set", "/"}).standard_error, testing::HasSubstr("--files or --bytes"));
  EXPECT_THAT(run_quota({"set", "/absent", "--files", "1"}).standard_error, testing::HasSubstr("ENOENT"));
  EXPECT_TRUE(read_quotas({"list"}).empty());
}

}  // namespace
}  // namespace fieldlock
