#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cli/invocation.h"

namespace fieldlock::cli {

/// Parses digits in `base`, with no prefix: CLI11 would read "010" as 8, and "-1" as a large unsigned number.
/// Throws a usage error that names `argument_name`.
[[nodiscard]] std::int64_t parse_integer(std::string_view argument_name, std::string_view text,
                                         std::int64_t min, std::int64_t max, int base = 10);
[[nodiscard]] std::uint32_t parse_uint32(std::string_view argument_name, std::string_view text);
/// Requires all 16 digits, because a truncated identifier would select something else.
[[nodiscard]] std::uint64_t parse_hexadecimal_id(std::string_view argument_name, std::string_view text);

/// Adds the arguments of one subcommand. A name without dashes is a required positional argument.
class Command {
 public:
  explicit Command(CLI::App& app) : app_(&app) {}

  CLI::Option* add_parsed(const std::string& name, const std::string& type_name,
                          const std::string& description,
                          std::function<void(const std::string&)> parse) const;
  /// Like add_parsed, for values separated by commas.
  CLI::Option* add_list(const std::string& name, const std::string& type_name, const std::string& description,
                        std::function<void(const std::vector<std::string>&)> parse) const;

  CLI::Option* add_text(const std::string& name, std::string& value, const std::string& description) const;
  CLI::Option* add_count(const std::string& name, std::uint32_t& value, const std::string& description) const;
  CLI::Option* add_count(const std::string& name, std::optional<std::uint32_t>& value,
                         const std::string& description) const;
  CLI::Option* add_mode(const std::string& name, std::uint32_t& mode, const std::string& description) const;
  CLI::Option* add_flag(const std::string& name, bool& value, const std::string& description,
                        bool value_if_present = true) const;
  /// `value` is a std::uint64_t, or an optional one.
  CLI::Option* add_byte_count(const std::string& name, auto& value, const std::string& description) const {
    return add_parsed(name, "BYTES", description, [name, &value](const std::string& text) {
      value = parse_integer(name, text, 0, INT64_MAX);
    });
  }
  void add_groups(Groups& groups, const std::string& description) const;
  CLI::Option* add_path(const std::string& name, Location& location,
                        const std::string& description = "Absolute path") const;
  void add_paths(std::vector<std::string>& paths) const;

  void add_config_option(Invocation& invocation) const;
  void add_json_flag(Invocation& invocation) const;
  /// `unit` says what the rate counts.
  CLI::Option* add_max_rate_option(Invocation& invocation, std::string_view unit) const;
  /// Adds --config, --json, the credentials and the timeout.
  void add_call_options(Invocation& invocation) const;

  [[nodiscard]] CLI::App& get_app() const { return *app_; }

 private:
  CLI::App* app_;
};

struct CommandHelp {
  std::string name;
  std::string section;
  std::string summary;
  std::string examples;  ///< Lines of arguments, without the program's name.
};

/// The subcommands of `fieldlock`, and the storage of their arguments.
class CommandLine {
 public:
  CommandLine();

  /// Adds a subcommand to `parent`. `run(arguments, invocation)` returns the exit code, and
  /// `define(command, arguments)` binds the arguments.
  template <class Arguments>
  void add_command(CLI::App& parent, const CommandHelp& help, auto run, auto define) {
    auto arguments = std::make_shared<Arguments>();
    const Command command{
        add_subcommand(parent, help, [this, arguments, run] { return run(*arguments, invocation_); })};
    define(command, *arguments);
  }

  /// Adds a top-level subcommand that calls the cluster as a user.
  template <class Arguments>
  void add_call_command(const CommandHelp& help, auto run, auto define) {
    add_command<Arguments>(app_, help, run, [&](const Command& command, Arguments& arguments) {
      define(command, arguments);
      command.add_call_options(invocation_);
    });
  }

  [[nodiscard]] CLI::App& get_app() { return app_; }
  [[nodiscard]] Invocation& get_invocation() { return invocation_; }

  /// Parses the arguments and runs their subcommand. Returns the exit code.
  [[nodiscard]] int run_command(int argument_count, const char* const* arguments);

 private:
  CLI::App& add_subcommand(CLI::App& parent, const CommandHelp& help, std::function<int()> run);

  Invocation invocation_;
  CLI::App app_;
  std::function<int()> selected_command_;
};

void add_operation_commands(CommandLine& command_line);
void add_tree_commands(CommandLine& command_line);
void add_scan_commands(CommandLine& command_line);
void add_content_commands(CommandLine& command_line);
void add_quota_commands(CommandLine& command_line);
void add_import_command(CommandLine& command_line);
void add_cluster_commands(CommandLine& command_line);
void add_certificate_commands(CommandLine& command_line);
void add_maintenance_commands(CommandLine& command_line);
void add_batch_command(CommandLine& command_line);
void add_mount_command(CommandLine& command_line);
void add_run_command(CommandLine& command_line);
void add_history_command(CommandLine& command_line);
void add_monitoring_commands(CommandLine& command_line);

}  // namespace fieldlock::cli
