#include "bench/name_template.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/replace.hpp>
#include <charconv>
#include <utility>

namespace fieldlock::bench {
namespace {

constexpr std::size_t index_digit_count = 10;
constexpr std::array<std::string_view, 3> form_suffixes{"", ".tmp", ".idx"};

}  // namespace

NameTemplate::NameTemplate(std::string pattern, std::string_view run_id) {
  boost::algorithm::replace_all(pattern, "{run}", run_id);
  const std::size_t offset = pattern.find(index_placeholder);
  prefix_ = pattern.substr(0, offset);
  suffix_ = pattern.substr(offset + index_placeholder.size());
}

void NameTemplate::append_name(std::string& output, FileName name) const {
  output.append(prefix_).append(index_digit_count, '0');
  for (auto digit = output.rbegin(); name.index != 0; name.index /= 10, ++digit) {
    *digit = static_cast<char>('0' + (name.index % 10));
  }
  output.append(suffix_).append(form_suffixes.at(std::to_underlying(name.form)));
}

std::optional<FileName> NameTemplate::parse_name(std::string_view text) const {
  if (!text.starts_with(prefix_) || text.size() < prefix_.size() + index_digit_count) return std::nullopt;
  const std::string_view digits = text.substr(prefix_.size(), index_digit_count);
  text.remove_prefix(prefix_.size() + index_digit_count);
  FileName name;
  if (std::from_chars(digits.begin(), digits.end(), name.index).ptr != digits.end()) return std::nullopt;
  if (!text.starts_with(suffix_)) return std::nullopt;
  const auto* form = std::ranges::find(form_suffixes, text.substr(suffix_.size()));
  if (form == form_suffixes.end()) return std::nullopt;
  name.form = static_cast<NameForm>(form - form_suffixes.begin());
  return name;
}

}  // namespace fieldlock::bench
