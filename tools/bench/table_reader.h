#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <algorithm>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace fieldlock::bench {

/// Reads the keys of one TOML table. The first problem goes to `error`, and later reads return defaults. The
/// destructor reports a key that was never read.
class TableReader {
 public:
  TableReader(const toml::table& table, std::string& error)
      : table_(&table), error_(&error), is_incomplete_(has_error()) {}
  TableReader(const TableReader&) = delete;
  TableReader& operator=(const TableReader&) = delete;
  ~TableReader();

  /// Reports `problem` with the line of `key`, or of the table if it lacks the key.
  void fail(std::string_view key, std::string_view problem);
  [[nodiscard]] bool has_key(std::string_view key) const { return table_->contains(key); }

  template <class Number>
  Number read_number(std::string_view key, Number fallback, Number min, Number max) {
    const toml::node* node = find_node(key);
    if (node == nullptr) return fallback;
    const std::optional<Number> value = node->is_number() ? node->value<Number>() : std::nullopt;
    if (value && *value >= min && *value <= max) return *value;
    fail(key, fmt::format("must be {} from {} to {}", std::integral<Number> ? "an integer" : "a number", min,
                          max));
    return fallback;
  }
  bool read_flag(std::string_view key);
  /// Without a `fallback` the key is required.
  std::string read_text(std::string_view key, std::optional<std::string_view> fallback);
  /// Returns the index of the value in `choices`.
  std::size_t read_choice(std::string_view key, std::span<const std::string_view> choices,
                          std::optional<std::size_t> fallback);

  template <class Element>
  std::vector<Element> read_array(std::string_view key, std::string_view element_description) {
    std::vector<Element> elements;
    const toml::node* node = find_node(key);
    if (node == nullptr) return elements;
    if (const toml::array* array = node->as_array()) {
      for (const toml::node& element : *array) {
        if (auto value = element.value<Element>(); value && !element.is_boolean())
          elements.push_back(std::move(*value));
      }
      if (elements.size() == array->size()) return elements;
    }
    fail(key, fmt::format("must be an array of {}", element_description));
    return {};
  }

  /// Calls `read` with a reader of the table `key`, if it exists.
  template <class Read>
  void read_table(std::string_view key, Read read) {
    const toml::node* node = find_node(key);
    if (node == nullptr) return;
    if (!node->is_table()) return fail(key, "must be a table");
    TableReader reader{*node->as_table(), *error_};
    read(reader);
  }

  /// Calls `read` with a reader of each table in the required array `key`, until an error occurs.
  template <class Read>
  void read_tables(std::string_view key, Read read) {
    const toml::node* node = find_node(key);
    if (node == nullptr || !node->is_array_of_tables())
      return fail(key, "must be a non-empty array of tables");
    for (const toml::node& element : *node->as_array()) {
      if (has_error()) return;
      TableReader reader{*element.as_table(), *error_};
      read(reader);
    }
  }

  [[nodiscard]] bool has_error() const { return !error_->empty(); }

 private:
  const toml::node* find_node(std::string_view key);

  const toml::table* table_;
  std::string* error_;
  bool is_incomplete_;  ///< An error may have changed which keys are read.
  std::set<std::string, std::less<>> known_keys_;
};

}  // namespace fieldlock::bench
