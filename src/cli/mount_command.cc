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
  get_value_or_throw(mount::check_mount_point(arguments.mount_point));
  if (!arguments.data_directory.empty()) adopt_data_directory(arguments.data_directory, invocation);
  const ClientConfig config = get_value_or_throw(read_client_config(invocation.get_config_path()));
  if (is_local_cluster(config)) avoid_server_cores();
  const Cluster cluster = invocation.open_cluster();
  mount::MountOptions options{.mount_point = arguments.mount_point};
  if (invocation.timeout_ms) options.timeout = std::chrono::milliseconds{*invocation.timeout_ms};
  get_value_or_throw(mount::run_mount(cluster, options));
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
        command.add_text("--data-directory", arguments.data_directory,
                         "Becomes the content store of a local cluster that has none");
        command.add_count("--timeout-ms", command_line.get_invocation().timeout_ms,
                          "Timeout of each call (default: 30000, and none for reads, writes and locks)");
      });
}

}  // namespace fieldlock::cli
