#include "server/storage/range_filters.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "unit/storage/store_fixture.h"

namespace fieldlock {
namespace {

constexpr ShardId shard{2};
constexpr ShardId other_shard{3};

/// The last byte makes the end of the range carry into the previous byte.
std::string make_key(std::string_view name) { return std::string{"Edirecto\xFF"}.append(name); }

class RangeFiltersTest : public StoreFixture {
 protected:
  void look_up_absent_keys(std::uint64_t key_count = RangeFilters::min_absent_count) {
    std::string value;
    for (std::uint64_t index = 0; index < key_count; ++index) {
      const std::string key = make_key("absent" + std::to_string(index));
      // A blocking read fills the block cache, which a file system without RWF_NOWAIT needs.
      if (get_store().try_get(shard, key, value) == Store::Lookup::absent) continue;
      read_values(shard, {key});
      ASSERT_EQ(get_store().try_get(shard, key, value), Store::Lookup::absent);
    }
  }

  void wait_for_filter() {
    while (get_store().get_filter_byte_count() == 0) wait_for_action()();
  }

  void expect_no_absent_key(const Pairs& pairs, ShardId pair_shard = shard) {
    std::string value;
    for (const auto& [key, expected_value] : pairs)
      ASSERT_NE(get_store().try_get(pair_shard, key, value), Store::Lookup::absent) << key;
  }

  Pairs store_pairs(std::string_view name, std::size_t pair_count, ShardId pair_shard = shard) {
    Pairs pairs = make_pairs(make_key(name), pair_count);
    write_checkpoint({make_checkpoint(pair_shard, ++index_, pairs)});
    return pairs;
  }

 private:
  LogIndex index_ = 0;
};

TEST(KeyFilter, PassesAllAddedKeysAndFewOthers) {
  constexpr int key_count = 10'000;
  KeyFilter filter{key_count};
  for (int index = 0; index < key_count; ++index) filter.add_key(std::to_string(index));
  int false_positive_count = 0;
  for (int index = 0; index < key_count; ++index) {
    ASSERT_TRUE(filter.may_contain(std::to_string(index)));
    false_positive_count += filter.may_contain(std::to_string(key_count + index)) ? 1 : 0;
  }
  EXPECT_LT(false_positive_count, key_count / 20);
  EXPECT_FALSE(filter.is_full());
}

TEST_F(RangeFiltersTest, FilterHasTheKeysOfEarlierConcurrentAndLaterCheckpoints) {
  Pairs pairs = store_pairs("earlier", 5000);
  const Pairs other_pairs = store_pairs("other", 100, other_shard);
  look_up_absent_keys(RangeFilters::min_absent_count - 1);
  Pairs in_flight_pairs = make_pairs(make_key("in flight"), 5000);
  wait_for_completion([&](Action on_durable) {
    get_store().write_checkpoint({make_checkpoint(shard, 10, in_flight_pairs)}, std::move(on_durable));
    look_up_absent_keys(1);
  });
  pairs.merge(in_flight_pairs);
  pairs.merge(store_pairs("concurrent", 5000));
  wait_for_filter();
  expect_no_absent_key(pairs);
  pairs.merge(store_pairs("later", 5000));
  ASSERT_GT(get_store().get_filter_byte_count(), 0);
  expect_no_absent_key(pairs);
  expect_no_absent_key(other_pairs, other_shard);
}

TEST_F(RangeFiltersTest, UnusedFilterIsDropped) {
  look_up_absent_keys();
  wait_for_filter();
  store_pairs("first", 1);
  EXPECT_GT(get_store().get_filter_byte_count(), 0);
  store_pairs("second", 1);
  EXPECT_EQ(get_store().get_filter_byte_count(), 0);
}

TEST_F(RangeFiltersTest, FullFilterStaysUntilALargerOneIsComplete) {
  look_up_absent_keys();
  wait_for_filter();
  const std::size_t first_byte_count = get_store().get_filter_byte_count();
  Pairs pairs = store_pairs("earlier", first_byte_count + 1);
  ASSERT_EQ(get_store().get_filter_byte_count(), first_byte_count);
  expect_no_absent_key(pairs);
  pairs.merge(store_pairs("concurrent", 5000));
  expect_no_absent_key(pairs);
  while (get_store().get_filter_byte_count() == first_byte_count) wait_for_action()();
  pairs.merge(store_pairs("later", 5000));
  EXPECT_GT(get_store().get_filter_byte_count(), pairs.size());
  expect_no_absent_key(pairs);
}

TEST_F(RangeFiltersTest, SaturatedFilterIsDroppedAndBuiltLarger) {
  look_up_absent_keys();
  wait_for_filter();
  const std::size_t first_byte_count = get_store().get_filter_byte_count();
  const Pairs pairs = store_pairs("key", (2 * first_byte_count) + 1);
  ASSERT_EQ(get_store().get_filter_byte_count(), 0);
  look_up_absent_keys();
  wait_for_filter();
  EXPECT_GT(get_store().get_filter_byte_count(), pairs.size());
  expect_no_absent_key(pairs);
}

TEST_F(RangeFiltersTest, InstalledSnapshotDropsTheFilter) {
  const Pairs pairs = store_pairs("key", 1000);
  const auto reader = wait_for_result<std::unique_ptr<SnapshotReader>>(
      [&](auto on_open) { get_store().open_snapshot_reader(shard, on_open); });
  const auto writer = get_store().open_snapshot_writer(shard, 1);
  const auto install = [&] {
    wait_for_completion([&](Action on_installed) { writer->install({.index = 1}, std::move(on_installed)); });
  };
  install();
  look_up_absent_keys();
  wait_for_filter();
  const auto read_chunk = [&](auto on_read) { reader->read_chunk(10'000, on_read); };
  for (auto chunk = wait_for_result<SharedBytes>(read_chunk); !chunk->empty();
       chunk = wait_for_result<SharedBytes>(read_chunk))
    wait_for_completion([&](Action on_written) { writer->write_chunk(chunk, std::move(on_written)); });
  install();
  expect_no_absent_key(pairs);
}

TEST_F(RangeFiltersTest, ReadersOnOtherThreadsFindEveryCheckpointedKey) {
  std::atomic<int> checkpoint_count = 0;
  const auto read_keys = [&](const std::stop_token& stop_token, ShardId read_shard,
                             std::unique_ptr<StoreReader> reader) {
    std::string value;
    for (int index = 0; !stop_token.stop_requested(); ++index) {
      EXPECT_NE(reader->try_get(read_shard, make_key("absent" + std::to_string(index)), value),
                Store::Lookup::found);
      const int count = checkpoint_count;
      if (count == 0) continue;
      ASSERT_NE(reader->try_get(read_shard, make_key(std::to_string(count - 1) + "-0"), value),
                Store::Lookup::absent);
    }
  };
  const std::jthread first_thread{read_keys, shard, get_store().open_reader(make_poster())};
  const std::jthread second_thread{read_keys, other_shard, get_store().open_reader(make_poster())};
  for (int filtered_count = 0; filtered_count < 10; ++checkpoint_count) {
    for (const ShardId written_shard : {shard, other_shard}) {
      store_pairs(std::to_string(checkpoint_count) + "-", 10, written_shard);
      read_values(written_shard, {make_key("absent")});
    }
    filtered_count += get_store().get_filter_byte_count() > 0 ? 1 : 0;
  }
}

}  // namespace
}  // namespace fieldlock
