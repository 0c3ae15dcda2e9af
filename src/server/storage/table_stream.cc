#include "server/storage/table_stream.h"

#include <rocksdb/file_system.h>

#include <utility>

namespace fieldlock {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

class BufferFile final : public rocksdb::FSWritableFile {
 public:
  explicit BufferFile(std::shared_ptr<std::string> buffer) : buffer_(std::move(buffer)) {}

  using FSWritableFile::Append;
  IOStatus Append(const rocksdb::Slice& bytes, const IOOptions& /*options*/,
                  IODebugContext* /*context*/) override {
    buffer_->append(bytes.ToStringView());
    return IOStatus::OK();
  }
  IOStatus Close(const IOOptions& /*options*/, IODebugContext* /*context*/) override {
    return IOStatus::OK();
  }
  IOStatus Flush(const IOOptions& /*options*/, IODebugContext* /*context*/) override {
    return IOStatus::OK();
  }
  IOStatus Sync(const IOOptions& /*options*/, IODebugContext* /*context*/) override { return IOStatus::OK(); }

 private:
  std::shared_ptr<std::string> buffer_;
};

class BufferFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit BufferFileSystem(std::shared_ptr<std::string> buffer)
      : FileSystemWrapper(rocksdb::FileSystem::Default()), buffer_(std::move(buffer)) {}

  [[nodiscard]] const char* Name() const override { return "BufferFileSystem"; }

  IOStatus NewWritableFile(const std::string& /*path*/, const rocksdb::FileOptions& /*options*/,
                           std::unique_ptr<rocksdb::FSWritableFile>* result,
                           IODebugContext* /*context*/) override {
    *result = std::make_unique<BufferFile>(buffer_);
    return IOStatus::OK();
  }

 private:
  std::shared_ptr<std::string> buffer_;
};

}  // namespace

TableStream::TableStream(const RocksDatabase& database)
    : database_(&database),
      environment_(rocksdb::NewCompositeEnv(std::make_shared<BufferFileSystem>(pending_bytes_))) {
  rocksdb::Options options = database.get_options();
  options.env = environment_.get();
  writer_ =
      std::make_unique<rocksdb::SstFileWriter>(rocksdb::EnvOptions{}, options, /*column_family=*/nullptr,
                                               /*invalidate_page_cache=*/false);
  database.check_status(writer_->Open(/*file_path=*/{}));
}

void TableStream::put(std::string_view key, std::string_view value) {
  database_->check_status(writer_->Put(key, value));
}

void TableStream::finish() { database_->check_status(writer_->Finish()); }

void TableStream::take_bytes(std::size_t max_byte_count, std::string& output) {
  output.append(*pending_bytes_, 0, max_byte_count);
  pending_bytes_->erase(0, max_byte_count);
}

}  // namespace fieldlock
