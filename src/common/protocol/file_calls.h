#pragma once

// The calls on the contents of files that are not mutations. Each is idempotent. mutation.h has the others,
// and docs/design/contents.md describes the protocol.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/base/clock.h"
#include "common/protocol/extents.h"
#include "common/protocol/mutation.h"
#include "common/protocol/store_location.h"

namespace fieldlock {

inline constexpr std::size_t max_reported_file_count = 4096;

struct StoreDescription {
  std::optional<StoreLocation> location;  ///< Absent if the cluster has no content store.
  NamespaceEpoch epoch{};                 ///< Of the ObjectId of every new block.
  Duration retention{};                   ///< Of a nameless file that no client reports open.
  Duration lease_duration{};
};
struct StoreQuery {
  using Reply = StoreDescription;
};

struct MappedExtent {
  Extent extent;  ///< Never a HoleSource.
  /// For a PieceSource, it permits a GET of exactly get_stored_range(extent). For a BaseSource it is empty.
  std::string signature;
  bool is_object_signed = false;  ///< The signature permits any range of the object.
};

/// One committed version of a range of a file. Bytes without an extent are a hole.
struct MapPage {
  SizeGroup size;
  /// It starts at the requested offset, and may be shorter than requested. It is empty only at or beyond the
  /// end of the file. The first and last extent may exceed it.
  FileRange range;
  std::vector<MappedExtent> extents;  ///< Sorted.
};

/// Reads the extent map at the authority, past every cache. It needs read permission, or the write lease. It
/// recalls nothing.
struct MapRead {
  using Reply = MapPage;
  InodeId inode{};
  FileRange range;
  bool is_open = false;     ///< The caller checked read permission when it opened the file.
  bool should_sign = true;  ///< Without signatures, the call never waits for the store.
};

struct BlockUpload {
  std::uint64_t index = 0;  ///< A repeated upload takes another.
  std::uint64_t size = 0;   ///< Of the object, with its checksums.
};

/// Signs the PUTs of blocks, for the holder of a write lease. It commits nothing. A directory store needs
/// none.
struct UploadSigning {
  using Reply = std::vector<std::string>;  ///< A signature for each block.
  InodeId inode{};
  std::uint64_t generation = 0;
  std::uint64_t publication = 0;    ///< Any that is not committed yet.
  std::vector<BlockUpload> blocks;  ///< At most max_publication_block_count.
};

/// Signs the GETs of any range of an object, to which only a backup may still refer. It needs an admin.
struct ObjectSigning {
  using Reply = std::string;
  InodeId owner{};  ///< An inode whose extent names the object. It need not exist.
  ObjectId object;
};

/// Asks the holder of the write lease, if another client has it, to publish its writes. The holder keeps the
/// lease. The call waits for one lease duration at most, and not at all while an earlier request is overdue.
struct FlushRequest {
  using Reply = SizeGroup;  ///< As of the end of the wait.
  InodeId inode{};
};

enum class RecallKind : std::uint8_t {
  flush,    ///< Publish the writes so far, keep the lease, and then send a RecallAnswer with `is_flushed`.
  release,  ///< Accept no further writes, publish, and release the lease.
  last = release,
};

/// Pushed to the holder of a write lease, and repeated until it has taken effect. A client that does not know
/// the lease, and has no acquisition of the file in flight, releases it.
struct LeaseRecall {
  InodeId inode{};
  std::uint64_t generation = 0;
  RecallKind kind = RecallKind::release;
  std::uint64_t recall_id =
      0;  ///< A flush that began after this recall arrived also answers its repetitions.
  bool operator==(const LeaseRecall&) const = default;
};

/// Shows that the holder is alive, which extends its time to release.
struct RecallAnswer {
  using Reply = std::monostate;
  LeaseRecall recall;
  bool is_flushed = false;
};

/// Restarts the retention of the nameless files among `inodes`. Even an empty one lets retentions advance.
struct RetentionReport {
  using Reply = std::vector<InodeId>;  ///< Those files. An empty report has no such reply.
  std::vector<InodeId> inodes;         ///< Of one shard, and at most max_reported_file_count.
};

struct FileResult {
  Status status = Status::ok;
  std::variant<std::monostate, StoreDescription, MapPage, std::vector<std::string>, SizeGroup, std::string,
               std::vector<InodeId>>
      reply;
};

using FileRequest = std::variant<StoreQuery, MapRead, UploadSigning, FlushRequest, RecallAnswer,
                                 RetentionReport, ObjectSigning>;

struct FileCall {
  using Result = FileResult;
  Credentials credentials;
  FileRequest request;
  // The session server sets these.
  ClientId client{};
  OpenFileScope open_file_scope = OpenFileScope::all_files;  ///< For MapRead::is_open.
  /// The files of which the certificate may see overwritten and truncated bytes.
  OpenFileScope trusted_scope = OpenFileScope::all_files;
};

}  // namespace fieldlock
