#include "client/list_cursor.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

#include "common/base/codec.h"
#include "common/protocol/validation.h"

namespace fieldlock::client {

std::string format_cursor(const ListCursor& cursor) { return absl::BytesToHexString(encode(cursor)); }

std::optional<ListCursor> parse_cursor(std::string_view text) {
  if (text.empty()) return ListCursor{ListPosition{}};
  if (text.size() % 2 != 0 || !std::ranges::all_of(text, absl::ascii_isxdigit)) return std::nullopt;
  auto cursor = decode<ListCursor>(absl::HexStringToBytes({text.data(), text.size()}));
  if (cursor && !is_valid_cursor(*cursor)) return std::nullopt;
  return cursor;
}

}  // namespace fieldlock::client
