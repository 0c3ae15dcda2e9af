#include "cli/scan/find.h"
#include "cli/scan/purge.h"

namespace fieldlock::cli {

void add_scan_commands(CommandLine& command_line) {
  constexpr auto section = "Files and trees";
  Invocation& invocation = command_line.get_invocation();
  command_line.add_command<ScanArguments>(
      command_line.get_app(),
      {"find", section, "Print the paths in a subtree that meet all conditions, unsorted",
       "find /scratch --uid 1000 --older-than-days 30\nfind /out --type f --min-size 1000000000 --json"},
      run_find, [&](const Command& command, ScanArguments& arguments) {
        add_scan_options(command, arguments, invocation);
        command.add_max_rate_option(invocation, "Scanned entries");
      });
  command_line.add_command<PurgeArguments>(
      command_line.get_app(),
      {"purge", section, "Remove the files in a subtree that meet all conditions",
       "purge /scratch --older-than-days 90 --time atime,mtime,ctime --dry-run"},
      run_purge, [&](const Command& command, PurgeArguments& arguments) {
        add_scan_options(command, arguments, invocation);
        command.add_flag("-n,--dry-run", arguments.is_dry_run, "Print the paths, and remove nothing");
        command.add_flag("-v,--verbose", arguments.is_verbose, "Print the removed paths");
        command.add_flag("--include-open", arguments.includes_open_files,
                         "Also remove files that a client, perhaps a dead one, is writing");
        command.add_max_rate_option(invocation, "Removed files");
      });
}

}  // namespace fieldlock::cli
