#include <fmt/format.h>

#include <cstdio>
#include <cstdlib>

#include "cli/cluster/rolling_upgrade.h"
#include "cli/cluster/version_finalization.h"
#include "cli/cluster_commands.h"
#include "common/json/terminal_escape.h"

namespace fieldlock::cli {
namespace {

int run_upgrade(const UpgradeOptions& arguments, const Invocation& /*invocation*/) {
  UpgradeOptions options = arguments;
  options.report_progress = [](const std::string& line) {
    fmt::print("{}\n", escape_control_characters(line));
    std::fflush(stdout);
  };
  get_value_or_throw(upgrade_cluster(options));
  return EXIT_SUCCESS;
}

void declare_upgrade_options(const Command& command, UpgradeOptions& options) {
  add_server_ids_argument(command, options.servers, "Servers to restart (default: all that hold shards)");
  command.get_app().get_option("ID")->required(false);
  add_directory_option(command, options.directory);
  CLI::Option* executable =
      command.add_parsed("--executable", "FILE", "The fieldlockd to run (default: the one beside fieldlock)",
                         [&options](const std::string& text) { options.server_executable = text; });
  command
      .add_text("--restart-command", options.restart_command,
                "A shell command that restarts server $FIELDLOCK_SERVER_ID on $FIELDLOCK_SERVER_HOST")
      ->excludes(executable);
  command.add_flag("--no-drain", options.should_drain, "Copy no shards; each restart is then a failover",
                   false);
}

struct FinalizeArguments {
  std::filesystem::path directory;
  std::optional<std::uint32_t> min_client_version;
};

int run_finalize(const FinalizeArguments& arguments, const Invocation& /*invocation*/) {
  const ClusterVersions versions =
      get_value_or_throw(finalize_version(arguments.directory, arguments.min_client_version));
  fmt::print("The cluster runs protocol version {}.\n", versions.active_version);
  return EXIT_SUCCESS;
}

void declare_finalize_options(const Command& command, FinalizeArguments& arguments) {
  add_directory_option(command, arguments.directory);
  command.add_count("--min-client-version", arguments.min_client_version,
                    "Also refuse clients that lack this protocol version");
}

}  // namespace

void add_upgrade_command(CommandLine& command_line, CLI::App& parent) {
  command_line.add_command<UpgradeOptions>(
      parent,
      {"upgrade", "Membership", "Restart the servers one at a time, with a newer or an older build",
       "cluster upgrade --directory demo --executable new/bin/fieldlockd"},
      run_upgrade, declare_upgrade_options);
  command_line.add_command<FinalizeArguments>(
      parent,
      {"finalize", "Membership",
       "Start to use the servers' protocol version; older builds then cannot return",
       "cluster finalize --directory demo"},
      run_finalize, declare_finalize_options);
}

}  // namespace fieldlock::cli
