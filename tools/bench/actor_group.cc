#include "bench/actor_group.h"

#include <algorithm>
#include <utility>

#include "bench/store_max.h"
#include "common/base/memory_prefetch.h"

namespace fieldlock::bench {
namespace {

/// Queued jobs of a group: 32 MiB, and 40 s of the main job.
constexpr std::size_t max_queued_job_count = std::size_t{1} << 22U;
/// How long after the window a queued job may still start, so that an overloaded run ends promptly.
constexpr Duration backlog_grace_period = 1s;
/// How many jobs a closed-loop worker may run from the cache before others get the thread.
constexpr int max_consecutive_job_count = 64;

}  // namespace

ActorGroup::ActorGroup(const RunContext& context, const ActorSpec& spec, Service& service, Options options)
    : spec_(&spec),
      options_(options),
      call_options_{spec.credentials, context.workload.timeout},
      max_backlog_size_(max_queued_job_count / std::max(spec.session_count, 1U)),
      statistics_(spec.limits, context.workload.network_tail),
      sessions_(spec.session_count) {
  workers_.reserve(spec.get_worker_count());
  for (SessionState& state : sessions_) {
    state.session = service.open_session({.max_cached_grant_count = spec.cached_grant_count});
    for (std::uint32_t count = 0; count < spec.workers_per_session; ++count) {
      const std::size_t index = workers_.size();
      const Random random{context.workload.seed, (options.creator_index << 32U) | index};
      state.idle_workers.push_back(&workers_.emplace_back(
          Worker{&state,
                 &state.session->get_worker_session(count),
                 {context, spec, options.creator_index, spec.first_worker_index + index, random}}));
    }
  }
  run_in_parallel(sessions_.size(), [&](std::size_t index) {
    sessions_[index].session->call(Stat{context.tree.top_path, Groups::ownership});
  });
}

ActorGroup::~ActorGroup() {
  is_stopped_ = true;
  close_sessions();
}

void ActorGroup::start(const Window& window) {
  window_ = window;
  if (spec_->is_open_loop()) return;
  for (Worker& worker : workers_) {
    ++worker.session->activity_count;
    if (spec_->has_dedicated_threads) {
      threads_.emplace_back([this, &worker] { run_dedicated_thread(worker); });
    } else {
      run_calls(worker);
    }
  }
}

void ActorGroup::offer_job(std::size_t session_index, TimePoint scheduled_time) {
  SessionState& state = sessions_[session_index];
  Worker* worker = nullptr;
  {
    const std::lock_guard lock{state.mutex};
    if (window_.contains(scheduled_time)) ++state.offered_count;
    if (state.backlog.size() >= max_backlog_size_) return;
    state.backlog.push_back(scheduled_time);
    if (state.idle_workers.empty()) return;
    worker = state.idle_workers.back();
    state.idle_workers.pop_back();
    ++state.activity_count;
  }
  run_calls(*worker);
}

void ActorGroup::resume_parked_workers() {
  std::vector<Worker*> workers;
  {
    const std::lock_guard lock{parked_mutex_};
    workers.swap(parked_workers_);
  }
  for (Worker* worker : workers) run_calls(*worker);
}

bool ActorGroup::is_idle() const {
  return std::ranges::all_of(sessions_, [](const SessionState& state) { return state.activity_count == 0; });
}

void ActorGroup::close_sessions() {
  while (!is_idle()) {
    resume_parked_workers();
    std::this_thread::sleep_for(1ms);
  }
  run_in_parallel(sessions_.size(), [&](std::size_t index) { sessions_[index].session.reset(); });
}

std::uint64_t ActorGroup::get_offered_count() const {
  std::uint64_t count = 0;
  for (const SessionState& state : sessions_) count += state.offered_count;
  if (spec_->is_open_loop()) return count;
  for (const Worker& worker : workers_) count += worker.job_count;
  return count;
}

std::uint64_t ActorGroup::get_least_job_count() const {
  return workers_.empty() ? UINT64_MAX
                          : std::ranges::min_element(workers_, {}, &Worker::job_count)->job_count;
}

// A loop, because recursion through callbacks that run inline would overflow the stack.
void ActorGroup::run_calls(Worker& worker) {
  std::atomic<std::uint32_t>& activity_count = worker.session->activity_count;
  ++activity_count;
  for (int job_count = 0; worker.has_job || begin_next_job(worker);) {
    if (std::optional<AnyRequest> request = worker.runner.begin_call()) {
      if (send_request(worker, std::move(*request))) continue;
      break;
    }
    end_job(worker);
    if (spec_->is_open_loop() || ++job_count <= (options_.is_paced ? 1 : max_consecutive_job_count)) continue;
    const std::lock_guard lock{parked_mutex_};
    parked_workers_.push_back(&worker);
    break;
  }
  --activity_count;
}

bool ActorGroup::send_request(Worker& worker, AnyRequest request) {
  // The callback clears this if it runs inside execute_async. No member of `worker` can carry that flag,
  // because an I/O thread may already be running the worker's next call.
  thread_local Worker* sending_worker = nullptr;
  Worker* const outer_worker = std::exchange(sending_worker, &worker);
  worker.caller->execute_async(std::move(request), call_options_,
                               [this, &worker](const Result<AnyReply>& result) {
                                 end_call(worker, result);
                                 if (sending_worker == &worker) {
                                   sending_worker = nullptr;
                                 } else {
                                   run_calls(worker);
                                 }
                               });
  return std::exchange(sending_worker, outer_worker) == nullptr;
}

void ActorGroup::run_dedicated_thread(Worker& worker) {
  while (begin_next_job(worker)) {
    bool has_called = false;
    while (std::optional<AnyRequest> request = worker.runner.begin_call()) {
      end_call(worker, worker.caller->execute(std::move(*request), call_options_));
      has_called = true;
    }
    end_job(worker);
    if (!has_called || (options_.is_paced && !worker.has_waited)) std::this_thread::sleep_for(1ms);
  }
}

bool ActorGroup::begin_next_job(Worker& worker) {
  SessionState& state = *worker.session;
  const TimePoint now = BootClock::now();
  std::optional<std::uint64_t> ordinal;
  if (spec_->is_open_loop()) {
    const std::lock_guard lock{state.mutex};
    if (is_stopped_ || now - backlog_grace_period > window_.end) state.backlog.clear();
    if (state.backlog.empty()) {
      state.idle_workers.push_back(&worker);
      --state.activity_count;
      return false;
    }
    worker.job_start = state.backlog.front();
    state.backlog.pop_front();
  } else {
    if (options_.job_limit) ordinal = started_job_count_++;
    if (is_stopped_ || now >= window_.end || (ordinal && *ordinal >= *options_.job_limit)) {
      --state.activity_count;
      return false;
    }
    worker.job_start = now;
  }
  worker.call_start = worker.job_start;
  worker.has_job = true;
  worker.has_failed = false;
  worker.has_waited = false;
  worker.runner.begin_job(ordinal);
  return true;
}

void ActorGroup::end_call(Worker& worker, const Result<AnyReply>& result) {
  prefetch_bytes(&worker, sizeof(worker));
  const TimePoint now = BootClock::now();
  const JobRunner::CallReport report = worker.runner.end_call(result, worker.call_start, now);
  statistics_.record(window_, {report.metric, report.completion, worker.call_start, now, report.entry_count});
  if (report.totals_lag)
    statistics_.record(window_, {Metric::totals_lag, Completion::ok, now - *report.totals_lag, now});
  worker.has_failed |= report.completion == Completion::failed;
  worker.has_waited |= report.metric != Metric::stat_cached && report.metric != Metric::get_xattr;
  worker.call_start = now;
}

void ActorGroup::end_job(Worker& worker) {
  const TimePoint end = worker.call_start;
  worker.has_job = false;
  if (window_.contains(worker.job_start)) ++worker.job_count;
  statistics_.record(
      window_, {Metric::job, worker.has_failed ? Completion::failed : Completion::ok, worker.job_start, end});
  if (worker.has_failed && options_.job_limit) is_stopped_ = true;
  if (!worker.has_waited || end < window_.start) return;
  store_max(longest_gap_, end - std::max(last_success_time_.load(), worker.job_start));
  if (!worker.has_failed) store_max(last_success_time_, end);
}

}  // namespace fieldlock::bench
