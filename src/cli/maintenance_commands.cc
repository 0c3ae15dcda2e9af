#include <fmt/format.h>

#include <cstdlib>
#include <fstream>

#include "cli/backup_output.h"
#include "cli/data_directory_commands.h"
#include "cli/maintenance/backup.h"
#include "cli/maintenance/restore.h"
#include "cli/maintenance/scrub.h"
#include "cli/maintenance/store_administration.h"
#include "cli/maintenance_job.h"
#include "cli/path_restore/path_restorer.h"
#include "cli/store_commands.h"
#include "cli/terminal_text.h"

namespace fieldlock::cli {
namespace {

namespace fs = std::filesystem;

constexpr auto section = "Maintenance";
constexpr int incomplete_exit_code = 3;

struct MaintenanceArguments : JobArguments {
  std::string path;
  std::optional<std::string> data_directory;
  bool is_check_only = false;
  bool includes_objects = false;
  bool may_renumber_inodes = false;
  PathRestoreOptions path_restore;
};

std::vector<std::uint16_t> get_skipped_servers(const ScrubReport& report) {
  std::set<std::uint16_t> servers;
  for (const ReplicaId& replica : report.skipped_replicas) servers.insert(std::to_underlying(replica.server));
  return {servers.begin(), servers.end()};
}

void write_scrub_report(JsonWriter& writer, const ScrubReport& report) {
  writer.write("file_count", report.totals.file_count);
  writer.write("subdirectory_count", report.totals.subdirectory_count);
  writer.write("byte_count", report.totals.byte_count);
  writer.write("compared_replica_count", report.compared_replica_count);
  writer.write("skipped_replica_count", report.skipped_replicas.size());
  writer.write("skipped_servers", get_skipped_servers(report));
  writer.write("decided_transaction_count", report.decided_transaction_count);
  writer.write("unreported_part_count", report.unreported_part_count);
  writer.write("longest_pause_us", report.longest_pause / 1us);
  writer.write("has_more_problems", report.has_more_problems);
  write_problems(writer, report.problems);
}

void print_scrub_report(const ScrubReport& report) {
  print_problems(report.problems);
  fmt::print("Checked {} files, {} directories and {} bytes, and compared {} replicas: {}{} problems.\n",
             report.totals.file_count, report.totals.subdirectory_count, report.totals.byte_count,
             report.compared_replica_count, report.has_more_problems ? "more than " : "",
             report.problems.size());
  if (report.skipped_replicas.empty()) return;
  fmt::print("{} replicas were down or behind, and not compared. Their servers: {}\n",
             report.skipped_replicas.size(), fmt::join(get_skipped_servers(report), " "));
}

int run_scrub(const MaintenanceArguments& arguments, const Invocation& invocation) {
  // The contents come first, so that a wrong directory is refused at once.
  const std::optional<ContentReport> contents = arguments.data_directory.transform(
      [&](const std::string& path) { return check_data_directory(path, arguments, invocation); });
  ScrubReport report = run_job("scrub", arguments, invocation, scrub_cluster);
  if (arguments.includes_objects) {
    run_job("objects", arguments, invocation,
            [&](MaintenanceSession& session) { return verify_objects(session, report); });
  }
  if (contents) std::ranges::copy(contents->problems, std::back_inserter(report.problems));
  if (invocation.is_json) {
    print_json([&](JsonWriter& writer) {
      if (contents) writer.write("checked_content_count", contents->checked_file_count);
      if (arguments.includes_objects) {
        writer.write("verified_object_count", report.verified_object_count);
        writer.write("verified_byte_count", report.verified_byte_count);
      }
      write_scrub_report(writer, report);
    });
  } else {
    print_scrub_report(report);
    if (contents) fmt::print("That includes the contents of {} files.\n", contents->checked_file_count);
    if (arguments.includes_objects) {
      fmt::print("That includes {} objects with {} bytes.\n", report.verified_object_count,
                 report.verified_byte_count);
    }
  }
  if (!report.problems.empty() || report.has_more_problems) return problem_exit_code;
  return report.skipped_replicas.empty() ? EXIT_SUCCESS : incomplete_exit_code;
}

/// `write_details` adds to the JSON form, and `details` to the text.
void print_backup_summary(const BackupSummary& summary, const Invocation& invocation,
                          std::string_view details, const std::function<void(JsonWriter&)>& write_details) {
  const BackupHeader& header = summary.header;
  const std::string seed = fmt::format("{:016x}", header.name_hash_seed);
  if (!invocation.is_json) {
    fmt::print(
        "Backup of {}: {} entries in {} bytes, from a cluster with --shards {} --name-hash-seed {}\n{}\n",
        format_time(header.time_ns), summary.entry_count, summary.byte_count, header.shard_count, seed,
        details);
    return;
  }
  print_json([&](JsonWriter& writer) {
    writer.write("id", format_id(header.backup_id));
    writer.write("time_ns", header.time_ns);
    writer.write("entry_count", summary.entry_count);
    writer.write("backup_bytes", summary.byte_count);
    writer.write("shard_count", header.shard_count);
    writer.write("name_hash_seed", seed);
    write_details(writer);
  });
}

int run_backup(const MaintenanceArguments& arguments, const Invocation& invocation) {
  BackupReport report;
  create_backup_file(arguments.path, [&](std::ostream& output) {
    report = run_job("backup", arguments, invocation,
                     [&](MaintenanceSession& session) { return back_up_cluster(session, output); });
  });
  const std::int64_t pause_us = report.longest_pause / 1us;
  std::string details = fmt::format("Writes paused for {} us at most.", pause_us);
  if (report.has_pinned_contents) {
    details += fmt::format("\nThe content store keeps its contents until: fieldlock backups release {}",
                           format_id(report.summary.header.backup_id));
  }
  print_backup_summary(report.summary, invocation, details,
                       [&](JsonWriter& writer) { writer.write("longest_pause_us", pause_us); });
  return EXIT_SUCCESS;
}

int run_restore(const MaintenanceArguments& arguments, const Invocation& invocation) {
  std::ifstream input{arguments.path, std::ios::binary};
  if (!input) throw CommandError{fmt::format("cannot open {:?}: {}", arguments.path, describe_errno())};
  if (!fs::is_regular_file(arguments.path))
    throw CommandError{fmt::format("{:?} is not a regular file", arguments.path)};
  ProgressDisplay progress{"check", arguments.is_quiet};
  OrError<BackupReader> backup =
      BackupReader::open(input, [&](std::uint64_t count) { progress.update(count); });
  progress.clear_line();
  if (!backup) throw CommandError{fmt::format("{:?}: {}", arguments.path, backup.error())};
  if (arguments.is_check_only) {
    print_backup_summary(backup->get_summary(), invocation, "The backup is intact.", [](JsonWriter&) {});
    return EXIT_SUCCESS;
  }
  if (!arguments.path_restore.source.path.empty())
    return restore_path(*backup, arguments.path_restore, arguments, invocation);
  const RestoreReport report = run_job("restore", arguments, invocation, [&](MaintenanceSession& session) {
    return restore_cluster(session, *backup, arguments.may_renumber_inodes);
  });
  std::string details =
      fmt::format("Restored, with {} inode numbers.", report.has_same_inode_numbers ? "the same" : "changed");
  if (report.may_have_data_directory) {
    details += report.source_epoch
                   ? "\nTo list the files that were changed or deleted after the backup, run: "
                   : "\nTo mount it in place of the backup's cluster, run: ";
    details += "fieldlock data-directory bind DIR";
  }
  if (report.source_epoch) {
    details +=
        "\nIt shares the source's objects, and deletes none of them. If the source will never run "
        "again, run: fieldlock store adopt " +
        format_id(*report.source_epoch);
  }
  print_backup_summary(backup->get_summary(), invocation, details, [&](JsonWriter& writer) {
    if (report.source_epoch) writer.write("source_epoch", format_id(*report.source_epoch));
    writer.write("has_same_inode_numbers", report.has_same_inode_numbers);
    writer.write("has_same_name_hash_seed", report.has_same_name_hash_seed);
  });
  return EXIT_SUCCESS;
}

void define_restore(const Command& command, MaintenanceArguments& arguments, Invocation& invocation) {
  command.add_text("FILE", arguments.path, "Written by backup");
  CLI::Option* check =
      command.add_flag("--check-only", arguments.is_check_only, "Check FILE, and contact no cluster");
  CLI::Option* renumber =
      command.add_flag("--renumber-inodes", arguments.may_renumber_inodes,
                       "Allow a cluster with fewer shards; a mount then loses file contents");
  PathRestoreOptions& options = arguments.path_restore;
  CLI::Option* path =
      command.add_path("--path", options.source, "Copy only this file or subtree, into the running cluster");
  path->excludes(check, renumber);
  command.add_path("--to", options.destination, "Its new path (default: the same)")->needs(path);
  const auto add_policy = [&](const std::string& name, ConflictPolicy policy,
                              const std::string& description) {
    return command.get_app()
        .add_flag_callback(
            name, [&options, policy] { options.conflict_policy = policy; }, description)
        ->needs(path);
  };
  CLI::Option* keep = add_policy("--keep-existing", ConflictPolicy::keep,
                                 "Add only the missing names, or continue a restore");
  add_policy("--overwrite", ConflictPolicy::overwrite, "Also replace existing non-directories")
      ->excludes(keep);
  command.add_max_rate_option(invocation, "Entries")->needs(path);
}

}  // namespace

void add_maintenance_commands(CommandLine& command_line) {
  const auto add_command = [&](const CommandHelp& help, auto run, auto define) {
    command_line.add_command<MaintenanceArguments>(
        command_line.get_app(), help, run, [&](const Command& command, MaintenanceArguments& arguments) {
          define(command, arguments);
          add_job_options(command, arguments, command_line.get_invocation());
        });
  };
  add_command({"scrub", section, "Recount totals and link counts, and compare the replicas", "scrub"},
              run_scrub, [&](const Command& command, MaintenanceArguments& arguments) {
                add_pause_option(command, arguments);
                command.add_max_rate_option(command_line.get_invocation(), "Entries");
                command.add_flag("--objects", arguments.includes_objects,
                                 "Also read every object of the content store, and verify its checksums");
                add_data_directory_option(command, arguments.data_directory,
                                          "Also check the bases in this frozen data directory");
              });
  add_command({"backup", section, "Write a consistent copy of the tree to a file", "backup tree.backup"},
              run_backup, [&](const Command& command, MaintenanceArguments& arguments) {
                command.add_text("FILE", arguments.path, "It must not exist");
                add_pause_option(command, arguments);
                command.add_max_rate_option(command_line.get_invocation(), "Entries");
              });
  add_command({"restore", section, "Load a backup into a new cluster, or a path of it into a running one",
               "restore tree.backup\nrestore tree.backup --path /out/run1 --to /out/run1.restored"},
              run_restore, [&](const Command& command, MaintenanceArguments& arguments) {
                define_restore(command, arguments, command_line.get_invocation());
              });
  add_store_commands(command_line);
  add_data_directory_commands(command_line);
}

}  // namespace fieldlock::cli
