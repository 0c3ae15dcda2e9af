#include "client/list_cursor.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/codec.h"
#include "fieldlock/limits.h"
#include "protocol/cluster_map.h"

namespace fieldlock::client {

std::string format_cursor(const ListPosition& position) { return absl::BytesToHexString(encode(position)); }

std::optional<ListPosition> parse_cursor(std::string_view cursor) {
  if (cursor.empty()) return ListPosition{};
  if (cursor.size() % 2 != 0 || !std::ranges::all_of(cursor, absl::ascii_isxdigit)) return std::nullopt;
  auto position = decode<ListPosition>(absl::HexStringToBytes({cursor.data(), cursor.size()}));
  if (position && (position->name_hash >= name_hash_end || position->name.size() > max_name_bytes)) {
    return std::nullopt;
  }
  return position;
}

}  // namespace fieldlock::client
