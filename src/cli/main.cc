#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <exception>

#include "cli/command_line.h"
#include "cli/run_command.h"
#include "common/json/terminal_escape.h"
#include "common/net/descriptor.h"
#include "mount/fuse/fuse_log.h"

namespace {

/// A socket must not get the number of a closed standard descriptor. Its substitute still fails with EBADF.
void reserve_standard_descriptors() {
  for (const int number : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(number, F_GETFD) < 0) ::open("/dev/null", number == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  using namespace fieldlock::cli;
  // The command inherits the descriptors and the limits unchanged.
  if (char** const command = find_command_to_run(arguments)) return execute_with_aliases(command);
  reserve_standard_descriptors();
  fieldlock::raise_descriptor_limit();  // Each session, and each server that is queried, needs a descriptor.
  fieldlock::mount::install_fuse_log_handler();
  try {
    CommandLine command_line;
    add_cluster_commands(command_line);
    add_monitoring_commands(command_line);
    add_certificate_commands(command_line);
    add_maintenance_commands(command_line);
    add_batch_command(command_line);
    add_mount_command(command_line);
    add_run_command(command_line);
    add_history_command(command_line);
    add_tree_commands(command_line);
    add_scan_commands(command_line);
    add_content_commands(command_line);
    add_quota_commands(command_line);
    add_import_command(command_line);
    add_operation_commands(command_line);
    const int exit_code = command_line.run_command(argument_count, arguments);
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)
      throw CommandError{"cannot write to standard output: " + fieldlock::describe_errno()};
    return exit_code;
  } catch (const std::exception& error) {
    fieldlock::print_diagnostic("fieldlock", error.what());
    return EXIT_FAILURE;
  }
}
