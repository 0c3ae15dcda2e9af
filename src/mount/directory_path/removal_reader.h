#pragma once

#include <memory>
#include <mutex>
#include <optional>

#include "common/protocol/content_rows.h"
#include "fieldlock/client.h"

namespace fieldlock::mount {

class ContentCaller;

/// Reads the removal records of the files that this mount still uses. Thread-safe.
class RemovalReader {
 public:
  explicit RemovalReader(const Cluster& cluster);
  RemovalReader(const RemovalReader&) = delete;
  RemovalReader& operator=(const RemovalReader&) = delete;
  ~RemovalReader();

  /// Returns nothing if the cluster has no final size of `content.inode`. `content.generation` is the latest
  /// known one. Throws std::system_error: EAGAIN after a timeout.
  [[nodiscard]] std::optional<FinalSize> read_final_size(ContentId content);
  /// Returns nothing if the cluster has none of `inode`, or the certificate may not read them. Throws
  /// likewise.
  [[nodiscard]] std::optional<FinalXattrs> read_final_xattrs(InodeId inode);

 private:
  template <class Request>
  Request::Reply call_until_deadline(const Request& request);

  std::timed_mutex mutex_;
  std::unique_ptr<ContentCaller> caller_;
};

}  // namespace fieldlock::mount
