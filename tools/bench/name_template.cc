#include "bench/name_template.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <boost/integer/mod_inverse.hpp>
#include <charconv>
#include <utility>

namespace fieldlock::bench {
namespace {

constexpr std::size_t index_digit_count = 10;

// The six characters that mkstemp chooses are a permutation of the index here, so that a name identifies its
// file.
constexpr std::string_view suffix_alphabet = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";
constexpr std::size_t suffix_length = 6;
constexpr std::int64_t suffix_count = 62LL * 62 * 62 * 62 * 62 * 62;
constexpr std::int64_t suffix_multiplier = 35'104'476'159;

std::uint64_t permute_suffix(std::uint64_t value, std::int64_t multiplier) {
  return static_cast<std::uint64_t>(static_cast<__int128_t>(value) * multiplier % suffix_count);
}

void append_random_suffix(std::string& output, std::uint64_t index) {
  std::uint64_t value = permute_suffix(index + 1, suffix_multiplier);
  for (std::size_t count = 0; count < suffix_length; ++count, value /= suffix_alphabet.size())
    output.push_back(suffix_alphabet[value % suffix_alphabet.size()]);
}

/// The inverse of append_random_suffix. The result is arbitrary for any other `text`.
std::uint64_t parse_random_suffix(std::string_view text) {
  static const std::int64_t inverse_multiplier = boost::integer::mod_inverse(suffix_multiplier, suffix_count);
  std::uint64_t value = 0;
  for (std::size_t count = 1; count <= std::min(suffix_length, text.size()); ++count)
    value = (value * suffix_alphabet.size()) + suffix_alphabet.find(text[text.size() - count]);
  return permute_suffix(value, inverse_multiplier) - 1;
}

/// Returns 0 if `text` has no number at `offset`.
std::uint64_t parse_index(std::string_view text, std::size_t offset) {
  const std::string_view digits = text.substr(std::min(offset, text.size()), index_digit_count);
  std::uint64_t index = 0;
  std::from_chars(digits.begin(), digits.end(), index);
  return index;
}

}  // namespace

NameTemplate::NameTemplate(std::string pattern, std::string_view run_id, TemporaryNames temporary_names)
    : temporary_names_(temporary_names) {
  boost::algorithm::replace_all(pattern, "{run}", run_id);
  const std::size_t offset = pattern.find(index_placeholder);
  prefix_ = pattern.substr(0, offset);
  suffix_ = pattern.substr(offset + index_placeholder.size());
}

void NameTemplate::append_name(std::string& output, FileName name) const {
  if (name.form == NameForm::temporary) return append_temporary_name(output, name.index);
  append_final_name(output, name.index);
  if (name.form == NameForm::absent) output.append(".idx");
}

void NameTemplate::append_final_name(std::string& output, std::uint64_t index) const {
  output.append(prefix_).append(index_digit_count, '0');
  for (auto digit = output.rbegin(); index != 0; index /= 10, ++digit) {
    *digit = static_cast<char>('0' + (index % 10));
  }
  output.append(suffix_);
}

void NameTemplate::append_temporary_name(std::string& output, std::uint64_t index) const {
  // The high bits of a multiplicative hash select the form.
  const std::uint64_t hash = index * 0x9E37'79B9'7F4A'7C15U;
  if (temporary_names_ == TemporaryNames::random ||
      (temporary_names_ == TemporaryNames::mixed && (hash >> 63U) == 1)) {
    return append_random_suffix(output.append(prefix_).append("tmp"), index);
  }
  enum class DerivedForm : std::uint8_t { tmp, part, process_id, rsync };
  const auto form = static_cast<DerivedForm>((hash >> 61U) % 4);
  if (form == DerivedForm::rsync) output.push_back('.');
  append_final_name(output, index);
  constexpr std::uint64_t max_process_id = 1U << 22U;
  switch (form) {
    case DerivedForm::tmp:
      output.append(".tmp");
      break;
    case DerivedForm::part:
      output.append(".part");
      break;
    case DerivedForm::process_id:
      output.append(".tmp.").append(std::to_string((hash >> 32U) % max_process_id));
      break;
    case DerivedForm::rsync:
      append_random_suffix(output.append("."), index);
  }
}

std::optional<FileName> NameTemplate::parse_name(std::string_view text) const {
  constexpr std::uint64_t index_limit = 10'000'000'000;
  std::string candidate;
  for (const std::uint64_t index : {parse_index(text, prefix_.size()), parse_index(text, prefix_.size() + 1),
                                    parse_random_suffix(text)}) {
    if (index >= index_limit) continue;
    for (const NameForm form : {NameForm::final, NameForm::temporary, NameForm::absent}) {
      candidate.clear();
      append_name(candidate, {index, form});
      if (candidate == text) return FileName{index, form};
    }
  }
  return std::nullopt;
}

}  // namespace fieldlock::bench
