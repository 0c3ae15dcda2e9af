#pragma once

#include <gmock/gmock.h>

#include <optional>
#include <string>
#include <vector>

#include "cluster/mount/mount_fixture.h"
#include "cluster/support/take_value.h"

namespace fieldlock {

/// A cluster without mounts. Only a dead mount loses its leases, however busy the host is.
class ServiceTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!can_mount_fuse()) GTEST_SKIP() << "needs /dev/fuse and the right to mount";
    cluster_.emplace(
        TestClusterOptions{.server_count = 1, .lease_ms = 60'000, .store = TestStore::directory});
  }

  [[nodiscard]] TestMount start_mount(const std::string& name, const std::vector<std::string>& options = {},
                                      const std::vector<std::string>& environment = {}) const {
    return {*cluster_, name, options, environment};
  }

  /// Returns the error output of `fieldlock mount`, which must fail.
  [[nodiscard]] std::string get_refusal(std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(), "mount");
    const CommandResult result = cluster_->run_cli(arguments);
    EXPECT_NE(result.exit_code, 0);
    return result.standard_error;
  }

  std::optional<TestCluster> cluster_;
};

}  // namespace fieldlock
