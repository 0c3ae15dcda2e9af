#pragma once

// What a table records so that the loss of a data block costs only the shard that had rows in it.

#include <rocksdb/options.h>
#include <rocksdb/table.h>

#include <memory>
#include <optional>
#include <set>

#include "common/base/ids.h"
#include "server/storage/table_format.h"

namespace fieldlock {

/// Returns a policy that ends a data block at its usual size, and also at the end of each shard.
[[nodiscard]] std::shared_ptr<rocksdb::FlushBlockPolicyFactory> make_shard_block_policy();

/// Returns a collector of the table property that find_table_shards reads.
[[nodiscard]] std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> make_shard_collector();

/// Returns the shard numbers of a table's keys, or nothing if an earlier release wrote it.
[[nodiscard]] std::optional<std::set<ShardId>> find_table_shards(const TableMetadata& metadata);

}  // namespace fieldlock
