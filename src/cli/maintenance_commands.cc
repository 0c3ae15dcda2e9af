#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <fstream>

#include "cli/command_line.h"
#include "cli/maintenance/backup.h"
#include "cli/maintenance/restore.h"
#include "cli/maintenance/scrub.h"
#include "cli/progress_display.h"
#include "cli/terminal_text.h"
#include "client/runtime/direct_connections.h"
#include "common/config/files.h"
#include "common/json/json_writer.h"

namespace fieldlock::cli {
namespace {

namespace fs = std::filesystem;

constexpr auto section = "Maintenance";
constexpr int incomplete_exit_code = 3;
constexpr int problem_exit_code = 4;

struct MaintenanceArguments {
  std::string path;
  std::optional<Duration> max_pause;
  bool is_quiet = false;
  bool is_check_only = false;
  bool may_renumber_inodes = false;
};

/// Runs `start_job(session)` with a progress display, and returns its report.
auto run_job(std::string_view name, const MaintenanceArguments& arguments, const Invocation& invocation,
             auto start_job) {
  ProgressDisplay progress{name, arguments.is_quiet};
  std::uint64_t entry_count = 0;
  MaintenanceOptions options{
      .on_progress = [&](std::uint64_t count) { progress.update(entry_count = count); }};
  if (invocation.timeout_ms) options.timeout = *invocation.timeout_ms * 1ms;
  options.max_pause = arguments.max_pause.value_or(options.max_pause);
  const Cluster cluster = invocation.open_cluster();
  client::DirectConnections connections{cluster};
  MaintenanceSession session{connections.get_caller(), cluster.get_server_count(), std::move(options)};
  auto report = connections.run_task(start_job(session));
  progress.clear_line();
  if (report) progress.print_summary(entry_count);
  return get_value_or_throw(std::move(report));
}

void print_json(const std::function<void(JsonWriter&)>& write_fields) {
  std::string output;
  JsonWriter writer{output};
  writer.begin_object();
  write_fields(writer);
  writer.end_line();
  fmt::print("{}", output);
}

void write_problem(JsonWriter& writer, const ScrubProblem& problem) {
  writer.begin_object();
  writer.write("kind", problem.kind);
  writer.write("inode", problem.inode);
  writer.write("path", problem.path);
  if (problem.replica) {
    writer.write("shard", std::to_underlying(problem.replica->shard));
    writer.write("server", std::to_underlying(problem.replica->server));
  }
  writer.write("message", problem.message);
  writer.end_object();
}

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
  writer.write_key("problems");
  writer.begin_array();
  for (const ScrubProblem& problem : report.problems) write_problem(writer, problem);
  writer.end_array();
}

void print_scrub_report(const ScrubReport& report) {
  for (const ScrubProblem& problem : report.problems) {
    std::string subject = problem.path ? ' ' + escape_for_terminal(*problem.path) : "";
    if (problem.inode) subject += fmt::format(" (inode {})", std::to_underlying(*problem.inode));
    fmt::print("{}{}: {}\n", problem.kind, subject, problem.message);
  }
  fmt::print("Checked {} files, {} directories and {} bytes, and compared {} replicas: {}{} problems.\n",
             report.totals.file_count, report.totals.subdirectory_count, report.totals.byte_count,
             report.compared_replica_count, report.has_more_problems ? "more than " : "",
             report.problems.size());
  if (report.skipped_replicas.empty()) return;
  fmt::print("{} replicas were down or behind, and not compared. Their servers: {}\n",
             report.skipped_replicas.size(), fmt::join(get_skipped_servers(report), " "));
}

int run_scrub(const MaintenanceArguments& arguments, const Invocation& invocation) {
  const ScrubReport report = run_job("scrub", arguments, invocation, scrub_cluster);
  if (invocation.is_json) {
    print_json([&](JsonWriter& writer) { write_scrub_report(writer, report); });
  } else {
    print_scrub_report(report);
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
    writer.write("time_ns", header.time_ns);
    writer.write("entry_count", summary.entry_count);
    writer.write("backup_bytes", summary.byte_count);
    writer.write("shard_count", header.shard_count);
    writer.write("name_hash_seed", seed);
    write_details(writer);
  });
}

