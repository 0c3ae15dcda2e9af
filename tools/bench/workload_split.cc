#include "bench/workload_split.h"

#include <fmt/format.h>

#include <algorithm>

namespace fieldlock::bench {
namespace {

FieldSet get_written_fields(Metric operation) {
  return FieldSet{}
      .set(std::to_underlying(Field::mode), operation == Metric::chmod)
      .set(std::to_underlying(Field::owner), operation == Metric::chown)
      .set(std::to_underlying(Field::size), operation == Metric::set_size)
      .set(std::to_underlying(Field::xattr), operation == Metric::set_xattr);
}

bool has_shared_writes(const Workload& workload, const ActorSpec& actor) {
  for (std::size_t index = 0; index < workload.directories.size(); ++index) {
    const SharedWrites writes = find_shared_writes(actor, index);
    if (writes.directory_fields.any() || writes.preloaded_file_fields.any()) return true;
  }
  return false;
}

}  // namespace

SharedWrites find_shared_writes(const ActorSpec& actor, std::size_t directory_index) {
  SharedWrites writes;
  for (const JobSpec& job : actor.jobs) {
    bool is_current_preloaded = false;
    for (const StepSpec& step : job.steps) {
      const bool is_in_directory = step.directory == directory_index;
      if (step.target == Target::directory) {
        if (is_in_directory) writes.directory_fields |= get_written_fields(step.operation);
        continue;
      }
      if (is_file_creation(step.operation)) is_current_preloaded = false;
      if (step.target == Target::existing) is_current_preloaded = is_in_directory;
      if (is_current_preloaded) writes.preloaded_file_fields |= get_written_fields(step.operation);
    }
  }
  return writes;
}

std::optional<std::string> find_split_error(const Workload& workload) {
  const auto describe_error = [](std::string_view feature) {
    return fmt::format("a workload with {} cannot run in several processes", feature);
  };
  if (workload.has_step([&](const StepSpec& step) {
        return step.target == Target::existing && workload.directories[step.directory].preload_count == 0;
      })) {
    return describe_error(R"(target = "existing" in a directory without preload)");
  }
  for (const ActorSpec& actor : workload.actors) {
    if (std::ranges::count(actor.limits, Metric::totals_lag, &LatencyLimit::metric) > 0)
      return describe_error("a limit on totals_lag");
  }
  return std::nullopt;
}

Workload get_process_workload(Workload workload, Process process) {
  workload.seed ^= std::uint64_t{process.index} << 40U;
  for (ActorSpec& actor : workload.actors) {
    // A process unlinks only its own files, so each needs an equal share of a cleaner.
    if (actor.has_step([](const StepSpec& step) { return step.target == Target::oldest; }))
      actor.session_count = (actor.session_count + process.count - 1) / process.count * process.count;
    const std::uint32_t total_count = actor.session_count;
    if (has_shared_writes(workload, actor)) {
      actor.session_count = process.index == 0 ? total_count : 0;
    } else if (actor.process_index) {
      actor.session_count = process.index == *actor.process_index % process.count ? total_count : 0;
    } else {
      actor.session_count = static_cast<std::uint32_t>(process.get_share(total_count));
      const std::size_t earlier_session_count = (std::size_t{total_count / process.count} * process.index) +
                                                std::min(total_count % process.count, process.index);
      actor.first_worker_index = earlier_session_count * actor.workers_per_session;
    }
    const double share = static_cast<double>(actor.session_count) / total_count;
    actor.rate *= share;
    actor.rate_factor *= share;
  }
  return workload;
}

}  // namespace fieldlock::bench
