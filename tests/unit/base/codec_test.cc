#include "common/base/codec.h"

#include <gtest/gtest.h>

#include "common/protocol/client_messages.h"
#include "common/protocol/shard_messages.h"

namespace fieldlock {
namespace {

template <class Message>
void expect_round_trip_and_truncation_errors(const Message& message) {
  const std::string bytes = encode(message);
  const std::optional<Message> decoded = decode<Message>(bytes);
  ASSERT_TRUE(decoded);
  EXPECT_EQ(encode(decoded.value_or(Message{})), bytes);
  for (std::size_t length = 0; length < bytes.size(); ++length) {
    EXPECT_FALSE(decode<Message>(std::string_view{bytes}.substr(0, length))) << length;
  }
  EXPECT_FALSE(decode<Message>(bytes + "x"));
}

TEST(Codec, RoundTripsMessagesAndRejectsEveryTruncation) {
  const Mutation mutation{
      .sequence = 300, .target = {root_inode, "name"}, .operation = ChownOperation{.gid = 7}};
  expect_round_trip_and_truncation_errors(ClientMessage{Call{1, 2, mutation}});
  expect_round_trip_and_truncation_errors(ShardRequest{.body = ShardMutation{mutation}});
  const InodeValue value{.attributes = {.size = SizeGroup{.mtime_ns = -5}}, .xattrs = {{{"user.a", "b"}}}};
  expect_round_trip_and_truncation_errors(ServerMessage{CallResult{1, ReadResult{.value = value}}});
  expect_round_trip_and_truncation_errors(ShardReply{.body = ShardReadResult{.lease = ServerLease{}}});
  expect_round_trip_and_truncation_errors(HolderMessage{.body = Recall{}});
}

struct ExtendedRow {
  static constexpr std::size_t optional_field_count = 2;

  std::uint8_t first = 0;
  std::uint8_t second = 0;
  std::uint8_t third = 0;
  bool operator==(const ExtendedRow&) const = default;
};

TEST(Codec, OmitsOnlyTrailingOptionalFields) {
  const std::vector<std::pair<ExtendedRow, std::string>> cases{
      {{1, 0, 0}, {1}}, {{1, 2, 0}, {1, 2}}, {{1, 0, 3}, {1, 0, 3}}};
  for (const auto& [row, bytes] : cases) {
    EXPECT_EQ(encode(row), bytes);
    EXPECT_EQ(decode<ExtendedRow>(bytes), row);
  }
  EXPECT_FALSE(decode<ExtendedRow>(""));
}

TEST(Codec, PreservesExtremeIntegers) {
  for (const std::int64_t value : {INT64_MIN, std::int64_t{-1}, std::int64_t{0}, INT64_MAX}) {
    EXPECT_EQ(decode<std::int64_t>(encode(value)), value);
  }
  EXPECT_EQ(decode<std::uint64_t>(encode(UINT64_MAX)), UINT64_MAX);
}

TEST(Codec, EncodesVarintsInSevenBitGroups) {
  EXPECT_EQ(encode(127U), "\x7f");
  EXPECT_EQ(encode(300U), "\xac\x02");
  EXPECT_EQ(encode(1UL << 56U), std::string(8, '\x80') + '\1');
  EXPECT_EQ(encode(UINT64_MAX), std::string(9, '\xff') + '\1');
}

// Near the end of its input, the decoder reads by byte instead of by word.
TEST(Codec, DecodesVarintsOfEveryLengthBeforeAnySuffix) {
  for (unsigned shift = 0; shift < 64; ++shift) {
    for (const std::uint64_t value : {UINT64_MAX >> shift, 1UL << shift, 0x9E37'79B9'7F4A'7C15UL >> shift}) {
      for (const std::string& suffix : {std::string{}, std::string(12, '\0'), std::string(12, '\xff')}) {
        const std::string input = encode(value) + suffix;
        Decoder decoder{input};
        std::uint64_t decoded = 0;
        ASSERT_TRUE(decoder.read(decoded));
        EXPECT_EQ(decoded, value);
        EXPECT_EQ(decoder.get_remainder(), suffix);
      }
    }
  }
  EXPECT_FALSE(decode<std::uint64_t>(std::string(max_varint_bytes, '\x80') + '\1'));
}

TEST(Codec, RejectsOutOfRangeValues) {
  EXPECT_FALSE(decode<std::uint8_t>(encode(256U)));
  EXPECT_FALSE(decode<FileType>(encode(std::to_underlying(FileType::last) + 1U)));
  EXPECT_FALSE(decode<ClientMessage>(encode(99U)));
  EXPECT_FALSE(decode<std::vector<std::string>>(encode(UINT64_MAX)));
}

}  // namespace
}  // namespace fieldlock
