#include "cli/run_command.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cstdlib>
#include <string>
#include <string_view>

#include "cli/command_line.h"
#include "cli/preload_library.h"
#include "common/json/terminal_escape.h"

namespace fieldlock::cli {
namespace {

constexpr int setup_failure_exit_code = 125;
constexpr int not_executable_exit_code = 126;
constexpr int not_found_exit_code = 127;

/// Appends `item` to the colon-separated list in the environment variable `name`, unless it is there.
void append_to_variable(const char* name, const std::string& item) {
  const char* const value = std::getenv(name);
  const std::string list = value != nullptr ? value : "";
  if (!fmt::format(":{}:", list).contains(fmt::format(":{}:", item)))
    ::setenv(name, (list.empty() ? item : list + ':' + item).c_str(), /*replace=*/1);
}

}  // namespace

char** find_command_to_run(char** arguments) {
  if (arguments[0] == nullptr || arguments[1] == nullptr || std::string_view{arguments[1]} != "run")
    return nullptr;
  char** const rest = arguments + 2;
  if (rest[0] == nullptr) return nullptr;
  if (std::string_view{rest[0]} == "--") return rest[1] != nullptr ? rest + 1 : nullptr;
  return rest[0][0] != '-' ? rest : nullptr;
}

int execute_with_aliases(char** command) {
  const OrError<std::filesystem::path> library = provide_preload_library();
  if (!library) {
    print_diagnostic("fieldlock", library.error());
    return setup_failure_exit_code;
  }
  // As the last library, it hides no call from the others.
  append_to_variable("LD_PRELOAD", library->string());
  // A shared AddressSanitizer runtime otherwise refuses to start after any preloaded library.
  append_to_variable("ASAN_OPTIONS", "verify_asan_link_order=0");
  ::execvp(command[0], command);
  const int error_number = errno;
  print_diagnostic("fieldlock",
                   fmt::format("cannot execute {}: {}", command[0], describe_errno(error_number)));
  return error_number == ENOENT ? not_found_exit_code : not_executable_exit_code;
}

// This only provides the help and the usage errors. main starts COMMAND before it changes the process.
void add_run_command(CommandLine& command_line) {
  command_line.add_command<std::string>(
      command_line.get_app(),
      {.name = "run",
       .section = "Tools",
       .summary = "Execute a command whose processes change a directory of a mount concurrently",
       .examples = "run -- make -j 64"},
      [](const std::string& /*program*/, const Invocation& /*invocation*/) -> int {
        throw CommandError{"run takes no options: use fieldlock run -- COMMAND [ARGUMENT...]"};
      },
      [](const Command& command, std::string& program) {
        command.add_text("COMMAND", program, "The program, followed by its arguments");
      });
}

}  // namespace fieldlock::cli
