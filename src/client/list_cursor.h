#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "protocol/reads.h"

namespace fieldlock::client {

/// Returns `position` in hexadecimal digits.
[[nodiscard]] std::string format_cursor(const ListPosition& position);

/// The inverse of format_cursor. An empty `cursor` is the start of a listing.
[[nodiscard]] std::optional<ListPosition> parse_cursor(std::string_view cursor);

}  // namespace fieldlock::client
