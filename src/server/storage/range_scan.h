#pragma once

#include <rocksdb/db.h>

#include <optional>
#include <string>
#include <string_view>

#include "server/storage/store_view.h"

namespace fieldlock {

/// Visits the pairs with begin <= key < end in `options.snapshot`, which must be set. Unlike a plain iterator
/// of RocksDB 7.8, it reports every unreadable block. journal/store-damage.md explains why that takes care.
/// After `options.max_skippable_internal_keys` consecutive deleted keys it stops, and sets `resume_key`.
[[nodiscard]] rocksdb::Status scan_range(rocksdb::DB& database, rocksdb::ReadOptions options,
                                         std::string_view begin, std::string_view end,
                                         PairSource::Visitor visit, std::optional<std::string>& resume_key);

}  // namespace fieldlock
