#include "cli/store_commands.h"

#include <fmt/ranges.h>

#include <array>
#include <cstdlib>

#include "cli/backup_rotation.h"
#include "cli/maintenance/store_administration.h"
#include "cli/maintenance_job.h"
#include "cli/terminal_text.h"

namespace fieldlock::cli {
namespace {

struct StoreArguments : JobArguments {
  std::uint64_t id = 0;  ///< Of a backup or an epoch.
  std::string dependent;
  std::string directory;
  std::uint32_t kept_count = 0;
  bool may_release_later_backups = false;
  bool may_destroy_other_cluster = false;
};

std::string_view get_state_name(BackupState state) {
  constexpr std::array<std::string_view, 4> names{"complete", "incomplete", "unpinned", "migration"};
  return names.at(std::to_underlying(state));
}

std::string_view get_ownership_name(StoreOwnership ownership) {
  constexpr std::array<std::string_view, 5> names{"unverified", "owner", "moved", "superseded", "adopted"};
  return names.at(std::to_underlying(ownership));
}

/// Runs a job that has no progress to show.
auto run_quiet_job(const Invocation& invocation, auto start_job) {
  return run_job("", {.is_quiet = true}, invocation, std::move(start_job));
}

void write_listing(JsonWriter& writer, const BackupListing& listing) {
  writer.write("id", format_id(listing.backup.id));
  writer.write("epoch", format_id(listing.backup.epoch));
  if (listing.backup.time_ns != 0) writer.write("time_ns", listing.backup.time_ns);
  writer.write("state", get_state_name(listing.state));
  writer.write("dependents", listing.dependents);
}

int run_list(const StoreArguments& /*arguments*/, const Invocation& invocation) {
  const std::vector<BackupListing> listings = run_quiet_job(invocation, list_owned_backups);
  if (invocation.is_json) {
    print_json([&](JsonWriter& writer) {
      writer.write_key("backups");
      writer.begin_array();
      for (const BackupListing& listing : listings) {
        writer.begin_object();
        write_listing(writer, listing);
        writer.end_object();
      }
      writer.end_array();
    });
    return EXIT_SUCCESS;
  }
  constexpr std::string_view row_format = "{:<16}  {:<10}  {:<30}  {}\n";
  fmt::print(row_format, "BACKUP", "STATE", "TIME", "DEPENDENTS");
  for (const BackupListing& listing : listings) {
    const std::string dependents = escape_for_terminal(fmt::to_string(fmt::join(listing.dependents, " ")));
    fmt::print(row_format, format_id(listing.backup.id), get_state_name(listing.state),
               listing.backup.time_ns != 0 ? format_time(listing.backup.time_ns) : "-",
               dependents.empty() ? "-" : dependents);
  }
  return EXIT_SUCCESS;
}

int print_change(const BackupListing& listing, const Invocation& invocation, std::string_view text) {
  if (invocation.is_json) {
    print_json([&](JsonWriter& writer) { write_listing(writer, listing); });
  } else {
    fmt::print("{}\n", text);
  }
  return EXIT_SUCCESS;
}

int run_release(const StoreArguments& arguments, const Invocation& invocation) {
  const BackupListing listing = run_quiet_job(invocation, [&](MaintenanceSession& session) {
    return release_owned_backup(session, BackupId{arguments.id});
  });
  return print_change(
      listing, invocation,
      fmt::format("Released backup {}. Its file can no longer be restored.", format_id(arguments.id)));
}

int run_forget(const StoreArguments& arguments, const Invocation& invocation) {
  const BackupListing listing = run_quiet_job(invocation, [&](MaintenanceSession& session) {
    return forget_dependent(session, BackupId{arguments.id}, arguments.dependent);
  });
  return print_change(
      listing, invocation,
      fmt::format("Backup {} has {} dependents left.", format_id(arguments.id), listing.dependents.size()));
}

int run_status(const StoreArguments& /*arguments*/, const Invocation& invocation) {
  const StoreStatus status = run_quiet_job(invocation, read_store_status);
  if (!invocation.is_json) {
    fmt::print("Epoch {}: {}\n", format_id(status.epoch), get_ownership_name(status.ownership));
    for (const InheritedEpoch& inherited : status.lineage) {
      fmt::print("Epoch {}: {}{}\n", format_id(inherited.epoch),
                 inherited.is_adopted ? "adopted" : "inherited",
                 inherited.backup != BackupId{} ? ", from backup " + format_id(inherited.backup) : "");
    }
    for (const std::string& warning : status.warnings) fmt::print("{}\n", escape_for_terminal(warning));
    return EXIT_SUCCESS;
  }
  print_json([&](JsonWriter& writer) {
    writer.write("epoch", format_id(status.epoch));
    writer.write("ownership", get_ownership_name(status.ownership));
    writer.write_key("inherited_epochs");
    writer.begin_array();
    for (const InheritedEpoch& inherited : status.lineage) {
      writer.begin_object();
      writer.write("epoch", format_id(inherited.epoch));
      if (inherited.backup != BackupId{}) writer.write("backup", format_id(inherited.backup));
      writer.write("is_adopted", inherited.is_adopted);
      writer.end_object();
    }
    writer.end_array();
    writer.write("warnings", status.warnings);
  });
  return EXIT_SUCCESS;
}

int run_adopt(const StoreArguments& arguments, const Invocation& invocation) {
  if (!arguments.may_destroy_other_cluster) {
    throw CommandError{
        fmt::format("after an adoption, this cluster deletes objects that any other cluster with epoch {} "
                    "needs. One that is "
                    "only stopped, or cut off from the store, cannot be detected, and would lose the "
                    "contents of its files "
                    "for good. If none will ever run again, repeat the command with --destroy-other-cluster",
                    format_id(arguments.id))};
  }
  if (!arguments.is_quiet)
    fmt::print(stderr, "Watching the store for {} s, for a running cluster with that epoch.\n",
               adoption_silence / 1s);
  const AdoptionReport report = run_quiet_job(invocation, [&](MaintenanceSession& session) {
    return adopt_epoch(session, NamespaceEpoch{arguments.id}, arguments.may_release_later_backups);
  });
  std::vector<std::string> ids;
  for (const BackupId backup : report.released_backups) ids.push_back(format_id(backup));
  if (invocation.is_json) {
    print_json([&](JsonWriter& writer) { writer.write("released_backups", ids); });
    return EXIT_SUCCESS;
  }
  for (const std::string& id : ids) fmt::print("Released backup {}.\n", id);
  fmt::print("This cluster now deletes the unneeded objects of epoch {}.\n", format_id(arguments.id));
  return EXIT_SUCCESS;
}

int run_sweep(const StoreArguments& arguments, const Invocation& invocation) {
  const SweepPage sums = run_job("sweep", arguments, invocation, sweep_store);
  if (!invocation.is_json) {
    fmt::print("Listed {} objects, and deleted {} with {} bytes.\n", sums.listed_object_count,
               sums.deleted_object_count, sums.deleted_byte_count);
    return EXIT_SUCCESS;
  }
  print_json([&](JsonWriter& writer) {
    writer.write("listed_object_count", sums.listed_object_count);
    writer.write("deleted_object_count", sums.deleted_object_count);
    writer.write("deleted_byte_count", sums.deleted_byte_count);
  });
  return EXIT_SUCCESS;
}

void add_id_argument(const Command& command, StoreArguments& arguments, const std::string& name,
                     const std::string& description) {
  command.add_parsed(name, "", description, [&arguments, name](const std::string& text) {
    arguments.id = parse_hexadecimal_id(name, text);
  });
}

}  // namespace

void add_store_commands(CommandLine& command_line) {
  CLI::App* parent = nullptr;
  const auto start_group = [&](const std::string& name, const std::string& summary) {
    parent = command_line.get_app().add_subcommand(name, summary);
    parent->group("Maintenance")->footer("")->require_subcommand(1);
  };
  const auto add_command = [&](const CommandHelp& help, auto run, auto define) {
    command_line.add_command<StoreArguments>(
        *parent, help, run, [&](const Command& command, StoreArguments& arguments) {
          define(command, arguments);
          add_job_options(command, arguments, command_line.get_invocation());
        });
  };
  const auto define_nothing = [](const Command& /*command*/, StoreArguments& /*arguments*/) {};
  const auto define_backup = [](const Command& command, StoreArguments& arguments) {
    add_id_argument(command, arguments, "BACKUP", "Its id, from `backups list`");
  };

  start_group("backups", "List, release and rotate the backups whose contents the store keeps");
  add_command({"list", "Commands", "List the backups, and what depends on them", "backups list"}, run_list,
              define_nothing);
  add_command({"release", "Commands", "Free the contents that only this backup needs",
               "backups release 0123456789abcdef"},
              run_release, define_backup);
  add_command({"forget", "Commands", "Remove a dependent that no longer exists from a backup",
               "backups forget 0123456789abcdef cluster.fedcba9876543210"},
              run_forget, [&](const Command& command, StoreArguments& arguments) {
                define_backup(command, arguments);
                command.add_text("DEPENDENT", arguments.dependent,
                                 "A restored cluster, or one of its backups");
              });

  add_command(
      {"rotate", "Commands", "Add a backup to a directory, and release and delete its oldest ones",
       "backups rotate --keep 14 /var/backups/fieldlock"},
      [](const StoreArguments& arguments, const Invocation& invocation) {
        return rotate_backups(arguments.directory, arguments.kept_count, arguments, invocation);
      },
      [&](const Command& command, StoreArguments& arguments) {
        command.add_text("DIRECTORY", arguments.directory, "It holds the backups of one cluster");
        command
            .add_parsed("--keep", "N", "Backups to keep, with the new one",
                        [&arguments](const std::string& text) {
                          arguments.kept_count = parse_integer("--keep", text, 1, 100'000);
                        })
            ->required();
        add_pause_option(command, arguments);
        command.add_max_rate_option(command_line.get_invocation(), "Entries");
      });

  start_group("store", "Maintain the content store");
  add_command({"status", "Commands", "Show whose objects the cluster uses, and may delete", "store status"},
              run_status, define_nothing);
  add_command({"sweep", "Commands", "Delete the objects of failed uploads now", "store sweep"}, run_sweep,
              define_nothing);
  add_command({"adopt", "Commands", "Take over the objects of a cluster that will never run again",
               "store adopt 0123456789abcdef --destroy-other-cluster"},
              run_adopt, [](const Command& command, StoreArguments& arguments) {
                add_id_argument(command, arguments, "EPOCH", "Of that cluster, from `store status`");
                command.add_flag("--destroy-other-cluster", arguments.may_destroy_other_cluster,
                                 "Confirm that it may lose the contents of its files");
                command.add_flag("--release-later-backups", arguments.may_release_later_backups,
                                 "Release its backups that are later than the restored one");
              });
}

}  // namespace fieldlock::cli
