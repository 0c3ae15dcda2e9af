#include "bench/benchmark.h"
#include "common/base/thread_placement.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "bench/dispatcher.h"
#include "bench/resource_usage.h"
#include "bench/workload_split.h"

namespace fieldlock::bench {
namespace {

using Milliseconds = std::chrono::duration<double, std::milli>;

/// A totals call is never cached and needs no journal write.
Duration measure_idle_round_trip(Session& session, const std::string& path) {
  Histogram latencies;
  for (int count = 0; count < 101; ++count) {
    const TimePoint start = BootClock::now();
    session.call(Totals{path});
    latencies.record(BootClock::now() - start);
  }
  return latencies.get_quantile(0.5);
}

/// Enough creates in flight to fill the servers' batches, and few enough to stay far from their queue limits.
ActorSpec make_preload_actor(std::size_t directory, std::uint64_t file_count,
                             std::uint64_t max_session_count) {
  const auto session_count = static_cast<std::uint32_t>(
      std::max<std::uint64_t>(std::min(max_session_count, 1 + (file_count / 1000)), 1));
  const StepSpec create{.operation = Metric::create, .target = Target::new_file, .directory = directory};
  return {.session_count = session_count,
          .workers_per_session = 128,
          .cached_grant_count = SessionOptions{}.max_cached_grant_count,
          .credentials = {default_uid, default_gid},
          .jobs = {{.steps = {create}}}};
}

ProcessUsage get_usage_since(const ResourceUsage& start) {
  const ResourceUsage end = read_resource_usage();
  return {get_usable_core_count(), convert_seconds(end.process_cpu_seconds - start.process_cpu_seconds),
          convert_seconds(end.machine_cpu_seconds - start.machine_cpu_seconds), end.peak_resident_kib,
          convert_seconds(end.stolen_cpu_seconds - start.stolen_cpu_seconds)};
}

constexpr std::uint64_t min_large_preload_count = 500'000;

struct SetUpMessage {
  std::uint64_t seed = 0;
  std::uint32_t server_count = 0;
  TreeLayout layout;
  Duration network_tail{};
};

struct ResultMessage {
  Measurements measurements;
  std::vector<DirectoryChanges> changes;        ///< In the order of Tree::get_directories.
  std::vector<NamePool::Changes> pool_changes;  ///< In the order of Tree::get_pools.
};

class Run {
 public:
  Run(const Workload& workload, Service& service, const RunOptions& options)
      : workload_(workload),
        service_(options.history != nullptr ? *options.history : service),
        options_(options),
        process_(options.coordination.process),
        coordinator_(service, options.coordination),
        context_{workload_, tree_, verifier_} {}

  RunResult execute() {
    set_up();
    for (const ActorSpec& actor : workload_.actors) groups_.push_back(open_group(actor));
    coordinator_.gather("ready", true);
    if (process_.index == 0)
      result_.status_before = get_or_throw(service_.get_status(), "reading the cluster's status");
    if (process_.index == 0 && workload_.initial_burst)
      std::this_thread::sleep_for(workload_.initial_burst->idle_duration);
    coordinator_.broadcast("start", true);
    run_jobs();
    coordinator_.wait_for_all("quiet");
    if (process_.index == 0) {
      recount_tree();
    } else {
      send_result();
    }
    return std::move(result_);
  }

  /// Tells the other processes, and returns the message for the user.
  std::string report_failure(std::string message) {
    for (const std::string& violation : verifier_.get_messages())
      message += fmt::format("\nviolation: {:?}", violation);
    coordinator_.report_failure(message);
    return message;
  }

 private:
  void set_up() {
    if (process_.count > 1) options_.report_progress("waiting for the other processes");
    coordinator_.join_run();
    const SetUpMessage message =
        coordinator_.broadcast("layout", process_.index == 0 ? create_layout() : SetUpMessage{});
    tree_ = build_tree(workload_, message.layout, process_);
    workload_.seed = message.seed;
    result_.network_tail = workload_.network_tail = message.network_tail;
    workload_ = get_process_workload(workload_, process_);
    result_.top_path = tree_.top_path;
    options_.report_progress(fmt::format("running in {} with seed {}", tree_.top_path, message.seed));
    for (std::size_t index = 0; index < workload_.directories.size(); ++index)
      preload_directory(index, message.server_count);
    std::ranges::for_each(tree_.get_directories(), &TrackedDirectory::adopt_foreign_preload);
    fill_pools(workload_, service_, tree_, process_);
    if (process_.index == 0) create_replaced_names(service_, tree_);
    coordinator_.wait_for_all("preloaded");
    if (process_.index == 0) wait_for_checkpoints();
  }

