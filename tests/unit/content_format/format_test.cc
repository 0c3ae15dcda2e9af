#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <random>
#include <set>

#include "common/base/codec.h"
#include "contents/format/extent_arithmetic.h"
#include "contents/format/object_names.h"
#include "contents/format/pieces.h"

namespace fieldlock {
namespace {

constexpr InodeId inode = make_inode_id(ShardId{3}, ShardId{3}, 77);

TEST(ObjectNames, ConsecutiveObjectsShareABucketAndDistantOnesSpread) {
  const auto count_buckets = [](const auto& make_key, std::uint64_t stride) {
    std::set<std::string> buckets;
    for (std::uint64_t index = 1; index <= 1000; ++index) {
      const std::string name = make_object_name(ShardId{0}, make_key(index * stride));
      buckets.insert(name.substr(0, name.rfind('/')));
    }
    return buckets.size();
  };
  const std::vector<std::function<ObjectKey(std::uint64_t)>> key_factories{
      [](std::uint64_t number) { return ObjectKey{InodeId{number}, {{}, 1, 1, 0}}; },
      [](std::uint64_t number) { return ObjectKey{InodeId{2}, {{}, number, 1, 0}}; },
      [](std::uint64_t number) { return ObjectKey{InodeId{2}, {{}, 1, number, 0}}; },
      [](std::uint64_t number) { return ObjectKey{{}, {{}, 1, 0, number}}; }};
  for (const auto& make_key : key_factories) {
    EXPECT_EQ(count_buckets(make_key, 1), 1U);
    EXPECT_GT(count_buckets(make_key, 4096), 200U);
  }
}

TEST(ObjectNames, OnlyCanonicalNamesOfTheShardParse) {
  for (const ObjectKey& key :
       {ObjectKey{inode, {NamespaceEpoch{0xAB}, 2, 5, 9}}, ObjectKey{{}, {NamespaceEpoch{~0ULL}, 4, 0, 0}}}) {
    const std::string name = make_object_name(ShardId{3}, key);
    EXPECT_TRUE(name.starts_with(make_shard_prefix(key.id.epoch, ShardId{3}))) << name;
    EXPECT_EQ(parse_object_name(ShardId{3}, name), key);
    EXPECT_EQ(parse_object_name(ShardId{4}, name), std::nullopt);
    for (const std::string& other :
         {name + ".tmp", name + "/", name.substr(1), name.substr(0, name.rfind('.'))})
      EXPECT_EQ(parse_object_name(ShardId{3}, other), std::nullopt) << other;
  }
  EXPECT_EQ(make_base_name(InodeId{4094}, 0), "1/4094");
  EXPECT_EQ(make_base_name(InodeId{4094}, 3), "1/4094.3");
}

TEST(Pieces, EachDamagedByteAndEachMisplacementIsFound) {
  const FileRange range{unit_bytes - 10, 30};
  std::string encoded;
  append_piece(encoded, inode, range.offset, std::string(range.length, 'x'));
  ASSERT_EQ(encoded.size(), range.length + (2 * checksum_bytes));
  EXPECT_TRUE(verify_piece(inode, range, encoded));
  EXPECT_FALSE(verify_piece(root_inode, range, encoded));
  EXPECT_FALSE(verify_piece(inode, {range.offset + unit_bytes, range.length}, encoded));
  for (std::size_t index = 0; index < encoded.size(); ++index) {
    std::string damaged = encoded;
    ++damaged[index];
    EXPECT_FALSE(verify_piece(inode, range, damaged)) << index;
    EXPECT_FALSE(verify_piece(inode, range, encoded.substr(0, index))) << index;
  }
}

TEST(Pieces, ATrailerMustMatchItsPack) {
  const std::vector<PackedPiece> pieces{{inode, {5, 3}}};
  std::string pack;
  append_piece(pack, inode, 5, "abc");
  const std::size_t trailer_offset = pack.size();
  pack += make_pack_trailer(pieces);
  EXPECT_EQ(parse_pack_trailer(pack), pieces);
  EXPECT_EQ(parse_pack_trailer("x" + pack), std::nullopt);
  for (std::size_t index = trailer_offset; index < pack.size(); ++index) {
    std::string damaged = pack;
    ++damaged[index];
    EXPECT_EQ(parse_pack_trailer(damaged), std::nullopt) << index;
    EXPECT_EQ(parse_pack_trailer(pack.substr(0, index)), std::nullopt) << index;
  }
}

TEST(Extents, RandomWritesAndErasuresMatchAByteArray) {
  constexpr std::uint64_t file_size = 6 * unit_bytes;
  std::mt19937_64 random{1};  // NOLINT(bugprone-random-generator-seed,cert-msc32-c,cert-msc51-cpp)
  const auto draw_offset = [&] {
    return random() % 3 == 0 ? random() % 7 * unit_bytes : random() % (file_size + 1);
  };
  std::string expected(file_size, '\0');
  std::map<std::uint64_t, std::string> objects;
  Extents extents;
  for (std::uint64_t step = 0; step < 500; ++step) {
    const auto [begin, end] = std::minmax({draw_offset(), draw_offset()});
    const FileRange range{begin, std::min(end - begin, random() % 2 == 0 ? file_size : 5000)};
    std::string bytes(range.length, '\0');
    if (step % 4 == 0 || range.length == 0) {
      erase_range(extents, range);
    } else {
      for (char& byte : bytes) byte = static_cast<char>(random());
      append_piece(objects[step] = "prefix", inode, range.offset, bytes);
      overlay_extent(extents, step % 4 == 1 ? Extent{range, InlineSource{bytes}}
                                            : make_piece_extents({.index = step}, 6, {range}).front());
    }
    expected.replace(range.offset, range.length, bytes);
    ASSERT_EQ(decode<Extents>(encode(extents)), extents);

    std::string actual(file_size, '\0');
    std::uint64_t previous_end = 0;
    for (const Extent& extent : slice_extents(extents, {0, file_size})) {
      ASSERT_LE(std::exchange(previous_end, extent.range.get_end()), extent.range.offset);
      const auto* piece = std::get_if<PieceSource>(&extent.source);
      if (piece == nullptr) {
        actual.replace(extent.range.offset, extent.range.length, std::get<InlineSource>(extent.source).bytes);
        continue;
      }
      const FileRange stored = get_stored_range(extent);
      const auto decoded =
          decode_extent(inode, extent, objects.at(piece->object.index).substr(stored.offset, stored.length));
      ASSERT_TRUE(decoded) << step;
      actual.replace(extent.range.offset, extent.range.length, decoded.value_or(""));
    }
    ASSERT_TRUE(actual == expected) << step;
  }
}

struct OldNested {
  static constexpr bool is_length_prefixed = true;
  std::string text;
};
struct GrownNested {
  static constexpr bool is_length_prefixed = true;
  static constexpr std::size_t optional_field_count = 1;
  std::string text;
  std::uint64_t number = 0;
  bool operator==(const GrownNested&) const = default;
};

TEST(LengthPrefix, ANestedStructCanGetAField) {
  const std::string long_text(300, 'a');
  EXPECT_EQ(decode<std::vector<GrownNested>>(encode(std::vector<OldNested>{{long_text}, {"b"}})),
            (std::vector<GrownNested>{{long_text}, {"b"}}));
  const std::vector<GrownNested> grown{{"a", 7}, {"b"}};
  EXPECT_EQ(decode<std::vector<GrownNested>>(encode(grown)), grown);
  EXPECT_FALSE(decode<std::vector<OldNested>>(encode(grown)));
}

}  // namespace
}  // namespace fieldlock
