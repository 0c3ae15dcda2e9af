#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "server/storage/rocks_store.h"
#include "unit/storage/storage_fixture.h"

namespace fieldlock {

using Pairs = std::map<std::string, std::string>;

inline ShardCheckpoint make_checkpoint(ShardId shard, LogIndex index, const Pairs& pairs) {
  ChangeBatchBuilder builder;
  for (const auto& [key, value] : pairs) builder.add({.kind = ChangeKind::put, .key = key, .value = value});
  return {.shard = shard, .position = {.index = index, .term = Term{1}}, .payloads = {builder.finish()}};
}

inline Pairs make_pairs(const std::string& key_prefix, std::size_t pair_count) {
  Pairs pairs;
  for (std::size_t index = 0; index < pair_count; ++index) {
    pairs.emplace(key_prefix + std::to_string(index), std::to_string(index * index));
  }
  return pairs;
}

class StoreFixture : public StorageFixture {
 protected:
  void SetUp() override {
    StorageFixture::SetUp();
    EXPECT_TRUE(reopen_store().empty());
  }

  void TearDown() override {
    close_store();
    StorageFixture::TearDown();
  }

  RocksStore& get_store() { return *store_; }
  void close_store() { store_.reset(); }

  RecoveredStore reopen_store() {
    close_store();
    RocksStore::Opened opened =
        RocksStore::open(get_directory(), make_poster(), {.max_snapshot_segment_bytes = 32'000}).value();
    store_ = std::move(opened.store);
    return std::move(opened.recovered);
  }

  void write_checkpoint(std::vector<ShardCheckpoint> checkpoints) {
    wait_for_completion(
        [&](Action on_durable) { store_->write_checkpoint(std::move(checkpoints), std::move(on_durable)); });
  }

  Pairs scan_pairs(ShardId shard, const std::string& begin = "", const std::string& end = "\xFF\xFF",
                   std::size_t limit = SIZE_MAX) {
    Pairs pairs;
    const auto start = [&](auto on_read) { store_->scan(shard, begin, end, limit, on_read); };
    for (const KeyValue& pair : wait_for_result<std::vector<KeyValue>>(start)) {
      EXPECT_TRUE(pairs.empty() || pairs.rbegin()->first < pair.key) << "keys are out of order";
      pairs.emplace(pair.key, pair.value);
    }
    return pairs;
  }

  std::vector<std::optional<std::string>> read_values(ShardId shard, const std::vector<std::string>& keys) {
    return wait_for_result<std::vector<std::optional<std::string>>>(
        [&](auto on_read) { store_->get(shard, keys, on_read); });
  }

 private:
  std::unique_ptr<RocksStore> store_;
};

}  // namespace fieldlock