BackupReport write_backup(const fs::path& path, const MaintenanceArguments& arguments,
                          const Invocation& invocation) {
  // A backup reveals every name and xattr.
  ::umask(S_IRWXG | S_IRWXO);
  std::ofstream output{path, std::ios::binary};
  if (!output) throw CommandError{fmt::format("cannot create {:?}: {}", path.string(), describe_errno())};
  return run_job("backup", arguments, invocation,
                 [&](MaintenanceSession& session) { return back_up_cluster(session, output); });
}

int run_backup(const MaintenanceArguments& arguments, const Invocation& invocation) {
  if (fs::exists(fs::symlink_status(arguments.path)))
    throw CommandError{fmt::format("{:?} exists; a backup replaces no file", arguments.path)};
  const fs::path partial_path = fmt::format("{}.{}.partial", arguments.path, ::getpid());
  BackupReport report;
  try {
    report = write_backup(partial_path, arguments, invocation);
  } catch (const CommandError&) {
    std::error_code ignored_error;
    fs::remove(partial_path, ignored_error);
    throw;
  }
  if (const OrError<> published = publish_file(partial_path, arguments.path); !published)
    throw CommandError{
        fmt::format("{}; the complete backup is {:?}", published.error(), partial_path.string())};
  const std::int64_t pause_us = report.longest_pause / 1us;
  print_backup_summary(report.summary, invocation, fmt::format("Writes paused for {} us at most.", pause_us),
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
  const RestoreReport report = run_job("restore", arguments, invocation, [&](MaintenanceSession& session) {
    return restore_cluster(session, *backup, arguments.may_renumber_inodes);
  });
  const std::string details =
      fmt::format("Restored, with {} inode numbers.", report.has_same_inode_numbers ? "the same" : "changed");
  print_backup_summary(backup->get_summary(), invocation, details, [&](JsonWriter& writer) {
    writer.write("has_same_inode_numbers", report.has_same_inode_numbers);
    writer.write("has_same_name_hash_seed", report.has_same_name_hash_seed);
  });
  return EXIT_SUCCESS;
}

void add_job_options(const Command& command, MaintenanceArguments& arguments, Invocation& invocation) {
  command.add_flag("-q,--quiet", arguments.is_quiet, "Show no progress");
  command.add_count("--timeout-ms", invocation.timeout_ms,
                    fmt::format("Longest wait for a leader or an answer (default: {})",
                                MaintenanceOptions{}.timeout / 1ms));
  command.add_config_option(invocation);
  command.add_json_flag(invocation);
}

void add_pause_option(const Command& command, MaintenanceArguments& arguments) {
  command.add_parsed(
      "--max-pause-ms", "N",
      fmt::format("Longest pause of writes (default: {})", MaintenanceOptions{}.max_pause / 1ms),
      [&](const std::string& text) {
        arguments.max_pause = parse_integer("--max-pause-ms", text, 0, max_write_pause / 1ms) * 1ms;
      });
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
              run_scrub, add_pause_option);
  add_command({"backup", section, "Write a consistent copy of the tree to a file", "backup tree.backup"},
              run_backup, [](const Command& command, MaintenanceArguments& arguments) {
                command.add_text("FILE", arguments.path, "It must not exist");
                add_pause_option(command, arguments);
              });
  add_command({"restore", section, "Load a backup into a new cluster", "restore tree.backup"}, run_restore,
              [](const Command& command, MaintenanceArguments& arguments) {
                command.add_text("FILE", arguments.path, "Written by backup");
                command.add_flag("--check-only", arguments.is_check_only,
                                 "Check FILE, and contact no cluster");
                command.add_flag("--renumber-inodes", arguments.may_renumber_inodes,
                                 "Allow a cluster with fewer shards; a mount then loses file contents");
              });
}

}  // namespace fieldlock::cli
