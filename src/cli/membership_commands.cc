#include <fmt/format.h>

#include <cstdlib>

#include "cli/cluster/membership_change.h"
#include "cli/cluster_commands.h"
#include "common/json/terminal_escape.h"

namespace fieldlock::cli {
namespace {

constexpr auto section = "Membership";

void print_report(const ChangeReport& report, const ChangeOptions& options) {
  const Membership& membership = report.membership;
  if (!report.added_servers.empty()) fmt::print("Added servers: {}\n", fmt::join(report.added_servers, " "));
  if (membership.phase == MembershipPhase::stable) {
    fmt::print("{} servers hold the shards. Failure tolerance: {}.\n", membership.target.servers.size(),
               membership.target.failure_tolerance);
    return;
  }
  fmt::print(
      "Copy each new server-ID directory of {0} to its host, and run there: fieldlockd --config "
      "server-ID/server.toml\nThen run: fieldlock cluster wait --directory {0}\n",
      quote_for_shell(options.directory.string()));
}

int run_change(const ChangeOptions& options, const Invocation& /*invocation*/) {
  print_report(get_value_or_throw(change_membership(options)), options);
  return EXIT_SUCCESS;
}

int run_add(const ChangeOptions& arguments, const Invocation& invocation) {
  ChangeOptions options = arguments;
  options.local_server_count = std::max(options.local_server_count, 1U);
  return run_change(options, invocation);
}

int run_replace(const ChangeOptions& arguments, const Invocation& invocation) {
  ChangeOptions options = arguments;
  options.local_server_count = static_cast<std::uint32_t>(options.removed_servers.size());
  if (!options.hosts.empty() && options.hosts.size() != options.removed_servers.size())
    throw CLI::ValidationError{"--hosts", "expected one host for each ID"};
  return run_change(options, invocation);
}

int run_wait(const ChangeOptions& options, const Invocation& /*invocation*/) {
  print_report(get_value_or_throw(wait_for_change(options)), options);
  return EXIT_SUCCESS;
}

CLI::Option* add_host_options(const Command& command, ChangeOptions& options) {
  add_racks_option(command, options.racks);
  return command.add_list("--hosts", "HOST", "One new server for each (default: start them on this machine)",
                          [&](const auto& hosts) { options.hosts = hosts; });
}

void declare_add_options(const Command& command, ChangeOptions& options) {
  add_directory_option(command, options.directory);
  const auto parse = [&options](const std::string& text) {
    options.local_server_count = parse_uint32("--servers", text);
    if (options.local_server_count == 0) throw CLI::ValidationError{"--servers", "expected at least 1"};
  };
  command.add_parsed("--servers", "N", "Number of servers to start on this machine (default: 1)", parse)
      ->excludes(add_host_options(command, options));
}

auto declare_id_options(std::vector<std::uint32_t> ChangeOptions::* servers, const char* description) {
  return [servers, description](const Command& command, ChangeOptions& options) {
    add_server_ids_argument(command, options.*servers, description);
    add_directory_option(command, options.directory);
  };
}

}  // namespace

void add_membership_commands(CommandLine& command_line, CLI::App& parent) {
  command_line.add_command<ChangeOptions>(parent,
                                          {"add-server", section, "Add servers, and move shards to them",
                                           "cluster add-server --directory demo --servers 2"},
                                          run_add, declare_add_options);
  command_line.add_command<ChangeOptions>(
      parent,
      {"replace-server", section, "Move the shards of servers to new ones, and remove the old ones",
       "cluster replace-server --directory demo 2"},
      run_replace, [](const Command& command, ChangeOptions& options) {
        declare_id_options(&ChangeOptions::removed_servers, "Servers to replace, running or not")(command,
                                                                                                  options);
        add_host_options(command, options);
      });
  command_line.add_command<ChangeOptions>(
      parent,
      {"remove-server", section, "Move the shards off servers, and remove them permanently",
       "cluster remove-server --directory demo 2"},
      run_change, declare_id_options(&ChangeOptions::removed_servers, "Servers to remove, running or not"));
  command_line.add_command<ChangeOptions>(
      parent,
      {"drain", section, "Move the shards and clients off servers, until resume",
       "cluster drain --directory demo 2"},
      run_change, declare_id_options(&ChangeOptions::drained_servers, "Servers to drain"));
  command_line.add_command<ChangeOptions>(
      parent, {"resume", section, "Move shards back to drained servers", "cluster resume --directory demo 2"},
      run_change, declare_id_options(&ChangeOptions::resumed_servers, "Drained servers that are running"));
  command_line.add_command<ChangeOptions>(
      parent,
      {"wait", section, "Wait until a change of membership is complete", "cluster wait --directory demo"},
      run_wait, [](const Command& command, ChangeOptions& options) {
        add_directory_option(command, options.directory);
      });
}

}  // namespace fieldlock::cli