  /// The preload runs at saturation, and leaves the stores a backlog that is not part of the workload.
  void wait_for_checkpoints() {
    const auto is_writing = [](const auto& server) {
      return get_counter(server, "replication.checkpoint_started") >
             get_counter(server, "replication.checkpoint_finished");
    };
    if (std::ranges::all_of(workload_.directories,
                            [](const auto& spec) { return spec.preload_count < min_large_preload_count; }))
      return;
    options_.report_progress("waiting for the checkpoints of the preload");
    // A server starts its last checkpoint 2 s after the load has stopped.
    std::this_thread::sleep_for(2500ms);
    for (const TimePoint deadline = BootClock::now() + 30s; BootClock::now() < deadline;
         std::this_thread::sleep_for(200ms)) {
      const Result<ClusterStatus> status = service_.get_status();
      if (!status || std::ranges::none_of(status->servers, is_writing)) return;
    }
  }

  SetUpMessage create_layout() {
    const ClusterStatus status = get_or_throw(service_.get_status(), "reading the cluster's status");
    if (std::ranges::all_of(status.servers,
                            [](const ServerReport& server) { return server.state == ServerState::down; })) {
      throw RunError{"no server of the cluster answers"};
    }
    const std::unique_ptr<Session> session = service_.open_session({});
    const auto server_count = static_cast<std::uint32_t>(status.servers.size());
    TreeLayout layout = create_directories(workload_, *session, server_count);
    result_.idle_round_trip = measure_idle_round_trip(*session, layout.top_path);
    return {workload_.seed, server_count, std::move(layout),
            options_.network_tail.value_or(result_.idle_round_trip)};
  }

  void recount_tree() {
    Audit audit{context_, service_, options_.totals_deadline};
    if (Result<ClusterStatus> status = service_.get_status()) result_.status_after = std::move(*status);
    std::ranges::for_each(groups_, &ActorGroup::close_sessions);
    check_contents();
    const std::vector<ResultMessage> messages = coordinator_.gather("result", ResultMessage{});
    const std::vector<TrackedDirectory*> directories = tree_.get_directories();
    for (std::size_t index = 0; index < directories.size() && !messages.empty(); ++index) {
      for (const ResultMessage& message : messages)
        directories[index]->import_changes(message.changes.at(index));
      verifier_.record(directories[index]->get_path(), directories[index]->finish_import());
    }
    const std::vector<NamePool*> pools = tree_.get_pools();
    for (std::size_t index = 0; index < pools.size(); ++index) {
      for (const ResultMessage& message : messages)
        pools[index]->import_changes(message.pool_changes.at(index));
    }
    options_.report_progress("recounting");
    result_.audit = audit.run(options_.history != nullptr);
    copy_check_results();
    for (const ResultMessage& message : messages) result_.merge(message.measurements);
  }

  void check_contents() {
    for (const auto& group : groups_) {
      if (options_.mounts == nullptr || !group->get_spec().uses_system_calls) continue;
      options_.report_progress("comparing contents");
      const std::vector<TrackedDirectory*> directories = tree_.get_directories();
      std::vector<std::vector<ClosedFile>> files;
      files.reserve(directories.size());
      for (const TrackedDirectory* directory : directories)
        files.push_back(options_.mounts->list_closed_files(*directory, group->get_options().creator_index));
      files = coordinator_.rotate("closed-files", std::move(files));
      for (std::size_t index = 0; index < directories.size(); ++index) {
        if (files.at(index).empty()) continue;
        options_.mounts->check_contents(*directories[index], files[index], verifier_);
        result_.compared_file_count += files[index].size();
      }
    }
  }

  void send_result() {
    check_contents();
    copy_check_results();
    ResultMessage message{static_cast<const Measurements&>(result_)};
    for (const TrackedDirectory* directory : tree_.get_directories())
      message.changes.push_back(directory->export_changes());
    for (const NamePool* pool : tree_.get_pools()) message.pool_changes.push_back(pool->export_changes());
    coordinator_.gather("result", message);
    std::ranges::for_each(groups_, &ActorGroup::close_sessions);
  }

  void copy_check_results() {
    if (options_.history != nullptr) result_.clock_uncertainties = options_.history->finish_history();
    result_.checked_count = verifier_.get_checked_count();
    result_.violation_count = verifier_.get_violation_count();
    result_.violations = verifier_.get_messages();
  }

  void preload_directory(std::size_t index, std::size_t server_count) {
    const DirectorySpec& directory = workload_.directories[index];
    const std::uint64_t file_count = process_.get_share(directory.preload_count) * directory.copy_count;
    if (file_count == 0) return;
    const ActorSpec actor = make_preload_actor(index, file_count, process_.get_share(4 * server_count));
    ActorGroup group{context_, actor, service_, {.job_limit = file_count}};
    const TimePoint start = BootClock::now();
    const auto report_count = [&] {
      const std::uint64_t count = group.get_series(Metric::job).ended_in_window_count;
      const std::chrono::duration<double> elapsed = BootClock::now() - start;
      options_.report_progress(fmt::format("preloading {}: {} of {} files, {:.0f}/s", directory.name, count,
                                           file_count, static_cast<double>(count) / elapsed.count()));
      return count;
    };
    group.start({});
    wait_until_idle(group, report_count);
    if (report_count() != file_count)
      throw RunError{fmt::format("a create failed while preloading {:?}", directory.name)};
  }

