#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/protocol/reads.h"

namespace fieldlock::client {

/// Returns `cursor` in hexadecimal digits.
[[nodiscard]] std::string format_cursor(const ListCursor& cursor);

/// The inverse of format_cursor. An empty `text` is the start of a listing.
[[nodiscard]] std::optional<ListCursor> parse_cursor(std::string_view text);

}  // namespace fieldlock::client
