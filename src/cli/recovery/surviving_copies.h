#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "common/config/server_config.h"
#include "server/maintenance/shard_image.h"
#include "server/namespace/state/row_batch.h"

namespace fieldlock {

void scan_rows(const PairSource& rows, RowKind kind,
               absl::FunctionRef<void(std::string_view key, std::string_view value)> visit);

enum class CopyStatus : std::uint8_t {
  complete,   ///< A majority of the voters had a copy, so the newest one has every acknowledged change.
  uncertain,  ///< Only a minority had.
  lost,
};

/// The newest copy of each shard on some stopped servers, with its whole log and the committed transactions
/// applied. A shard without a copy is empty. Methods block, and throw std::runtime_error.
class SurvivingCopies {
 public:
  /// Locks the servers' data directories.
  explicit SurvivingCopies(const std::vector<std::filesystem::path>& server_directories);
  SurvivingCopies(const SurvivingCopies&) = delete;
  SurvivingCopies& operator=(const SurvivingCopies&) = delete;
  ~SurvivingCopies();

  [[nodiscard]] const ClusterMap& get_cluster_map() const { return cluster_map_; }
  [[nodiscard]] const std::optional<StoreConfig>& get_store_config() const;
  [[nodiscard]] std::vector<ShardId> list_shards() const;
  [[nodiscard]] CopyStatus get_status(ShardId shard) const;
  [[nodiscard]] const PairSource& get_rows(ShardId shard) const;

  template <class Row>
  [[nodiscard]] std::optional<Row> read_row(ShardId shard, std::string_view key) const {
    return find_value(get_rows(shard), key).transform(decode_row<Row>);
  }

 private:
  class Server;
  struct Shard;

  void add_server(const std::filesystem::path& directory);
  void apply_committed_transactions();

  std::vector<std::unique_ptr<Server>> servers_;
  ClusterMap cluster_map_;  ///< With the newest membership that a server knows.
  std::vector<std::unique_ptr<Shard>> shards_;
};

}  // namespace fieldlock
