// P1: a server never acknowledges a failed write or sync. It waits for space, and stops after a failed sync.

#include <gmock/gmock.h>

#include <csignal>
#include <deque>

#include "cluster/support/scenario.h"
#include "common/config/files.h"

namespace fieldlock {
namespace {

struct DiskError {
  std::string name;
  std::string trigger_variable;
  std::string message;
  bool is_fatal = false;
};

DiskError make_full_disk_error() {
  return {"FullDisk", "FIELDLOCK_WRITE_ERROR_TRIGGER", "No space left on device"};
}

void PrintTo(const DiskError& error, std::ostream* output) { *output << error.name; }

class DiskErrorTest : public ScenarioTest, public ::testing::WithParamInterface<DiskError> {
 protected:
  void wait_until_healthy() {
    require_condition("all servers are up", [&] {
      // Reading the logs keeps their pipes from filling.
      for (ChildProcess& server : servers) std::ignore = server.read_line(0s);
      return cluster.is_healthy();
    });
  }

  /// Restarts the first `count` servers with the injector, creates "/before", and then breaks their disks.
  void break_disks(std::uint32_t count) {
    cluster.kill_servers(list_servers(0, count));
    for (std::uint32_t server = 0; server < count; ++server) {
      servers.emplace_back(
          std::vector<std::string>{get_executable_path("fieldlockd"), "--config",
                                   cluster.get_server_directory(server) / "server.toml"},
          std::vector<std::string>{"LD_PRELOAD=" DISK_ERROR_INJECTOR_PATH,
                                   GetParam().trigger_variable + "=" + trigger_path.string()});
    }
    wait_until_healthy();
    take_value(admin.call(Create{"/before"}));
    take_value(replace_file(trigger_path, "", public_file_mode));
  }

  static void expect_exit_with_cause(ChildProcess& server) {
    const CommandResult result = server.wait_for_exit();
    EXPECT_NE(result.exit_code, 0);
    EXPECT_THAT(result.standard_error, ::testing::HasSubstr(GetParam().message));
  }

  const std::filesystem::path trigger_path = cluster.get_temporary_directory() / "trigger";
  std::deque<ChildProcess> servers;
};

TEST_P(DiskErrorTest, AMinorityStopsAndTheOthersServe) {
  break_disks(failure_tolerance);
  take_value(admin.call(Mkdir{"/after", 0755, 64}));
  if (GetParam().is_fatal) {
    for (ChildProcess& server : servers) expect_exit_with_cause(server);
  } else {
    for (ChildProcess& server : servers) {
      EXPECT_TRUE(server.wait_for_error_output(GetParam().message + "; waiting for disk space"));
      server.send_signal(SIGTERM);
      EXPECT_EQ(server.wait_for_exit().exit_code, 0);
    }
  }
  cluster.start_all_servers();
  for (const char* path : {"/before", "/after"}) EXPECT_TRUE(cluster.open_session(0).stat(path)) << path;
}

class FullDiskTest : public DiskErrorTest {};

TEST_P(FullDiskTest, AWriteThatWaitedForSpaceIsDurable) {
  break_disks(server_count);
  const Result<InodeReply> result = admin.call(Create{"/after"}, {.timeout = 2s});
  ASSERT_THAT(get_result_status(result), ::testing::AnyOf(Status::unknown, Status::retry));
  std::filesystem::remove(trigger_path);
  wait_until_healthy();
  if (result.error().status == Status::unknown) {
    take_value(admin.resend(result.error().pending));
  } else {
    take_value(admin.call(Create{"/after"}));
  }
  servers.clear();
  cluster.start_all_servers();
  EXPECT_EQ(recount_directory("/"), 2U);
}

TEST_P(DiskErrorTest, NothingIsAcknowledgedWithoutAQuorumOfWorkingDisks) {
  break_disks(server_count - failure_tolerance);
  const Result<InodeReply> result = admin.call(Create{"/after"}, {.timeout = 3s});
  ASSERT_THAT(get_result_status(result), ::testing::AnyOf(Status::unknown, Status::retry));
  servers.clear();
  cluster.start_all_servers();
  EXPECT_TRUE(admin.stat("/before"));
  const bool is_unknown = result.error().status == Status::unknown;
  if (is_unknown) take_value(admin.resend(result.error().pending));
  EXPECT_EQ(recount_directory("/"), is_unknown ? 2U : 1U);
}

INSTANTIATE_TEST_SUITE_P(Errors, DiskErrorTest,
                         ::testing::Values(make_full_disk_error(),
                                           DiskError{"FailedSync", "FIELDLOCK_SYNC_ERROR_TRIGGER",
                                                     "Input/output error", true}),
                         ::testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Errors, FullDiskTest, ::testing::Values(make_full_disk_error()),
                         ::testing::PrintToStringParamName());

}  // namespace
}  // namespace fieldlock
