#pragma once

#include <fmt/format.h>

#include <concepts>
#include <limits>
#include <nlohmann/json.hpp>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "common/json/enum_names.h"

namespace fieldlock {

/// Malformed input. Like the exceptions of nlohmann::json, it never leaves this component.
class JsonError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Parses `line`, which must hold one object.
[[nodiscard]] nlohmann::json parse_object(std::string_view line);

/// Like parse_object, but also rejects a repeated key, and more arrays and objects than a request can need.
[[nodiscard]] nlohmann::json parse_request_object(std::string_view line);

/// Returns `text` in quotes for a message, shortened if it is long.
[[nodiscard]] std::string quote_excerpt(std::string_view text);

/// Reads typed values from a JSON object and tracks the keys that were read. A null value counts as absent.
/// Every method throws JsonError with a message that names the key.
class JsonReader {
 public:
  explicit JsonReader(const nlohmann::json& object) : object_(&object) {}

  [[nodiscard]] const nlohmann::json* find(std::string_view key);

  /// Returns whether `key` is present. If it is not, `value` keeps its default.
  template <class Value>
  bool read_optional(std::string_view key, Value& value) {
    const nlohmann::json* json = find(key);
    if (json != nullptr) convert(*json, key, value);
    return json != nullptr;
  }

  template <class Value>
  void read_required(std::string_view key, Value& value) {
    if (!read_optional(key, value)) throw JsonError{fmt::format("missing key \"{}\"", key)};
  }

  /// Throws if the object has a key that no call asked for.
  void reject_unread_keys(std::string_view operation_name) const;

  [[noreturn]] static void reject_value(std::string_view key, std::string_view expectation);

 private:
  static void convert(const nlohmann::json& json, std::string_view key, bool& value);
  static void convert(const nlohmann::json& json, std::string_view key, std::string& value);
  static void convert(const nlohmann::json& json, std::string_view key, InodeId& value);
  static void convert(const nlohmann::json& json, std::string_view key, FencingToken& value);
  static void convert(const nlohmann::json& json, std::string_view key, Groups& value);
  static void convert(const nlohmann::json& json, std::string_view key, TimeUpdate& value);
  static void convert(const nlohmann::json& json, std::string_view key, Acl& value);

  template <std::integral Integer>
  static void convert(const nlohmann::json& json, std::string_view key, Integer& value) {
    const bool is_in_range = json.is_number_unsigned() ? std::in_range<Integer>(json.get<std::uint64_t>())
                                                       : json.is_number_integer() &&
                                                             std::in_range<Integer>(json.get<std::int64_t>());
    if (!is_in_range) {
      using Limits = std::numeric_limits<Integer>;
      reject_value(key, fmt::format("an integer from {} to {}", Limits::min(), Limits::max()));
    }
    value = json.get<Integer>();
  }

  template <NamedEnum Enum>
  static Enum convert_name(const nlohmann::json& json, std::string_view key) {
    if (json.is_string()) {
      if (const auto value = parse_enum_name<Enum>(json.get_ref<const std::string&>())) return *value;
    }
    std::string expectation = "one of";
    for (const auto& [value, name] : enum_names<Enum>) expectation += fmt::format(" \"{}\",", name);
    expectation += " not ";
    expectation += json.is_string() ? quote_excerpt(json.get_ref<const std::string&>()) : json.type_name();
    reject_value(key, expectation);
  }

  template <NamedEnum Enum>
  static void convert(const nlohmann::json& json, std::string_view key, Enum& value) {
    value = convert_name<Enum>(json, key);
  }

  template <class Value>
  static void convert(const nlohmann::json& json, std::string_view key, std::optional<Value>& value) {
    convert(json, key, value.emplace());
  }

  template <class Element>
  static void convert(const nlohmann::json& json, std::string_view key, std::vector<Element>& elements) {
    if (!json.is_array()) reject_value(key, "an array");
    elements.clear();
    for (const nlohmann::json& element : json) convert(element, key, elements.emplace_back());
  }

  const nlohmann::json* object_;
  std::vector<const nlohmann::json*> read_values_;
};

}  // namespace fieldlock
