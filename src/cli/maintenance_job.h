#pragma once

// The options, progress display and output that the maintenance commands share.

#include <functional>
#include <optional>
#include <vector>

#include "cli/command_line.h"
#include "cli/maintenance/scrub.h"
#include "cli/progress_display.h"
#include "client/runtime/direct_connections.h"
#include "common/json/json_writer.h"

namespace fieldlock::cli {

inline constexpr int problem_exit_code = 4;

struct JobArguments {
  std::optional<Duration> max_pause;
  bool is_quiet = false;
};

void add_job_options(const Command& command, JobArguments& arguments, Invocation& invocation);
void add_pause_option(const Command& command, JobArguments& arguments);

/// Runs `start_job(session)` with a progress display, and returns its report.
auto run_job(std::string_view name, const JobArguments& arguments, const Invocation& invocation,
             auto start_job) {
  ProgressDisplay progress{name, arguments.is_quiet};
  std::uint64_t entry_count = 0;
  MaintenanceOptions options{
      .on_progress = [&](std::uint64_t count) { progress.update(entry_count = count); }};
  if (invocation.timeout_ms) options.timeout = *invocation.timeout_ms * 1ms;
  options.max_pause = arguments.max_pause.value_or(options.max_pause);
  options.max_entries_per_second = invocation.max_entries_per_second.value_or(0);
  const Cluster cluster = invocation.open_cluster();
  client::DirectConnections connections{cluster};
  MaintenanceSession session{connections.get_caller(), cluster.get_server_count(), std::move(options)};
  auto report = connections.run_task(start_job(session));
  progress.clear_line();
  if (report) progress.print_summary(entry_count);
  return get_value_or_throw(std::move(report));
}

void print_json(const std::function<void(JsonWriter&)>& write_fields);
void write_problems(JsonWriter& writer, const std::vector<ScrubProblem>& problems);
void print_problems(const std::vector<ScrubProblem>& problems);

}  // namespace fieldlock::cli
