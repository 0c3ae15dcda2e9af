#pragma once

// The binary encoding of messages and stored records. A plain aggregate is its own schema: its fields are
// encoded in declaration order, without tags. Integers and enums are varints (zigzag if signed); strings and
// vectors have a length prefix; a variant has an index prefix. An enum with an enumerator `last` is
// range-checked.

#include <array>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <concepts>
#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

#include "base/bytes.h"

namespace fieldlock {

namespace codec_detail {
template <class Value, template <class...> class Template>
inline constexpr bool is_instance = false;
template <template <class...> class Template, class... Arguments>
inline constexpr bool is_instance<Template<Arguments...>, Template> = true;
}  // namespace codec_detail

inline constexpr std::size_t max_varint_bytes = 10;

inline void append_varint(std::string& output, std::uint64_t value) {
  if (value < 0x80U) return output.push_back(static_cast<char>(value));
  std::array<char, max_varint_bytes> bytes{};
  char* end = bytes.data();
  for (; value >= 0x80U; value >>= 7U) *end++ = static_cast<char>(value | 0x80U);
  *end++ = static_cast<char>(value);
  output.append(bytes.data(), static_cast<std::size_t>(end - bytes.data()));
}

/// Appends the encoding of `value` to `output`.
template <class Value>
void append_encoded(std::string& output, const Value& value) {
  using codec_detail::is_instance;
  if constexpr (std::is_enum_v<Value>) {
    append_encoded(output, std::to_underlying(value));
  } else if constexpr (std::unsigned_integral<Value>) {
    append_varint(output, value);
  } else if constexpr (std::signed_integral<Value>) {
    const auto doubled = static_cast<std::uint64_t>(static_cast<std::int64_t>(value)) << 1U;
    append_varint(output, value < 0 ? ~doubled : doubled);
  } else if constexpr (std::same_as<Value, std::string> || std::same_as<Value, std::string_view>) {
    append_varint(output, value.size());
    output.append(value);
  } else if constexpr (std::same_as<Value, SharedBytes>) {
    append_encoded(output, value ? std::string_view{*value} : std::string_view{});
  } else if constexpr (is_instance<Value, std::chrono::duration>) {
    append_encoded(output, value.count());
  } else if constexpr (is_instance<Value, std::chrono::time_point>) {
    append_encoded(output, value.time_since_epoch());
  } else if constexpr (is_instance<Value, std::optional>) {
    append_encoded(output, value.has_value());
    if (value) append_encoded(output, *value);
  } else if constexpr (is_instance<Value, std::vector>) {
    append_varint(output, value.size());
    for (const auto& element : value) append_encoded(output, element);
  } else if constexpr (is_instance<Value, std::variant>) {
    append_varint(output, value.index());
    std::visit([&](const auto& alternative) { append_encoded(output, alternative); }, value);
  } else if constexpr (!std::is_empty_v<Value>) {
    boost::pfr::for_each_field(value, [&](const auto& field) { append_encoded(output, field); });
  }
}

template <class Value>
[[nodiscard]] std::string encode(const Value& value) {
  std::string output;
  append_encoded(output, value);
  return output;
}

/// Reads consecutive values from untrusted bytes. A decoded std::string_view points into the input.
class Decoder {
 public:
  explicit Decoder(std::string_view input) : input_(input) {}

  [[nodiscard]] bool is_at_end() const { return input_.empty(); }
  [[nodiscard]] std::string_view get_remainder() const { return input_; }

