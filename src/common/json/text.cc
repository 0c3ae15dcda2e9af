#include "common/json/text.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <iterator>

namespace fieldlock {
namespace {

constexpr unsigned escape_base = 0xEF00;
constexpr std::size_t escape_length = 3;

unsigned get_byte(std::string_view bytes, std::size_t index) {
  return static_cast<std::uint8_t>(bytes[index]);
}

/// Whether `bytes` starts with the encoding of a character from U+EF80 to U+EFFF.
bool starts_with_escape(std::string_view bytes) {
  return bytes.size() >= escape_length && get_byte(bytes, 0) == 0xEE && (get_byte(bytes, 1) | 1U) == 0xBF;
}

bool is_plain_ascii(char character) {
  return character >= ' ' && character <= '~' && character != '"' && character != '\\';
}

void append_code_point(std::string& output, unsigned code_point) {
  fmt::format_to(std::back_inserter(output), "\\u{:04x}", code_point);
}

/// Appends the first character of `bytes`, which is not plain ASCII. Returns the number of bytes consumed.
std::size_t append_special_character(std::string& output, std::string_view bytes) {
  const unsigned first = get_byte(bytes, 0);
  const std::size_t length = starts_with_escape(bytes) ? 0 : get_utf8_sequence_length(bytes);
  if (length == 0) {
    append_code_point(output, escape_base + first);
  } else if (first == '"' || first == '\\') {
    output += {'\\', bytes.front()};
  } else if (length == 1) {
    append_code_point(output, first);
  } else if (first == 0xC2 && get_byte(bytes, 1) < 0xA0) {
    append_code_point(output, get_byte(bytes, 1));  // A C1 control character.
  } else if (bytes.starts_with("\u2028") || bytes.starts_with("\u2029")) {
    append_code_point(output, 0x2000U | (get_byte(bytes, 2) & 0x3FU));  // Some readers split lines at these.
  } else {
    output.append(bytes.substr(0, length));
  }
  return std::max<std::size_t>(length, 1);
}

}  // namespace

std::size_t get_utf8_sequence_length(std::string_view bytes) {
  const unsigned first = get_byte(bytes, 0);
  if (first < 0x80) return 1;
  if (first < 0xC2 || first > 0xF4) return 0;
  const std::size_t length = 2 + std::size_t{first >= 0xE0} + std::size_t{first >= 0xF0};
  if (bytes.size() < length) return 0;
  unsigned code_point = first & (0x7FU >> length);
  for (std::size_t index = 1; index < length; ++index) {
    if ((get_byte(bytes, index) & 0xC0U) != 0x80) return 0;
    code_point = (code_point << 6U) | (get_byte(bytes, index) & 0x3FU);
  }
  const bool is_overlong = (length == 3 && code_point < 0x800) || (length == 4 && code_point < 0x10000);
  const bool is_surrogate = code_point >= 0xD800 && code_point <= 0xDFFF;
  return is_overlong || is_surrogate || code_point > 0x10FFFF ? 0 : length;
}

void append_json_string(std::string& output, std::string_view bytes) {
  output += '"';
  while (!bytes.empty()) {
    const std::string_view plain{bytes.begin(), std::ranges::find_if_not(bytes, is_plain_ascii)};
    output.append(plain);
    bytes.remove_prefix(plain.size());
    if (!bytes.empty()) bytes.remove_prefix(append_special_character(output, bytes));
  }
  output += '"';
}

std::string unescape_bytes(std::string_view text) {
  if (!text.contains('\xEE')) return std::string{text};
  std::string bytes;
  while (!text.empty()) {
    if (starts_with_escape(text)) {
      bytes += static_cast<char>(((get_byte(text, 1) & 3U) << 6U) | (get_byte(text, 2) & 0x3FU));
      text.remove_prefix(escape_length);
    } else {
      bytes += text.front();
      text.remove_prefix(1);
    }
  }
  return bytes;
}

}  // namespace fieldlock
