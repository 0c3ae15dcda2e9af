#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cluster/support/child_process.h"
#include "common/protocol/store_location.h"
#include "support/temporary_directory.h"

namespace fieldlock {

/// A MinIO process on loopback with one empty bucket. Methods throw std::runtime_error on a failure.
class S3Server {
 public:
  /// Returns whether FIELDLOCK_MINIO names the executable. scripts/test sets it.
  [[nodiscard]] static bool is_available();

  /// `port` must be reserved for the test, as those of a ClusterSandbox are.
  explicit S3Server(std::uint16_t port, bool uses_tls = false);

  [[nodiscard]] const StoreConfig& get_config() const { return config_; }
  /// Returns the NAME=VALUE entries that --store needs.
  [[nodiscard]] std::vector<std::string> list_environment() const;

  void pause() const;
  void resume() const;
  void kill();
  /// Starts it again after kill, and waits until it serves.
  void start();

 private:
  TemporaryDirectory directory_;
  StoreConfig config_;
  std::optional<ChildProcess> process_;
};

#define SKIP_WITHOUT_S3_SERVER() \
  if (!S3Server::is_available()) GTEST_SKIP() << "FIELDLOCK_MINIO does not name a MinIO server"

}  // namespace fieldlock
