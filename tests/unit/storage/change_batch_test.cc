#include "server/storage/change_batch.h"

#include <gmock/gmock.h>

#include <map>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "server/storage/change_coalescer.h"
#include "unit/storage/storage_fixture.h"

namespace fieldlock {
namespace {

using enum ChangeKind;
using namespace std::string_literals;
using testing::ElementsAre;
using testing::IsEmpty;

std::string format_change(const Change& change) {
  const std::string key{change.key};
  if (change.kind == erase) return "erase " + key;
  return (change.kind == put ? "put " : "insert ") + key + "=" + std::string{change.value};
}

std::vector<std::string> list_changes(const SharedBytes& payload) {
  std::vector<std::string> changes;
  EXPECT_TRUE(
      for_each_change(*payload, [&](const Change& change) { changes.push_back(format_change(change)); }));
  return changes;
}

std::vector<std::string> list_net_changes(const std::vector<SharedBytes>& payloads) {
  std::vector<std::string> changes;
  EXPECT_TRUE(
      for_each_net_change(payloads, [&](const Change& change) { changes.push_back(format_change(change)); }));
  return changes;
}

bool is_well_formed(std::string_view payload) {
  return for_each_change(payload, [](const Change& /*change*/) {});
}

TEST(ChangeBatch, RoundTripsKindsAndSharedPrefixes) {
  EXPECT_THAT(list_changes(make_batch({{put, "", "0"}, {insert, "ab", "1"}, {erase, "abc"}, {put, "b", ""}})),
              ElementsAre("put =0", "insert ab=1", "erase abc", "put b="));
}

TEST(ChangeBatch, FinishResetsTheBuilder) {
  ChangeBatchBuilder builder;
  builder.add({put, "key1", "a"});
  EXPECT_THAT(list_changes(builder.finish()), ElementsAre("put key1=a"));
  builder.add({put, "key2", "b"});
  EXPECT_THAT(list_changes(builder.finish()), ElementsAre("put key2=b"));
  EXPECT_EQ(*builder.finish(), "");
}

TEST(ChangeBatch, CompressesRepetitiveValuesAndRejectsTruncation) {
  std::string value;
  for (int index = 0; index < 2000; ++index) value += std::to_string(index % 250);
  const SharedBytes payload = make_batch({{put, "key", value}});
  EXPECT_LT(payload->size(), value.size() / 4);
  EXPECT_THAT(list_changes(payload), ElementsAre("put key=" + value));
  EXPECT_FALSE(is_well_formed(payload->substr(0, payload->size() - 1)));
}

TEST(ChangeBatch, APayloadIsAtLeastASixteenthOfItsChanges) {
  const std::string value(100'000, 'v');
  const SharedBytes payload = make_batch({{put, "key", value}});
  EXPECT_GE(payload->size(), value.size() / 16);
  EXPECT_THAT(list_changes(payload), ElementsAre("put key=" + value));
}

TEST(ChangeBatch, RejectsMalformedPayloads) {
  EXPECT_TRUE(is_well_formed("\0\2\1k"s));
  EXPECT_FALSE(is_well_formed("\2\2\1k"s)) << "unknown encoding";
  EXPECT_FALSE(is_well_formed("\0\3\1k\0"s)) << "unknown kind";
  EXPECT_FALSE(is_well_formed("\0\6\1k"s)) << "prefix longer than the previous key";
  EXPECT_FALSE(is_well_formed("\0\0\1k"s)) << "put without a value";
  EXPECT_FALSE(is_well_formed("\1\xFF\xFF\xFF\x7F\0"s)) << "impossible decompressed size";
}

TEST(ChangeCoalescer, KeepsTheLastValueInKeyOrder) {
  const std::string prefix(20, 'p');
  EXPECT_THAT(list_net_changes({make_batch({{insert, prefix + "b", "1"}, {put, "\xF0", "2"}}), make_batch({}),
                                make_batch({{put, prefix + "a", "3"}, {put, prefix + "b", "4"}})}),
              ElementsAre("put " + prefix + "a=3", "put " + prefix + "b=4", "put \xF0=2"));
}

TEST(ChangeCoalescer, DropsAKeyThatWasInsertedAndErased) {
  EXPECT_THAT(list_net_changes({make_batch({{insert, "k", "1"}}), make_batch({{put, "k", "2"}}),
                                make_batch({{erase, "k"}})}),
              IsEmpty());
}

TEST(ChangeCoalescer, ErasesAKeyThatMayBeStored) {
  const SharedBytes erase_batch = make_batch({{erase, "k"}});
  EXPECT_THAT(list_net_changes({make_batch({{put, "k", "1"}}), erase_batch}), ElementsAre("erase k"));
  EXPECT_THAT(list_net_changes({erase_batch, make_batch({{insert, "k", "1"}}), erase_batch}),
              ElementsAre("erase k"));
}

/// Applies random changes to `pairs`, and returns their batch. Keys share their first 20 bytes in groups.
SharedBytes make_random_batch(std::mt19937& random, std::map<std::string, std::string>& pairs) {
  std::set<std::string> keys;
  while (keys.size() < 500) {
    const unsigned number = random() % (random() % 2 == 0 ? 300 : 60'000);
    keys.insert(std::to_string(number / 4) + std::string(number % 97 == 0 ? 5000 : 20, 'k') +
                std::to_string(number));
  }
  ChangeBatchBuilder builder;
  for (const std::string& key : keys) {
    if (random() % 3 == 0 && pairs.erase(key) != 0) {
      builder.add({erase, key});
      continue;
    }
    const std::string value = std::to_string(random()) + std::string(random() % 100, 'v');
    builder.add({pairs.insert_or_assign(key, value).second ? insert : put, key, value});
  }
  return builder.finish();
}

TEST(ChangeCoalescer, MatchesSequentialApplicationWithMoreKeysThanSlots) {
  std::mt19937 random{1};
  std::map<std::string, std::string> expected_pairs;
  std::map<std::string, std::string> stored_pairs;
  for (const std::size_t payload_count : {20, 1, 200, 3}) {
    std::vector<SharedBytes> payloads;
    while (payloads.size() < payload_count) payloads.push_back(make_random_batch(random, expected_pairs));
    std::string previous_key;
    ASSERT_TRUE(for_each_net_change(payloads, [&](const Change& change) {
      EXPECT_LT(std::exchange(previous_key, change.key), change.key);
      if (change.kind == erase) {
        EXPECT_EQ(stored_pairs.erase(previous_key), 1) << "a key that was never stored is erased";
      } else {
        stored_pairs[previous_key] = change.value;
      }
    }));
    ASSERT_TRUE(stored_pairs == expected_pairs) << "payload_count " << payload_count;
  }
}

}  // namespace
}  // namespace fieldlock
