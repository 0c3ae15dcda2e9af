#include "common/json/json_reader.h"

#include <algorithm>
#include <charconv>
#include <memory>

#include "common/json/text.h"
#include "fieldlock/acl.h"

namespace fieldlock {
namespace {

using nlohmann::json;

/// Bounds the recursion that prints an `id`.
constexpr std::size_t max_request_container_count = 64;
constexpr std::size_t max_excerpt_bytes = 160;

json parse_with_callback(std::string_view line, const json::parser_callback_t& callback) {
  // The parser takes a NUL byte for the end of its input and would ignore the rest of the line.
  if (line.contains('\0')) throw JsonError{"invalid JSON: the line contains a NUL byte"};
  try {
    json object = json::parse(line, callback);
    if (!object.is_object())
      throw JsonError{fmt::format("expected a JSON object, not {}", object.type_name())};
    return object;
  } catch (const json::exception& error) {
    const std::string_view message = error.what();
    throw JsonError{fmt::format("invalid JSON:{}", message.substr(message.find(']') + 1, max_excerpt_bytes))};
  }
}

}  // namespace

json parse_object(std::string_view line) { return parse_with_callback(line, nullptr); }

json parse_request_object(std::string_view line) {
  std::size_t container_count = 0;
  std::vector<std::string> keys;
  json object = parse_with_callback(line, [&](int depth, json::parse_event_t event, const json& parsed) {
    if (event == json::parse_event_t::key && depth == 1) keys.push_back(parsed.get<std::string>());
    const bool is_start =
        event == json::parse_event_t::object_start || event == json::parse_event_t::array_start;
    if (is_start && ++container_count > max_request_container_count) {
      throw JsonError{fmt::format("more than {} arrays and objects", max_request_container_count)};
    }
    return true;
  });
  if (keys.size() != object.size()) {
    std::ranges::sort(keys);
    throw JsonError{"repeated key " + quote_excerpt(*std::ranges::adjacent_find(keys))};
  }
  return object;
}

std::string quote_excerpt(std::string_view text) {
  return fmt::format("\"{}{}\"", text.substr(0, max_excerpt_bytes),
                     text.size() > max_excerpt_bytes ? "..." : "");
}

const json* JsonReader::find(std::string_view key) {
  const auto entry = object_->find(key);
  if (entry == object_->end()) return nullptr;
  read_values_.push_back(&*entry);
  return entry->is_null() ? nullptr : &*entry;
}

void JsonReader::reject_unread_keys(std::string_view operation_name) const {
  for (const auto& [key, value] : object_->get_ref<const json::object_t&>()) {
    if (std::ranges::count(read_values_, &value) == 0) {
      throw JsonError{fmt::format("unknown key {} for op \"{}\"", quote_excerpt(key), operation_name)};
    }
  }
}

void JsonReader::reject_value(std::string_view key, std::string_view expectation) {
  throw JsonError{fmt::format("key \"{}\": expected {}", key, expectation)};
}

void JsonReader::convert(const json& json, std::string_view key, bool& value) {
  if (!json.is_boolean()) reject_value(key, "true or false");
  value = json.get<bool>();
}

void JsonReader::convert(const json& json, std::string_view key, std::string& value) {
  if (!json.is_string()) reject_value(key, "a string");
  value = unescape_bytes(json.get_ref<const std::string&>());
}

void JsonReader::convert(const json& json, std::string_view key, InodeId& value) {
  const std::string_view digits = json.is_string() ? json.get_ref<const std::string&>() : std::string_view{};
  std::uint64_t number = 0;
  const char* digits_end = std::to_address(digits.end());
  const auto [end, error] = std::from_chars(std::to_address(digits.begin()), digits_end, number);
  if (error != std::errc{} || end != digits_end) reject_value(key, "an inode number as a decimal string");
  value = InodeId{number};
}

void JsonReader::convert(const json& json, std::string_view key, FencingToken& value) {
  std::uint64_t number = 0;
  convert(json, key, number);
  value = FencingToken{number};
}

void JsonReader::convert(const json& json, std::string_view key, Acl& value) {
  std::string text;
  convert(json, key, text);
  auto acl = parse_acl(text);
  if (!acl) throw JsonError{fmt::format("key \"{}\": {}", key, acl.error())};
  value = std::move(*acl);
}

void JsonReader::convert(const json& json, std::string_view key, Groups& value) {
  if (!json.is_array()) reject_value(key, "an array of group names");
  value = Groups::none;
  for (const auto& name : json) value = value | convert_name<Groups>(name, key);
}

void JsonReader::convert(const json& json, std::string_view key, TimeUpdate& value) {
  if (json.is_string()) {
    if (json != "now") reject_value(key, "an integer or \"now\"");
    value.kind = TimeUpdate::Kind::now;
  } else {
    value.kind = TimeUpdate::Kind::value;
    convert(json, key, value.time_ns);
  }
}

}  // namespace fieldlock
