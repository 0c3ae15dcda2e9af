#pragma once

// Keeps names, paths and other user text from acting as terminal commands or as additional log lines.

#include <string>
#include <string_view>

namespace fieldlock {

/// Replaces control characters, bidirectional controls and bytes that are not UTF-8 by \xHH. It leaves
/// backslashes alone, so it suits a whole message whose parts may be escaped already.
[[nodiscard]] std::string escape_control_characters(std::string_view bytes);

/// Like escape_control_characters, and replaces \ by \\, so that the result identifies `bytes`.
[[nodiscard]] std::string escape_for_terminal(std::string_view bytes);

/// Returns a shell word without control characters whose value is `bytes`.
[[nodiscard]] std::string quote_for_shell(std::string_view bytes);

/// Prints "PREFIX: MESSAGE" as one line on standard error, with the control characters of `message` escaped.
void print_diagnostic(std::string_view prefix, std::string_view message);

/// An argument for CLI::App::failure_message, whose default prints the rejected arguments unescaped.
inline constexpr auto format_parse_error = [](const auto* /*app*/, const auto& error) {
  return escape_control_characters(error.what()) + "\nRun with --help for more information.\n";
};

}  // namespace fieldlock
