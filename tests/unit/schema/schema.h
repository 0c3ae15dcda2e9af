#pragma once

#include <fmt/format.h>

#include <boost/core/demangle.hpp>
#include <map>
#include <string>
#include <typeinfo>
#include <vector>

#include "common/base/codec.h"

namespace fieldlock {

/// Describes the encodings of types in one version, with a line for each struct and variant alternative.
class Schema {
 public:
  explicit Schema(std::uint32_t version) : version_(version) {}

  template <class... Values>
  void add_types(std::string_view name) {
    lines_[std::string{name}] = fmt::format("{}", fmt::join(std::vector{describe_type<Values>()...}, ", "));
  }

  [[nodiscard]] std::string format_text() const {
    std::string text;
    for (const auto& [name, description] : lines_) text += fmt::format("{}: {}\n", name, description);
    return text;
  }

  template <class Value>
  static std::string get_type_name() {
    std::string name = boost::core::demangle(typeid(Value).name());
    for (std::size_t offset = 0; (offset = name.find("fieldlock::")) != std::string::npos;)
      name.erase(offset, std::string_view{"fieldlock::"}.size());
    return name;
  }

 private:
  /// Returns nothing for a field that the version lacks.
  template <class Value>
  std::string describe_type() {
    using codec_detail::is_instance;
    if constexpr (std::is_enum_v<Value>) {
      if constexpr (requires { Value::last; }) {
        return fmt::format("0..{}", std::to_underlying(Value::last));
      } else {
        return describe_type<std::underlying_type_t<Value>>();
      }
    } else if constexpr (std::same_as<Value, bool>) {
      return "bool";
    } else if constexpr (std::integral<Value>) {
      return fmt::format("{}{}", std::is_signed_v<Value> ? 'i' : 'u', 8 * sizeof(Value));
    } else if constexpr (std::convertible_to<Value, std::string_view> || std::same_as<Value, SharedBytes>) {
      return "bytes";
    } else if constexpr (is_instance<Value, std::chrono::duration> ||
                         is_instance<Value, std::chrono::time_point>) {
      return fmt::format("time/{}", Value::period::den);
    } else if constexpr (is_instance<Value, std::optional>) {
      return describe_type<typename Value::value_type>() + "?";
    } else if constexpr (is_instance<Value, std::shared_ptr>) {
      return describe_type<std::remove_const_t<typename Value::element_type>>() + "?";
    } else if constexpr (is_instance<Value, std::vector>) {
      return "[" + describe_type<typename Value::value_type>() + "]";
    } else if constexpr (is_instance<Value, std::variant>) {
      return describe_variant(std::type_identity<Value>{});
    } else if constexpr (IsVersionedField<Value>) {
      return Value::field_version <= version_ ? describe_type<decltype(Value::value)>() : "";
    } else {
      std::string name = get_type_name<Value>();
      if (lines_.try_emplace(name).second)
        lines_[name] = describe_fields<Value>(std::make_index_sequence<boost::pfr::tuple_size_v<Value>>{});
      return name;
    }
  }

  template <class... Alternatives>
  std::string describe_variant(std::type_identity<std::variant<Alternatives...>> /*type*/) {
    std::vector<std::string> names{
        (get_introduced_version<Alternatives>() <= version_ ? describe_type<Alternatives>() : "")...};
    // An alternative that was inserted before others leaves its gap.
    while (names.back().empty()) names.pop_back();
    return fmt::format("({})", fmt::join(names, " | "));
  }

  template <class Value, std::size_t... Indexes>
  std::string describe_fields(std::index_sequence<Indexes...> /*indexes*/) {
    std::vector<std::string> fields{describe_type<boost::pfr::tuple_element_t<Indexes, Value>>()...};
    for (std::size_t index = codec_detail::count_required_fields<Value>(); index < fields.size(); ++index)
      fields[index].insert(0, "optional ");
    std::erase(fields, "");
    return fmt::format("{}{{{}}}", codec_detail::IsLengthPrefixed<Value> ? "length " : "",
                       fmt::join(fields, ", "));
  }

  std::uint32_t version_;
  std::map<std::string, std::string> lines_;
};

}  // namespace fieldlock
