#pragma once

#include <linux/fuse.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "common/metrics/http_server.h"
#include "mount/operations/file_system.h"

namespace fieldlock::mount {

/// Serves /metrics of one mount. docs/guide/mount.md lists them. Thread-safe.
class MountMetrics {
 public:
  explicit MountMetrics(FileSystem& file_system) : file_system_(file_system) {}

  void start_server(Descriptor listening_socket);
  void record_request(const fuse_in_header& header, std::span<const char> arguments);

 private:
  [[nodiscard]] std::string format_metrics();

  FileSystem& file_system_;
  const std::int64_t start_time_ns_ = read_wall_time_ns();
  std::array<std::atomic<std::uint64_t>, 64> request_counts_{};  ///< By opcode. Index 0 has the higher ones.
  std::atomic<std::uint64_t> read_bytes_ = 0;
  std::atomic<std::uint64_t> written_bytes_ = 0;
  std::optional<HttpServer> server_;
};

}  // namespace fieldlock::mount
