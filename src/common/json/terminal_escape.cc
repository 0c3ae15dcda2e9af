#include "common/json/terminal_escape.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <cstdio>

#include "common/json/text.h"

namespace fieldlock {
namespace {

/// UTF-8 sequences compare in the order of their code points.
bool is_control_character(std::string_view character) {
  // NOLINTBEGIN(misc-misleading-bidirectional)
  return character < " " || (character >= "\x7F" && character <= "\xC2\x9F") ||
         (character >= "\u2028" && character <= "\u202E") ||
         (character >= "\u2066" && character <= "\u2069") || character == "\u061C" || character == "\u200E" ||
         character == "\u200F";
  // NOLINTEND(misc-misleading-bidirectional)
}

/// Also puts a backslash before each of `special_characters`, which are among \\ and '.
std::string escape_bytes(std::string_view bytes, std::string_view special_characters) {
  const auto is_plain = [](char byte) { return byte >= ' ' && byte <= '~' && byte != '\\' && byte != '\''; };
  if (std::ranges::all_of(bytes, is_plain)) return std::string{bytes};
  std::string text;
  while (!bytes.empty()) {
    const std::size_t length = get_utf8_sequence_length(bytes);
    const std::string_view character = bytes.substr(0, std::max<std::size_t>(length, 1));
    if (length == 0 || is_control_character(character)) {
      for (const char byte : character) text += fmt::format("\\x{:02x}", static_cast<std::uint8_t>(byte));
    } else {
      if (special_characters.contains(character)) text += '\\';
      text += character;
    }
    bytes.remove_prefix(character.size());
  }
  return text;
}

}  // namespace

std::string escape_control_characters(std::string_view bytes) { return escape_bytes(bytes, ""); }

std::string escape_for_terminal(std::string_view bytes) { return escape_bytes(bytes, "\\"); }

std::string quote_for_shell(std::string_view bytes) {
  constexpr std::string_view plain_characters =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789%+,-./:=@_";
  if (!bytes.empty() && bytes.find_first_not_of(plain_characters) == std::string_view::npos)
    return std::string{bytes};
  const std::string escaped = escape_bytes(bytes, "\\'");
  return fmt::format("{}'{}'", escaped == bytes ? "" : "$", escaped);
}

void print_diagnostic(std::string_view prefix, std::string_view message) {
  fmt::print(stderr, "{}: {}\n", prefix, escape_control_characters(message));
}

}  // namespace fieldlock
