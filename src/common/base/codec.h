#pragma once

// The binary encoding of messages and stored records. A plain aggregate is its own schema: its fields are
// encoded in declaration order, without tags. Integers and enums are varints (zigzag if signed); strings and
// vectors have a length prefix; a variant has an index prefix. An enum with an enumerator `last` is
// range-checked.

#include <algorithm>
#include <array>
#include <bit>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/check.h"
#include "common/base/versioned.h"
#include "fieldlock/types.h"

namespace fieldlock {

inline constexpr std::size_t max_varint_bytes = 10;

namespace codec_detail {
static_assert(std::endian::native == std::endian::little);
inline constexpr std::uint64_t continuation_bits = 0x8080'8080'8080'8080U;

template <class Value, template <class...> class Template>
inline constexpr bool is_instance = false;
template <template <class...> class Template, class... Arguments>
inline constexpr bool is_instance<Template<Arguments...>, Template> = true;

/// An aggregate that is encoded as a reversible transformation of itself, with smaller numbers.
template <class Value>
concept HasEncodedForm = requires(const Value& value) { value.make_encoded_form(); };

/// An aggregate whose last field is omitted while it has its default value, so that encodings from before
/// that field existed stay valid. Nothing may follow such an aggregate in an encoding.
template <class Value>
concept HasOptionalLastField = Value::has_optional_last_field;

/// An aggregate that is encoded like a string of its fields. It can therefore get optional fields, even
/// inside another value.
template <class Value>
concept IsLengthPrefixed = Value::is_length_prefixed;

/// The last `optional_field_count` fields are optional likewise, each while all later ones are omitted.
template <class Value>
constexpr std::size_t count_required_fields() {
  constexpr std::size_t field_count = boost::pfr::tuple_size_v<Value>;
  if constexpr (requires { Value::optional_field_count; }) {
    return field_count - Value::optional_field_count;
  } else {
    return HasOptionalLastField<Value> ? field_count - 1 : field_count;
  }
}

/// Set in the encoded mode of an OwnershipGroup if its extension follows. So a group without one, which many
/// rows nest, keeps the encoding of the releases that had none.
inline constexpr std::uint16_t ownership_extension_flag = 010000;

/// The output of a dry run, which is an upper bound of the encoded size.
struct SizeBound {
  std::size_t byte_count = 0;
  std::uint32_t required_version = 0;  ///< The earliest that can encode the value.
  [[nodiscard]] SizeBound put(std::uint64_t /*number*/) const {
    return {byte_count + max_varint_bytes, required_version};
  }
  [[nodiscard]] SizeBound put(std::string_view bytes) const {
    return {byte_count + bytes.size(), required_version};
  }
  [[nodiscard]] SizeBound require_version(std::uint32_t version) const {
    return {byte_count, std::max(required_version, version)};
  }
  [[nodiscard]] static bool has_version(std::uint32_t /*version*/) { return true; }
};

/// An output with enough room. It is passed by value, so that it stays in a register.
struct WritePosition {
  char* next = nullptr;
  std::uint32_t version = latest_version;
  [[nodiscard]] WritePosition require_version(std::uint32_t /*version*/) const { return *this; }
  [[nodiscard]] bool has_version(std::uint32_t field_version) const { return field_version <= version; }
  [[nodiscard]] WritePosition put(std::uint64_t number) const {
    if (number >= 0x80U) return {put_long_varint(next, number), version};
    *next = static_cast<char>(number);
    return {next + 1, version};
  }
  [[nodiscard]] WritePosition put(std::string_view bytes) const {
    // std::ranges::copy of libstdc++ 12 does not call memcpy for a const source.
    return {next + bytes.copy(next, bytes.size()), version};
  }

