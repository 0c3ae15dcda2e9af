#include <cstdlib>

#include "cli/background_process.h"
#include "cli/data_directory_commands.h"
#include "common/base/thread_placement.h"
#include "common/config/client_config.h"
#include "mount/mount.h"

namespace fieldlock::cli {
namespace {

struct MountArguments {
  std::string data_directory;
  std::string mount_point;
  bool is_background = false;
  mount::MountOptions options;
};

int run_mount_command(const MountArguments& arguments, const Invocation& invocation) {
  mount::MountOptions options = arguments.options;
  options.mount_point = arguments.mount_point;
  if (invocation.timeout_ms) options.timeout = std::chrono::milliseconds{*invocation.timeout_ms};
  if (arguments.is_background) options.on_serving = continue_in_background();
  get_value_or_throw(mount::prepare_mount(options));
  if (!arguments.data_directory.empty()) adopt_data_directory(arguments.data_directory, invocation);
  const ClientConfig config = get_value_or_throw(read_client_config(invocation.get_config_path()));
  if (is_local_cluster(config)) avoid_server_cores();
  const Cluster cluster = invocation.open_cluster();
  get_value_or_throw(mount::run_mount(cluster, options));
  return EXIT_SUCCESS;
}

void add_mount_options(const Command& command, MountArguments& arguments) {
  mount::MountOptions& options = arguments.options;
  command.add_flag("--read-only", options.is_read_only, "Refuse all changes with EROFS");
  command.add_flag("--noexec", options.is_noexec, "Refuse to execute files");
  command.add_parsed("--subdirectory", "PATH", "The directory of the cluster that becomes the mount's root",
                     [&options](const std::string& text) {
                       if (!text.starts_with('/'))
                         throw CLI::ValidationError{"--subdirectory", "must start with /"};
                       options.subdirectory = text;
                     });
  command.add_text("--source", options.source, "The first field in /proc/mounts (default: fieldlock)");
  command.add_parsed("--metrics-address", "HOST:PORT", "Serve Prometheus metrics at /metrics",
                     [&options](const std::string& text) {
                       const OrError<Address> address = parse_address(text);
                       if (!address) throw CLI::ValidationError{"--metrics-address", address.error()};
                       options.metrics_address = *address;
                     });
  command.add_flag("--background", arguments.is_background,
                   "Return once the mount serves, and log to syslog");
  CLI::Option* replace = command.add_flag("--replace", options.should_replace,
                                          "Take over the running mount, with its open files and locks");
  // The servers end a recalled write lease after 30 s.
  command
      .add_parsed("--max-pause-ms", "N", "Longest pause of the mount's callers (default: 2000)",
                  [&options](const std::string& text) {
                    options.max_pause =
                        std::chrono::milliseconds{parse_integer("--max-pause-ms", text, 100, 25'000)};
                  })
      ->needs(replace);
}

}  // namespace

void add_mount_command(CommandLine& command_line) {
  command_line.add_command<MountArguments>(
      command_line.get_app(),
      {.name = "mount",
       .section = "Tools",
       .summary = "Serve the namespace as a FUSE file system",
       .examples = "mount --config demo/client.toml --data-directory demo/contents demo/mnt\nmount --config "
                   "demo/client.toml --replace demo/mnt"},
      run_mount_command, [&](const Command& command, MountArguments& arguments) {
        command.add_text("MOUNTPOINT", arguments.mount_point, "An existing directory");
        command.add_config_option(command_line.get_invocation());
        command.add_text("--data-directory", arguments.data_directory,
                         "Becomes the content store of a local cluster that has none");
        command.add_count("--timeout-ms", command_line.get_invocation().timeout_ms,
                          "Timeout of each call (default: 30000, and none for reads, writes and locks)");
        add_mount_options(command, arguments);
      });
}

}  // namespace fieldlock::cli
