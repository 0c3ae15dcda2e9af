#include <unistd.h>

#include <array>
#include <cstdlib>
#include <span>

#include "cli/monitoring_commands.h"
#include "cli/terminal_text.h"
#include "common/protocol/inspection_text.h"

namespace fieldlock::cli {
namespace {

constexpr std::array<std::string_view, 5> dimensions{"operation", "user", "client", "directory", "job"};

struct TopArguments {
  std::vector<std::string> dimensions;  ///< Empty for all.
  std::uint32_t interval_ms = 2000;
  std::uint32_t max_row_count = 8;
  std::optional<std::uint32_t> sample_count;
};

std::string format_key(const std::string& text) { return escape_for_terminal(text); }
std::string format_key(std::uint32_t uid) { return fmt::format("uid {}", uid); }
std::string format_key(const ClientDescription& client) { return describe_client(client); }

void write_key(JsonWriter& writer, std::string_view dimension, const std::string& text) {
  writer.write(dimension, text);
}
void write_key(JsonWriter& writer, std::string_view /*dimension*/, std::uint32_t uid) {
  writer.write("uid", uid);
}
void write_key(JsonWriter& writer, std::string_view /*dimension*/, const ClientDescription& client) {
  write_client(writer, client);
}

/// Formats one sample.
class ActivityView {
 public:
  ActivityView(const TopArguments& arguments, const Activity& activity)
      : arguments_(arguments), activity_(activity) {}

  void write_json(JsonWriter& writer) const {
    writer.write("interval_ms", arguments_.interval_ms);
    write_totals(writer, activity_.totals);
    visit_tables([&](std::string_view dimension, std::string_view json_key, const auto& rows) {
      write_objects(writer, json_key, rows, [&](JsonWriter& /*writer*/, const auto& row) {
        write_key(writer, dimension, row.key);
        write_totals(writer, row.totals);
      });
    });
  }

  [[nodiscard]] std::string format_text() const {
    std::string text = fmt::format("{:>10}  {:>10}  {:>9}  {:>9}\n{}all calls\n", "CALLS/S", "ERRORS/S",
                                   "MEAN MS", "MAX MS", format_totals(activity_.totals));
    visit_tables([&](std::string_view dimension, std::string_view /*json_key*/, const auto& rows) {
      text += fmt::format("\nBy {}:\n", dimension);
      for (const auto& row : rows) text += format_totals(row.totals) + format_key(row.key) + "\n";
    });
    return text + "\n";
  }

 private:
  void visit_tables(auto visit) const {
    const auto visit_table = [&](std::string_view dimension, std::string_view json_key, const auto& rows) {
      if (!arguments_.dimensions.empty() && std::ranges::count(arguments_.dimensions, dimension) == 0) return;
      visit(dimension, json_key,
            std::span{rows}.first(std::min<std::size_t>(rows.size(), arguments_.max_row_count)));
    };
    visit_table(dimensions[0], "operations", activity_.operations);
    visit_table(dimensions[1], "users", activity_.users);
    visit_table(dimensions[2], "clients", activity_.clients);
    visit_table(dimensions[3], "directories", activity_.directories);
    visit_table(dimensions[4], "jobs", activity_.jobs);
  }

  static std::uint64_t get_mean_latency_us(const CallTotals& totals) {
    return totals.total_latency_us / std::max<std::uint64_t>(totals.call_count, 1);
  }

  static void write_totals(JsonWriter& writer, const CallTotals& totals) {
    writer.write("call_count", totals.call_count);
    writer.write("error_count", totals.error_count);
    writer.write("mean_latency_us", get_mean_latency_us(totals));
    writer.write("max_latency_us", totals.max_latency_us);
  }

  [[nodiscard]] std::string format_totals(const CallTotals& totals) const {
    const auto get_rate = [&](std::uint64_t count) {
      return static_cast<double>(count) * 1e3 / arguments_.interval_ms;
    };
    return fmt::format("{:>10.1f}  {:>10.1f}  {:>9.2f}  {:>9.2f}  ", get_rate(totals.call_count),
                       get_rate(totals.error_count), static_cast<double>(get_mean_latency_us(totals)) / 1e3,
                       static_cast<double>(totals.max_latency_us) / 1e3);
  }

  const TopArguments& arguments_;
  const Activity& activity_;
};

int run_top(const TopArguments& arguments, const Invocation& invocation) {
  const Cluster cluster = invocation.open_cluster();
  const bool is_live = !arguments.sample_count && !invocation.is_json && isatty(STDOUT_FILENO) == 1;
  const std::string clear_screen = is_live ? "\x1B[H\x1B[J" : "";
  for (std::uint32_t index = 0; is_live || index < arguments.sample_count.value_or(1); ++index) {
    const auto activity =
        get_value_or_throw(cluster.sample_activity(std::chrono::milliseconds{arguments.interval_ms}));
    const ActivityView view{arguments, activity.value};
    print_report(
        invocation, activity.silent_servers, [&](JsonWriter& writer) { view.write_json(writer); },
        [&] { return clear_screen + view.format_text(); });
  }
  return EXIT_SUCCESS;
}

void parse_dimensions(const std::vector<std::string>& texts, TopArguments& arguments) {
  for (const std::string& text : texts) {
    if (std::ranges::count(dimensions, text) == 0)
      throw CLI::ValidationError{"--by",
                                 fmt::format("{:?} is not one of {}", text, fmt::join(dimensions, ", "))};
  }
  arguments.dimensions = texts;
}

}  // namespace

void add_top_command(CommandLine& command_line) {
  command_line.add_command<TopArguments>(
      command_line.get_app(),
      {"top", monitoring_section, "Show the load by operation, user, client, directory and job",
       "top\ntop --by user,directory --count 1 --json"},
      run_top, [&](const Command& command, TopArguments& arguments) {
        command.add_list("--by", "DIMENSION", "Any of operation, user, client, directory, job (default: all)",
                         [&arguments](const auto& texts) { parse_dimensions(texts, arguments); });
        command.add_count("--interval-ms", arguments.interval_ms, "Length of a sample (default: 2000)");
        command.add_count("--count", arguments.sample_count,
                          "Samples (default: unlimited for text on a terminal, else 1)");
        command.add_count("--limit", arguments.max_row_count, "Rows of each table (default: 8)");
        add_report_options(command, command_line);
      });
}

}  // namespace fieldlock::cli
