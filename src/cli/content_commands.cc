// The subcommands that transfer the contents of files without a mount.

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <limits>

#include "cli/command_line.h"
#include "cli/terminal_text.h"
#include "common/net/descriptor.h"
#include "fieldlock/file_contents.h"

namespace fieldlock::cli {
namespace {

constexpr auto section = "Files and trees";
constexpr std::uint32_t source_mode = std::numeric_limits<std::uint32_t>::max();

struct PutArguments {
  std::string source_path;
  Location location;
  PublishOptions attributes{.mode = source_mode};
};

struct CatArguments {
  std::vector<std::string> paths;
  std::uint64_t offset = 0;
  std::uint64_t length = UINT64_MAX;
};

int run_put(const PutArguments& arguments, const Invocation& invocation) {
  const bool is_standard_input = arguments.source_path == "-";
  const Descriptor source{is_standard_input ? ::dup(STDIN_FILENO)
                                            : ::open(arguments.source_path.c_str(), O_RDONLY | O_CLOEXEC)};
  struct stat status{};
  if (!source.is_open() || ::fstat(source.get(), &status) != 0)
    throw CommandError{fmt::format("cannot open {}: {}", arguments.source_path, describe_errno())};
  if (S_ISDIR(status.st_mode))
    throw CommandError{
        fmt::format("{} is a directory; 'fieldlock import' copies trees", arguments.source_path)};
  PublishOptions attributes = arguments.attributes;
  if (attributes.mode == source_mode)
    attributes.mode =
        S_ISREG(status.st_mode) && !is_standard_input ? status.st_mode & ACCESSPERMS : PublishOptions{}.mode;

  Client client = invocation.open_session();
  const CallOptions options = invocation.get_call_options();
  // The link would refuse these too, but only after the upload.
  const Result<StatReply> target = client.call(Stat{arguments.location, Groups::none, false}, options);
  Result<InodeId> inode;
  if (target && (attributes.no_replace || target->attributes.type == FileType::directory)) {
    inode = std::unexpected(Error{attributes.no_replace ? Status::exists : Status::is_directory});
  } else if (!target && target.error().status != Status::not_found) {
    inode = std::unexpected(target.error());
  } else {
    inode = FileContents{client}.publish_from(source.get(), arguments.location, attributes, options);
  }
  if (invocation.is_json) {
    return invocation.print_result(Create{arguments.location}, inode ? Result<AnyReply>{InodeReply{*inode}}
                                                                     : std::unexpected(inode.error()));
  }
  if (inode) return EXIT_SUCCESS;
  print_call_error("put", arguments.location.path, inode.error(), options.credentials);
  return EXIT_FAILURE;
}

int run_cat(const CatArguments& arguments, const Invocation& invocation) {
  if (invocation.is_json) throw CommandError{"cat prints the bytes of files, so it has no --json"};
  Client client = invocation.open_session();
  FileContents contents{client};
  const CallOptions options = invocation.get_call_options();
  int exit_code = EXIT_SUCCESS;
  for (const std::string& path : arguments.paths) {
    const Result<std::uint64_t> count =
        contents.read_to(STDOUT_FILENO, path, arguments.offset, arguments.length, options);
    if (count) continue;
    print_call_error("cat", path, count.error(), options.credentials);
    exit_code = EXIT_FAILURE;
  }
  return exit_code;
}

}  // namespace

void add_content_commands(CommandLine& command_line) {
  command_line.add_call_command<PutArguments>(
      {.name = "put",
       .section = section,
       .summary = "Publish a local file atomically, in place of any existing one",
       .examples = "put result.bam /out/a.bam"},
      run_put, [](const Command& command, PutArguments& arguments) {
        command.add_text("LOCAL_FILE", arguments.source_path, "The file to copy, or - for standard input");
        command.add_path("PATH", arguments.location);
        command.add_mode("-m,--mode", arguments.attributes.mode,
                         "Permission bits in octal (default: those of LOCAL_FILE, or 644)");
        command.add_flag("--no-replace", arguments.attributes.no_replace, "Fail if PATH exists");
      });
  command_line.add_call_command<CatArguments>(
      {.name = "cat",
       .section = section,
       .summary = "Print the contents of files",
       .examples = "cat /out/a.bam"},
      run_cat, [](const Command& command, CatArguments& arguments) {
        command.add_paths(arguments.paths);
        command.add_byte_count("--offset", arguments.offset, "Start at this offset of each file");
        command.add_byte_count("--length", arguments.length, "Print at most this many bytes of each file");
      });
}

}  // namespace fieldlock::cli
