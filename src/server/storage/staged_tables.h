#pragma once

#include <rocksdb/sst_file_writer.h>

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "server/storage/change_batch.h"
#include "server/storage/rocks_database.h"

namespace fieldlock {

/// An atomic write of any size, staged in table files. Keys must arrive in ascending order. Methods block and
/// throw. The destructor deletes files that were not committed.
class StagedTables {
 public:
  /// `paths` are finished table files in the staging directory, which precede all keys that follow.
  explicit StagedTables(RocksDatabase& database, std::vector<std::string> paths = {})
      : database_(&database), paths_(std::move(paths)) {}
  StagedTables(const StagedTables&) = delete;
  StagedTables& operator=(const StagedTables&) = delete;
  StagedTables(StagedTables&&) = delete;
  StagedTables& operator=(StagedTables&&) = delete;
  ~StagedTables();

  void put(std::string_view key, std::string_view value);
  void erase(std::string_view key);
  void erase_range(std::string_view begin, std::string_view end);
  /// Stages a change to the key space of `shard`.
  void add_change(ShardId shard, const Change& change);

  /// Writes and syncs the rest of the current file.
  void finish_file();
  /// Finishes the files, and passes them to the caller instead of committing them.
  [[nodiscard]] std::vector<std::string> release_files();
  /// Adds finished table files to this write. Their key ranges must overlap no other file's.
  void adopt_files(const std::vector<std::string>& paths) {
    paths_.insert(paths_.begin(), paths.begin(), paths.end());
  }

  void commit();
  /// See RocksDatabase::ingest_files_if. The write must not be empty.
  [[nodiscard]] bool commit_if(absl::FunctionRef<bool()> condition);

 private:
  rocksdb::SstFileWriter& get_writer();

  RocksDatabase* database_;
  std::unique_ptr<rocksdb::SstFileWriter> writer_;
  std::vector<std::string> paths_;
  std::string key_buffer_;
};

}  // namespace fieldlock
