// `fieldlock import`, which copies a local directory tree.

#include <fmt/format.h>

#include "cli/command_line.h"
#include "cli/data_directory_commands.h"
#include "cli/import/importer.h"
#include "common/net/descriptor.h"

namespace fieldlock::cli {
namespace {

struct ImportArguments {
  std::string source_directory;
  Location destination;
  std::optional<std::string> data_directory;
  bool is_resumed = false;
  bool is_quiet = false;
};

int run_import(const ImportArguments& arguments, const Invocation& invocation) {
  std::error_code error;
  const std::filesystem::path source = std::filesystem::canonical(arguments.source_directory, error);
  if (!std::filesystem::is_directory(source, error)) {
    throw CommandError{
        fmt::format("SOURCE_DIRECTORY {:?} is not an accessible directory", arguments.source_directory)};
  }
  // Each directory that is being copied stays open.
  raise_descriptor_limit();
  if (arguments.data_directory) adopt_data_directory(*arguments.data_directory, invocation);
  const bool has_store = StorePublisher::has_store(invocation);
  TreeWalker walker{invocation, invocation.open_session(), "import", arguments.is_quiet};
  std::optional<StorePublisher> publisher;
  if (has_store) publisher.emplace(walker, invocation);
  walker.run_task(import_tree(
      walker, {source, arguments.destination, publisher ? &*publisher : nullptr, arguments.is_resumed}));
  walker.print_summary();
  return walker.get_exit_code();
}

void define_import(const Command& command, ImportArguments& arguments) {
  command.add_text("SOURCE_DIRECTORY", arguments.source_directory, "A local directory");
  command.add_path("PATH", arguments.destination,
                   "Absolute path of the copy; without --resume, it must not exist");
  add_data_directory_option(command, arguments.data_directory,
                            "Becomes the content store of a local cluster that has none");
  command.add_flag("--resume", arguments.is_resumed, "Complete an earlier import to PATH");
  command.add_flag("-q,--quiet", arguments.is_quiet, "Show no progress");
}

}  // namespace

void add_import_command(CommandLine& command_line) {
  command_line.add_call_command<ImportArguments>(
      {"import", "Files and trees", "Copy a local directory tree",
       "import --uid 0 --data-directory demo/contents /data/run1 /run1"},
      run_import, define_import);
}

}  // namespace fieldlock::cli
