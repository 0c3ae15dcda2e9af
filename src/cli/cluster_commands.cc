#include "cli/cluster_commands.h"

#include <fmt/format.h>

#include <cstdlib>

#include "cli/cluster/cluster_files.h"
#include "cli/cluster/local_cluster.h"
#include "cli/cluster/lost_servers.h"
#include "cli/cluster_status_text.h"
#include "common/config/store_config.h"
#include "common/json/terminal_escape.h"
#include "common/protocol/critical_racks.h"

namespace fieldlock::cli {
namespace {

constexpr auto section = "Subcommands";

struct InitArguments {
  std::filesystem::path directory;
  std::vector<std::string> hosts;
  ClusterSettings settings;
};

struct StatusArguments {
  bool includes_counters = false;
};

struct DemoteArguments {
  std::vector<std::uint32_t> servers;
  bool is_undone = false;
};

using ServerIds = std::vector<std::uint32_t>;

void add_settings_options(const Command& command, ClusterSettings& settings) {
  command.add_count("--base-port", settings.base_port,
                    fmt::format("First port (default: {})", default_base_port));
  command.add_count("--lease-ms", settings.lease_ms,
                    fmt::format("Client lease (default: {})", default_lease_ms));
  command.add_count("--failure-tolerance", settings.failure_tolerance,
                    "Servers that may fail at once (default: any minority)");
  command.add_count("--shards", settings.shard_count,
                    "Number of shards; it never changes (default: 4 for each server, at least 32)");
  command.add_parsed("--name-hash-seed", "HEX", "That of the backup to restore (default: random)",
                     [&](const std::string& text) {
                       settings.name_hash_seed = parse_hexadecimal_id("--name-hash-seed", text);
                     });
  add_racks_option(command, settings.racks);
  command.add_parsed(
      "--store", "LOCATION",
      "Content store: a directory, or http[s]://HOST:PORT[,HOST:PORT...]/BUCKET[/PREFIX]",
      [&](const std::string& text) { settings.store = get_value_or_throw(parse_store_option(text)); });
}

int run_start(const StartOptions& options, const Invocation& /*invocation*/) {
  const StartReport report = get_value_or_throw(start_cluster(options));
  for (const std::string& warning : report.warnings) print_diagnostic("fieldlock: warning", warning);
  fmt::print("Started {} of {} servers. Every shard serves.\nexport FIELDLOCK_CONFIG={}\n",
             report.started_server_count, report.server_count,
             quote_for_shell(report.client_config_path.string()));
  return EXIT_SUCCESS;
}

int run_init(const InitArguments& arguments, const Invocation& /*invocation*/) {
  const ClusterMap map =
      get_value_or_throw(init_cluster(arguments.directory, arguments.hosts, arguments.settings));
  fmt::print(
      "Wrote the files of {} servers to {}.\n"
      "Copy each server-ID directory to its host, and run there: fieldlockd --config server-ID/server.toml\n",
      arguments.hosts.size(), escape_for_terminal(arguments.directory.string()));
  fmt::print("{}", format_critical_racks(list_critical_racks(map)));
  return EXIT_SUCCESS;
}

int run_stop(const std::filesystem::path& directory, const Invocation& /*invocation*/) {
  fmt::print("Stopped {} servers.\n", get_value_or_throw(stop_cluster(directory)));
  return EXIT_SUCCESS;
}

int run_status(const StatusArguments& arguments, const Invocation& invocation) {
  const ClusterStatus status = get_value_or_throw(invocation.open_cluster().get_status());
  const auto format_status = invocation.is_json ? format_status_json : format_status_table;
  fmt::print("{}", format_status(status, arguments.includes_counters));
  return EXIT_SUCCESS;
}

int run_declare_lost(const ServerIds& servers, const Invocation& invocation) {
  get_value_or_throw(recover_without_servers(invocation.open_cluster(), servers));
  fmt::print("Every shard serves without these servers: {}\n", fmt::join(servers, " "));
  return EXIT_SUCCESS;
}

int run_demote(const DemoteArguments& arguments, const Invocation& invocation) {
  const Cluster cluster = invocation.open_cluster();
  for (const std::uint32_t server : arguments.servers) {
    get_value_or_throw(cluster.set_demoted(server, !arguments.is_undone));
    fmt::print("Server {} {}.\n", server,
               arguments.is_undone
                   ? "is not demoted"
                   : "hands over its shards and sessions, until it restarts or you use --undo");
  }
  return EXIT_SUCCESS;
}

void add_directory_commands(CommandLine& command_line, CLI::App& parent) {
  command_line.add_command<StartOptions>(
      parent,
      {"start", section, "Start a cluster on this machine, or its servers that are not running",
       "cluster start --directory demo --servers 3"},
      run_start, [](const Command& command, StartOptions& options) {
        add_directory_option(command, options.directory);
        command.add_count("--servers", options.server_count,
                          fmt::format("Number of servers (default: {})", default_server_count));
        add_settings_options(command, options.settings);
      });
  command_line.add_command<InitArguments>(
      parent,
      {"init", section, "Write the files of a cluster on several hosts, and start nothing",
       "cluster init --directory production --hosts meta1,meta2,meta3"},
      run_init, [](const Command& command, InitArguments& arguments) {
        add_directory_option(command, arguments.directory);
        command
            .add_list("--hosts", "HOST", "One server for each; a host may repeat",
                      [&](const auto& hosts) { arguments.hosts = hosts; })
            ->required();
        add_settings_options(command, arguments.settings);
      });
  command_line.add_command<std::filesystem::path>(
      parent,
      {"stop", section, "Stop the servers on this machine, and keep their data",
       "cluster stop --directory demo"},
      run_stop, add_directory_option);
}

/// Adds --config, and --directory as in the other cluster commands.
void add_cluster_selection(const Command& command, Invocation& invocation) {
  command.add_config_option(invocation);
  command
      .add_parsed(
          "--directory", "DIR", "Short for --config DIR/client.toml",
          [&invocation](const std::string& text) { invocation.config_path = get_client_config_path(text); })
      ->excludes("--config");
}

void add_administration_commands(CommandLine& command_line, CLI::App& parent) {
  Invocation& invocation = command_line.get_invocation();
  command_line.add_command<StatusArguments>(
      parent,
      {"status", section, "Show each server's state; works without a quorum",
       "cluster status --config demo/client.toml --json"},
      run_status, [&](const Command& command, StatusArguments& arguments) {
        add_cluster_selection(command, invocation);
        command.add_json_flag(invocation);
        command.add_flag("--counters", arguments.includes_counters, "Add each server's event counters");
      });
  command_line.add_command<DemoteArguments>(
      parent,
      {"demote", section,
       "Move the shards and sessions of a server to the others; it keeps its data and votes",
       "cluster demote --config demo/client.toml 2"},
      run_demote, [&](const Command& command, DemoteArguments& arguments) {
        add_server_ids_argument(command, arguments.servers, "Servers that are running");
        add_cluster_selection(command, invocation);
        command.add_flag("--undo", arguments.is_undone, "End the demotion");
      });
  command_line.add_command<ServerIds>(
      parent,
      {"declare-lost", section, "Let a recovery proceed without servers that will never return",
       "cluster declare-lost --config demo/client.toml 2"},
      run_declare_lost, [&](const Command& command, ServerIds& servers) {
        add_server_ids_argument(command, servers, "Servers that are down");
        add_cluster_selection(command, invocation);
      });
}

}  // namespace

void add_directory_option(const Command& command, std::filesystem::path& directory) {
  const auto parse = [&directory](const std::string& text) {
    if (text.empty()) throw CLI::ValidationError{"--directory", "expected a path, not an empty string"};
    directory = text;
  };
  command.add_parsed("--directory", "DIR", "Holds client.toml and each server's files", parse)->required();
}

void add_racks_option(const Command& command, std::vector<std::string>& racks) {
  command.add_list("--racks", "RACK", "The rack of each server; copies are spread over racks",
                   [&racks](const auto& names) { racks = names; });
}

void add_server_ids_argument(const Command& command, std::vector<std::uint32_t>& servers,
                             const char* description) {
  const auto parse = [&servers](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) servers.push_back(parse_uint32("ID", text));
  };
  command.get_app()
      .add_option_function<std::vector<std::string>>("ID", parse, description)
      ->type_name("")
      ->required();
}

void add_cluster_commands(CommandLine& command_line) {
  CLI::App* parent =
      command_line.get_app().add_subcommand("cluster", "Start, stop, inspect and resize a cluster");
  parent->group("Tools")->footer("")->require_subcommand(1);
  add_directory_commands(command_line, *parent);
  add_administration_commands(command_line, *parent);
  add_membership_commands(command_line, *parent);
  add_recover_command(command_line, *parent);
  add_upgrade_command(command_line, *parent);
}

}  // namespace fieldlock::cli
