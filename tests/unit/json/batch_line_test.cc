#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "common/json/call_json.h"

namespace fieldlock {
namespace {

using nlohmann::json;
using testing::HasSubstr;

json format_reply(bool is_read, const Result<AnyReply>& result) {
  std::string line;
  append_batch_reply(line, "1", is_read, result);
  return json::parse(line);
}

TEST(BatchRequest, AppliesDefaults) {
  const BatchRequest batch = parse_batch_request(R"({"op": "create", "path": "/a"})").value();
  EXPECT_EQ(batch.id, "");
  EXPECT_EQ(batch.session, 0);
  EXPECT_EQ(batch.session_server, std::nullopt);
  EXPECT_EQ(batch.options.credentials.uid, 0);
  EXPECT_EQ(batch.options.timeout.count(), 30'000);
  EXPECT_EQ(std::get<Create>(*batch.request).mode, 0644);
}

TEST(BatchRequest, ReadsCommonKeys) {
  const BatchRequest batch =
      parse_batch_request(R"({"id": ["x", 1], "session": 7, "session_server": 2, "uid": 1000, "gid": 100,)"
                          R"( "supplementary_gids": [5, 6], "timeout_ms": 250, "op": "stat", "path": "/a",)"
                          R"( "groups": ["ownership", "size"], "follow": false})")
          .value();
  EXPECT_EQ(batch.id, R"(["x",1])");
  EXPECT_EQ(batch.session, 7);
  EXPECT_EQ(batch.session_server, 2);
  EXPECT_EQ(batch.options.credentials.uid, 1000);
  EXPECT_EQ(batch.options.credentials.gid, 100);
  EXPECT_THAT(batch.options.credentials.supplementary_gids, testing::ElementsAre(5, 6));
  EXPECT_EQ(batch.options.timeout.count(), 250);
  EXPECT_EQ(std::get<Stat>(*batch.request).groups, Groups::ownership | Groups::size);
  EXPECT_FALSE(std::get<Stat>(*batch.request).follow);
}

TEST(BatchRequest, WritesEveryKeyThatItRead) {
  for (const json& arguments : json::parse(R"([
      {"op": "mkdir", "path": "/d", "mode": 1023, "fragments": 64, "servers": 8},
      {"op": "symlink", "path": "/l", "target": "t"},
      {"op": "access", "base": "18446744073709551615", "path": "a", "mask": 6},
      {"op": "chown", "path": "/a", "new_gid": 5, "follow": false},
      {"op": "set_size", "path": "/a", "size": 9007199254740993, "open_for_writing": true},
      {"op": "set_times", "path": "/a", "atime_ns": -5, "mtime_ns": "now", "follow": true},
      {"op": "set_xattr", "path": "/a", "name": "user.a", "value": "\u0000\uefff", "condition": "create"},
      {"op": "rename", "path": "/a", "new_base": "5", "new_path": "b", "no_replace": true},
      {"op": "list", "path": "/", "cursor": "c", "limit": 3, "groups": ["link", "dirstat"]},
      {"op": "lock", "path": "/a", "groups": ["xattr"], "exclusive": false},
      {"op": "resend"}])")) {
    json expected{{"id", "i"}, {"session", 3}, {"uid", 1}, {"gid", 2}, {"timeout_ms", 9}};
    expected.update(arguments);
    std::string line;
    append_batch_request(line, parse_batch_request(expected.dump()).value());
    EXPECT_EQ(json::parse(line), expected);
  }
}

TEST(BatchRequest, NamesTheOffendingKeyAndKeepsTheId) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {R"("path": "/a")", "op"},
      {R"("op": "touch", "path": "/a")", "touch"},
      {R"("op": "stat")", "path"},
      {R"("op": "stat", "path": 5)", "path"},
      {R"("op": "stat", "path": "/a", "folow": true)", "folow"},
      {R"("op": "stat", "path": "/a", "mode": 420)", "mode"},
      {R"("op": "stat", "path": "/a", "follow": 1)", "follow"},
      {R"("op": "stat", "path": "/a", "groups": ["owner"])", "owner"},
      {R"("op": "stat", "path": "/a", "groups": "link")", "groups"},
      {R"("op": "stat", "base": 5)", "base"},
      {R"("op": "stat", "path": "/a", "uid": -1)", "uid"},
      {R"("op": "stat", "path": "/a", "gid": 4294967296)", "gid"},
      {R"("op": "stat", "path": "/a", "supplementary_gids": ["1"])", "supplementary_gids"},
      {R"("op": "stat", "path": "/a", "timeout_ms": 1.5)", "timeout_ms"},
      {R"("op": "chmod", "path": "/a")", "mode"},
      {R"("op": "chmod", "path": "/a", "mode": 4096)", "mode"},
      {R"("op": "chmod", "path": "/a", "mode": "644")", "mode"},
      {R"("op": "set_size", "path": "/a", "size": 18446744073709551616)", "size"},
      {R"("op": "set_times", "path": "/a", "mtime_ns": 9223372036854775808)", "mtime_ns"},
      {R"("op": "rename", "path": "/a")", "new_path"},
  };
  for (const auto& [members, key] : cases) {
    const auto batch = parse_batch_request(R"({"id": 9, )" + members + "}");
    ASSERT_FALSE(batch) << members;
    EXPECT_EQ(batch.error().id, "9");
    EXPECT_THAT(batch.error().message, HasSubstr('"' + key + '"')) << members;
  }
}

