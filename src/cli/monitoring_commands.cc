#include "cli/monitoring_commands.h"

#include <cstdlib>

#include "cli/terminal_text.h"
#include "common/protocol/inspection_text.h"

namespace fieldlock::cli {
namespace {

void write_slow_operation(JsonWriter& writer, const SlowOperation& operation) {
  writer.write("server", operation.server);
  writer.write("start_time_ns", operation.start_time_ns);
  writer.write("age_ms", operation.age_ms);
  writer.write("operation", operation.operation);
  writer.write("path", operation.path);
  writer.write("uid", operation.uid);
  write_client(writer, operation.client);
  writer.write("reason", get_wait_reason_name(operation.reason));
  writer.write("detail", operation.detail);
}

int run_slow_operations(std::monostate /*arguments*/, const Invocation& invocation) {
  const auto operations = get_value_or_throw(invocation.open_cluster().list_slow_operations());
  print_report(
      invocation, operations.silent_servers,
      [&](JsonWriter& writer) {
        write_objects(writer, "slow_operations", operations.value, write_slow_operation);
      },
      [&] {
        std::string text = operations.value.empty() ? "No slow operations.\n" : "";
        for (const SlowOperation& operation : operations.value) {
          text += fmt::format("{} server {}: {}\n", format_time(operation.start_time_ns), operation.server,
                              describe_slow_operation(operation));
        }
        return text;
      });
  return EXIT_SUCCESS;
}

}  // namespace

void add_report_options(const Command& command, CommandLine& command_line) {
  command.add_config_option(command_line.get_invocation());
  command.add_json_flag(command_line.get_invocation());
}

void write_client(JsonWriter& writer, const ClientDescription& client) {
  if (client.id != 0) writer.write("client", format_client_id(client.id));
  if (!client.process) return;
  writer.write("host", client.process->host);
  writer.write("pid", client.process->pid);
  writer.write("user", client.process->user);
  writer.write("program", client.process->program);
}

void print_report(const Invocation& invocation, const std::vector<std::uint32_t>& silent_servers,
                  const std::function<void(JsonWriter&)>& write_members,
                  const std::function<std::string()>& format_text) {
  std::string output;
  if (invocation.is_json) {
    JsonWriter writer{output};
    writer.begin_object();
    write_members(writer);
    writer.write("silent_servers", silent_servers);
    writer.end_line();
  } else {
    output = format_text();
  }
  fmt::print("{}", output);
  if (std::fflush(stdout) != 0) throw CommandError{"cannot write to standard output: " + describe_errno()};
  if (!invocation.is_json && !silent_servers.empty())
    fmt::print(stderr, "fieldlock: these servers did not answer: {}\n", fmt::join(silent_servers, " "));
}

void add_monitoring_commands(CommandLine& command_line) {
  add_top_command(command_line);
  add_locks_command(command_line);
  add_sessions_command(command_line);
  command_line.add_command<std::monostate>(
      command_line.get_app(),
      {"slow-operations", monitoring_section, "Show recent slow operations, and what they waited for",
       "slow-operations --json"},
      run_slow_operations, [&](const Command& command, std::monostate /*arguments*/) {
        add_report_options(command, command_line);
      });
}

}  // namespace fieldlock::cli
