#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace fieldlock::bench {

inline constexpr std::string_view default_name_template = "korvath_cohort_{run}_lane04_shard_{index}.bam";

/// One file has a final name, may have a temporary name first, and has a similar name that never exists.
enum class NameForm : std::uint8_t { final, temporary, absent };

/// Whether temporary names derive from the final name, are random as from mkstemp, or are half of each.
enum class TemporaryNames : std::uint8_t { mixed, derived, random };
inline constexpr std::array<std::string_view, 3> temporary_names_choices{"mixed", "derived", "random"};

struct FileName {
  std::uint64_t index = 0;
  NameForm form = NameForm::final;
  bool operator==(const FileName&) const = default;
};

/// Converts between file indexes and names, so that no name is stored.
class NameTemplate {
 public:
  static constexpr std::string_view index_placeholder = "{index}";

  /// `pattern` contains index_placeholder once. Each "{run}" in it becomes `run_id`.
  NameTemplate(std::string pattern, std::string_view run_id,
               TemporaryNames temporary_names = TemporaryNames::mixed);

  void append_name(std::string& output, FileName name) const;
  [[nodiscard]] std::optional<FileName> parse_name(std::string_view text) const;

 private:
  void append_final_name(std::string& output, std::uint64_t index) const;
  void append_temporary_name(std::string& output, std::uint64_t index) const;

  TemporaryNames temporary_names_;
  std::string prefix_;
  std::string suffix_;
};

}  // namespace fieldlock::bench
