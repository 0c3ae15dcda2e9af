#include "common/metrics/exposition_writer.h"

namespace fieldlock {

void ExpositionWriter::begin_family(std::string_view name, std::string_view type, std::string_view help) {
  family_ = name;
  fmt::format_to(std::back_inserter(text_), "# HELP {0} {1}\n# TYPE {0} {2}\n", name, help, type);
}

void ExpositionWriter::write_histogram(std::string_view labels, const LatencyHistogram& histogram) {
  std::uint64_t count = 0;
  for (std::size_t index = 0; index < histogram.counts.size(); ++index) {
    count += histogram.counts.at(index);
    const std::string bound = index < LatencyHistogram::bound_count
                                  ? fmt::to_string(convert_to_seconds(LatencyHistogram::get_bound(index)))
                                  : "+Inf";
    write_sample(fmt::format(R"({}{}le="{}")", labels, labels.empty() ? "" : ",", bound), count, "_bucket");
  }
  write_sample(labels, histogram.sum_seconds, "_sum");
  write_sample(labels, count, "_count");
}

}  // namespace fieldlock
