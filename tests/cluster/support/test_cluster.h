#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cluster/support/child_process.h"
#include "cluster/support/controlled_cluster.h"
#include "cluster/support/s3_server.h"
#include "common/base/principal.h"
#include "common/net/descriptor.h"
#include "contents/store/store_request.h"
#include "support/temporary_directory.h"

namespace fieldlock {

/// A temporary directory and a port range that no concurrent test uses. The destructor stops any cluster in
/// get_cluster_directory(), fails the test if a server logged a sanitizer report or a broken invariant,
/// prints the logs of a failed test, and removes the files.
class ClusterSandbox {
 public:
  /// Enough for 16 servers, and the last for an S3Server.
  static constexpr std::uint32_t port_count = 49;

  /// Writes a test's files into the new sandbox.
  using Initializer = std::function<void(const ClusterSandbox&)>;

  explicit ClusterSandbox(const Initializer& initialize);
  ClusterSandbox() : ClusterSandbox(nullptr) {}
  ClusterSandbox(const ClusterSandbox&) = delete;
  ClusterSandbox& operator=(const ClusterSandbox&) = delete;
  ~ClusterSandbox();

  /// Returns an existing directory for any files of the test.
  [[nodiscard]] const std::filesystem::path& get_temporary_directory() const {
    return temporary_directory_.get_path();
  }
  [[nodiscard]] std::filesystem::path get_cluster_directory() const {
    return get_temporary_directory() / "cluster";
  }
  [[nodiscard]] std::filesystem::path get_client_config_path() const;
  [[nodiscard]] std::filesystem::path get_server_directory(std::uint32_t server) const;
  [[nodiscard]] std::uint16_t get_base_port() const { return base_port_; }
  [[nodiscard]] std::uint16_t get_store_port() const { return base_port_ + port_count - 1; }

 private:
  TemporaryDirectory temporary_directory_;
  std::uint16_t base_port_ = 0;
  Descriptor port_reservation_;
};

enum class TestStore : std::uint8_t { none, directory, s3 };

/// Returns the store that FIELDLOCK_TEST_STORE names: "directory", which is the default, or "s3".
[[nodiscard]] TestStore read_test_store_variable();

/// The content store of a cluster in `sandbox`.
class SandboxStore {
 public:
  SandboxStore(const ClusterSandbox& sandbox, TestStore kind);

  [[nodiscard]] const std::optional<StoreConfig>& get_store_config() const { return config_; }
  /// Requires TestStore::s3.
  [[nodiscard]] S3Server& get_s3_server() { return s3_server_.value(); }
  /// Omits the markers.
  [[nodiscard]] std::vector<ListedObject> list_store_objects() const;

 private:
  std::optional<S3Server> s3_server_;
  std::optional<StoreConfig> config_;
};

struct TestClusterOptions {
  std::uint32_t server_count = 3;
  std::optional<std::uint32_t> lease_ms;
  std::optional<std::uint32_t> failure_tolerance;
  std::optional<std::uint32_t> shard_count;
  bool is_relayed = false;  ///< See ControlledCluster.
  TestStore store = TestStore::none;
  std::optional<Duration> content_retention;
};

/// A ControlledCluster in a sandbox.
class TestCluster : public ClusterSandbox, public SandboxStore, public ControlledCluster {
 public:
  explicit TestCluster(const TestClusterOptions& options = {}, const Initializer& initialize = {});

  /// Runs `fieldlock` with FIELDLOCK_CONFIG set to this cluster's client.toml.
  CommandResult run_cli(std::vector<std::string> arguments, std::string_view input = {}) const;
  /// Gives this cluster's client.toml a new certificate for `principal`.
  void replace_client_certificate(const Principal& principal) const;
};

}  // namespace fieldlock
