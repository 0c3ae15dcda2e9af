#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "common/base/codec.h"
#include "server/storage/store_keys.h"
#include "server/storage/store_view.h"

namespace rocksdb {
class DB;
}

namespace fieldlock {

/// A sorted map in a temporary directory, for more rows than the memory holds. Methods throw
/// std::runtime_error.
class ScratchDatabase final : public PairSource {
 public:
  /// Creates `directory`, which must not exist. The destructor removes it.
  explicit ScratchDatabase(std::filesystem::path directory);
  ScratchDatabase(const ScratchDatabase&) = delete;
  ScratchDatabase& operator=(const ScratchDatabase&) = delete;
  ~ScratchDatabase() override;

  void put_bytes(std::string_view key, std::string_view value);
  /// Sees no pair that `visit` puts.
  void scan(std::string_view begin, std::string_view end, Visitor visit) const override;

 private:
  std::filesystem::path directory_;
  std::unique_ptr<rocksdb::DB> database_;
};

/// The pairs of `base` whose keys start with `prefix`, without it.
class PrefixedRows final : public PairSource {
 public:
  PrefixedRows(const PairSource& base, std::string prefix) : base_(base), prefix_(std::move(prefix)) {}

  void scan(std::string_view begin, std::string_view end, Visitor visit) const override {
    base_.scan(prefix_ + std::string{begin}, prefix_ + std::string{end},
               [&](std::string_view key, std::string_view value) {
                 return visit(key.substr(prefix_.size()), value);
               });
  }

 private:
  const PairSource& base_;
  std::string prefix_;
};

/// The rows of all shards, under the keys of `scratch` that start with 's'.
class ShardTables {
 public:
  explicit ShardTables(ScratchDatabase& scratch) : scratch_(scratch) {}

  void put_bytes(ShardId shard, std::string_view key, std::string_view value) {
    scratch_.put_bytes('s' + make_data_key(shard, key), value);
  }
  void put_row(ShardId shard, std::string_view key, const auto& row) { put_bytes(shard, key, encode(row)); }
  [[nodiscard]] PrefixedRows get_rows(ShardId shard) const { return {scratch_, 's' + make_data_key(shard)}; }

 private:
  ScratchDatabase& scratch_;
};

}  // namespace fieldlock
