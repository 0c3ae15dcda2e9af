// The subcommands that make one call on one path. Those that also work on trees are in tree_commands.cc.

#include <absl/cleanup/cleanup.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <iterator>
#include <limits>
#include <tuple>

#include "cli/command_line.h"
#include "client/runtime/directory_listing.h"
#include "common/json/call_json.h"
#include "common/json/enum_names.h"
#include "fieldlock/acl.h"

namespace fieldlock::cli {
namespace {

constexpr auto section = "Operations";
using Int64Limits = std::numeric_limits<std::int64_t>;

struct ListArguments {
  List request;
  std::optional<std::uint32_t> limit;
};

struct LockArguments {
  Lock request;
  std::uint32_t hold_ms = 0;
};

int run_request(const AnyRequest& request, const Invocation& invocation) {
  return invocation.print_result(request,
                                 invocation.open_session().execute(request, invocation.get_call_options()));
}

int run_wait(const Wait& request, const Invocation& invocation) {
  Client client = invocation.open_session();
  CallOptions options = invocation.get_call_options();
  // Without --timeout-ms, only servers that do not answer end the command.
  if (!invocation.timeout_ms) options.timeout = std::chrono::minutes{10};
  Result<AnyReply> result = client.execute(request, options);
  while (!invocation.timeout_ms && !result && result.error().status == Status::not_found)
    result = client.execute(request, options);
  return invocation.print_result(request, result);
}

/// Without a limit, the reply holds the entries of all pages.
int run_list(const ListArguments& arguments, const Invocation& invocation) {
  List request = arguments.request;
  request.limit = arguments.limit.value_or(max_list_entry_count);
  if (arguments.limit) return run_request(request, invocation);
  Client client = invocation.open_session();
  ListReply listing;
  const Result<void> result =
      client::list_pages(client, std::move(request), invocation.get_call_options(), [&](ListReply& page) {
        std::ranges::move(page.entries, std::back_inserter(listing.entries));
        return true;
      });
  if (!result) return invocation.print_result(arguments.request, std::unexpected(result.error()));
  return invocation.print_result(arguments.request, AnyReply{std::move(listing)});
}

/// Blocks those of SIGHUP, SIGINT and SIGTERM that would end the process, and returns them.
sigset_t block_termination_signals() {
  sigset_t blocked_signals;
  ::pthread_sigmask(SIG_BLOCK, nullptr, &blocked_signals);
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal_number : {SIGHUP, SIGINT, SIGTERM}) {
    struct sigaction action{};
    ::sigaction(signal_number, nullptr, &action);
    if (action.sa_handler == SIG_DFL && ::sigismember(&blocked_signals, signal_number) == 0)
      ::sigaddset(&signals, signal_number);
  }
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

/// Returns after `duration`, or once one of the blocked `signals` is pending. That signal stays pending.
void wait_for_signal(const sigset_t& signals, std::chrono::nanoseconds duration) {
  const auto deadline = std::chrono::steady_clock::now() + duration;
  // A stop and a continuation of the process interrupt the wait.
  for (; duration.count() > 0; duration = deadline - std::chrono::steady_clock::now()) {
    const timespec timeout{.tv_sec = duration / std::chrono::seconds{1},
                           .tv_nsec = (duration % std::chrono::seconds{1}).count()};
    if (const int signal_number = ::sigtimedwait(&signals, nullptr, &timeout); signal_number > 0) {
      std::ignore = std::raise(signal_number);
      return;
    }
  }
}

int run_lock(const LockArguments& arguments, const Invocation& invocation) {
  sigset_t signals;
  ::sigemptyset(&signals);
  // A pending signal ends the process only after ~Client has released the lock.
  const absl::Cleanup unblock_signals = [&] { ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr); };
  Client client = invocation.open_session();
  const Result<AnyReply> result = client.execute(arguments.request, invocation.get_call_options());
  if (result) signals = block_termination_signals();
  const int exit_code = invocation.print_result(arguments.request, result);
  if (result && std::fflush(stdout) == 0)
    wait_for_signal(signals, std::chrono::milliseconds{arguments.hold_ms});
  return exit_code;
}

/// `example` holds the arguments that follow the operation's name. `define` adds those other than the call
/// options.
template <class Request>
void add_operation(CommandLine& command_line, const std::string& summary, const std::string& example,
                   auto define) {
  const std::string name{get_operation_name(Request{})};
  command_line.add_call_command<Request>({name, section, summary, name + ' ' + example}, run_request, define);
}

void define_path(const Command& command, auto& request) { command.add_path("PATH", request.location); }

void define_xattr_name(const Command& command, auto& request) {
  define_path(command, request);
  command.add_text("NAME", request.name, "Name with its namespace, such as user.checksum");
}

void add_time_option(const Command& command, const std::string& name, TimeUpdate& update) {
  command.add_parsed(name, "NS|now", "Nanoseconds since 1970 (default: unchanged)",
                     [name, &update](const auto& text) {
                       update.kind = text == "now" ? TimeUpdate::Kind::now : TimeUpdate::Kind::value;
                       if (text != "now")
                         update.time_ns = parse_integer(name, text, Int64Limits::min(), Int64Limits::max());
                     });
}

/// Linux has 12 bits for the major number and 20 for the minor.
std::uint64_t parse_device_number(std::string_view text) {
  const std::size_t colon_index = text.find(':');
  const std::string_view minor_text =
      colon_index == std::string_view::npos ? "" : text.substr(colon_index + 1);
  return makedev(parse_integer("MAJOR of --device", text.substr(0, colon_index), 0, (1 << 12) - 1),
                 parse_integer("MINOR of --device", minor_text, 0, (1 << 20) - 1));
}

void define_create(const Command& command, Create& request) {
  define_path(command, request);
  command.add_mode("-m,--mode", request.mode, "Permission bits (default: 644)");
  const std::string type_names = "file, fifo, socket, character_device or block_device";
  command.add_parsed("--type", "TYPE", type_names + " (default: file)",
                     [type_names, &request](const auto& text) {
                       const std::optional<FileType> type = parse_enum_name<FileType>(text);
                       if (!type || type == FileType::directory || type == FileType::symlink)
                         throw CLI::ValidationError{"--type", "must be " + type_names};
                       request.type = *type;
                     });
  command.add_parsed("--device", "MAJOR:MINOR", "Number of a device (default: 0:0)",
                     [&request](const auto& text) { request.device_number = parse_device_number(text); });
}

void add_name_operations(CommandLine& command_line) {
  add_operation<Create>(command_line, "Create an empty or special file; fails if the name exists",
                        "--mode 600 /out/a.bam", define_create);
  add_operation<Symlink>(command_line, "Create a symbolic link", "run1/a.bam /out/latest",
                         [](const Command& command, Symlink& request) {
                           command.add_text("TARGET", request.target, "Content of the link");
                           command.add_path("PATH", request.location, "Absolute path of the link");
                         });
  add_operation<Link>(command_line, "Create a hard link", "/reference/genome.fa /task1/genome.fa",
                      [](const Command& command, Link& request) {
                        define_path(command, request);
                        command.add_path("NEW_PATH", request.new_location, "Additional name");
                      });
  add_operation<Rename>(command_line, "Move a name atomically", "/out/a.tmp /out/a.bam",
                        [](const Command& command, Rename& request) {
                          define_path(command, request);
                          command.add_path("NEW_PATH", request.new_location, "New name");
                          command.add_flag("--no-replace", request.no_replace, "Fail if NEW_PATH exists");
                          command.add_flag("--exchange", request.should_exchange, "Swap two existing names");
                        });
  add_operation<Unlink>(command_line, "Remove the name of a file or symlink", "/out/a.bam",
                        define_path<Unlink>);
  add_operation<Rmdir>(command_line, "Remove an empty directory", "/out/run1", define_path<Rmdir>);
}

void add_read_operations(CommandLine& command_line) {
  add_operation<Stat>(command_line, "Show an inode's attributes", "--groups ownership,size /out/a.bam",
                      [](const Command& command, Stat& request) {
                        define_path(command, request);
                        command.add_groups(request.groups,
                                           "Of link, ownership, xattr, size, dirstat (default: all)");
                        command.add_flag("--no-follow", request.follow, "Describe a symlink itself", false);
                      });
  add_operation<Access>(command_line, "Check permissions; the exit code is the answer",
                        "--mask 6 --uid 1000 /out/a.bam", [](const Command& command, Access& request) {
                          define_path(command, request);
                          command.add_count("--mask", request.mask,
                                            "Sum of 4 (read), 2 (write), 1 (execute); default: 0");
                        });
  add_operation<Totals>(command_line, "Show a directory's recursive counts and bytes", "/out",
                        define_path<Totals>);
  add_operation<Readlink>(command_line, "Show a symlink's target", "/out/latest", define_path<Readlink>);
  add_operation<Locate>(command_line, "Show the servers of an inode and its fragments", "/out",
                        define_path<Locate>);
  command_line.add_call_command<Wait>(
      {"wait", section, "Wait until a path exists; without --timeout-ms, for ever",
       "wait --timeout-ms 60000 /out/done"},
      run_wait, [](const Command& command, Wait& request) {
        define_path(command, request);
        command.add_flag("--no-follow", request.follow, "Accept a symlink without a target", false);
      });
  command_line.add_call_command<ListArguments>(
      {"list", section, "List a directory's entries, unsorted", "list --groups size --limit 100 --json /out"},
      run_list, [](const Command& command, ListArguments& arguments) {
        define_path(command, arguments.request);
        command.add_groups(arguments.request.groups, "Field groups to add to each entry (default: none)");
        command.add_count("--limit", arguments.limit, "Read one page of this size (default: all pages)");
        command.add_text("--cursor", arguments.request.cursor, "Continue after an earlier page");
      });
}

void define_set_acl(const Command& command, SetAcl& request) {
  define_path(command, request);
  command.add_parsed("ACL", "", "All entries, as for setfacl --set, with numeric ids; '' removes the ACL",
                     [&request](const std::string& text) {
                       auto acl = parse_acl(text);
                       if (!acl) throw CLI::ValidationError{"ACL", acl.error()};
                       request.acl = std::move(*acl);
                     });
  command.get_app().add_flag_callback(
      "--default", [&request] { request.kind = AclKind::default_acl; },
      "Set a directory's default ACL, which its new entries inherit");
}

void add_attribute_operations(CommandLine& command_line) {
  add_operation<SetAcl>(command_line, "Replace a POSIX ACL, which stat shows",
                        "/out/a.bam u::rw,u:1000:r,g::r,o::-", define_set_acl);
  add_operation<SetSize>(command_line, "Set a file's size", "/out/a.bam 1048576",
                         [](const Command& command, SetSize& request) {
                           define_path(command, request);
                           command.add_parsed("SIZE", "", "Bytes", [&](const std::string& text) {
                             request.size = parse_integer("SIZE", text, 0, Int64Limits::max());
                           });
                         });
  add_operation<SetTimes>(command_line, "Set the access and modification times", "--mtime-ns now /out/a.bam",
                          [](const Command& command, SetTimes& request) {
                            define_path(command, request);
                            add_time_option(command, "--atime-ns", request.atime);
                            add_time_option(command, "--mtime-ns", request.mtime);
                            command.add_flag("--no-follow", request.follow, "Change a symlink itself", false);
                          });
}

void define_set_xattr(const Command& command, SetXattr& request) {
  define_xattr_name(command, request);
  command.add_text("VALUE", request.value, "Up to 64 KiB");
  const auto add_condition = [&](const char* name, XattrCondition condition, const char* description) {
    return command.get_app().add_flag_callback(
        name, [&request, condition] { request.condition = condition; }, description);
  };
  add_condition("--create", XattrCondition::create, "Fail if the attribute exists")
      ->excludes(add_condition("--replace", XattrCondition::replace, "Fail if the attribute is absent"));
}

void add_xattr_operations(CommandLine& command_line) {
  add_operation<SetXattr>(command_line, "Set an extended attribute", "/out/a.bam user.stage aligned",
                          define_set_xattr);
  add_operation<GetXattr>(command_line, "Show an extended attribute", "/out/a.bam user.stage",
                          define_xattr_name<GetXattr>);
  add_operation<RemoveXattr>(command_line, "Remove an extended attribute", "/out/a.bam user.stage",
                             define_xattr_name<RemoveXattr>);
  add_operation<ListXattr>(command_line, "List the names of extended attributes", "/out/a.bam",
                           define_path<ListXattr>);
}

void add_lock_operations(CommandLine& command_line) {
  constexpr auto groups_description = "Of link, ownership, xattr, size (default: all four)";
  command_line.add_call_command<LockArguments>(
      {"lock", section, "Take an explicit lock, print its token, and release it at exit",
       "lock --groups xattr --hold-ms 1000 /out/a.bam"},
      run_lock, [](const Command& command, LockArguments& arguments) {
        define_path(command, arguments.request);
        command.add_groups(arguments.request.groups, groups_description);
        command.add_flag("--shared", arguments.request.is_exclusive, "Admit other shared holders", false);
        command.add_count("--hold-ms", arguments.hold_ms, "Keep the lock this long (default: 0)");
      });
  add_operation<Unlock>(command_line, "Release this session's lock; only batch keeps one across calls",
                        "--groups xattr /out/a.bam", [](const Command& command, Unlock& request) {
                          define_path(command, request);
                          command.add_groups(request.groups, groups_description);
                        });
}

}  // namespace

void add_operation_commands(CommandLine& command_line) {
  add_name_operations(command_line);
  add_read_operations(command_line);
  add_attribute_operations(command_line);
  add_xattr_operations(command_line);
  add_lock_operations(command_line);
}

}  // namespace fieldlock::cli
