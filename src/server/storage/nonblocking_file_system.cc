#include "server/storage/nonblocking_file_system.h"

#include <rocksdb/file_system.h>

#include <fcntl.h>

#include <cerrno>
#include <filesystem>
#include <string>
#include <system_error>
#include <tuple>
#include <utility>

#include "server/storage/disk_reserve.h"
#include "server/storage/failure_handler.h"
#include "server/storage/info_logger.h"
#include "server/storage/posix_file.h"
#include "server/storage/read_timer.h"
#include "server/storage/table_file.h"
#include "server/storage/table_format.h"
#include "server/storage/table_writer.h"

namespace fieldlock {
namespace {

// RocksDB 7.8 passes no per-request context from a Get to the file, so the thread carries it.
thread_local NonblockingReadScope* current_scope = nullptr;
thread_local rocksdb::Status table_read_error;

/// RocksDB is not exception-safe. If `is_read`, EIO means unreadable data, which is damage.
template <class Function>
rocksdb::IOStatus catch_io_status(Function function, bool is_read = false) {
  try {
    function();
    return rocksdb::IOStatus::OK();
  } catch (const std::system_error& error) {
    const int error_number = error.code().value();
    if (error_number == ENOENT) return rocksdb::IOStatus::PathNotFound(error.what());
    if (error_number == ENOSPC || error_number == EDQUOT) return rocksdb::IOStatus::NoSpace(error.what());
    // RocksDB then copies a file instead of linking it.
    if (error_number == EXDEV || error_number == ENOTSUP)
      return rocksdb::IOStatus::NotSupported(error.what());
    if (error_number == EIO && is_read) return rocksdb::IOStatus::Corruption(error.what());
    return rocksdb::IOStatus::IOError(error.what());
  }
}

bool is_manifest_path(const std::filesystem::path& path) {
  return path.filename().string().starts_with("MANIFEST-");
}

/// Nothing reads that file, and RocksDB only logs a failure to write it.
bool is_options_path(const std::filesystem::path& path) {
  return path.filename().string().starts_with("OPTIONS-");
}

/// Each start writes a manifest, and CURRENT by way of a temporary file. On a full disk, they use the
/// reserve.
void prepare_start_file(const std::filesystem::path& path) {
  if (!is_manifest_path(path) && (path.extension() != ".dbtmp" || is_options_path(path))) return;
  if (read_disk_space(path.parent_path()).available >= reserved_file_bytes) return;
  std::ignore = take_reserved_file(path, ReserveUse::start);
  if (is_manifest_path(path))
    std::ignore = take_reserved_file(make_manifest_copy_path(path), ReserveUse::start);
}

class NonblockingFile final : public rocksdb::FSRandomAccessFile {
 public:
  NonblockingFile(const std::string& path, bool has_exact_reads)
      : file_(path), has_exact_reads_(has_exact_reads) {}

  rocksdb::IOStatus Prefetch(std::uint64_t offset, std::size_t byte_count, const rocksdb::IOOptions& options,
                             rocksdb::IODebugContext* context) override {
    if (!has_exact_reads_) return FSRandomAccessFile::Prefetch(offset, byte_count, options, context);
    file_.prefetch_bytes(offset, byte_count);
    return rocksdb::IOStatus::OK();
  }

  rocksdb::IOStatus Read(std::uint64_t offset, std::size_t byte_count, const rocksdb::IOOptions& /*options*/,
                         rocksdb::Slice* result, char* scratch,
                         rocksdb::IODebugContext* /*context*/) const override {
    *result = {};
    if (current_scope == nullptr) {
      const ReadTimer::TimedRead timed_read;
      rocksdb::IOStatus status = catch_io_status(
          [&] { *result = {scratch, file_.read_at(offset, {scratch, byte_count})}; }, /*is_read=*/true);
      if (!status.ok()) table_read_error = status;
      return status;
    }
    if (!file_.try_read_at(offset, {scratch, byte_count})) {
      // The blocking retry reports any real error.
      current_scope->record_miss();
      return rocksdb::IOStatus::IOError("the block is not in the page cache");
    }
    *result = {scratch, byte_count};
    return rocksdb::IOStatus::OK();
  }

 private:
  TableFile file_;
  bool has_exact_reads_;
};

/// RocksDB's own file reports an unreadable manifest as an I/O error, which is not damage.
class SequentialFile final : public rocksdb::FSSequentialFile {
 public:
  explicit SequentialFile(const std::string& path) : file_(path, O_RDONLY) {}

  rocksdb::IOStatus Read(std::size_t byte_count, const rocksdb::IOOptions& /*options*/,
                         rocksdb::Slice* result, char* scratch,
                         rocksdb::IODebugContext* /*context*/) override {
    *result = {};
    return catch_io_status(
        [&] {
          *result = {scratch, file_.read_at(offset_, {scratch, byte_count})};
          offset_ += result->size();
        },
        /*is_read=*/true);
  }

  rocksdb::IOStatus Skip(std::uint64_t byte_count) override {
    offset_ += byte_count;
    return rocksdb::IOStatus::OK();
  }

