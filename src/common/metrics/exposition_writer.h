#pragma once

#include <fmt/format.h>

#include <iterator>
#include <string>
#include <string_view>

#include "common/base/latency_histogram.h"

namespace fieldlock {

/// Writes Prometheus's text format. Names and labels are the program's own words or numbers, never user text,
/// so they need no escaping and the number of series is bounded.
class ExpositionWriter {
 public:
  /// The samples that follow belong to this family.
  void begin_family(std::string_view name, std::string_view type, std::string_view help);

  /// `labels` is, for example, `operation="stat"`, or empty.
  void write_sample(std::string_view labels, auto value, std::string_view suffix = {}) {
    fmt::format_to(std::back_inserter(text_), "{}{}{} {}\n", family_, suffix,
                   labels.empty() ? "" : fmt::format("{{{}}}", labels), value);
  }
  void write_histogram(std::string_view labels, const LatencyHistogram& histogram);

  void write_gauge(std::string_view name, std::string_view help, auto value) {
    begin_family(name, "gauge", help);
    write_sample({}, value);
  }
  void write_counter(std::string_view name, std::string_view help, auto value) {
    begin_family(name, "counter", help);
    write_sample({}, value);
  }

  [[nodiscard]] std::string take_text() { return std::move(text_); }

 private:
  std::string text_;
  std::string family_;
};

inline double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>{duration}.count();
}

}  // namespace fieldlock
