#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "common/base/codec.h"
#include "common/json/call_json.h"

namespace fieldlock {
namespace {

const Attributes file_attributes{.inode = InodeId{1ULL << 60U},
                                 .ownership = OwnershipGroup{1, 2, 04755, 3},
                                 .link = LinkGroup{4, InodeId{5}, 6},
                                 .xattr = XattrGroup{7, 8},
                                 .size = SizeGroup{9, -10, 11, 12}};
const Attributes directory_attributes{
    .inode = InodeId{2}, .type = FileType::directory, .dirstat = DirstatGroup{1, 2, 3, 4, 5, 6}};

HistoryRecord make_record(AnyRequest request, Result<AnyReply> result) {
  return {7, {1000, 100, {5}}, std::move(request), std::move(result), 10, 20};
}

std::string format_record(const HistoryRecord& record) {
  std::string line;
  append_history_record(line, record);
  return line;
}

TEST(HistoryLine, RestoresEveryReplyType) {
  const std::vector<std::pair<AnyRequest, AnyReply>> calls{
      {Chmod{"/a", 0600}, EmptyReply{}},
      {Create{{InodeId{3}, "\xff"}}, InodeReply{InodeId{4}}},
      {Stat{"/a"}, StatReply{file_attributes, true}},
      {Stat{"/d", Groups::dirstat}, StatReply{directory_attributes}},
      {Access{"/a", 4}, AccessReply{true}},
      {Totals{"/d"}, TotalsReply{{1, 2, 3}}},
      {GetXattr{"/a", "user.a"}, GetXattrReply{std::string{"\0\x80", 2}, true}},
      {ListXattr{"/a"}, ListXattrReply{{"user.a", "user.b"}}},
      {Readlink{"/l"}, ReadlinkReply{"../a"}},
      {List{"/d", "first"}, ListReply{{{"a", file_attributes}, {"d", directory_attributes}}, "second"}},
      {List{"/d", "second"}, ListReply{}},
      {Lock{"/a"}, LockReply{FencingToken{~0ULL}}},
      {Locate{"/d"}, LocateReply{1, {2, 3}}},
  };
  for (const auto& [request, reply] : calls) {
    const HistoryRecord record = make_record(request, reply);
    const std::string line = format_record(record);
    const HistoryRecord parsed = parse_history_record(line).value();
    EXPECT_EQ(encode(parsed.result.value()), encode(reply)) << line;
    EXPECT_EQ(encode(parsed.credentials), encode(record.credentials)) << line;
    EXPECT_EQ(format_record(parsed), line);
  }
}

TEST(HistoryLine, RestoresAnError) {
  const Error error{.status = Status::access_denied, .is_cached = true, .message = "detail"};
  const HistoryRecord parsed =
      parse_history_record(format_record(make_record(Unlink{"/a"}, std::unexpected(error)))).value();
  ASSERT_FALSE(parsed.result);
  EXPECT_EQ(parsed.result.error().status, Status::access_denied);
  EXPECT_TRUE(parsed.result.error().is_cached);
  EXPECT_EQ(parsed.result.error().message, "detail");
  EXPECT_EQ(parsed.session, 7);
  EXPECT_EQ(parsed.start_ns, 10);
  EXPECT_EQ(parsed.end_ns, 20);
}

TEST(HistoryLine, GivesASharedKeyToTheReply) {
  const auto stat = nlohmann::json::parse(format_record(make_record(Stat{"/a"}, StatReply{file_attributes})));
  EXPECT_EQ(stat["uid"], 1);
  EXPECT_EQ(stat["caller_uid"], 1000);
  const auto list = nlohmann::json::parse(format_record(make_record(List{"/d", "first"}, ListReply{})));
  EXPECT_EQ(list["uid"], 1000);
  EXPECT_EQ(list["request_cursor"], "first");
  EXPECT_FALSE(list.contains("cursor"));
}

TEST(HistoryLine, NamesAMissingOrUnknownKey) {
  const std::string members = R"({"op": "unlink", "path": "/a", "status": "ok", "start_ns": 1)";
  EXPECT_THAT(parse_history_record(members + "}").error(), testing::HasSubstr("end_ns"));
  EXPECT_THAT(parse_history_record(members + R"(, "end_ns": 2, "size": 3})").error(),
              testing::HasSubstr("size"));
}

}  // namespace
}  // namespace fieldlock
