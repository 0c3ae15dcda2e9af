#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <sstream>

#include "cluster/support/batch_process.h"
#include "cluster/support/test_cluster.h"

namespace fieldlock {
namespace {

using nlohmann::json;

class Batch : public testing::Test {
 protected:
  [[nodiscard]] std::vector<json> run_batch(std::string_view input) const {
    const CommandResult result = cluster_.run_cli({"batch"}, input);
    EXPECT_EQ(result.exit_code, 0) << result.standard_error;
    std::vector<json> replies;
    std::istringstream lines{result.standard_output};
    for (std::string line; std::getline(lines, line);) replies.push_back(json::parse(line));
    return replies;
  }

  TestCluster cluster_;
};

TEST_F(Batch, AcceptsByteOrderMarkCrlfAndBlankLines) {
  const std::vector<json> replies = run_batch(
      "\xEF\xBB\xBF"
      R"({"id": 1, "op": "create", "path": "/a"})"
      "\r\n\r\n  \n"
      R"({"id": 2, "op": "stat", "path": "/a", "groups": ["ownership"]})");
  ASSERT_EQ(replies.size(), 2);
  EXPECT_EQ(replies[0]["status"], "ok");
  EXPECT_EQ(replies[1]["inode"], replies[0]["inode"]);
  EXPECT_EQ(replies[1]["mode"], 0644);
}

TEST_F(Batch, ContinuesAfterBadLines) {
  const std::vector<json> replies = run_batch("{\n" + std::string(17 << 20, 'x') + R"(
      {"id": 1, "session_server": 3, "op": "stat", "path": "/"}
      {"id": 2, "op": "resend"}
      {"id": 3, "op": "stat", "path": "/"})");
  ASSERT_EQ(replies.size(), 5);
  for (std::size_t index = 0; index < 4; ++index) EXPECT_EQ(replies[index]["status"], "bad_request") << index;
  EXPECT_THAT(replies[2]["message"].get<std::string>(), testing::HasSubstr("session_server"));
  EXPECT_EQ(replies[4]["status"], "ok");
}

TEST_F(Batch, RunsTheRequestsOfEachSessionInOrder) {
  constexpr int session_count = 500;
  constexpr int step_count = 4;
  std::string input;
  for (int step = 0; step < step_count; ++step) {
    for (int session = 0; session < session_count; ++session) {
      json request{{"id", {session, step}}, {"session", session}, {"op", step == 0 ? "create" : "rename"}};
      request["path"] = fmt::format("/{}.{}", session, std::max(step - 1, 0));
      if (step > 0) request["new_path"] = fmt::format("/{}.{}", session, step);
      input += request.dump() + '\n';
    }
  }
  const std::vector<json> replies = run_batch(input);
  ASSERT_EQ(replies.size(), session_count * step_count);
  std::map<int, int> next_steps;
  for (const json& reply : replies) {
    ASSERT_EQ(reply["status"], "ok") << reply;
    ASSERT_EQ(reply["id"][1], next_steps[reply["id"][0].get<int>()]++);
  }
}

TEST_F(Batch, ServesOtherSessionsWhileOneIsBlocked) {
  constexpr int queued_count = 5000;
  BatchProcess batch{cluster_.get_client_config_path()};
  ASSERT_EQ(batch.call({{"op", "stat"}, {"path", "/"}})["status"], "ok");
  for (std::uint32_t server = 0; server < 3; ++server) cluster_.pause_server(server);
  for (int index = 0; index < queued_count; ++index) {
    batch.send_request(
        {{"session", 1}, {"op", "stat"}, {"path", "/"}, {"groups", {"link"}}, {"timeout_ms", 600'000}});
  }
  EXPECT_EQ(
      batch.call({{"id", "other"}, {"session", 2}, {"op", "stat"}, {"path", "/"}, {"timeout_ms", 100}})["id"],
      "other");
  for (std::uint32_t server = 0; server < 3; ++server) cluster_.resume_server(server);
  for (int index = 0; index < queued_count; ++index) ASSERT_EQ(batch.receive_reply()["status"], "ok");
}

TEST_F(Batch, ReportsCacheHitsOfAnAbsentName) {
  BatchProcess batch{cluster_.get_client_config_path()};
  const json stat{{"op", "stat"}, {"path", "/absent"}, {"groups", {"ownership"}}};
  EXPECT_EQ(batch.call(stat), (json{{"status", "ENOENT"}, {"cached", false}}));
  EXPECT_TRUE(wait_until([&] { return batch.call(stat) == json{{"status", "ENOENT"}, {"cached", true}}; }));
}

TEST_F(Batch, ResendsAnUnknownMutationOnce) {
  BatchProcess batch{cluster_.get_client_config_path()};
  ASSERT_EQ(batch.call({{"op", "create"}, {"path", "/first"}})["status"], "ok");
  for (std::uint32_t server = 0; server < 3; ++server) cluster_.pause_server(server);
  const json reply = batch.call({{"op", "create"}, {"path", "/a"}, {"timeout_ms", 300}});
  for (std::uint32_t server = 0; server < 3; ++server) cluster_.resume_server(server);
  ASSERT_EQ(reply["status"], "unknown");
  const json resent = batch.call({{"op", "resend"}});
  EXPECT_EQ(resent["status"], "ok");
  EXPECT_EQ(batch.call({{"op", "stat"}, {"path", "/a"}})["inode"], resent["inode"]);
  EXPECT_EQ(batch.call({{"op", "resend"}})["status"], "bad_request");
}

TEST_F(Batch, EscapesBytesThatAreNotUtf8) {
  ASSERT_EQ(run_batch(R"({"op": "create", "path": "/a\uefff"})").at(0)["status"], "ok");
  EXPECT_TRUE(cluster_.open_session().stat("/a\xff"));
  EXPECT_EQ(run_batch(R"({"op": "list", "path": "/"})").at(0)["entries"][0]["name"], "a\uefff");
}

}  // namespace
}  // namespace fieldlock
