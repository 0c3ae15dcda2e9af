#pragma once

#include <expected>

#include "common/protocol/file_calls.h"
#include "server/shard/contents/shard_store.h"

namespace fieldlock {

/// Answers MapReads.
class MapReader {
 public:
  MapReader(ServerContext context, ShardNamespace& space, ShardStore& store)
      : context_(context), space_(space), store_(store) {}

  /// The arguments must outlive the task.
  Task<FileResult> read_map(const FileCall& call, const MapRead& read);

 private:
  struct Snapshot {
    MapPage page;
    bool is_trusted = false;  ///< The caller may see dead bytes of the file.
    bool has_more_holes =
        false;  ///< The page has no extent, and its chunks were only a part of those to read.
  };

  Task<FileResult> read_page(const FileCall& call, const MapRead& read);
  [[nodiscard]] static std::expected<Snapshot, Status> read_snapshot(Workspace& rows, const FileCall& call,
                                                                     const MapRead& read);
  /// Extends `page`, which is one hole, to the next chunk that has a row.
  Task<> skip_holes(const MapRead& read, MapPage& page);
  /// Replaces each part of a unit that has dead bytes with its live bytes. It may shorten `page`.
  Task<> hide_dead_bytes(InodeId inode, MapPage& page);
  void sign_extents(InodeId inode, MapPage& page, bool is_trusted);

  ServerContext context_;
  ShardNamespace& space_;
  ShardStore& store_;
};

}  // namespace fieldlock
