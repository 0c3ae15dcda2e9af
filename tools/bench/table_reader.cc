#include "bench/table_reader.h"

namespace fieldlock::bench {

TableReader::~TableReader() {
  if (is_incomplete_) return;
  for (const auto& [key, node] : *table_) {
    if (known_keys_.contains(key.str())) continue;
    // A misspelled key explains why a required key is missing, so it replaces that error.
    *error_ = fmt::format("line {}: unknown key {:?}; expected one of: {}", node.source().begin.line,
                          key.str(), fmt::join(known_keys_, ", "));
    return;
  }
}

void TableReader::fail(std::string_view key, std::string_view problem) {
  if (has_key(key)) is_incomplete_ = true;
  if (has_error()) return;
  const toml::node* node = has_key(key) ? table_->get(key) : table_;
  *error_ = fmt::format("line {}: {:?} {}", node->source().begin.line, key, problem);
}

bool TableReader::read_flag(std::string_view key) {
  const toml::node* node = find_node(key);
  if (node != nullptr && !node->is_boolean()) fail(key, "must be true or false");
  return node != nullptr && node->value_or(false);
}

std::string TableReader::read_text(std::string_view key, std::optional<std::string_view> fallback) {
  const toml::node* node = find_node(key);
  if (node != nullptr && node->is_string()) return node->as_string()->get();
  if (node != nullptr || !fallback) fail(key, node != nullptr ? "must be a string" : "is required");
  return std::string{fallback.value_or("")};
}

std::size_t TableReader::read_choice(std::string_view key, std::span<const std::string_view> choices,
                                     std::optional<std::size_t> fallback) {
  if (find_node(key) == nullptr && fallback) return *fallback;
  const std::string text = read_text(key, std::nullopt);
  const auto choice = std::ranges::find(choices, text);
  if (choice != choices.end()) return choice - choices.begin();
  fail(key, fmt::format("is {:?}; expected one of: {}", text, fmt::join(choices, ", ")));
  return fallback.value_or(0);
}

const toml::node* TableReader::find_node(std::string_view key) {
  known_keys_.emplace(key);
  return table_->get(key);
}

}  // namespace fieldlock::bench
