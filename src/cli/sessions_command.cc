#include <algorithm>
#include <cstdlib>
#include <string>
#include <tuple>
#include <vector>

#include "cli/monitoring_commands.h"
#include "cli/terminal_text.h"
#include "common/protocol/inspection_text.h"

namespace fieldlock::cli {
namespace {

using Sessions = ClusterReport<std::vector<SessionReport>>;

struct SessionsArguments {
  std::optional<std::uint64_t> evicted_client;
  std::optional<std::string> evicted_host;
  bool should_group = false;
  std::optional<std::uint32_t> block_seconds;

  [[nodiscard]] std::uint32_t get_block_seconds() const { return block_seconds.value_or(3600); }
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

auto get_process_key(const SessionReport& session) {
  const ClientProcess process = session.client.process.value_or(ClientProcess{});
  return std::tuple{process.host, process.pid, session.certificate_name};
}

/// The sums over the sessions of one process.
struct ProcessSummary {
  ClientProcess process;
  std::string certificate_name;
  std::uint64_t session_count = 0;
  std::uint64_t call_count = 0;
  std::uint64_t unacknowledged_revoke_count = 0;
};

/// `sessions` is sorted by get_process_key.
std::vector<ProcessSummary> summarize_processes(const std::vector<SessionReport>& sessions) {
  std::vector<ProcessSummary> summaries;
  for (std::size_t index = 0; index < sessions.size(); ++index) {
    const SessionReport& session = sessions[index];
    if (index == 0 || get_process_key(session) != get_process_key(sessions[index - 1]))
      summaries.push_back({session.client.process.value_or(ClientProcess{}), session.certificate_name});
    ++summaries.back().session_count;
    summaries.back().call_count += session.call_count;
    summaries.back().unacknowledged_revoke_count += session.unacknowledged_revoke_count;
  }
  return summaries;
}

void write_summary(JsonWriter& writer, const ProcessSummary& summary) {
  writer.write("host", summary.process.host);
  writer.write("pid", summary.process.pid);
  writer.write("user", summary.process.user);
  writer.write("program", summary.process.program);
  writer.write("certificate_name", summary.certificate_name);
  writer.write("session_count", summary.session_count);
  writer.write("call_count", summary.call_count);
  writer.write("unacknowledged_revoke_count", summary.unacknowledged_revoke_count);
}

std::string format_summaries(const std::vector<ProcessSummary>& summaries) {
  constexpr std::string_view row_format = "{:<16}  {:>7}  {:<10}  {:<16}  {:>8}  {:>5}  {:>7}  {}\n";
  std::string text = fmt::format(row_format, "HOST", "PID", "USER", "PROGRAM", "SESSIONS", "CALLS", "REVOKES",
                                 "CERTIFICATE");
  for (const ProcessSummary& summary : summaries) {
    const ClientProcess& process = summary.process;
    text += fmt::format(row_format, escape_for_terminal(process.host), process.pid,
                        escape_for_terminal(process.user), escape_for_terminal(process.program),
                        summary.session_count, summary.call_count, summary.unacknowledged_revoke_count,
                        escape_for_terminal(summary.certificate_name));
  }
  return text;
}

/// `subject` is "client" or "host".
std::string describe_eviction(const Sessions& sessions, std::string_view subject,
                              std::uint32_t block_seconds) {
  return fmt::format("{} Servers reject the {} for {} s.\n",
                     sessions.value.empty() ? fmt::format("The {} had no session.", subject)
                                            : "Its grants end with its lease.",
                     subject, block_seconds);
}

Result<Sessions> list_or_evict_sessions(const Cluster& cluster, const SessionsArguments& arguments) {
  const std::chrono::seconds duration{arguments.get_block_seconds()};
  if (arguments.evicted_client) return cluster.evict_client(*arguments.evicted_client, duration);
  if (arguments.evicted_host) return cluster.evict_host(*arguments.evicted_host, duration);
  return cluster.list_sessions();
}

int run_sessions(const SessionsArguments& arguments, const Invocation& invocation) {
  const bool is_eviction = arguments.evicted_client || arguments.evicted_host;
  if (arguments.block_seconds && !is_eviction)
    throw CLI::RequiresError{"--block-seconds", "--evict or --evict-host"};
  const std::string_view subject = arguments.evicted_host ? "host" : "client";
  Sessions sessions = get_value_or_throw(list_or_evict_sessions(invocation.open_cluster(), arguments));
  std::ranges::sort(sessions.value, {}, get_process_key);
  print_report(
      invocation, sessions.silent_servers,
      [&](JsonWriter& writer) {
        if (arguments.should_group)
          return write_objects(writer, "processes", summarize_processes(sessions.value), write_summary);
        write_objects(writer, "sessions", sessions.value, write_session);
      },
      [&] {
        return (arguments.should_group ? format_summaries(summarize_processes(sessions.value))
                                       : format_sessions(sessions.value)) +
               (is_eviction ? describe_eviction(sessions, subject, arguments.get_block_seconds()) : "");
      });
  if (is_eviction && !sessions.silent_servers.empty()) {
    throw CommandError{fmt::format(
        "the {} may still use the servers that did not answer; repeat the command when they run", subject)};
  }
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
            .add_parsed("--evict-host", "HOST", "The same for every client on this host, also later ones",
                        [&arguments](const std::string& text) { arguments.evicted_host = text; })
            ->excludes(evict);
        command.add_count("--block-seconds", arguments.block_seconds,
                          "Time of rejection (default: 3600); 0 ends one");
        add_report_options(command, command_line);
        command.add_flag("--by-process", arguments.should_group,
                         "Print one row for each process, such as a mount");
      });
}

}  // namespace fieldlock::cli