TEST(BatchRequest, KeepsEveryDigitOfTheId) {
  for (const std::string id : {"170141183460469231731687303715884105729", "-0.10000000000000000001e5",
                               R"({"z":[18446744073709551616,{},[],null],"id":{"\u00e9":true},"a":"\""})"}) {
    const std::string line = R"({"groups": ["size"], "id": )" + id + R"(, "op": "stat", "path": "/"})";
    EXPECT_EQ(parse_batch_request(line).value().id, id);
  }
}

TEST(BatchRequest, RejectsARepeatedKey) {
  const auto batch = parse_batch_request(R"({"op": "unlink", "path": "/a", "path": "/b"})");
  ASSERT_FALSE(batch);
  EXPECT_EQ(batch.error().message, R"(repeated key "path")");
}

TEST(BatchRequest, AnswersMalformedLinesWithValidJson) {
  const std::string request = R"({"op": "stat", "path": "/"})";
  const std::string deep_id = R"({"id": )" + std::string(1'000'000, '[') + std::string(1'000'000, ']') + "}";
  for (const std::string& text : std::vector<std::string>{"{", "[]", "5", "\xff\x1b", R"({"id": 1e999})",
                                                          deep_id, request + " x", request + '\0' + "x"}) {
    const auto batch = parse_batch_request(text);
    ASSERT_FALSE(batch) << text;
    std::string line;
    append_bad_request(line, batch.error());
    EXPECT_EQ(json::parse(line)["status"], "bad_request");
    EXPECT_NE(json::parse(line)["message"], "");
  }
}

TEST(BatchReply, HasOnlyTheGroupsThatWereRead) {
  const Attributes attributes{
      .inode = InodeId{281474976710657},
      .ownership = OwnershipGroup{.uid = 1000, .gid = 100, .mode = 0644, .ctime_ns = 3}};
  EXPECT_EQ(
      format_reply(true, StatReply{attributes, true}),
      json::parse(R"({"id": 1, "status": "ok", "cached": true, "inode": "281474976710657", "type": "file",
                            "uid": 1000, "gid": 100, "mode": 420})"));
}

TEST(BatchReply, AddsTheLatestCtimeWithAllGroups) {
  const Attributes attributes{.type = FileType::directory,
                              .ownership = OwnershipGroup{.ctime_ns = 3},
                              .link = LinkGroup{},
                              .xattr = XattrGroup{.ctime_ns = 8},
                              .dirstat = DirstatGroup{.file_count = 2, .ctime_ns = 5}};
  const json reply = format_reply(true, StatReply{attributes});
  EXPECT_EQ(reply["ctime_ns"], 8);
  EXPECT_EQ(reply["file_count"], 2);
  EXPECT_FALSE(reply.contains("size"));
}

TEST(BatchReply, ReportsCachedForEveryReadAndNoMutation) {
  const Error error{.status = Status::not_found, .is_cached = true};
  EXPECT_EQ(format_reply(true, std::unexpected(error)),
            json::parse(R"({"id":1, "status":"ENOENT", "cached":true})"));
  EXPECT_EQ(format_reply(false, std::unexpected(error)), json::parse(R"({"id":1, "status":"ENOENT"})"));
  EXPECT_EQ(format_reply(true, ListReply{}),
            json::parse(R"({"id":1, "status":"ok", "cached":false, "entries":[]})"));
}

TEST(BatchReply, ParsesAsTheReplyTypeOfItsRequest) {
  const Result<AnyReply> result =
      parse_batch_reply(R"({"id": 1, "status": "ok", "token": 12})", Lock{}).value();
  EXPECT_EQ(std::get<LockReply>(result.value()).token, FencingToken{12});
  EXPECT_THAT(parse_batch_reply(R"({"status": "ok"})", Lock{}).error(), HasSubstr("token"));
}

TEST(TrimLine, RemovesByteOrderMarkAndWhiteSpace) {
  EXPECT_EQ(trim_line("\xEF\xBB\xBF {} \r"), "{}");
  EXPECT_EQ(trim_line("\xEF\xBB\xBF\r"), "");
}

}  // namespace
}  // namespace fieldlock
