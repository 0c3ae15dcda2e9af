#pragma once

#include <rocksdb/db.h>

#include <string_view>

#include "server/storage/store_view.h"

namespace fieldlock {

/// Visits the pairs with begin <= key < end in `options.snapshot`, which must be set. Unlike a plain iterator
/// of RocksDB 7.8, it reports every unreadable block. journal/store-damage.md explains why that takes care.
[[nodiscard]] rocksdb::Status scan_range(rocksdb::DB& database, rocksdb::ReadOptions options,
                                         std::string_view begin, std::string_view end,
                                         PairSource::Visitor visit);

}  // namespace fieldlock