  /// Encodes the first eight bytes without a branch. It may write to all max_varint_bytes at `bytes`.
  [[gnu::noinline]] static char* put_long_varint(char* bytes, std::uint64_t number) {
    // Each step opens gaps in the middle of the bit groups.
    std::uint64_t word = (number & 0x0FFF'FFFFU) | ((number << 4U) & 0x0FFF'FFFF'0000'0000U);
    word = (word & 0x0000'3FFF'0000'3FFFU) | ((word << 2U) & 0x3FFF'0000'3FFF'0000U);
    word = (word & 0x007F'007F'007F'007FU) | ((word << 1U) & 0x7F00'7F00'7F00'7F00U) | continuation_bits;
    std::memcpy(bytes, &word, sizeof(word));
    bytes[sizeof(word)] = static_cast<char>(number >> 56U);
    const auto last_index = static_cast<unsigned>(std::bit_width(number) - 1) / 7;
    bytes[last_index] = static_cast<char>(number >> (7 * last_index));
    return bytes + last_index + 1;
  }
};

template <class Output, class Value>
Output write(Output output, const Value& value);

template <class Output, class Value, std::size_t... Indexes>
Output write_fields(Output output, const Value& value, std::index_sequence<Indexes...> /*indexes*/) {
  ((output = write(output, boost::pfr::get<Indexes>(value))), ...);
  return output;
}

template <class Output, class Value, std::size_t FieldCount = boost::pfr::tuple_size_v<Value>>
Output write_aggregate(Output output, const Value& value) {
  if constexpr (FieldCount > count_required_fields<Value>()) {
    const auto& field = boost::pfr::get<FieldCount - 1>(value);
    if (field == std::remove_cvref_t<decltype(field)>{})
      return write_aggregate<Output, Value, FieldCount - 1>(output, value);
  }
  return write_fields(output, value, std::make_index_sequence<FieldCount>{});
}

template <class Value>
SizeBound write_with_length(SizeBound output, const Value& value) {
  return write_aggregate(output.put(0), value);
}

template <class Value>
WritePosition write_with_length(WritePosition output, const Value& value) {
  char* fields = output.next + max_varint_bytes;
  const auto size =
      static_cast<std::size_t>(write_aggregate(WritePosition{fields, output.version}, value).next - fields);
  output = output.put(size);
  std::memmove(output.next, fields, size);
  return {output.next + size, output.version};
}

template <class Output, class Value>
Output write(Output output, const Value& value) {
  if constexpr (std::is_enum_v<Value>) {
    return write(output, std::to_underlying(value));
  } else if constexpr (std::unsigned_integral<Value>) {
    return output.put(value);
  } else if constexpr (std::signed_integral<Value>) {
    const auto doubled = static_cast<std::uint64_t>(static_cast<std::int64_t>(value)) << 1U;
    return output.put(value < 0 ? ~doubled : doubled);
  } else if constexpr (std::same_as<Value, std::string> || std::same_as<Value, std::string_view>) {
    return output.put(value.size()).put(std::string_view{value});
  } else if constexpr (std::same_as<Value, SharedBytes>) {
    return write(output, value ? std::string_view{*value} : std::string_view{});
  } else if constexpr (std::same_as<Value, OwnershipGroup>) {
    const unsigned mode = value.mode | (value.extension ? unsigned{ownership_extension_flag} : 0U);
    output = write(output.put(value.uid).put(value.gid).put(mode), value.ctime_ns);
    return value.extension ? write(output, *value.extension) : output;
  } else if constexpr (is_instance<Value, std::chrono::duration>) {
    return write(output, value.count());
  } else if constexpr (is_instance<Value, std::chrono::time_point>) {
    return write(output, value.time_since_epoch());
  } else if constexpr (is_instance<Value, std::optional>) {
    output = write(output, value.has_value());
    return value ? write(output, *value) : output;
  } else if constexpr (is_instance<Value, std::vector>) {
    output = output.put(value.size());
    for (const auto& element : value) output = write(output, element);
    return output;
  } else if constexpr (is_instance<Value, std::variant>) {
    output = output.put(value.index());
    return std::visit(
        [output]<class Alternative>(const Alternative& alternative) {
          return write(output.require_version(get_introduced_version<Alternative>()), alternative);
        },
        value);
  } else if constexpr (IsVersionedField<Value>) {
    if constexpr (Value::omission == Omission::aborts) {
      if (value != Value{}) output = output.require_version(Value::field_version);
    }
    return output.has_version(Value::field_version) ? write(output, value.value) : output;
  } else if constexpr (std::is_empty_v<Value>) {
    return output;
  } else if constexpr (IsLengthPrefixed<Value>) {
    return write_with_length(output, value);
  } else if constexpr (HasEncodedForm<Value>) {
    return write_aggregate(output, value.make_encoded_form());
  } else {
    return write_aggregate(output, value);
  }
}
}  // namespace codec_detail

/// Returns the earliest version that can encode `value`.
template <class Value>
[[nodiscard]] std::uint32_t find_required_version(const Value& value) {
  return codec_detail::write(codec_detail::SizeBound{}, value).required_version;
}

/// Appends the encoding of `value` to `output`.
template <class Value>
void append_encoded(std::string& output, const Value& value, std::uint32_t version = latest_version) {
  using codec_detail::WritePosition;
  const auto [max_size, required_version] = codec_detail::write(codec_detail::SizeBound{}, value);
  check(required_version <= version, "a message has only fields and alternatives of its version");
  // A small value is copied once more, so that `output` grows only by its real size.
  std::array<char, 1024> buffer;
  if (max_size <= buffer.size()) {
    const char* end = codec_detail::write(WritePosition{buffer.data(), version}, value).next;
    output.append(buffer.data(), static_cast<std::size_t>(end - buffer.data()));
    return;
  }
  const std::size_t old_size = output.size();
  output.resize_and_overwrite(old_size + max_size, [&](char* bytes, std::size_t /*size*/) {
    return codec_detail::write(WritePosition{bytes + old_size, version}, value).next - bytes;
  });
}

inline void append_varint(std::string& output, std::uint64_t value) {
  if (value < 0x80U) return output.push_back(static_cast<char>(value));
  append_encoded(output, value);
}

template <class Value>
[[nodiscard]] std::string encode(const Value& value, std::uint32_t version = latest_version) {
  std::string output;
  append_encoded(output, value, version);
  return output;
}

/// Reads consecutive values from untrusted bytes. A decoded std::string_view points into the input.
class Decoder {
 public:
  explicit Decoder(std::string_view input, std::uint32_t version = latest_version)
      : input_(input), version_(version) {}

