#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/clock.h"
#include "common/base/ids.h"
#include "common/base/scheduler.h"
#include "server/storage/completion_poster.h"
#include "server/storage/disk_space.h"
#include "server/storage/store_view.h"

namespace fieldlock {

/// The last log entry that a shard's stored state includes.
struct AppliedPosition {
  LogIndex index = 0;
  Term term{};
};

/// The position of each shard that has stored state, when the store was opened.
using RecoveredStore = std::map<ShardId, AppliedPosition>;

struct KeyValue {
  std::string key;
  std::string value;
};

struct ShardCheckpoint {
  ShardId shard{};
  AppliedPosition position;
  std::vector<SharedBytes>
      payloads;  ///< The change batches since the shard's previous position, in log order.
};

/// Snapshots that a server sends at once. Few, so that each ends before its shard has committed much more.
inline constexpr unsigned max_snapshot_transfer_count = 4;

/// A shard's state at one position, as a sequence of segments, each of one or more chunks. The chunks of
/// a few segments may alternate. Destroying it cancels its pending callback.
class SnapshotReader {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  virtual ~SnapshotReader() = default;
  [[nodiscard]] virtual AppliedPosition get_position() const = 0;
  /// Is valid once the empty chunk has been read.
  [[nodiscard]] virtual std::size_t get_segment_count() const = 0;
  /// Reads the next chunk of about `byte_count` bytes; an empty chunk is the end. One read at a time.
  virtual void read_chunk(std::size_t byte_count, std::move_only_function<void(SharedBytes)> on_read) = 0;
  /// Continues at the start of a segment, all of whose predecessors were read. No read may be in flight. A
  /// segment that is read again holds the same pairs, but its chunks may differ.
  virtual void seek_segment(std::size_t index) = 0;
};

/// Replaces a shard's state. Destroying it before install cancels its pending callback and changes nothing.
class SnapshotWriter {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  virtual ~SnapshotWriter() = default;
  /// Returns how many leading segments earlier writers of this snapshot have completed, even before a
  /// restart. The reader must continue at the next segment.
  virtual void count_segments(std::move_only_function<void(std::size_t)> on_counted) = 0;
  /// Reads the complete segments and deletes the corrupt ones. Then it counts as count_segments does.
  virtual void verify_segments(std::move_only_function<void(std::size_t)> on_counted) = 0;
  /// Stages the next chunk of a SnapshotReader, which is not empty. One write at a time.
  virtual void write_chunk(SharedBytes chunk, Action on_written) = 0;
  /// Durably replaces the state. After a crash meanwhile, the shard has its old state, the new state, or no
  /// state. No checkpoint of the shard may be in flight, and the writer must live until `on_installed`.
  virtual void install(AppliedPosition position, Action on_installed) = 0;
};

/// Reads the checkpointed key-value state of a server's shards. Methods and callbacks run on one event loop,
/// and never block; a callback never runs inside the call. After an I/O error or damage, no callback runs and
/// the process ends. Reads see at least every checkpoint whose callback has run, and possibly one in flight.
class StoreReader {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  enum class Lookup : std::uint8_t { found, absent, needs_io };

  virtual ~StoreReader() = default;

  /// Reads from memory only. Sets `value` if found.
  [[nodiscard]] virtual Lookup try_get(ShardId shard, std::string_view key, std::string& value) = 0;

  /// Reads `keys`; the values are in the same order.
  virtual void get(ShardId shard, std::vector<std::string> keys,
                   std::move_only_function<void(std::vector<std::optional<std::string>>)> on_read) = 0;

  /// Reads the first `limit` pairs with begin <= key < end, in key order.
  virtual void scan(ShardId shard, std::string begin, std::string end, std::size_t limit,
                    std::move_only_function<void(std::vector<KeyValue>)> on_read) = 0;
};

/// The checkpointed state, for the event loop that changes it. The rules of StoreReader apply to all methods.
/// Writes wait while the disk is full.
class Store : public StoreReader {
 public:
  /// Returns a reader for another event loop, to which `poster` queues actions until the reader is destroyed.
  /// The store must outlive the reader.
  [[nodiscard]] virtual std::unique_ptr<StoreReader> open_reader(CompletionPoster poster) = 0;

  /// Durably applies the changes, each shard's atomically with its position. At most one is in flight.
  virtual void write_checkpoint(std::vector<ShardCheckpoint> checkpoints, Action on_durable) = 0;

  virtual void open_snapshot_reader(
      ShardId shard, std::move_only_function<void(std::unique_ptr<SnapshotReader>)> on_open) = 0;
  /// `snapshot_id` identifies the SnapshotReader. The shard's segments of any other snapshot are deleted.
  [[nodiscard]] virtual std::unique_ptr<SnapshotWriter> open_snapshot_writer(ShardId shard,
                                                                             std::uint64_t snapshot_id) = 0;
  /// The view includes at least every checkpoint whose callback has run. The store must outlive it.
  virtual void open_view(ShardId shard,
                         std::move_only_function<void(std::unique_ptr<StoreView>)> on_open) = 0;

  /// Returns whether the job of a view has found damage. Nothing else needed those bytes, so the process
  /// continues until report_deferred_damage, or until another read finds damage.
  [[nodiscard]] virtual bool has_deferred_damage() const = 0;
  /// Ends the process as any other damage does. has_deferred_damage must hold.
  virtual void report_deferred_damage() = 0;

  /// Returns the mean duration of the disk reads of `get` and `scan`, of all readers, since the previous
  /// call, or the age of the oldest one in progress if that is greater.
  [[nodiscard]] virtual Duration take_read_latency() = 0;

  /// Returns a recent measurement. A store without a disk has unlimited space.
  [[nodiscard]] virtual DiskSpace get_disk_space() const { return {}; }
};

}  // namespace fieldlock
