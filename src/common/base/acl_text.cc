#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>

#include "fieldlock/acl.h"

namespace fieldlock {
namespace {

/// Indexed by AclTag.
constexpr std::array<std::string_view, 6> tag_names{"user", "user", "group", "group", "mask", "other"};
/// From the highest bit to the lowest.
constexpr std::string_view permission_letters = "rwx";

/// Removes and returns the text before the next colon, with that colon.
std::optional<std::string_view> take_field(std::string_view& text) {
  const std::size_t colon_index = text.find(':');
  if (colon_index == std::string_view::npos) return std::nullopt;
  const std::string_view field = text.substr(0, colon_index);
  text.remove_prefix(colon_index + 1);
  return field;
}

std::optional<AclEntry> parse_entry(std::string_view text) {
  const std::optional<std::string_view> tag_text = take_field(text);
  const std::optional<std::string_view> id_text = take_field(text);
  if (!tag_text || !id_text || text.empty()) return std::nullopt;
  const auto* tag_name = std::ranges::find_if(
      tag_names, [&](std::string_view name) { return tag_text == name || tag_text == name.substr(0, 1); });
  if (tag_name == tag_names.end()) return std::nullopt;
  AclEntry entry{static_cast<AclTag>(tag_name - tag_names.begin())};
  if (!id_text->empty()) {
    const auto [end, error] = std::from_chars(id_text->begin(), id_text->end(), entry.id);
    if (error != std::errc{} || end != id_text->end() || entry.tag >= AclTag::mask) return std::nullopt;
    entry.tag = entry.tag == AclTag::owner ? AclTag::user : AclTag::group;
  }
  for (const char letter : text) {
    if (letter == '-') continue;
    if (!permission_letters.contains(letter)) return std::nullopt;
    entry.permissions |= 4U >> permission_letters.find(letter);
  }
  return entry;
}

}  // namespace

std::expected<Acl, std::string> parse_acl(std::string_view text) {
  constexpr std::size_t max_excerpt_bytes = 64;
  Acl acl;
  while (!text.empty()) {
    const std::string_view entry_text = text.substr(0, text.find_first_of(", \t\r\n"));
    text.remove_prefix(std::min(entry_text.size() + 1, text.size()));
    if (entry_text.empty()) continue;
    const std::optional<AclEntry> entry = parse_entry(entry_text);
    if (!entry) {
      return std::unexpected(
          fmt::format("the ACL entry {:?} is not like user::rw-, user:UID:r--, group::r-x, group:GID:rwx, "
                      "mask::rwx or other::---, with a numeric UID or GID",
                      entry_text.substr(0, max_excerpt_bytes)));
    }
    acl.push_back(*entry);
  }
  return acl;
}

std::string format_acl(const Acl& acl) {
  std::string text;
  for (const AclEntry& entry : acl) {
    const bool has_id = entry.tag == AclTag::user || entry.tag == AclTag::group;
    text += fmt::format("{}{}:{}:", text.empty() ? "" : ",",
                        entry.tag <= AclTag::last ? tag_names.at(std::to_underlying(entry.tag)) : "invalid",
                        has_id ? std::to_string(entry.id) : "");
    for (std::size_t index = 0; index < permission_letters.size(); ++index)
      text += (entry.permissions & (4U >> index)) != 0 ? permission_letters[index] : '-';
  }
  return text;
}

}  // namespace fieldlock
