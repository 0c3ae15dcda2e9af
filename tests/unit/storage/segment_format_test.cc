#include "server/storage/segment_format.h"

#include <gtest/gtest.h>

#include <string>

#include "common/base/codec.h"

namespace fieldlock {
namespace {

constexpr SegmentIdentity identity{.generation = 7, .salt = 0x1234};
constexpr std::size_t payload_size = journal_block_size + 100;
constexpr std::size_t batch_size = 2 * journal_block_size;

/// Each batch holds one record.
std::string make_segment(const SegmentIdentity& segment_identity, std::size_t batch_count) {
  BlockBuffer blocks;
  encode_segment_header(segment_identity, blocks);
  std::string bytes{blocks.get_bytes()};
  for (std::size_t index = 0; index < batch_count; ++index) {
    const std::vector<JournalRecord> records{
        EntryRecord{.index = index, .payload = share_bytes(std::string(payload_size, 'p'))}};
    encode_batch(segment_identity,
                 {.offset = bytes.size(), .first_sequence = 10 + index, .trim_sequence = index},
                 encode(records), blocks);
    bytes += blocks.get_bytes();
  }
  return bytes;
}

std::size_t count_records(std::string_view bytes) { return parse_segment(bytes).value().records.size(); }

bool fails_with(std::string_view bytes, OpenError::Kind kind) {
  const auto parsed = parse_segment(bytes);
  return !parsed && parsed.error().kind == kind;
}

std::string flip_bit(std::string bytes, std::size_t offset) {
  bytes.at(offset) = static_cast<char>(static_cast<unsigned char>(bytes.at(offset)) ^ 1U);
  return bytes;
}

TEST(SegmentFormat, ParsesConsecutiveBatches) {
  const ParsedSegment parsed = parse_segment(make_segment(identity, 3)).value();
  EXPECT_EQ(parsed.generation, 7);
  EXPECT_EQ(parsed.first_sequence, 10);
  EXPECT_EQ(parsed.trim_sequence, 2);
  ASSERT_EQ(parsed.records.size(), 3);
  EXPECT_EQ(std::get<EntryRecord>(parsed.records[2]).index, 2);
}

TEST(SegmentFormat, DropsAFinalBatchWithAnyCorruptOrMissingByte) {
  const std::string bytes = make_segment(identity, 2);
  for (std::size_t index = 0; index < payload_size; ++index) {
    const std::size_t offset = journal_block_size + batch_size + index;
    ASSERT_EQ(count_records(flip_bit(bytes, offset)), 1) << offset;
    ASSERT_EQ(count_records(bytes.substr(0, offset)), 1) << offset;
  }
}

TEST(SegmentFormat, ReportsAnyCorruptByteOfAnEarlierBatch) {
  const std::string bytes = make_segment(identity, 2);
  for (std::size_t index = 0; index < payload_size; ++index) {
    ASSERT_TRUE(fails_with(flip_bit(bytes, journal_block_size + index), OpenError::Kind::damaged)) << index;
  }
}

TEST(SegmentFormat, ReportsAnyCorruptByteOfTheHeader) {
  constexpr std::size_t header_size = 40;
  for (std::size_t offset = 0; offset < header_size; ++offset) {
    EXPECT_TRUE(fails_with(flip_bit(make_segment(identity, 1), offset), OpenError::Kind::damaged)) << offset;
  }
  EXPECT_TRUE(fails_with("", OpenError::Kind::damaged));
}

TEST(SegmentFormat, IgnoresBatchesOfAnEarlierGeneration) {
  const std::string current = make_segment({.generation = identity.generation + 1, .salt = identity.salt}, 1);
  EXPECT_EQ(count_records(make_segment(identity, 4).replace(0, current.size(), current)), 1);
}

TEST(SegmentFormat, ReadsVersion1) {
  BlockBuffer blocks;
  encode_segment_header(identity, blocks, 1);
  EXPECT_EQ(count_records(make_segment(identity, 3).replace(0, journal_block_size, blocks.get_bytes())), 3);
}

TEST(SegmentFormat, DistinguishesANewerVersionFromDamage) {
  BlockBuffer blocks;
  encode_segment_header(identity, blocks, journal_format_version + 1);
  EXPECT_TRUE(fails_with(blocks.get_bytes(), OpenError::Kind::incompatible));
}

}  // namespace
}  // namespace fieldlock
