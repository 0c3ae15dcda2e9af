#pragma once

#include <string>
#include <string_view>

namespace fieldlock {

/// Returns the member `id` of the valid JSON object `line`, as ASCII text. Its numbers keep all their digits,
/// which a parsed document would round to a double.
[[nodiscard]] std::string copy_request_id(std::string_view line);

}  // namespace fieldlock
