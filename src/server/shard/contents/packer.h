#pragma once

#include <deque>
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
  };

  Packer(ServerContext context, ShardId shard, ShardStore& store, const ContentOptions& options)
      : context_(context), shard_(shard), store_(store), options_(options) {}

  /// `payload` is the concatenation of the encoded `pieces`. The epoch must be known. A payload is dropped if
  /// its future is abandoned before its PUT starts.
  [[nodiscard]] Future<StoreResult<Placement>> pack_payload(InodeId inode, std::vector<FileRange> pieces,
                                                            std::string payload);

 private:
  struct Payload {
    InodeId inode{};
    std::vector<FileRange> pieces;
    std::string bytes;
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
  Task<> write_pack(std::vector<Payload> payloads);
  Task<> run_attempt(std::shared_ptr<Attempts> attempts);

  ServerContext context_;
  ShardId shard_;
  ShardStore& store_;
  const ContentOptions& options_;
  std::deque<Payload> queue_;
  std::size_t queued_bytes_ = 0;
  std::size_t running_pack_count_ = 0;
  TimePoint next_pack_time_ = TimePoint::min();
  Timer timer_;
  TaskScope tasks_;
};

}  // namespace fieldlock
