// The subcommands that take several paths and can work on whole trees.

#include <algorithm>

#include "cli/command_line.h"
#include "cli/tree_mutations.h"
#include "cli/tree_reports.h"
#include "common/json/call_json.h"

namespace fieldlock::cli {
namespace {

constexpr auto section = "Files and trees";

template <class Request>
struct MutationArguments {
  Request request;  ///< Without its location.
  std::vector<std::string> paths;
  bool is_recursive = false;
  bool is_quiet = false;
};

struct RmArguments {
  std::vector<std::string> paths;
  RemoveOptions options;
  bool is_quiet = false;
};

template <class Request>
int run_for_each_path(const MutationArguments<Request>& arguments, const Invocation& invocation) {
  Client client = invocation.open_session();
  Request request = arguments.request;
  int exit_code = 0;
  for (const std::string& path : arguments.paths) {
    request.location = path;
    const Result<AnyReply> result = client.execute(request, invocation.get_call_options());
    exit_code = std::max(exit_code, invocation.print_result(request, result));
  }
  return exit_code;
}

template <class Request>
int run_mutation(const MutationArguments<Request>& arguments, const Invocation& invocation) {
  if (!arguments.is_recursive) return run_for_each_path(arguments, invocation);
  Request request = arguments.request;
  TreeWalker walker{invocation, get_operation_name(request), arguments.is_quiet};
  if constexpr (std::same_as<Request, Mkdir>) {
    walker.run_task(make_directories(walker, arguments.paths, request));
  } else {
    for (const std::string& path : arguments.paths) {
      request.location = path;
      walker.run_task(change_tree(walker, request));
    }
  }
  walker.print_summary();
  return walker.get_exit_code();
}

int run_rm(const RmArguments& arguments, const Invocation& invocation) {
  TreeWalker walker{invocation, "rm", arguments.is_quiet || !arguments.options.is_recursive};
  for (const std::string& path : arguments.paths)
    walker.run_task(remove_path(walker, path, arguments.options));
  walker.print_summary();
  return walker.get_exit_code();
}

void define_operands(const Command& command, auto& arguments) {
  command.add_paths(arguments.paths);
  command.add_flag("-q,--quiet", arguments.is_quiet, "Show no progress");
}

void define_mkdir(const Command& command, MutationArguments<Mkdir>& arguments) {
  command.add_flag("-p,--parents", arguments.is_recursive,
                   "Create missing ancestors; accept existing directories");
  command.add_mode("-m,--mode", arguments.request.mode, "Permission bits (default: 755)");
  command.add_count("--fragments", arguments.request.fragment_count, "Initial fragments, a power of two");
  command.add_count("--servers", arguments.request.server_count, "Servers to spread the fragments over");
  define_operands(command, arguments);
}

void define_chmod(const Command& command, MutationArguments<Chmod>& arguments) {
  command.add_mode("MODE", arguments.request.mode, "Octal permission bits, such as 640 or 2775");
  command.add_flag("-R,--recursive", arguments.is_recursive, "Include everything below, except symlinks");
  define_operands(command, arguments);
}

void define_chown(const Command& command, MutationArguments<Chown>& arguments) {
  command.add_parsed("OWNER", "", "Numeric UID, UID:GID or :GID", [&](std::string_view text) {
    const std::size_t colon = text.find(':');
    if (colon != 0) arguments.request.uid = parse_uint32("UID", text.substr(0, colon));
    if (colon != std::string_view::npos) arguments.request.gid = parse_uint32("GID", text.substr(colon + 1));
  });
  command.add_flag("-R,--recursive", arguments.is_recursive, "Include everything below; follow no symlink");
  command.add_flag("--no-follow", arguments.request.follow, "Change a symlink itself", false);
  define_operands(command, arguments);
}

void define_rm(const Command& command, RmArguments& arguments) {
  command.add_flag("-r,-R,--recursive", arguments.options.is_recursive,
                   "Remove directories with their contents");
  command.add_flag("-f,--force", arguments.options.ignores_missing, "Ignore a PATH that does not exist");
  define_operands(command, arguments);
}

void define_report(const Command& command, auto& arguments) {
  command.add_flag("-U,--unsorted", arguments.is_sorted, "Print lines as they arrive, in bounded memory",
                   false);
  define_operands(command, arguments);
}

void define_ls(const Command& command, LsArguments& arguments) {
  command.add_flag("-l,--long", arguments.is_long, "Add mode, links, uid, gid, bytes and modification time");
  command.add_flag("-R,--recursive", arguments.is_recursive, "Include subdirectories");
  define_report(command, arguments);
}

void define_du(const Command& command, DuArguments& arguments) {
  CLI::Option* depth =
      command.add_count("-d,--max-depth", arguments.max_depth, "Levels to show below each PATH");
  command.get_app()
      .add_flag_callback(
          "-s,--summarize", [&] { arguments.max_depth = 0; }, "Show only each PATH")
      ->excludes(depth);
  define_report(command, arguments);
}

}  // namespace

void add_tree_commands(CommandLine& command_line) {
  const auto add_max_rate = [&invocation = command_line.get_invocation()](auto define) {
    return [&invocation, define](const Command& command, auto& arguments) {
      define(command, arguments);
      command.add_max_rate_option(invocation, "Entries of a tree");
    };
  };
  command_line.add_call_command<LsArguments>(
      {"ls", section, "List directories, sorted by name", "ls -l /out\nls -R --json /out"}, run_ls,
      add_max_rate(define_ls));
  command_line.add_call_command<DuArguments>(
      {"du", section, "Show the recursive bytes, files and subdirectories of directories", "du -d 1 /out"},
      run_du, add_max_rate(define_du));
  command_line.add_call_command<MutationArguments<Mkdir>>(
      {"mkdir", section, "Create directories",
       "mkdir -p /out/run1 /out/run2\nmkdir --fragments 64 --servers 8 /hot"},
      run_mutation<Mkdir>, define_mkdir);
  command_line.add_call_command<RmArguments>(
      {"rm", section, "Remove files or whole trees", "rm /out/a.bam\nrm -rf /out/run1"}, run_rm,
      add_max_rate(define_rm));
  command_line.add_call_command<MutationArguments<Chmod>>(
      {"chmod", section, "Set permission bits", "chmod 640 /out/a.bam\nchmod -R 750 /out"},
      run_mutation<Chmod>, add_max_rate(define_chmod));
  command_line.add_call_command<MutationArguments<Chown>>(
      {"chown", section, "Set the owner and the group", "chown 1000:100 /out/a.bam\nchown -R :100 /out"},
      run_mutation<Chown>, add_max_rate(define_chown));
}

}  // namespace fieldlock::cli
