#pragma once

#include <deque>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "server/namespace/extent_rows.h"
#include "server/shard/contents/content_options.h"
#include "server/shard/contents/shard_store.h"

namespace fieldlock {

/// Writes the payloads of publications to the store. An idle packer writes at once, and load makes batches.
class Packer {
 public:
  /// Where a payload is. The pack stays open while this exists.
  struct Placement {
    ShardStore::OpenPack pack;
    ObjectRow row;  ///< See ExtentEditor::declare_object.
    std::uint64_t offset = 0;
    std::shared_ptr<std::size_t> undiscarded_count;  ///< Of the pack's payloads.
  };
  struct Payload {
    InodeId inode{};
    std::span<const FileRange> pieces;
    std::string_view bytes;     ///< The concatenation of the pieces.
    bool has_checksums = true;  ///< Otherwise there is one piece, and the packer encodes it.
  };

  Packer(ServerContext context, ShardId shard, ShardStore& store, const ContentOptions& options)
      : context_(context), shard_(shard), store_(store), options_(options) {}

  /// The epoch must be known. What `payload` points to must last while the caller has the future. A payload
  /// is dropped if that is abandoned before its PUT starts.
  [[nodiscard]] Future<StoreResult<Placement>> pack_payload(const Payload& payload);
  /// Declares that no commit refers to `placement`, or will. A pack of only such payloads is deleted.
  void discard_payload(const Placement& placement);

 private:
  struct QueuedPayload {
    Payload payload;
    Future<StoreResult<Placement>> placement;
    std::uint64_t offset = 0;
  };
  /// The attempts to write one pack. The first success wins.
  struct Attempts {
    SharedBytes bytes;
    Future<StoreResult<ShardStore::OpenPack>> outcome;
    std::size_t running_count = 0;
  };

  void start_packs();
  Task<> write_pack(std::vector<QueuedPayload> payloads, std::string bytes, ObjectRow row);
  /// Takes the next pack's payloads from the queue, and starts its PUT.
  void start_pack();
  Task<> run_attempt(std::shared_ptr<Attempts> attempts);

  ServerContext context_;
  ShardId shard_;
  ShardStore& store_;
  const ContentOptions& options_;
  std::deque<QueuedPayload> queue_;
  std::size_t queued_bytes_ = 0;
  std::size_t running_pack_count_ = 0;
  TimePoint next_pack_time_ = TimePoint::min();
  Duration put_latency_{};  ///< A moving average.
  Timer timer_;
  TaskScope tasks_;
};

}  // namespace fieldlock
