// `fieldlock cluster recover`: writes a backup from the disks that remain after the loss of a majority.

#include <algorithm>

#include "cli/backup_output.h"
#include "cli/cluster_commands.h"
#include "cli/maintenance_job.h"
#include "cli/recovery/recovery.h"
#include "cli/terminal_text.h"

namespace fieldlock::cli {
namespace {

struct RecoverArguments {
  std::vector<std::filesystem::path> server_directories;
  std::string output_path;
  bool is_quiet = false;
};

void print_repair(const Repair& repair, const Invocation& invocation) {
  if (!invocation.is_json) {
    fmt::print("{} {}\n", get_repair_name(repair.kind), escape_for_terminal(repair.path));
    return;
  }
  print_json([&](JsonWriter& writer) {
    writer.write("repair", get_repair_name(repair.kind));
    writer.write("path", repair.path);
  });
}

void write_report(JsonWriter& writer, const RecoveryReport& report) {
  writer.write("entry_count", report.backup.entry_count);
  writer.write("repair_count", report.repair_count);
  writer.write("shard_count", report.backup.header.shard_count);
  writer.write("name_hash_seed", fmt::format("{:016x}", report.backup.header.name_hash_seed));
  writer.write("uncertain_shards", report.uncertain_shards);
  writer.write("lost_shards", report.lost_shards);
  writer.write("latest_change_time_ns", report.latest_change_time_ns);
}

void print_report(const RecoveryReport& report, const RecoverArguments& arguments) {
  const BackupHeader& header = report.backup.header;
  fmt::print("Recovered {} entries, with {} repairs. The latest change is of {}.\n",
             report.backup.entry_count, report.repair_count, format_time(report.latest_change_time_ns));
  if (!report.lost_shards.empty()) {
    fmt::print("{} of {} shards had no copy. Their files and names are lost.\n", report.lost_shards.size(),
               header.shard_count);
  }
  if (!report.uncertain_shards.empty()) {
    fmt::print(
        "{} of {} shards had copies on a minority of their servers. The changes that those servers had not "
        "received are lost.\n",
        report.uncertain_shards.size(), header.shard_count);
  }
  fmt::print("Create a cluster with --shards {} --name-hash-seed {:016x}{}, and run: fieldlock restore {}\n",
             header.shard_count, header.name_hash_seed, report.has_store ? " and the same --store" : "",
             escape_for_terminal(arguments.output_path));
}

int run_recover(const RecoverArguments& arguments, const Invocation& invocation) {
  ProgressDisplay progress{"recover", arguments.is_quiet};
  const RecoveryOptions options{.server_directories = arguments.server_directories,
                                .scratch_directory = arguments.output_path + ".scratch",
                                .on_repair =
                                    [&](const Repair& repair) {
                                      progress.clear_line();
                                      print_repair(repair, invocation);
                                    },
                                .on_progress = [&](std::uint64_t count) { progress.update(count); }};
  RecoveryReport report;
  create_backup_file(arguments.output_path, [&](std::ostream& output) {
    OrError<RecoveryReport> result = recover_tree(options, output);
    progress.clear_line();
    report = get_value_or_throw(std::move(result));
  });
  if (invocation.is_json) {
    print_json([&](JsonWriter& writer) { write_report(writer, report); });
  } else {
    print_report(report, arguments);
  }
  return EXIT_SUCCESS;
}

}  // namespace

void add_recover_command(CommandLine& command_line, CLI::App& parent) {
  command_line.add_command<RecoverArguments>(
      parent,
      {"recover", "Commands",
       "Write a backup from the stopped servers that remain after the loss of a majority",
       "cluster recover --output tree.backup server-0 server-3"},
      run_recover, [&](const Command& command, RecoverArguments& arguments) {
        command.get_app()
            .add_option("SERVER_DIRECTORY", arguments.server_directories,
                        "The directory of each remaining server, with its server.toml")
            ->required();
        command.add_text("--output", arguments.output_path, "The backup to write; it must not exist")
            ->type_name("FILE")
            ->required();
        command.add_flag("--quiet", arguments.is_quiet, "Show no progress");
        command.add_json_flag(command_line.get_invocation());
      });
}

}  // namespace fieldlock::cli