  /// Overwrites `value`. Returns false if the input is malformed.
  template <class Value>
  [[nodiscard]] bool read(Value& value) {
    using codec_detail::is_instance;
    if constexpr (std::is_enum_v<Value>) {
      return read_enum(value);
    } else if constexpr (std::integral<Value>) {
      return read_integer(value);
    } else if constexpr (std::same_as<Value, std::string> || std::same_as<Value, std::string_view>) {
      return read_converted<Length>([&](Length length) { value = take(length.byte_count); });
    } else if constexpr (std::same_as<Value, SharedBytes>) {
      return read_converted<std::string>([&](std::string bytes) { value = share_bytes(std::move(bytes)); });
    } else if constexpr (is_instance<Value, std::chrono::duration>) {
      return read_converted<typename Value::rep>([&](auto count) { value = Value{count}; });
    } else if constexpr (is_instance<Value, std::chrono::time_point>) {
      return read_converted<typename Value::duration>([&](auto duration) { value = Value{duration}; });
    } else if constexpr (std::same_as<Value, Length>) {
      return read(value.byte_count) && value.byte_count <= input_.size();
    } else if constexpr (is_instance<Value, std::optional>) {
      bool is_present = false;
      value.reset();
      return read(is_present) && (!is_present || read(value.emplace(typename Value::value_type{})));
    } else if constexpr (is_instance<Value, std::vector>) {
      return read_vector(value);
    } else if constexpr (is_instance<Value, std::variant>) {
      std::size_t index = 0;
      return read(index) &&
             read_alternative(value, index, std::make_index_sequence<std::variant_size_v<Value>>{});
    } else if constexpr (std::is_empty_v<Value>) {
      return true;
    } else {
      bool is_valid = true;
      boost::pfr::for_each_field(value, [&](auto& field) { is_valid = is_valid && read(field); });
      return is_valid;
    }
  }

 private:
  /// A count of bytes or elements that the remaining input can hold.
  struct Length {
    std::size_t byte_count = 0;
  };

  std::string_view take(std::size_t byte_count) {
    const std::string_view bytes = input_.substr(0, byte_count);
    input_.remove_prefix(byte_count);
    return bytes;
  }

  bool read_varint(std::uint64_t& value) {
    // Locals stay in registers; `value` and input_ could alias the input.
    const std::string_view bytes = input_.substr(0, max_varint_bytes);
    std::uint64_t number = 0;
    for (std::size_t index = 0; index < bytes.size(); ++index) {
      const auto byte = static_cast<std::uint8_t>(bytes[index]);
      number |= std::uint64_t{byte & 0x7FU} << (7 * index);
      if (byte >= 0x80U) continue;
      input_.remove_prefix(index + 1);
      value = number;
      return true;
    }
    return false;
  }

  template <class Integer>
  bool read_integer(Integer& value) {
    std::uint64_t raw = 0;
    if (!read_varint(raw)) return false;
    if constexpr (std::signed_integral<Integer>) {
      const auto number = static_cast<std::int64_t>((raw & 1U) != 0 ? ~(raw >> 1U) : raw >> 1U);
      value = static_cast<Integer>(number);
      return std::in_range<Integer>(number);
    } else {
      value = static_cast<Integer>(raw);
      return raw <= std::numeric_limits<Integer>::max();
    }
  }

  template <class Enum>
  bool read_enum(Enum& value) {
    std::underlying_type_t<Enum> raw{};
    if (!read(raw)) return false;
    value = static_cast<Enum>(raw);
    if constexpr (requires { Enum::last; }) return value <= Enum::last;
    return true;
  }

  template <class Raw, class Consumer>
  bool read_converted(Consumer consume) {
    Raw raw{};
    if (!read(raw)) return false;
    consume(std::move(raw));
    return true;
  }

  template <class Element>
  bool read_vector(std::vector<Element>& elements) {
    // A larger reservation would let a short input allocate much memory.
    constexpr std::size_t max_reserved_count = 16384;
    Length length;
    if (!read(length)) return false;
    elements.clear();
    elements.reserve(std::min(length.byte_count, max_reserved_count));
    for (std::size_t index = 0; index < length.byte_count; ++index) {
      if (!read(elements.emplace_back())) return false;
    }
    return true;
  }

  template <class Variant, std::size_t... Indexes>
  bool read_alternative(Variant& value, std::size_t index, std::index_sequence<Indexes...> /*indexes*/) {
    return ((index == Indexes && read(value.template emplace<Indexes>())) || ...);
  }

  std::string_view input_;
};

/// Decodes `input`, which must hold exactly one value.
template <class Value>
[[nodiscard]] std::optional<Value> decode(std::string_view input) {
  Decoder decoder{input};
  std::optional<Value> value{Value{}};
  if (!decoder.read(*value) || !decoder.is_at_end()) value.reset();
  return value;
}

}  // namespace fieldlock
