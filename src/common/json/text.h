#pragma once

// Names are bytes, and JSON strings are Unicode. A byte B that is not part of a UTF-8 sequence is represented
// by the private-use character U+EF00 + B (U+EF80 to U+EFFF). The three bytes of such a character are each
// escaped in the same way, so every byte string has a representation that decodes to it.

#include <cstddef>
#include <string>
#include <string_view>

namespace fieldlock {

/// Returns the length of the well-formed UTF-8 sequence at the start of non-empty `bytes`, or 0 if there is
/// none.
[[nodiscard]] std::size_t get_utf8_sequence_length(std::string_view bytes);

/// Appends `bytes` as a quoted JSON string without raw control characters.
void append_json_string(std::string& output, std::string_view bytes);

/// Returns the bytes that `text`, the UTF-8 value of a JSON string, represents.
[[nodiscard]] std::string unescape_bytes(std::string_view text);

}  // namespace fieldlock
