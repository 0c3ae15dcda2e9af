#include "server/storage/nonblocking_file_system.h"

#include <fcntl.h>
#include <rocksdb/file_system.h>
#include <sys/uio.h>

#include <string>
#include <system_error>
#include <utility>

#include "server/storage/paced_writer.h"
#include "server/storage/posix_file.h"

namespace fieldlock {
namespace {

// RocksDB 7.8 passes no per-request context from a Get to the file, so the thread carries it.
thread_local NonblockingReadScope* current_scope = nullptr;

/// RocksDB is not exception-safe.
template <class Function>
rocksdb::IOStatus catch_io_status(Function function) {
  try {
    function();
    return rocksdb::IOStatus::OK();
  } catch (const std::system_error& error) {
    return error.code() == std::errc::no_such_file_or_directory
               ? rocksdb::IOStatus::PathNotFound(error.what())
               : rocksdb::IOStatus::IOError(error.what());
  }
}

class NonblockingFile final : public rocksdb::FSRandomAccessFile {
 public:
  explicit NonblockingFile(const std::string& path) : file_(path, O_RDONLY) {
    // A lookup needs one block, and RocksDB reads ahead by itself in scans and compactions.
    ::posix_fadvise(file_.get_descriptor(), 0, 0, POSIX_FADV_RANDOM);
  }

  rocksdb::IOStatus Read(std::uint64_t offset, std::size_t byte_count, const rocksdb::IOOptions& /*options*/,
                         rocksdb::Slice* result, char* scratch,
                         rocksdb::IODebugContext* /*context*/) const override {
    *result = {};
    if (current_scope == nullptr) {
      return catch_io_status([&] { *result = {scratch, file_.read_at(offset, {scratch, byte_count})}; });
    }
    const iovec buffer{.iov_base = scratch, .iov_len = byte_count};
    const ssize_t read_count =
        ::preadv2(file_.get_descriptor(), &buffer, 1, static_cast<off_t>(offset), RWF_NOWAIT);
    if (std::cmp_not_equal(read_count, byte_count)) {
      // The blocking retry reports any real error.
      current_scope->record_miss();
      return rocksdb::IOStatus::IOError("the block is not in the page cache");
    }
    *result = {scratch, byte_count};
    return rocksdb::IOStatus::OK();
  }

 private:
  PosixFile file_;
};

class PacedTableFile final : public rocksdb::FSWritableFile {
 public:
  explicit PacedTableFile(const std::string& path) : file_(path, O_WRONLY | O_CREAT | O_TRUNC) {}

  using FSWritableFile::Append;
  rocksdb::IOStatus Append(const rocksdb::Slice& bytes, const rocksdb::IOOptions& /*options*/,
                           rocksdb::IODebugContext* /*context*/) override {
    return catch_io_status([&] { writer_.append_bytes(bytes.ToStringView()); });
  }
  rocksdb::IOStatus Sync(const rocksdb::IOOptions& /*options*/,
                         rocksdb::IODebugContext* /*context*/) override {
    return catch_io_status([&] { file_.sync_data(); });
  }
  rocksdb::IOStatus Flush(const rocksdb::IOOptions& /*options*/,
                          rocksdb::IODebugContext* /*context*/) override {
    return rocksdb::IOStatus::OK();
  }
  /// The destructor closes the file.
  rocksdb::IOStatus Close(const rocksdb::IOOptions& /*options*/,
                          rocksdb::IODebugContext* /*context*/) override {
    return rocksdb::IOStatus::OK();
  }
  std::uint64_t GetFileSize(const rocksdb::IOOptions& /*options*/,
                            rocksdb::IODebugContext* /*context*/) override {
    return writer_.get_byte_count();
  }

 private:
  /// 260 MB/s, which is more than a thread builds on average, so only the large blocks at a table's end wait.
  static constexpr std::chrono::microseconds slice_interval{500};

  PosixFile file_;
  PacedWriter writer_{file_, slice_interval};
};

class NonblockingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  NonblockingFileSystem() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}

  [[nodiscard]] const char* Name() const override { return "NonblockingFileSystem"; }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& /*options*/,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                                        rocksdb::IODebugContext* /*context*/) override {
    return catch_io_status([&] { *result = std::make_unique<NonblockingFile>(path); });
  }

  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* result,
                                    rocksdb::IODebugContext* context) override {
    if (!path.ends_with(".sst")) return target()->NewWritableFile(path, options, result, context);
    return catch_io_status([&] { *result = std::make_unique<PacedTableFile>(path); });
  }
};

}  // namespace

NonblockingReadScope::NonblockingReadScope() { current_scope = this; }

NonblockingReadScope::~NonblockingReadScope() { current_scope = nullptr; }

std::shared_ptr<rocksdb::FileSystem> make_nonblocking_file_system() {
  return std::make_shared<NonblockingFileSystem>();
}

}  // namespace fieldlock
