#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "bench/job_runner.h"
#include "bench/service.h"
#include "bench/statistics.h"

namespace fieldlock::bench {

/// The sessions and workers of one ActorSpec. Unless the workers have dedicated threads, a job starts on the
/// thread that offers it and continues in the callbacks of its calls.
class ActorGroup {
 public:
  struct Options {
    std::size_t creator_index = preload_creator_index;
    /// A closed loop then runs this many jobs, on the directory's copies in turn, and stops at a failure.
    std::optional<std::uint64_t> job_limit;
    /// A closed-loop worker waits about a millisecond after a job that sent no message.
    bool is_paced = false;
  };

  /// Opens and connects the sessions.
  ActorGroup(const RunContext& context, const ActorSpec& spec, Service& service, Options options);
  ActorGroup(const ActorGroup&) = delete;
  ActorGroup& operator=(const ActorGroup&) = delete;
  /// Waits for the running jobs.
  ~ActorGroup();

  /// Starts the closed loops. They end with `window`.
  void start(const Window& window);
  /// Starts an open-loop job, or queues it until the session has a free worker. A full queue drops it.
  void offer_job(std::size_t session_index, TimePoint scheduled_time);
  /// Continues the closed-loop workers that gave up their thread after a series of cache hits.
  void resume_parked_workers();
  /// Meaningful once no more jobs are offered.
  [[nodiscard]] bool is_idle() const;
  /// Waits until is_idle first.
  void close_sessions();

  [[nodiscard]] const ActorSpec& get_spec() const { return *spec_; }
  [[nodiscard]] const Options& get_options() const { return options_; }
  [[nodiscard]] Series get_series(Metric metric) const { return statistics_.get_series(metric); }
  /// Needs is_idle. Counts the jobs scheduled in the window.
  [[nodiscard]] std::uint64_t get_offered_count() const;
  /// Needs is_idle. Returns the job count of the slowest worker, or UINT64_MAX without workers.
  [[nodiscard]] std::uint64_t get_least_job_count() const;
  /// Returns the longest time in which a job was waiting and none succeeded.
  [[nodiscard]] Duration get_longest_service_gap() const { return longest_gap_; }

 private:
  struct Worker;

  struct alignas(64) SessionState {
    std::unique_ptr<Session> session;
    std::mutex mutex;
    std::vector<Worker*> idle_workers;
    std::deque<TimePoint> backlog;  ///< Scheduled times.
    std::uint64_t offered_count = 0;
    /// Workers that have a job, plus threads in run_calls, which may outlast the job.
    std::atomic<std::uint32_t> activity_count{0};
  };

  struct Worker {
    SessionState* session = nullptr;
    Session* caller = nullptr;
    JobRunner runner;
    bool has_job = false;
    bool has_failed = false;
    bool has_waited = false;  ///< A call of this job did not complete from the cache.
    TimePoint job_start{};
    TimePoint call_start{};
    std::uint64_t job_count = 0;
  };

  void run_calls(Worker& worker);
  /// Returns true if the call completed on this thread. Otherwise its callback continues the worker.
  [[nodiscard]] bool send_request(Worker& worker, AnyRequest request);
  void run_dedicated_thread(Worker& worker);
  /// Returns false, and makes the worker idle, if no job is due.
  [[nodiscard]] bool begin_next_job(Worker& worker);
  void end_call(Worker& worker, const Result<AnyReply>& result);
  void end_job(Worker& worker);

  const ActorSpec* spec_;
  Options options_;
  CallOptions call_options_;
  Window window_;
  std::size_t max_backlog_size_;
  Statistics statistics_;
  std::vector<SessionState> sessions_;
  std::vector<Worker> workers_;
  std::mutex parked_mutex_;
  std::vector<Worker*> parked_workers_;
  std::atomic<bool> is_stopped_{false};
  alignas(64) std::atomic<std::uint64_t> started_job_count_{0};  ///< Only with a job_limit.
  std::atomic<TimePoint> last_success_time_{};
  std::atomic<Duration> longest_gap_{};
  std::vector<std::jthread> threads_;
};

}  // namespace fieldlock::bench