  static void wait_until_idle(ActorGroup& group, const std::function<void()>& report) {
    for (TimePoint report_time = BootClock::now() + 1s; !group.is_idle(); std::this_thread::sleep_for(1ms)) {
      group.resume_parked_workers();
      if (BootClock::now() < report_time) continue;
      report();
      report_time += 1s;
    }
  }

  std::unique_ptr<ActorGroup> open_group(const ActorSpec& actor) {
    // Spinning threads would starve the servers of a small machine.
    const bool lacks_cores =
        actor.has_dedicated_threads && 4 * actor.get_worker_count() > get_usable_core_count();
    const bool is_paced =
        actor.session_count > 0 && !actor.is_open_loop() && (options_.history != nullptr || lacks_cores);
    return std::make_unique<ActorGroup>(
        context_, actor, actor.uses_system_calls && options_.mounts != nullptr ? *options_.mounts : service_,
        ActorGroup::Options{.creator_index = preload_creator_index + 1 + groups_.size(),
                            .is_paced = is_paced});
  }

  void run_jobs() {
    const TimePoint start = BootClock::now();
    const Window window{start + workload_.warmup, start + workload_.warmup + workload_.duration};
    for (const auto& group : groups_) group->start(window);
    Dispatcher dispatcher{workload_, groups_, start, window.end};
    std::this_thread::sleep_for(window.start - BootClock::now());
    const ResourceUsage usage_at_start = read_resource_usage();
    monitor_window(window);
    result_.processes = {get_usage_since(usage_at_start)};
    const std::vector<std::uint64_t> missed_counts = dispatcher.wait_for_end();
    for (const auto& group : groups_) {
      wait_until_idle(*group, [&] {
        options_.report_progress("waiting for the last jobs of " + group->get_spec().name);
      });
      result_.groups.push_back(get_group_result(*group, missed_counts[result_.groups.size()]));
    }
    for (TrackedDirectory* directory : tree_.get_directories())
      result_.directory_chmod_count += directory->get_own_versions().get_write_count(Field::mode);
  }

  void monitor_window(const Window& window) {
    // It takes the mutexes of the statistics, and an I/O thread must not wait for a preempted holder.
    place_thread(ThreadRole::dispatcher);
    Series previous;
    for (TimePoint time = window.start + 1s; time <= window.end; time += 1s) {
      std::this_thread::sleep_for(time - BootClock::now());
      const Series current = groups_.front()->get_series(Metric::job);
      Histogram latencies = current.latencies;
      latencies.subtract(previous.latencies);
      result_.jobs_by_second.push_back(current.ended_in_window_count - previous.ended_in_window_count);
      options_.report_progress(fmt::format(
          "{:4} s {:8} jobs/s  p50 {:7.2f} ms  p99 {:7.2f} ms  failed {}  checked {}  violations {}",
          result_.jobs_by_second.size(), result_.jobs_by_second.back(),
          Milliseconds{latencies.get_quantile(0.5)}.count(),
          Milliseconds{latencies.get_quantile(0.99)}.count(), current.failed_count,
          verifier_.get_checked_count(), verifier_.get_violation_count()));
      previous = current;
    }
    place_thread(ThreadRole::worker);
    std::this_thread::sleep_for(window.end - BootClock::now());
  }

  static GroupResult get_group_result(const ActorGroup& group, std::uint64_t missed_count) {
    GroupResult result{.offered_count = group.get_offered_count() + missed_count,
                       .least_job_count = group.get_least_job_count(),
                       .longest_service_gap = group.get_longest_service_gap(),
                       .is_paced = group.get_options().is_paced};
    for (std::size_t index = 0; index < metric_names.size(); ++index)
      result.series.push_back(group.get_series(static_cast<Metric>(index)));
    return result;
  }

  Workload workload_;  ///< After the set-up, the share of this process.
  Service& service_;
  const RunOptions& options_;
  Process process_;
  Coordinator coordinator_;
  Verifier verifier_;
  Tree tree_;
  RunContext context_;
  ActorGroups groups_;
  RunResult result_;
};

}  // namespace

std::expected<RunResult, std::string> run_benchmark(const Workload& workload, Service& service,
                                                    const RunOptions& options) {
  if (options.coordination.process.count > 1) {
    if (std::optional<std::string> error = find_split_error(workload)) return std::unexpected(*error);
  }
  Run run{workload, service, options};
  try {
    return run.execute();
  } catch (const RunError& error) {
    return std::unexpected(run.report_failure(error.what()));
  }
}

}  // namespace fieldlock::bench
