#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <utility>

namespace fieldlock::bench {

/// What a histogram measures: the operations that a step can name, two kinds of stat, and two other
/// durations.
enum class Metric : std::uint8_t {
  create,
  set_size,
  rename,
  link,
  unlink,
  stat,
  chmod,
  chown,
  set_xattr,
  get_xattr,
  list,
  totals,
  mkdir,
  publish,
  stat_cached,
  stat_directory,
  job,
  totals_lag,
};

inline constexpr std::array<std::string_view, 18> metric_names{
    "create", "set_size", "rename",      "link",           "unlink", "stat",
    "chmod",  "chown",    "set_xattr",   "get_xattr",      "list",   "totals",
    "mkdir",  "publish",  "stat_cached", "stat_directory", "job",    "totals_lag"};

inline constexpr std::size_t operation_count = std::to_underlying(Metric::stat_cached);
/// The metrics below this index measure single calls.
inline constexpr std::size_t call_metric_count = std::to_underlying(Metric::job);

constexpr bool is_file_creation(Metric operation) {
  return operation == Metric::create || operation == Metric::publish;
}

constexpr std::string_view get_metric_name(Metric metric) {
  return metric_names.at(std::to_underlying(metric));
}

}  // namespace fieldlock::bench
