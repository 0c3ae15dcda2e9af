#pragma once

// Copies between a file of the cluster and local memory or descriptors. CallOptions::timeout bounds each
// step.

#include <functional>
#include <memory>
#include <string_view>

#include "contents/file/threaded_file.h"

namespace fieldlock::contents {

/// Has a file open for writing, and its exclusive lease.
class FileWriter {
 public:
  FileWriter(std::shared_ptr<ThreadedFile> file, const CallOptions& options);
  FileWriter(const FileWriter&) = delete;
  FileWriter& operator=(const FileWriter&) = delete;
  ~FileWriter() { file_->close_handle(handle_); }

  /// Gets the lease, and empties the file. A file that its create has leased needs neither.
  [[nodiscard]] Result<void> start_replacement();
  [[nodiscard]] Result<void> write_bytes(std::uint64_t offset, std::string_view bytes);
  /// Bytes that it adds are a hole.
  [[nodiscard]] Result<void> set_size(std::uint64_t size);
  /// Fills the empty file with `head`, and the bytes of `descriptor` from its position on. It keeps the
  /// holes.
  [[nodiscard]] Result<void> write_descriptor(int descriptor, std::string_view head = {});
  /// Returns once all is published.
  [[nodiscard]] Result<void> finish();

 private:
  /// Copies up to `length` bytes from the position of `descriptor`, and returns their count.
  Result<std::uint64_t> copy_bytes(int descriptor, std::uint64_t offset, std::uint64_t length);

  std::shared_ptr<ThreadedFile> file_;
  std::chrono::milliseconds timeout_;
  HandleId handle_;
  std::string buffer_;
};

/// The start of a source. `is_whole` means that it fits in a PublishFile, and that nothing follows.
struct SourceHead {
  std::string bytes;
  bool is_whole = false;
};
/// Reads from the position of `descriptor`. It reads nothing of a regular file that has holes.
[[nodiscard]] Result<SourceHead> read_source_head(int descriptor);

/// Replaces the contents of the regular file `inode` with those of `descriptor`. Readers may see a part of
/// them.
[[nodiscard]] Result<void> replace_contents(ContentService& service, InodeId inode, int descriptor,
                                            const CallOptions& options);

/// Passes the bytes of the range to `consume`, in order. `size` was read after the caller's request began,
/// and the caller has checked the permission.
[[nodiscard]] Result<void> read_contents(ThreadedFile& file, const SizeGroup& size, std::uint64_t offset,
                                         std::uint64_t length, const CallOptions& options,
                                         const std::function<Result<void>(const ByteSlices&)>& consume);

[[nodiscard]] Result<void> write_slices(int descriptor, const ByteSlices& slices);

}  // namespace fieldlock::contents
