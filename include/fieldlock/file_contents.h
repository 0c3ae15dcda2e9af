#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "fieldlock/client.h"

namespace fieldlock {

/// What a published file has from the moment at which it gets its name.
struct PublishOptions {
  std::uint32_t mode = 0644;  ///< No umask applies.
  // By default, these are as after a create and a write.
  std::optional<std::uint32_t> uid{};
  std::optional<std::uint32_t> gid{};
  std::optional<std::int64_t> mtime_ns{};
  std::vector<Xattr> xattrs{};
  bool no_replace = false;       ///< An existing name gives Status::exists.
  std::uint64_t source_tag = 0;  ///< As in Create.
};

/// Reads and publishes the bytes of files without a mount, in a cluster with a content store. All methods are
/// thread-safe, and block. The first call starts a few threads. A session has at most one such object, which
/// it must outlive.
///
/// CallOptions::timeout bounds each step of a call, such as the transfer of a few MiB. Beyond the errors of
/// the namespace:
///
/// - Status::not_supported: the cluster has no content store.
/// - Status::no_data: the store has lost or damaged the bytes, or keeps denying the request.
/// - Status::retry: the timeout passed. A publication has then changed no name, and will not.
class FileContents {
 public:
  explicit FileContents(Client& client);
  FileContents(const FileContents&) = delete;
  FileContents& operator=(const FileContents&) = delete;
  ~FileContents();

  /// Returns the verified bytes of the range, up to the end of the file. It sees every write that preceded
  /// the call. A file that is replaced or removed meanwhile is still read whole.
  [[nodiscard]] Result<std::string> read(const Location& location, std::uint64_t offset = 0,
                                         std::uint64_t length = UINT64_MAX, const CallOptions& options = {});
  /// The same, but it writes the bytes to `descriptor` as they arrive. Returns their count.
  [[nodiscard]] Result<std::uint64_t> read_to(int descriptor, const Location& location,
                                              std::uint64_t offset = 0, std::uint64_t length = UINT64_MAX,
                                              const CallOptions& options = {});

  /// Creates a file with its bytes and attributes, and names it in one step, in place of any non-directory.
  /// No client sees a part of it. After Status::unknown, Client::resend completes that last step. Up to
  /// max_published_bytes, the whole call is one PublishFile.
  [[nodiscard]] Result<InodeId> publish(const Location& location, std::string_view bytes,
                                        const PublishOptions& attributes = {},
                                        const CallOptions& options = {});
  /// The same, with the bytes of `descriptor` from its position to its end. A regular file keeps its holes.
  [[nodiscard]] Result<InodeId> publish_from(int descriptor, const Location& location,
                                             const PublishOptions& attributes = {},
                                             const CallOptions& options = {});

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace fieldlock
