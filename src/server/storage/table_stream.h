#pragma once

#include <rocksdb/sst_file_writer.h>

#include <memory>
#include <string>
#include <string_view>

#include "server/storage/rocks_database.h"

namespace fieldlock {

/// Builds one table file in memory, and hands out its bytes while it grows. Methods throw on failure.
class TableStream {
 public:
  explicit TableStream(const RocksDatabase& database);

  /// Keys must arrive in ascending order.
  void put(std::string_view key, std::string_view value);
  /// Appends the filter, the index and the footer. The table must not be empty.
  void finish();

  [[nodiscard]] std::size_t get_pending_byte_count() const { return pending_bytes_->size(); }
  /// Moves the next bytes of the file, up to `max_byte_count`, to the end of `output`.
  void take_bytes(std::size_t max_byte_count, std::string& output);

 private:
  const RocksDatabase* database_;
  std::shared_ptr<std::string> pending_bytes_ = std::make_shared<std::string>();
  std::unique_ptr<rocksdb::Env> environment_;
  std::unique_ptr<rocksdb::SstFileWriter> writer_;
};

}  // namespace fieldlock
