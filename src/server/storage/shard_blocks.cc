#include "server/storage/shard_blocks.h"

#include <rocksdb/flush_block_policy.h>
#include <rocksdb/table_properties.h>

#include <string>
#include <utility>

#include "server/storage/store_keys.h"

namespace fieldlock {
namespace {

constexpr const char* property_name = "fieldlock.shards";

class ShardBlockPolicy final : public rocksdb::FlushBlockPolicy {
 public:
  explicit ShardBlockPolicy(std::unique_ptr<FlushBlockPolicy> size_policy)
      : size_policy_(std::move(size_policy)) {}

  bool Update(const rocksdb::Slice& key, const rocksdb::Slice& value) override {
    const ShardId shard = get_key_shard(key.ToStringView());
    return std::exchange(shard_, shard).value_or(shard) != shard || size_policy_->Update(key, value);
  }

 private:
  std::unique_ptr<FlushBlockPolicy> size_policy_;
  std::optional<ShardId> shard_;  ///< Of the previous key.
};

class ShardBlockPolicyFactory final : public rocksdb::FlushBlockPolicyFactory {
 public:
  [[nodiscard]] const char* Name() const override { return "ShardBlockPolicyFactory"; }

  [[nodiscard]] rocksdb::FlushBlockPolicy* NewFlushBlockPolicy(
      const rocksdb::BlockBasedTableOptions& options, const rocksdb::BlockBuilder& builder) const override {
    return new ShardBlockPolicy{
        std::unique_ptr<rocksdb::FlushBlockPolicy>{size_factory_.NewFlushBlockPolicy(options, builder)}};
  }

 private:
  rocksdb::FlushBlockBySizePolicyFactory size_factory_;
};

class ShardCollector final : public rocksdb::TablePropertiesCollector {
 public:
  [[nodiscard]] const char* Name() const override { return "ShardCollector"; }

  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice& /*value*/,
                             rocksdb::EntryType /*type*/, rocksdb::SequenceNumber /*sequence*/,
                             std::uint64_t /*file_size*/) override {
    const ShardId shard = get_key_shard(key.ToStringView());
    if (std::exchange(shard_, shard) != shard) prefixes_ += make_data_key(shard);
    return rocksdb::Status::OK();
  }

  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    properties->emplace(property_name, prefixes_);
    return rocksdb::Status::OK();
  }

  [[nodiscard]] rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }

 private:
  std::optional<ShardId> shard_;  ///< Of the previous key.
  std::string prefixes_;
};

class ShardCollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  [[nodiscard]] const char* Name() const override { return "ShardCollectorFactory"; }

  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context /*context*/) override {
    return new ShardCollector;
  }
};

}  // namespace

std::shared_ptr<rocksdb::FlushBlockPolicyFactory> make_shard_block_policy() {
  return std::make_shared<ShardBlockPolicyFactory>();
}

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> make_shard_collector() {
  return std::make_shared<ShardCollectorFactory>();
}

std::optional<std::set<ShardId>> find_table_shards(const TableMetadata& metadata) {
  const std::optional<std::string_view> prefixes = metadata.find_property(property_name);
  if (!prefixes) return std::nullopt;
  std::set<ShardId> shards;
  for (std::size_t offset = 0; offset < prefixes->size(); offset += shard_prefix_size)
    shards.insert(get_key_shard(prefixes->substr(offset)));
  return shards;
}

}  // namespace fieldlock
