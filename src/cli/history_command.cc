#include <fmt/format.h>

#include <cstdlib>
#include <fstream>

#include "cli/command_line.h"
#include "cli/terminal_text.h"
#include "common/json/json_writer.h"
#include "history/checker.h"

namespace fieldlock::cli {
namespace {

constexpr int undecided_exit_code = 3;

struct HistoryArguments {
  std::string path;
  std::optional<std::uint32_t> quiet_ms;
};

std::vector<HistoryRecord> read_history(const std::string& path) {
  std::ifstream file{path};
  std::vector<HistoryRecord> records;
  std::size_t line_number = 0;
  for (std::string line; std::getline(file, line);) {
    ++line_number;
    if (trim_line(line).empty()) continue;
    std::expected<HistoryRecord, std::string> record = parse_history_record(trim_line(line));
    if (!record)
      throw CommandError{escape_for_terminal(fmt::format("{}:{}: {}", path, line_number, record.error()))};
    records.push_back(std::move(*record));
  }
  if (!file.eof())
    throw CommandError{fmt::format("cannot read {}: {}", escape_for_terminal(path), describe_errno())};
  if (records.empty()) throw CommandError{fmt::format("{} holds no calls", escape_for_terminal(path))};
  return records;
}

std::string format_report_json(const history::Report& report) {
  std::string output;
  JsonWriter writer{output};
  writer.begin_object();
  writer.write("verdict", get_verdict_name(report.get_verdict()));
  writer.write("call_count", report.call_count);
  writer.write_key("checks");
  writer.begin_object();
  for (std::size_t index = 0; index < history::check_count; ++index) {
    const auto check = static_cast<history::Check>(index);
    writer.write_key(get_check_name(check));
    writer.begin_object();
    writer.write("case_count", report.get_counts(check).case_count);
    writer.write("violation_count", report.get_counts(check).violation_count);
    writer.write("undecided_count", report.get_counts(check).undecided_count);
    writer.end_object();
  }
  writer.end_object();
  writer.write_key("violations");
  writer.begin_array();
  for (const history::Violation& violation : report.violations) {
    writer.begin_object();
    writer.write("check", get_check_name(violation.check));
    writer.write("record_index", violation.record_index);
    writer.write("message", violation.message);
    writer.end_object();
  }
  writer.end_array();
  writer.end_line();
  return output;
}

int run_check_history(const HistoryArguments& arguments, const Invocation& invocation) {
  history::CheckOptions options;
  if (arguments.quiet_ms) options.quiet_duration_ns = std::int64_t{*arguments.quiet_ms} * 1'000'000;
  const history::Report report = history::check_history(read_history(arguments.path), options);
  fmt::print("{}", invocation.is_json ? format_report_json(report) : format_report(report));
  if (report.get_verdict() == history::Verdict::passed) return EXIT_SUCCESS;
  fmt::print(stderr, "fieldlock: the history did not pass: {}\n", get_verdict_name(report.get_verdict()));
  return report.get_verdict() == history::Verdict::undecided ? undecided_exit_code : EXIT_FAILURE;
}

}  // namespace

void add_history_command(CommandLine& command_line) {
  command_line.add_command<HistoryArguments>(
      command_line.get_app(),
      {.name = "check-history",
       .section = "Tools",
       .summary = "Check a history of calls against the promises",
       .examples = "check-history history.jsonl"},
      run_check_history, [&](const Command& command, HistoryArguments& arguments) {
        command.add_text("FILE", arguments.path, "Written by fieldlock-bench --history on a new cluster");
        command.add_count("--quiet-ms", arguments.quiet_ms,
                          "Quiet time after which totals must be exact (default: 5000)");
        command.add_json_flag(command_line.get_invocation());
      });
}

}  // namespace fieldlock::cli
