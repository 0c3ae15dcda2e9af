#include "common/protocol/name_stem.h"

#include <algorithm>
#include <array>
#include <utility>

namespace fieldlock {
namespace {

using namespace std::string_view_literals;

constexpr std::array temporary_extensions{"tmp"sv,      "temp"sv,       "part"sv,       "partial"sv,
                                          "filepart"sv, "download"sv,   "crdownload"sv, "incomplete"sv,
                                          "new"sv,      "inprogress"sv, "lock"sv,       "_COPYING_"sv};

// These do not depend on the locale.
constexpr bool is_digit(char byte) { return byte >= '0' && byte <= '9'; }
constexpr bool is_lower_case(char byte) { return byte >= 'a' && byte <= 'z'; }
constexpr bool is_digit_or_upper_case(char byte) { return is_digit(byte) || (byte >= 'A' && byte <= 'Z'); }
constexpr bool is_alphanumeric(char byte) { return is_lower_case(byte) || is_digit_or_upper_case(byte); }
constexpr bool is_hexadecimal(char byte) { return is_digit(byte) || (byte >= 'a' && byte <= 'f'); }
constexpr bool is_token_byte(char byte) { return is_alphanumeric(byte) || byte == '-' || byte == '_'; }

/// A name that is divided at its last dot. Without a dot, both parts are empty.
struct NameParts {
  std::string_view base;
  std::string_view extension;
};

NameParts split_name(std::string_view name) {
  const std::size_t offset = name.rfind('.');
  return offset == std::string_view::npos ? NameParts{}
                                          : NameParts{name.substr(0, offset), name.substr(offset + 1)};
}

/// Every hash of a name calls it. Unlike a loop, the fold compiles to integer comparisons.
bool is_temporary_extension(std::string_view extension) {
  return [extension]<std::size_t... Indexes>(std::index_sequence<Indexes...> /*indexes*/) {
    return ((extension == std::get<Indexes>(temporary_extensions)) || ...);
  }(std::make_index_sequence<temporary_extensions.size()>{});
}

/// Matches a process id, a UUID or random characters, but no word.
bool is_unique_token(std::string_view text) {
  return std::ranges::all_of(text, is_token_byte) && std::ranges::any_of(text, is_digit_or_upper_case);
}

/// Matches what mkstemp makes of XXXXXX, but no word and no sequence number.
bool is_mkstemp_suffix(std::string_view text) {
  return text.size() == 6 && std::ranges::all_of(text, is_alphanumeric) &&
         !std::ranges::all_of(text, is_lower_case) && !std::ranges::all_of(text, is_digit);
}

/// Returns `name` itself if it does not end with a marker.
std::string_view remove_last_marker(std::string_view name) {
  const auto [base, extension] = split_name(name);
  if (extension == "partial") {
    // rclone puts a checksum before this extension.
    const NameParts inner = split_name(base);
    if (inner.extension.size() == 8 && std::ranges::all_of(inner.extension, is_hexadecimal))
      return inner.base;
  }
  if (is_temporary_extension(extension)) return base;
  if (extension.starts_with("tmp") && is_unique_token(extension)) return base;
  if (base.ends_with(".tmp") && is_unique_token(extension)) return base;
  return name;
}

}  // namespace

std::string_view find_stem(std::string_view name) {
  if (const std::size_t dot_count = name.find_first_not_of('.'); dot_count > 0 && dot_count < name.size()) {
    name.remove_prefix(dot_count);
    if (const auto [base, extension] = split_name(name); is_mkstemp_suffix(extension)) name = base;
  }
  // A final name may have a marker too, as in Cargo.lock.tmp.
  while (true) {
    const std::string_view remainder = remove_last_marker(name);
    if (remainder.size() == name.size()) return name;
    name = remainder;
  }
}

}  // namespace fieldlock
