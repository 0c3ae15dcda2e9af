#include "server/runtime/metrics/metrics_service.h"

#include <algorithm>

#include "common/metrics/process_exposition.h"
#include "server/runtime/metrics/node_exposition.h"

namespace fieldlock {
namespace {

constexpr Duration snapshot_interval = 250ms;
/// Far above any pause under load, because a supervisor may restart a server that is not live.
constexpr Duration max_snapshot_age = 10s;

HttpResponse make_health_response(const std::string& problem) {
  return problem.empty() ? HttpResponse{200, "ok\n"} : HttpResponse{503, problem + "\n"};
}

}  // namespace

MetricsService::MetricsService(Descriptor listening_socket, std::filesystem::path data_directory)
    : data_directory_(std::move(data_directory)),
      server_(std::move(listening_socket), std::bind_front(&MetricsService::handle_request, this)) {}

std::unique_ptr<Timer> MetricsService::start_publishing(Scheduler& scheduler, Collector collect_metrics,
                                                        std::vector<LoopClock> loop_clocks) {
  loop_clocks_ = std::move(loop_clocks);
  collect_metrics_ = std::move(collect_metrics);
  auto timer = std::make_unique<Timer>();
  request_snapshot(scheduler, *timer);
  return timer;
}

void MetricsService::request_snapshot(Scheduler& scheduler, Timer& timer) {
  collect_metrics_([this, &scheduler, &timer](NodeMetrics metrics) {
    publish_snapshot(scheduler, timer, std::move(metrics));
  });
}

void MetricsService::publish_snapshot(Scheduler& scheduler, Timer& timer, NodeMetrics metrics) {
  Duration max_increase{};
  for (LoopClock& loop : loop_clocks_) {
    const Duration cpu_time = read_cpu_time(loop.clock);
    max_increase = std::max(max_increase, cpu_time - std::exchange(loop.cpu_time, cpu_time));
  }
  peak_cpu_time_ += max_increase;
  loop_delays_.record(std::max(timer_lateness_, metrics.max_loop_delay));
  auto snapshot = std::make_shared<const Snapshot>(
      Snapshot{BootClock::now(), std::move(metrics), loop_clocks_, peak_cpu_time_, loop_delays_});
  const TimePoint deadline = snapshot->time + snapshot_interval;
  timer = Timer{scheduler, deadline, [this, &scheduler, &timer, deadline] {
                  timer_lateness_ = BootClock::now() - deadline;
                  request_snapshot(scheduler, timer);
                }};
  // The loop must not wait for a preempted thread of lower priority.
  if (const std::unique_lock lock{mutex_, std::try_to_lock}) snapshot_ = std::move(snapshot);
}

HttpResponse MetricsService::handle_request(std::string_view path) const {
  std::unique_lock lock{mutex_};
  const std::shared_ptr<const Snapshot> snapshot = snapshot_;
  lock.unlock();
  if (path == "/metrics") return {200, format_metrics(snapshot.get())};
  if (path != "/livez" && path != "/readyz") return {404, "the paths are /metrics, /livez and /readyz\n"};
  if (const Duration age = snapshot ? BootClock::now() - snapshot->time : 0s; age > max_snapshot_age)
    return make_health_response(fmt::format("the event loop has not run for {} s", age / 1s));
  if (path == "/livez") return make_health_response({});
  return make_health_response(snapshot ? explain_unreadiness(snapshot->node)
                                       : "the server is opening its storage");
}

std::string MetricsService::format_metrics(const Snapshot* snapshot) const {
  ExpositionWriter writer;
  write_process_metrics(writer, start_time_ns_);
  write_disk_metrics(writer, data_directory_);
  if (snapshot == nullptr) return writer.take_text();
  writer.write_gauge("fieldlock_event_loop_heartbeat_age_seconds",
                     "Time since all event loops reported their metrics.",
                     convert_to_seconds(BootClock::now() - snapshot->time));
  writer.write_counter("fieldlock_event_loop_cpu_seconds_total",
                       "Its rate is the utilization of the busiest event loop.",
                       convert_to_seconds(snapshot->peak_cpu_time));
  writer.begin_family("fieldlock_thread_cpu_seconds_total", "counter", "Processor time of each event loop.");
  for (const LoopClock& loop : snapshot->loop_clocks)
    writer.write_sample(fmt::format(R"(loop="{}")", loop.loop_name), convert_to_seconds(loop.cpu_time));
  writer.begin_family("fieldlock_event_loop_delay_seconds", "histogram",
                      "Time for which input waits for the slowest event loop.");
  writer.write_histogram({}, snapshot->loop_delays);
  write_node_metrics(writer, snapshot->node);
  return writer.take_text();
}

}  // namespace fieldlock
