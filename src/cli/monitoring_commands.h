#pragma once

// What the monitoring subcommands share.

#include <functional>

#include "cli/command_line.h"
#include "common/json/json_writer.h"

namespace fieldlock::cli {

inline constexpr auto monitoring_section = "Monitoring";

void add_top_command(CommandLine& command_line);
void add_locks_command(CommandLine& command_line);
void add_sessions_command(CommandLine& command_line);

/// Adds --config and --json.
void add_report_options(const Command& command, CommandLine& command_line);

/// Writes the members `client` and, if they are known, `host`, `pid`, `user` and `program`.
void write_client(JsonWriter& writer, const ClientDescription& client);

/// Writes an array with an object for each element. `write_members(writer, element)` fills it.
void write_objects(JsonWriter& writer, std::string_view key, const auto& elements, auto write_members) {
  writer.write_key(key);
  writer.begin_array();
  for (const auto& element : elements) {
    writer.begin_object();
    write_members(writer, element);
    writer.end_object();
  }
  writer.end_array();
}

/// Prints one JSON object with --json, and otherwise the text and a warning about `silent_servers`.
void print_report(const Invocation& invocation, const std::vector<std::uint32_t>& silent_servers,
                  const std::function<void(JsonWriter&)>& write_members,
                  const std::function<std::string()>& format_text);

}  // namespace fieldlock::cli
