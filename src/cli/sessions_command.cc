#include <cstdlib>

#include "cli/monitoring_commands.h"
#include "cli/terminal_text.h"
#include "common/protocol/inspection_text.h"

namespace fieldlock::cli {
namespace {

using Sessions = ClusterReport<std::vector<SessionReport>>;

struct SessionsArguments {
  std::optional<std::uint64_t> evicted_client;
  std::uint32_t block_seconds = 3600;
};

void write_session(JsonWriter& writer, const SessionReport& session) {
  write_client(writer, session.client);
  writer.write("certificate_name", session.certificate_name);
  writer.write("server", session.server);
  writer.write("is_connected", session.is_connected);
  writer.write("age_ms", session.age_ms);
  writer.write("lease_remaining_ms", session.lease_remaining_ms);
  writer.write("call_count", session.call_count);
  writer.write("unacknowledged_revoke_count", session.unacknowledged_revoke_count);
}

std::string format_sessions(const std::vector<SessionReport>& sessions) {
  constexpr std::string_view row_format =
      "{:<16}  {:>6}  {:<9}  {:>7}  {:>8}  {:>5}  {:>7}  {:<16}  {:>7}  {:<10}  {:<16}  {}\n";
  std::string text = fmt::format(row_format, "CLIENT", "SERVER", "STATE", "AGE S", "LEASE MS", "CALLS",
                                 "REVOKES", "HOST", "PID", "USER", "PROGRAM", "CERTIFICATE");
  for (const SessionReport& session : sessions) {
    const ClientProcess process = session.client.process.value_or(ClientProcess{});
    text += fmt::format(row_format, format_client_id(session.client.id), session.server,
                        session.is_connected ? "connected" : "closed", session.age_ms / 1000,
                        session.lease_remaining_ms, session.call_count, session.unacknowledged_revoke_count,
                        escape_for_terminal(process.host), process.pid, escape_for_terminal(process.user),
                        escape_for_terminal(process.program), escape_for_terminal(session.certificate_name));
  }
  return text;
}

std::string describe_eviction(const Sessions& sessions, std::uint32_t block_seconds) {
  return fmt::format(
      "{}Servers reject the client for {} s.\n",
      sessions.value.empty() ? "The client had no session. " : "Its grants end with its lease. ",
      block_seconds);
}

int run_sessions(const SessionsArguments& arguments, const Invocation& invocation) {
  const Cluster cluster = invocation.open_cluster();
  const std::optional<std::uint64_t>& client = arguments.evicted_client;
  const Sessions sessions =
      get_value_or_throw(client ? cluster.evict_client(*client, std::chrono::seconds{arguments.block_seconds})
                                : cluster.list_sessions());
  print_report(
      invocation, sessions.silent_servers,
      [&](JsonWriter& writer) { write_objects(writer, "sessions", sessions.value, write_session); },
      [&] {
        return format_sessions(sessions.value) +
               (client ? describe_eviction(sessions, arguments.block_seconds) : "");
      });
  if (client && !sessions.silent_servers.empty())
    throw CommandError{
        "the client may still use the servers that did not answer; repeat the command when they run"};
  return EXIT_SUCCESS;
}

}  // namespace

void add_sessions_command(CommandLine& command_line) {
  command_line.add_command<SessionsArguments>(
      command_line.get_app(),
      {"sessions", monitoring_section, "List the sessions of clients, or evict a client",
       "sessions\nsessions --evict 5f1c09a2e47b3d81"},
      run_sessions, [&](const Command& command, SessionsArguments& arguments) {
        CLI::Option* evict =
            command.add_parsed("--evict", "CLIENT", "Disconnect this client, and reject it for a while",
                               [&arguments](const std::string& text) {
                                 arguments.evicted_client = parse_hexadecimal_id("--evict", text);
                               });
        command
            .add_count("--block-seconds", arguments.block_seconds,
                       "Time of rejection (default: 3600); 0 ends one")
            ->needs(evict);
        add_report_options(command, command_line);
      });
}

}  // namespace fieldlock::cli
