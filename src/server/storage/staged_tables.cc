#include "server/storage/staged_tables.h"

#include <filesystem>
#include <system_error>
#include <utility>

#include "server/storage/rocks_tuning.h"
#include "server/storage/store_keys.h"

namespace fieldlock {

StagedTables::~StagedTables() {
  writer_.reset();
  std::error_code ignored;  // The next open deletes what remains.
  for (const std::string& path : paths_) std::filesystem::remove(path, ignored);
}

void StagedTables::put(std::string_view key, std::string_view value) {
  database_->check_status(get_writer().Put(key, value));
}

void StagedTables::erase(std::string_view key) { database_->check_status(get_writer().Delete(key)); }

void StagedTables::erase_range(std::string_view begin, std::string_view end) {
  database_->check_status(get_writer().DeleteRange(begin, end));
}

void StagedTables::add_change(ShardId shard, const Change& change) {
  assign_data_key(key_buffer_, shard, change.key);
  if (change.kind == ChangeKind::erase) {
    erase(key_buffer_);
  } else {
    put(key_buffer_, change.value);
  }
}

std::vector<std::string> StagedTables::release_files() {
  finish_file();
  return std::exchange(paths_, {});
}

void StagedTables::commit() {
  finish_file();
  if (!paths_.empty()) database_->ingest_files(paths_);
  paths_.clear();
}

bool StagedTables::commit_if(absl::FunctionRef<bool()> condition) {
  finish_file();
  if (!database_->ingest_files_if(paths_, condition)) return false;
  paths_.clear();
  return true;
}

rocksdb::SstFileWriter& StagedTables::get_writer() {
  // A writer holds its file's index and filter in memory.
  if (writer_ && writer_->FileSize() >= database_->get_options().target_file_size_base) finish_file();
  if (!writer_) {
    const rocksdb::Options options = make_checkpoint_options(database_->get_options());
    // The page cache keeps the file, so that try_get finds the newest keys.
    writer_ =
        std::make_unique<rocksdb::SstFileWriter>(rocksdb::EnvOptions{options}, options,
                                                 /*column_family=*/nullptr, /*invalidate_page_cache=*/false);
    database_->check_status(writer_->Open(paths_.emplace_back(database_->make_staging_path())));
  }
  return *writer_;
}

void StagedTables::finish_file() {
  if (writer_) database_->check_status(writer_->Finish());
  writer_.reset();
}

}  // namespace fieldlock