 private:
  PosixFile file_;
  std::uint64_t offset_ = 0;
};

class PacedFile final : public rocksdb::FSWritableFile {
 public:
  explicit PacedFile(const std::filesystem::path& path)
      : directory_(path.parent_path()),
        is_compaction_output_(is_table_path(path) && directory_.filename() != staging_directory_name),
        writer_(path,
                is_compaction_output_ || is_options_path(path) ? PosixFile::FullDiskPolicy::fail
                                                               : PosixFile::FullDiskPolicy::retry,
                slice_interval) {
    if (is_manifest_path(path))
      copy_writer_.emplace(make_manifest_copy_path(path), PosixFile::FullDiskPolicy::retry, slice_interval);
  }

  using FSWritableFile::Append;
  rocksdb::IOStatus Append(const rocksdb::Slice& bytes, const rocksdb::IOOptions& /*options*/,
                           rocksdb::IODebugContext* /*context*/) override {
    return catch_io_status([&] {
      if (is_compaction_output_ && writer_.get_byte_count() + bytes.size() > small_table_bytes &&
          read_disk_space(directory_).available < compaction_min_available_bytes)
        throw std::system_error{ENOSPC, std::generic_category(), "cannot compact " + directory_.string()};
      if (copy_writer_) copy_writer_->append_bytes(bytes.ToStringView());
      writer_.append_bytes(bytes.ToStringView());
    });
  }
  rocksdb::IOStatus Sync(const rocksdb::IOOptions& /*options*/,
                         rocksdb::IODebugContext* /*context*/) override {
    return catch_io_status([&] {
      if (copy_writer_) copy_writer_->sync_data();
      writer_.sync_data();
    });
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

  std::filesystem::path directory_;
  bool is_compaction_output_;
  TableWriter writer_;
  std::optional<TableWriter> copy_writer_;  ///< Of a manifest. It is never behind `writer_`.
};

class NonblockingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit NonblockingFileSystem(bool has_exact_reads)
      : FileSystemWrapper(rocksdb::FileSystem::Default()), has_exact_reads_(has_exact_reads) {}

  [[nodiscard]] const char* Name() const override { return "NonblockingFileSystem"; }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& /*options*/,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                                        rocksdb::IODebugContext* /*context*/) override {
    return catch_io_status([&] { *result = std::make_unique<NonblockingFile>(path, has_exact_reads_); },
                           /*is_read=*/true);
  }

  rocksdb::IOStatus NewSequentialFile(const std::string& path, const rocksdb::FileOptions& /*options*/,
                                      std::unique_ptr<rocksdb::FSSequentialFile>* result,
                                      rocksdb::IODebugContext* /*context*/) override {
    return catch_io_status([&] { *result = std::make_unique<SequentialFile>(path); }, /*is_read=*/true);
  }

  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& /*options*/,
                                    std::unique_ptr<rocksdb::FSWritableFile>* result,
                                    rocksdb::IODebugContext* /*context*/) override {
    return catch_io_status([&] {
      prepare_start_file(path);
      *result = std::make_unique<PacedFile>(path);
    });
  }

  rocksdb::IOStatus NewLogger(const std::string& path, const rocksdb::IOOptions& /*options*/,
                              std::shared_ptr<rocksdb::Logger>* result,
                              rocksdb::IODebugContext* /*context*/) override {
    *result = make_info_logger(path);
    return rocksdb::IOStatus::OK();
  }

  rocksdb::IOStatus LinkFile(const std::string& source, const std::string& destination,
                             const rocksdb::IOOptions& /*options*/,
                             rocksdb::IODebugContext* /*context*/) override {
    return catch_io_status([&] {
      retry_while_disk_is_full([&] { std::filesystem::create_hard_link(source, destination); });
      link_page_checksums(source, destination);
    });
  }

  rocksdb::IOStatus RenameFile(const std::string& source, const std::string& destination,
                               const rocksdb::IOOptions& /*options*/,
                               rocksdb::IODebugContext* /*context*/) override {
    // An obsolete table is renamed before its gradual deletion.
    delete_page_checksums(source);
    return catch_io_status([&] { rename_file(source, destination); });
  }

  rocksdb::IOStatus DeleteFile(const std::string& path, const rocksdb::IOOptions& options,
                               rocksdb::IODebugContext* context) override {
    delete_page_checksums(path);
    std::error_code ignored;  // A manifest of an earlier release has no copy.
    if (is_manifest_path(path)) std::filesystem::remove(make_manifest_copy_path(path), ignored);
    return FileSystemWrapper::DeleteFile(path, options, context);
  }

 private:
  bool has_exact_reads_;
};

}  // namespace

std::filesystem::path make_manifest_copy_path(const std::filesystem::path& manifest_path) {
  return manifest_path.parent_path() /
         (std::string{manifest_copy_prefix} + manifest_path.filename().string());
}

rocksdb::Status take_table_read_error() { return std::exchange(table_read_error, {}); }

NonblockingReadScope::NonblockingReadScope() { current_scope = this; }

NonblockingReadScope::~NonblockingReadScope() { current_scope = nullptr; }

std::shared_ptr<rocksdb::FileSystem> make_nonblocking_file_system(bool has_exact_reads) {
  return std::make_shared<NonblockingFileSystem>(has_exact_reads);
}

}  // namespace fieldlock
