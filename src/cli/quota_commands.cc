// The subcommands on quotas and usage.

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <cstdio>
#include <limits>

#include "cli/command_line.h"

namespace fieldlock::cli {
namespace {

constexpr auto section = "Operations";

/// Takes "none", or digits with an optional suffix that multiplies them by a power of `suffix_base`.
std::uint64_t parse_limit(std::string_view option_name, std::string_view text, std::int64_t suffix_base) {
  if (text == "none") return no_quota_limit;
  constexpr std::string_view suffixes = "KMGTP";
  const std::size_t suffix_index =
      text.size() < 2
          ? std::string_view::npos
          : suffixes.find(static_cast<char>(std::toupper(static_cast<unsigned char>(text.back()))));
  std::int64_t factor = 1;
  if (suffix_index != std::string_view::npos) {
    text.remove_suffix(1);
    for (std::size_t power = 0; power <= suffix_index; ++power) factor *= suffix_base;
  }
  return parse_integer(option_name, text, 0, std::numeric_limits<std::int64_t>::max() / factor) * factor;
}

bool is_counting(Client& client, const Location& location, const CallOptions& options) {
  const Result<QuotaReply> reply = client.call(GetQuota{location}, options);
  return reply && std::ranges::any_of(reply->quotas, &Quota::is_counting);
}

int run_set(const SetQuota& request, const Invocation& invocation) {
  if (!request.file_limit && !request.byte_limit) throw CLI::RequiredError{"--files or --bytes"};
  Client client = invocation.open_session();
  const CallOptions options = invocation.get_call_options();
  Result<AnyReply> result = client.execute(request, options);
  // Only an explicit timeout ends the wait for the count of a large tree.
  while (!result && result.error().status == Status::unknown && !invocation.timeout_ms) {
    const bool should_continue = is_counting(client, request.location, options);
    if (should_continue) fmt::print(stderr, "fieldlock: the servers are still counting the directories\n");
    result = client.resend(result.error().pending);
    if (!should_continue) break;
  }
  return invocation.print_result(request, result);
}

int run_remove(const RemoveQuota& request, const Invocation& invocation) {
  Client client = invocation.open_session();
  const CallOptions options = invocation.get_call_options();
  const Result<StatReply> directory = client.stat(request.location, Groups::none, options);
  const Result<QuotaReply> reply = client.call(GetQuota{request.location}, options);
  if (directory && reply &&
      std::ranges::count(reply->quotas, directory->attributes.inode, &Quota::directory) == 0) {
    return invocation.print_result(
        request,
        std::unexpected(Error{.status = Status::no_data, .message = "the path has no quota of its own"}));
  }
  return invocation.print_result(request, client.execute(request, options));
}

int run_read(const AnyRequest& request, const Invocation& invocation) {
  return invocation.print_result(request,
                                 invocation.open_session().execute(request, invocation.get_call_options()));
}

}  // namespace

void add_quota_commands(CommandLine& command_line) {
  CLI::App& parent =
      *command_line.get_app().add_subcommand("quota", "Limit the files and bytes beneath a directory");
  parent.group(section)->footer("")->require_subcommand(1);
  Invocation& invocation = command_line.get_invocation();
  const auto define_path = [&](const Command& command, auto& request) {
    command.add_path("PATH", request.location);
    command.add_call_options(invocation);
  };
  command_line.add_command<SetQuota>(
      parent,
      {"set", "Commands", "Create a quota, or change its limits",
       "quota set /labs/smith --files 10M --bytes 50T\nquota set /labs/smith --files none"},
      run_set, [&](const Command& command, SetQuota& request) {
        command.add_parsed(
            "--files", "COUNT|none", "Names, subdirectories included; K, M and G are powers of 1000",
            [&request](const std::string& text) { request.file_limit = parse_limit("--files", text, 1000); });
        command.add_parsed(
            "--bytes", "COUNT|none", "Sum of the file sizes; K, M, G, T and P are powers of 1024",
            [&request](const std::string& text) { request.byte_limit = parse_limit("--bytes", text, 1024); });
        define_path(command, request);
      });
  command_line.add_command<GetQuota>(
      parent,
      {"get", "Commands", "Show the quotas that apply to a path, and their usage",
       "quota get /labs/smith/run1"},
      run_read, define_path);
  command_line.add_command<ListQuotas>(
      parent,
      {"list", "Commands", "Show all quotas, or those beneath a directory", "quota list\nquota list /labs"},
      run_read, [&](const Command& command, ListQuotas& request) {
        command.add_text("PATH", request.location.path, "Absolute path (default: /)")->required(false);
        command.add_call_options(invocation);
      });
  command_line.add_command<RemoveQuota>(
      parent, {"remove", "Commands", "Remove a directory's quota", "quota remove /labs/smith"}, run_remove,
      define_path);
  command_line.add_call_command<GetUsage>(
      {"usage", section, "Show the files and bytes of each user and group", "usage --json"}, run_read,
      [](const Command& /*command*/, GetUsage& /*request*/) {});
}

}  // namespace fieldlock::cli
