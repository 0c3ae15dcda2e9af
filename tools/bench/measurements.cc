#include "bench/measurements.h"

#include <algorithm>

#include "bench/verifier.h"

namespace fieldlock::bench {
namespace {

void merge_group(GroupResult& group, const GroupResult& other) {
  for (std::size_t index = 0; index < group.series.size(); ++index)
    group.series[index].merge(other.series.at(index));
  group.offered_count += other.offered_count;
  group.least_job_count = std::min(group.least_job_count, other.least_job_count);
  group.longest_service_gap = std::max(group.longest_service_gap, other.longest_service_gap);
  group.is_paced |= other.is_paced;
}

}  // namespace

void Measurements::merge(const Measurements& other) {
  for (std::size_t index = 0; index < groups.size(); ++index)
    merge_group(groups[index], other.groups.at(index));
  for (std::size_t index = 0; index < jobs_by_second.size(); ++index)
    jobs_by_second[index] += other.jobs_by_second.at(index);
  processes.insert(processes.end(), other.processes.begin(), other.processes.end());
  clock_uncertainties.merge(other.clock_uncertainties);
  checked_count += other.checked_count;
  compared_file_count += other.compared_file_count;
  violation_count += other.violation_count;
  violations.insert(violations.end(), other.violations.begin(), other.violations.end());
  violations.resize(std::min(violations.size(), Verifier::max_message_count));
}

}  // namespace fieldlock::bench
