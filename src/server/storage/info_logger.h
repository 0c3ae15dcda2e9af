#pragma once

#include <rocksdb/env.h>

#include <filesystem>
#include <memory>

namespace fieldlock {

/// Returns a logger for RocksDB's file LOG that drops the lines which it cannot write. RocksDB's own one
/// fails an assertion at the line after a failed write.
[[nodiscard]] std::shared_ptr<rocksdb::Logger> make_info_logger(std::filesystem::path path);

}  // namespace fieldlock
