#pragma once

#include <fmt/format.h>

#include <concepts>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/json/enum_names.h"
#include "common/json/text.h"
#include "fieldlock/acl.h"

namespace fieldlock {

/// Appends JSON to a string, without building a document. The caller balances the begin and end calls.
class JsonWriter {
 public:
  explicit JsonWriter(std::string& output) : output_(&output) {}

  void begin_object() { begin_container('{'); }
  void end_object() { end_container('}'); }
  void begin_array() { begin_container('['); }
  void end_array() { end_container(']'); }
  /// Ends the outermost object and its line.
  void end_line() { output_->append("}\n"); }

  /// `key` must need no escaping.
  void write_key(std::string_view key) {
    begin_container('"');
    output_->append(key).append("\":");
  }

  template <class Value>
  void write(std::string_view key, const Value& value) {
    write_key(key);
    write_value(value);
  }

  /// Omits the key without a value.
  template <class Value>
  void write(std::string_view key, const std::optional<Value>& value) {
    if (value) write(key, *value);
  }

  /// `text` must be one JSON value.
  void write_raw(std::string_view text) {
    write_separator();
    output_->append(text);
  }

  void write_value(std::string_view bytes) {
    write_separator();
    append_json_string(*output_, bytes);
  }

  template <std::integral Integer>
  void write_value(Integer value) {
    if constexpr (std::same_as<Integer, bool>) {
      write_raw(value ? "true" : "false");
    } else {
      const fmt::format_int digits{value};
      write_raw({digits.data(), digits.size()});
    }
  }

  template <NamedEnum Enum>
  void write_value(Enum value) {
    write_value(get_enum_name(value));
  }

  /// A string, because inode numbers exceed the integers that a double holds.
  void write_value(InodeId inode) {
    const fmt::format_int digits{std::to_underlying(inode)};
    write_value(std::string_view{digits.data(), digits.size()});
  }

  void write_value(FencingToken token) { write_value(std::to_underlying(token)); }

  void write_value(const Acl& acl) { write_value(format_acl(acl)); }

  void write_value(Groups groups) {
    begin_array();
    for (const auto& [group, name] : enum_names<Groups>) {
      if (has_any(groups, group)) write_value(name);
    }
    end_array();
  }

  template <class Element>
  void write_value(const std::vector<Element>& elements) {
    begin_array();
    for (const Element& element : elements) write_value(element);
    end_array();
  }

 private:
  void write_separator() {
    if (needs_comma_) output_->push_back(',');
    needs_comma_ = true;
  }

  void begin_container(char delimiter) {
    write_separator();
    output_->push_back(delimiter);
    needs_comma_ = false;
  }

  void end_container(char delimiter) {
    output_->push_back(delimiter);
    needs_comma_ = true;
  }

  std::string* output_;
  bool needs_comma_ = false;
};

}  // namespace fieldlock
