#include "cli/command_line.h"

#include <fmt/format.h>

#include <charconv>
#include <limits>
#include <sstream>

#include "cli/terminal_text.h"
#include "common/json/enum_names.h"

namespace fieldlock::cli {
namespace {

constexpr int usage_exit_code = 2;
constexpr std::size_t help_column_width = 34;

bool is_positional(const std::string& name) { return !name.starts_with('-'); }

std::string parse_path(const std::string& argument_name, const std::string& path) {
  if (!path.starts_with('/')) {
    throw CLI::ValidationError{argument_name, fmt::format("expected an absolute path, not '{}'", path)};
  }
  return path;
}

std::string format_examples(const std::string& examples) {
  std::string text = "Examples:";
  std::istringstream lines{examples};
  for (std::string line; std::getline(lines, line);) text += "\n  fieldlock " + line;
  return text;
}

std::string format_usage_error(const CLI::App* app, const CLI::Error& error) {
  // A misspelled option or subcommand explains a missing argument better than the missing argument does.
  const std::vector<std::string> extras = app->remaining(/*recurse=*/true);
  const bool has_extras = !extras.empty() && extras.front() != "--";
  std::string message = error.what();
  if (has_extras) {
    const bool is_command = app->get_subcommands().empty() && !extras.front().starts_with('-');
    message = fmt::format("{} '{}'", is_command ? "unknown command" : "unexpected argument", extras.front());
  }
  return fmt::format("fieldlock: {}\nRun with --help for the usage.\n", escape_for_terminal(message));
}

}  // namespace

std::int64_t parse_integer(std::string_view argument_name, std::string_view text, std::int64_t min,
                           std::int64_t max, int base) {
  std::int64_t value = 0;
  const char* text_end = std::to_address(text.end());
  const auto [end, error] = std::from_chars(std::to_address(text.begin()), text_end, value, base);
  if (error == std::errc{} && end == text_end && value >= min && value <= max) return value;
  const std::string expectation = base == 8 ? fmt::format("an octal number from {:o} to {:o}", min, max)
                                            : fmt::format("an integer from {} to {}", min, max);
  throw CLI::ValidationError{std::string{argument_name},
                             fmt::format("expected {}, not '{}'", expectation, text)};
}

std::uint32_t parse_uint32(std::string_view argument_name, std::string_view text) {
  return static_cast<std::uint32_t>(
      parse_integer(argument_name, text, 0, std::numeric_limits<std::uint32_t>::max()));
}

std::uint64_t parse_hexadecimal_id(std::string_view argument_name, std::string_view text) {
  std::uint64_t id = 0;
  const char* text_end = std::to_address(text.end());
  if (text.size() == 2 * sizeof(id) &&
      std::from_chars(std::to_address(text.begin()), text_end, id, 16).ptr == text_end)
    return id;
  throw CLI::ValidationError{std::string{argument_name},
                             fmt::format("expected 16 hexadecimal digits, not {:?}", text)};
}

CLI::Option* Command::add_parsed(const std::string& name, const std::string& type_name,
                                 const std::string& description,
                                 std::function<void(const std::string&)> parse) const {
  // The raw result is used because CLI11's conversions give a meaning to brackets and to empty strings.
  const auto callback = [parse = std::move(parse)](const CLI::results_t& results) {
    parse(results.front());
    return true;
  };
  return app_->add_option(name, CLI::callback_t{callback}, description)
      ->type_name(is_positional(name) ? "" : type_name)
      ->required(is_positional(name));
}

CLI::Option* Command::add_list(const std::string& name, const std::string& type_name,
                               const std::string& description,
                               std::function<void(const std::vector<std::string>&)> parse) const {
  return add_parsed(name, type_name + ",...", description,
                    [parse = std::move(parse)](const std::string& text) {
                      std::vector<std::string> values;
                      std::istringstream stream{text};
                      for (std::string value; std::getline(stream, value, ',');) values.push_back(value);
                      parse(values);
                    });
}

CLI::Option* Command::add_text(const std::string& name, std::string& value,
                               const std::string& description) const {
  return add_parsed(name, "TEXT", description, [&value](const std::string& text) { value = text; });
}

CLI::Option* Command::add_count(const std::string& name, std::uint32_t& value,
                                const std::string& description) const {
  return add_parsed(name, "N", description,
                    [name, &value](const auto& text) { value = parse_uint32(name, text); });
}

CLI::Option* Command::add_count(const std::string& name, std::optional<std::uint32_t>& value,
                                const std::string& description) const {
  return add_parsed(name, "N", description,
                    [name, &value](const auto& text) { value = parse_uint32(name, text); });
}

CLI::Option* Command::add_mode(const std::string& name, std::uint32_t& mode,
                               const std::string& description) const {
  return add_parsed(name, "OCTAL", description, [name, &mode](const std::string& text) {
    mode = static_cast<std::uint32_t>(parse_integer(name, text, 0, 07777, 8));
  });
}

CLI::Option* Command::add_flag(const std::string& name, bool& value, const std::string& description,
                               bool value_if_present) const {
  return app_->add_flag_callback(name, [&value, value_if_present] { value = value_if_present; }, description);
}

void Command::add_groups(Groups& groups, const std::string& description) const {
  add_list("--groups", "GROUP", description, [&groups](const std::vector<std::string>& names) {
    groups = Groups::none;
    for (const std::string& name : names) {
      const std::optional<Groups> group = parse_enum_name<Groups>(name);
      if (!group) throw CLI::ValidationError{"--groups", fmt::format("unknown field group '{}'", name)};
      groups = groups | *group;
    }
  });
}

CLI::Option* Command::add_path(const std::string& name, Location& location,
                               const std::string& description) const {
  return add_parsed(name, "PATH", description,
                    [name, &location](const auto& text) { location.path = parse_path(name, text); });
}

void Command::add_paths(std::vector<std::string>& paths) const {
  const auto callback = [&paths](const CLI::results_t& results) {
    for (const std::string& path : results) paths.push_back(parse_path("PATH", path));
    return true;
  };
  app_->add_option("PATH", CLI::callback_t{callback}, "Absolute paths")
      ->expected(1, -1)
      ->allow_extra_args()
      ->required();
}

void Command::add_config_option(Invocation& invocation) const {
  add_text("--config", invocation.config_path, "The cluster's client.toml (default: $FIELDLOCK_CONFIG)")
      ->type_name("FILE");
}

void Command::add_json_flag(Invocation& invocation) const {
  add_flag("--json", invocation.is_json, "Print JSON");
}

CLI::Option* Command::add_max_rate_option(Invocation& invocation, std::string_view unit) const {
  return add_parsed("--max-rate", "N", fmt::format("{} per second (default: unlimited)", unit),
                    [&invocation](const std::string& text) {
                      invocation.max_entries_per_second = parse_integer("--max-rate", text, 1, 100'000'000);
                    });
}

void Command::add_call_options(Invocation& invocation) const {
  add_config_option(invocation);
  add_json_flag(invocation);
  add_count("--uid", invocation.uid, "Act as this user (default: the process's)");
  add_count("--gid", invocation.gid, "Act with this group (default: the process's)");
  add_list("--supplementary-gids", "N", "Default: the process's, or none with --uid or --gid",
           [&invocation](const std::vector<std::string>& texts) {
             std::vector<std::uint32_t>& gids = invocation.supplementary_gids.emplace();
             for (const std::string& text : texts) gids.push_back(parse_uint32("--supplementary-gids", text));
           });
  add_count("--timeout-ms", invocation.timeout_ms, "Timeout of each call (default: 30000)");
}

CommandLine::CommandLine() : app_("Fieldlock: metadata and locks of a shared file system.", "fieldlock") {
  app_.get_formatter()->column_width(help_column_width);
  app_.failure_message(format_usage_error);
  app_.require_subcommand(1);
  app_.set_version_flag("--version", "fieldlock " FIELDLOCK_VERSION);
  app_.footer(
      format_examples("cluster start --directory demo --servers 3\n"
                      "mkdir --config demo/client.toml --uid 0 -p /out/run1\n"
                      "stat --help"));
  const Command top_level{app_};
  top_level.add_config_option(invocation_);
  top_level.add_json_flag(invocation_);
}

CLI::App& CommandLine::add_subcommand(CLI::App& parent, const CommandHelp& help, std::function<int()> run) {
  CLI::App* command = parent.add_subcommand(help.name, help.summary);
  command->group(help.section)->footer(format_examples(help.examples));
  command->callback([this, run = std::move(run)] { selected_command_ = run; });
  return *command;
}

int CommandLine::run_command(int argument_count, const char* const* arguments) {
  try {
    app_.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app_.exit(error) == 0 ? 0 : usage_exit_code;
  }
  return selected_command_();
}

}  // namespace fieldlock::cli
