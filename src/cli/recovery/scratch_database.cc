#include "cli/recovery/scratch_database.h"

#include <rocksdb/db.h>
#include <sys/stat.h>

#include "common/config/files.h"

namespace fieldlock {
namespace {

void check_status(const rocksdb::Status& status) {
  if (!status.ok()) throw std::runtime_error{"the scratch database has failed: " + status.ToString()};
}

}  // namespace

ScratchDatabase::ScratchDatabase(std::filesystem::path directory) : directory_(std::move(directory)) {
  if (mkdir(directory_.c_str(), S_IRWXU) != 0)
    throw std::runtime_error{make_file_failure("create", directory_).error()};
  rocksdb::Options options;
  options.create_if_missing = true;
  options.avoid_flush_during_shutdown = true;
  options.compression = rocksdb::kLZ4Compression;
  options.max_background_jobs = 4;
  rocksdb::DB* database = nullptr;
  check_status(rocksdb::DB::Open(options, directory_, &database));
  database_.reset(database);
}

ScratchDatabase::~ScratchDatabase() {
  database_.reset();
  std::error_code ignored_error;
  std::filesystem::remove_all(directory_, ignored_error);
}

void ScratchDatabase::put_bytes(std::string_view key, std::string_view value) {
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  check_status(database_->Put(options, key, value));
}

void ScratchDatabase::scan(std::string_view begin, std::string_view end, Visitor visit) const {
  const rocksdb::Slice end_slice{end};
  rocksdb::ReadOptions options;
  options.iterate_upper_bound = &end_slice;
  const std::unique_ptr<rocksdb::Iterator> iterator{database_->NewIterator(options)};
  iterator->Seek(begin);
  while (iterator->Valid() && visit(iterator->key().ToStringView(), iterator->value().ToStringView()))
    iterator->Next();
  check_status(iterator->status());
}

}  // namespace fieldlock
