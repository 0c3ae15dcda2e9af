#include "storage/nonblocking_file_system.h"

#include <fcntl.h>
#include <rocksdb/file_system.h>
#include <sys/uio.h>

#include <string>
#include <system_error>
#include <utility>

#include "storage/posix_file.h"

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

class NonblockingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  NonblockingFileSystem() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}

  [[nodiscard]] const char* Name() const override { return "NonblockingFileSystem"; }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& /*options*/,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                                        rocksdb::IODebugContext* /*context*/) override {
    return catch_io_status([&] { *result = std::make_unique<NonblockingFile>(path); });
  }
};

}  // namespace

NonblockingReadScope::NonblockingReadScope() { current_scope = this; }

NonblockingReadScope::~NonblockingReadScope() { current_scope = nullptr; }

std::shared_ptr<rocksdb::FileSystem> make_nonblocking_file_system() {
  return std::make_shared<NonblockingFileSystem>();
}

}  // namespace fieldlock