  /// Selects the version of the following values.
  void set_version(std::uint32_t version) { version_ = version; }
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
    } else if constexpr (std::same_as<Value, std::string>) {
      // An assignment would take a general path that allows overlap.
      value.clear();
      return read_converted<Length>([&](Length length) {
        if (length.byte_count != 0) value.append(take(length.byte_count));
      });
    } else if constexpr (std::same_as<Value, std::string_view>) {
      return read_converted<Length>([&](Length length) { value = take(length.byte_count); });
    } else if constexpr (std::same_as<Value, SharedBytes>) {
      return read_converted<std::string>([&](std::string bytes) { value = share_bytes(std::move(bytes)); });
    } else if constexpr (std::same_as<Value, OwnershipGroup>) {
      return read_ownership(value);
    } else if constexpr (is_instance<Value, std::chrono::duration>) {
      return read_converted<typename Value::rep>([&](auto count) { value = Value{count}; });
    } else if constexpr (is_instance<Value, std::chrono::time_point>) {
      return read_converted<typename Value::duration>([&](auto duration) { value = Value{duration}; });
    } else if constexpr (std::same_as<Value, Length>) {
      return read(value.byte_count) && value.byte_count <= input_.size();
    } else if constexpr (is_instance<Value, std::optional>) {
      bool is_present = false;
      value.reset();
      return read(is_present) && (!is_present || read_present(value));
    } else if constexpr (is_instance<Value, std::vector>) {
      return read_vector(value);
    } else if constexpr (is_instance<Value, std::variant>) {
      std::size_t index = 0;
      return read(index) &&
             read_alternative(value, index, std::make_index_sequence<std::variant_size_v<Value>>{});
    } else if constexpr (IsVersionedField<Value>) {
      value = {};
      return Value::field_version > version_ || read(value.value);
    } else if constexpr (std::is_empty_v<Value>) {
      return true;
    } else if constexpr (codec_detail::IsLengthPrefixed<Value>) {
      Decoder fields{{}, version_};
      return read(fields.input_) && fields.read_aggregate(value) && fields.is_at_end();
    } else {
      const bool is_valid = read_aggregate(value);
      if constexpr (codec_detail::HasEncodedForm<Value>) value.restore_from_encoded_form();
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

  template <class Value, std::size_t... Indexes>
  bool read_fields(Value& value, std::index_sequence<Indexes...> /*indexes*/) {
    return (read(boost::pfr::get<Indexes>(value)) && ...);
  }

  template <class Value, std::size_t FieldCount = boost::pfr::tuple_size_v<Value>>
  bool read_aggregate(Value& value) {
    if constexpr (FieldCount > codec_detail::count_required_fields<Value>()) {
      auto& field = boost::pfr::get<FieldCount - 1>(value);
      field = {};
      return read_aggregate<Value, FieldCount - 1>(value) && (is_at_end() || read(field));
    } else {
      return read_fields(value, std::make_index_sequence<FieldCount>{});
    }
  }

  bool read_ownership(std::same_as<OwnershipGroup> auto& value) {
    value.extension.reset();
    if (!read(value.uid) || !read(value.gid) || !read(value.mode) || !read(value.ctime_ns)) return false;
    if ((value.mode & codec_detail::ownership_extension_flag) == 0) [[likely]]
      return true;
    value.mode ^= codec_detail::ownership_extension_flag;
    return read_converted<OwnershipExtension>(
        [&](OwnershipExtension extension) { value.set_extension(std::move(extension)); });
  }

  bool read_varint(std::uint64_t& value) {
    if (!input_.empty() && static_cast<std::uint8_t>(input_.front()) < 0x80U) [[likely]] {
      value = static_cast<std::uint8_t>(input_.front());
      input_.remove_prefix(1);
      return true;
    }
    return read_long_varint(value);
  }

  /// Decodes the first eight bytes without a branch. The input must have max_varint_bytes.
  bool read_varint_by_word(std::uint64_t& value) {
    std::uint64_t word = 0;
    std::memcpy(&word, input_.data(), sizeof(word));
    const std::uint64_t end_bits = ~word & codec_detail::continuation_bits;
    word &= (end_bits - 1) ^ end_bits;
    // Each step closes the gaps between pairs of bit groups.
    word = (word & 0x007F'007F'007F'007FU) | ((word & 0x7F00'7F00'7F00'7F00U) >> 1U);
    word = (word & 0x0000'3FFF'0000'3FFFU) | ((word & 0x3FFF'0000'3FFF'0000U) >> 2U);
    word = (word & 0x0000'0000'0FFF'FFFFU) | ((word & 0x0FFF'FFFF'0000'0000U) >> 4U);
    std::size_t byte_count = (std::countr_zero(end_bits) / 8) + 1;
    if (end_bits == 0) {
      const std::uint64_t ninth_byte = static_cast<std::uint8_t>(input_[8]);
      word |= (ninth_byte & 0x7FU) << 56U;
      if (ninth_byte >= 0x80U) {
        const std::uint64_t tenth_byte = static_cast<std::uint8_t>(input_[byte_count++]);
        if (tenth_byte >= 0x80U) return false;
        word |= tenth_byte << 63U;
      }
    }
    input_.remove_prefix(byte_count);
    value = word;
    return true;
  }

  [[gnu::noinline]] bool read_long_varint(std::uint64_t& value) {
    if (input_.size() >= max_varint_bytes) [[likely]]
      return read_varint_by_word(value);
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

  template <class Value>
  bool read_present(std::optional<Value>& value) {
    // The trait is false for a nested class if it was first evaluated inside the enclosing class.
    if constexpr (std::is_constructible_v<Value>) {
      return read(value.emplace());
    } else {
      return read(value.emplace(Value{}));
    }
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
    return ((index == Indexes &&
             get_introduced_version<std::variant_alternative_t<Indexes, Variant>>() <= version_ &&
             read(value.template emplace<Indexes>())) ||
            ...);
  }

  std::string_view input_;
  std::uint32_t version_;
};

/// Decodes `input`, which must hold exactly one value.
template <class Value>
[[nodiscard]] std::optional<Value> decode(std::string_view input, std::uint32_t version = latest_version) {
  Decoder decoder{input, version};
  std::optional<Value> value{Value{}};
  if (!decoder.read(*value) || !decoder.is_at_end()) value.reset();
  return value;
}

}  // namespace fieldlock
