#include "cli/maintenance_job.h"

#include <fmt/format.h>

#include "cli/terminal_text.h"

namespace fieldlock::cli {
namespace {

void write_problem(JsonWriter& writer, const ScrubProblem& problem) {
  writer.begin_object();
  writer.write("kind", problem.kind);
  writer.write("inode", problem.inode);
  writer.write("path", problem.path);
  if (problem.replica) {
    writer.write("shard", std::to_underlying(problem.replica->shard));
    writer.write("server", std::to_underlying(problem.replica->server));
  }
  writer.write("message", problem.message);
  writer.end_object();
}

}  // namespace

void add_job_options(const Command& command, JobArguments& arguments, Invocation& invocation) {
  command.add_flag("-q,--quiet", arguments.is_quiet, "Show no progress");
  command.add_count("--timeout-ms", invocation.timeout_ms,
                    fmt::format("Longest wait for a leader or an answer (default: {})",
                                MaintenanceOptions{}.timeout / 1ms));
  command.add_config_option(invocation);
  command.add_json_flag(invocation);
}

void add_pause_option(const Command& command, JobArguments& arguments) {
  command.add_parsed(
      "--max-pause-ms", "N",
      fmt::format("Longest pause of writes (default: {})", MaintenanceOptions{}.max_pause / 1ms),
      [&](const std::string& text) {
        arguments.max_pause = parse_integer("--max-pause-ms", text, 0, max_write_pause / 1ms) * 1ms;
      });
}

void print_json(const std::function<void(JsonWriter&)>& write_fields) {
  std::string output;
  JsonWriter writer{output};
  writer.begin_object();
  write_fields(writer);
  writer.end_line();
  fmt::print("{}", output);
}

void write_problems(JsonWriter& writer, const std::vector<ScrubProblem>& problems) {
  writer.write_key("problems");
  writer.begin_array();
  for (const ScrubProblem& problem : problems) write_problem(writer, problem);
  writer.end_array();
}

void print_problems(const std::vector<ScrubProblem>& problems) {
  for (const ScrubProblem& problem : problems) {
    std::string subject = problem.path ? ' ' + escape_for_terminal(*problem.path) : "";
    if (problem.inode) subject += fmt::format(" (inode {})", std::to_underlying(*problem.inode));
    fmt::print("{}{}: {}\n", problem.kind, subject, problem.message);
  }
}

}  // namespace fieldlock::cli
