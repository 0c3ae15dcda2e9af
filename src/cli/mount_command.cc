#include <cstdlib>

#include "cli/data_directory_commands.h"
#include "common/base/thread_placement.h"
#include "common/config/client_config.h"
#include "mount/mount.h"

namespace fieldlock::cli {
namespace {

struct MountArguments {
  std::string data_directory;
  std::string mount_point;
};

int run_mount_command(const MountArguments& arguments, const Invocation& invocation) {
  const ClientConfig config = get_value_or_throw(read_client_config(invocation.get_config_path()));
  if (is_local_cluster(config)) avoid_server_cores();
  get_value_or_throw(mount::check_mount_point(arguments.mount_point));
  const Cluster cluster = invocation.open_cluster();
  get_value_or_throw(
      mount::run_mount(cluster, attach_data_directory(cluster, arguments.data_directory, invocation),
                       {.mount_point = arguments.mount_point,
                        .timeout = invocation.timeout_ms.transform([](std::uint32_t timeout_ms) {
                          return std::chrono::milliseconds{timeout_ms};
                        })}));
  return EXIT_SUCCESS;
}

}  // namespace

void add_mount_command(CommandLine& command_line) {
  command_line.add_command<MountArguments>(
      command_line.get_app(),
      {.name = "mount",
       .section = "Tools",
       .summary = "Serve the namespace as a FUSE file system, in the foreground",
       .examples = "mount --config demo/client.toml --data-directory demo/contents demo/mnt"},
      run_mount_command, [&](const Command& command, MountArguments& arguments) {
        command.add_text("MOUNTPOINT", arguments.mount_point, "An existing directory");
        command.add_config_option(command_line.get_invocation());
        command
            .add_text("--data-directory", arguments.data_directory,
                      "Directory of the file contents, which all mounts of the cluster share")
            ->required();
        command.add_count("--timeout-ms", command_line.get_invocation().timeout_ms,
                          "Timeout of each call (default: 30000, and none for reads, writes and locks)");
      });
}

}  // namespace fieldlock::cli
