#include "history/directory_times.h"

#include <algorithm>
#include <map>

namespace fieldlock::history {
namespace {

struct Reading {
  const Call* call = nullptr;
  const DirstatGroup* statistics = nullptr;
};

/// The interval in which a `set_times` can have applied.
struct Assignment {
  InodeId inode{};  ///< Zero if the history does not determine it.
  Time start = 0;
  Time end = 0;
};

void check_reading(InodeId directory, const Reading& reading, std::span<const Reading> earlier_readings,
                   const std::vector<Assignment>& assignments, Report& report) {
  Time assignment_time = min_time;
  for (const Assignment& assignment : assignments) {
    if (assignment.start <= reading.call->end &&
        (assignment.inode == directory || assignment.inode == InodeId{}))
      assignment_time = std::max(assignment_time, assignment.end);
  }
  for (const Reading& earlier : earlier_readings) {
    if (earlier.call->end >= reading.call->start) continue;
    const bool is_mtime_lower =
        earlier.call->start > assignment_time && reading.statistics->mtime_ns < earlier.statistics->mtime_ns;
    if (!is_mtime_lower && reading.statistics->ctime_ns >= earlier.statistics->ctime_ns) continue;
    return report.add_violation(Check::direct_statistics, reading.call->record_index,
                                describe_call(*reading.call) + " has a lower " +
                                    (is_mtime_lower ? "mtime" : "ctime") + " than " +
                                    describe_call(*earlier.call));
  }
}

}  // namespace

void check_directory_times(const std::vector<Call>& calls, const std::vector<InodeId>& subjects,
                           std::int64_t max_request_delay_ns, Report& report) {
  std::map<InodeId, std::vector<Reading>> readings;
  std::vector<Assignment> assignments;
  for (std::size_t index = 0; index < calls.size(); ++index) {
    const Call& call = calls[index];
    if (std::holds_alternative<SetTimes>(*call.request) && call.may_have_applied()) {
      const Time delay = call.status == Status::ok ? 0 : std::min(max_request_delay_ns, max_time - call.end);
      assignments.push_back({subjects[index], call.start, call.end + delay});
    }
    const auto* stat = std::get_if<StatReply>(call.reply);
    if (stat != nullptr && stat->attributes.dirstat)
      readings[stat->attributes.inode].push_back({&call, &*stat->attributes.dirstat});
  }
  for (const auto& [directory, list] : readings) {
    for (std::size_t index = 1; index < list.size(); ++index)
      check_reading(directory, list[index], std::span{list}.first(index), assignments, report);
  }
}

}  // namespace fieldlock::history
