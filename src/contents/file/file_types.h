#pragma once

// The vocabulary that a client's file logic shares with its users.

#include <cerrno>
#include <cstddef>
#include <cstdint>
#include <expected>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/clock.h"
#include "common/base/scheduler.h"
#include "fieldlock/file_lock_types.h"

namespace fieldlock::contents {

struct FileError {
  /// EIO: bytes are lost or damaged. EINTR: the wait was cancelled. ETIMEDOUT: its deadline passed. ESTALE:
  /// the inode is gone, and the call lost nothing. Others, such as EDQUOT and EFBIG, are refusals. Never
  /// EAGAIN.
  int error_number = 0;
  std::string message;
};
template <class Value = void>
using FileResult = std::expected<Value, FileError>;

/// The FileError::error_number of a call that lacks its lease. It is for the caller, and never for a program.
inline constexpr int lease_needed_error = ENOLCK;

/// The file locks of the process that makes a change. The servers refuse its publication if one is lost.
using WriteFences = std::vector<LockFence>;

/// The content lease, in ascending strength. While a client has one, the file's size and bytes, as this
/// client sees them, change only by its own calls.
enum class LeaseMode : std::uint8_t {
  none,
  /// Pins one published version. No server knows of it: it ends when this client learns of a newer version.
  shared,
  /// The journaled write lock, which permits changes. Only a writer elsewhere ends it, and no outage does.
  exclusive,
};

enum class RecallCause : std::uint8_t {
  newer_version,  ///< A refresh, an upgrade or a deleted object has ended a shared lease.
  remote_writer,  ///< Another client waits for the exclusive lease.
  /// The exclusive lease is gone, or the servers have refused a publication. Changes fail with EIO.
  lease_lost,
};

/// A cache of the file's bytes and size above the file logic. In a mount, it is the kernel's.
class PageCache {
 public:
  virtual ~PageCache() = default;

  /// The lease has risen to `mode`. No recall of it starts before this returns.
  virtual void handle_grant(LeaseMode mode) = 0;
  /// A request_lease has ended without a grant.
  virtual void handle_refusal(const FileError& error) = 0;
  /// The cache must write its dirty pages back and drop all pages, and then call `on_revoked` once. The lease
  /// stays in force until then, and is LeaseMode::none afterwards. Buffered changes are committed after that.
  virtual void revoke_pages(RecallCause cause, Action on_revoked) = 0;
};

/// One open descriptor. It determines who learns of lost changes.
enum class HandleId : std::uint64_t {};

/// A range of an immutable buffer.
struct ByteSlice {
  SharedBytes buffer;
  std::string_view bytes;
};
/// The bytes of a read, in order, without a copy. Holes refer to a shared buffer of zeros.
using ByteSlices = std::vector<ByteSlice>;

[[nodiscard]] std::string join_slices(const ByteSlices& slices);

/// The published state with this client's buffered changes applied.
struct FileState {
  LeaseMode lease_mode = LeaseMode::none;  ///< With `none`, the other members are the last known ones.
  std::uint64_t size = 0;
  std::uint64_t allocated_bytes = 0;  ///< It excludes holes.
  std::int64_t mtime_ns = 0;
  bool has_unpublished_changes = false;
  std::uint64_t published_version = 0;  ///< See ContentSummary::version.
};

enum class SeekTarget : std::uint8_t { data, hole };

struct FileOptions {
  /// The unpublished bytes of all files, and of one. A writer waits at either limit.
  std::size_t max_buffered_bytes = std::size_t{512} << 20U;
  std::size_t max_file_buffered_bytes = std::size_t{128} << 20U;
  /// The verified bytes of all files that reads and readahead have fetched.
  std::size_t max_cached_bytes = std::size_t{256} << 20U;
  std::size_t max_readahead_bytes = std::size_t{64} << 20U;  ///< Of one sequential reader.
  std::size_t max_upload_count = 32;                         ///< Of all files, at one time.
  /// From a change to the start of its publication, if at most 32 KiB is pending, and if more is.
  Duration small_publication_delay = 700ms;
  Duration large_publication_delay = 2500ms;
  /// Learns why calls wait or fail, at most every 10 s. It must not block or call the file logic.
  std::function<void(const std::string& message)> on_warning;
};

}  // namespace fieldlock::contents
