#include "simulation/process.h"

#include <algorithm>
#include <utility>

namespace fieldlock::simulation {
namespace {

constexpr std::int64_t million = 1'000'000;
/// The fastest and the slowest clock then differ by the drift limit.
constexpr std::int64_t max_drift_ppm = million / clock_drift_divisor / 2;
constexpr Duration min_wall_offset = 1'700'000'000s;

}  // namespace

Process::Process(World& world, std::uint64_t seed)
    : world_(world),
      random_(seed),
      drift_ppm_(random_.pick<std::int64_t>({-max_drift_ppm, 0, max_drift_ppm})),
      wall_offset_(min_wall_offset + random_.draw_duration(0s, 100s)) {}

Scheduler& Process::start_loop() {
  clock_offset_ =
      random_.draw_duration(1s, random_.pick<Duration>({2s, 1000h})) - world_.get_time() * 99 / 100;
  return add_loop();
}

Scheduler& Process::add_loop() {
  Scheduler& scheduler = loops_.emplace_back(std::make_unique<Loop>())->scheduler;
  set_scheduler_time(scheduler);
  wake_at(loops_.size() - 1, world_.get_time());
  return scheduler;
}

void Process::stop_loop() {
  for (const auto& loop : loops_) loop->inputs.clear();
  std::exchange(loops_, {});
  pause_end_ = {};
}

void Process::deliver(Action input, std::size_t loop_index) {
  if (!is_running()) return;
  loops_.at(loop_index)->inputs.push_back(std::move(input));
  // The delay lets inputs form batches.
  wake_at(loop_index, world_.get_time() + random_.draw_duration(1us, 60us));
}

void Process::synchronize_wall_clock() {
  wall_offset_ = min_wall_offset + (wall_offset_ - min_wall_offset) / 4;
}

void Process::remove_clock_drift() {
  clock_offset_ += world_.get_time() * std::exchange(drift_ppm_, 0) / million;
}

void Process::pause(Duration duration) { pause_end_ = std::max(pause_end_, world_.get_time() + duration); }

void Process::pause_loop(std::size_t loop_index, Duration duration) {
  Duration& pause_end = loops_.at(loop_index)->pause_end;
  pause_end = std::max(pause_end, world_.get_time() + duration);
}

void Process::resume() {
  pause_end_ = {};
  for (std::size_t index = 0; index < loops_.size(); ++index) {
    loops_[index]->pause_end = {};
    wake_at(index, world_.get_time());
  }
}

void Process::set_scheduler_time(Scheduler& scheduler) {
  const Duration elapsed = world_.get_time() + world_.get_time() * drift_ppm_ / million;
  scheduler.set_time(TimePoint{clock_offset_ + elapsed}, (wall_offset_ + elapsed).count());
}

void Process::wake_at(std::size_t loop_index, Duration time) {
  Loop& loop = *loops_[loop_index];
  time = std::max({time, pause_end_, loop.pause_end});
  if (time >= loop.wake_time) return;
  loop.wake_time = time;
  schedule_event(loop_index);
}

void Process::schedule_event(std::size_t loop_index) {
  Loop& loop = *loops_[loop_index];
  if (!loop.event_times.empty() && loop.event_times.back() <= loop.wake_time) return;
  loop.event_times.push_back(loop.wake_time);
  world_.schedule(loop.wake_time - world_.get_time(), [this, loop_index] { handle_event(loop_index); });
}

void Process::handle_event(std::size_t loop_index) {
  // The event may belong to an earlier start of the process.
  if (loop_index >= loops_.size()) return;
  Loop& loop = *loops_[loop_index];
  if (loop.event_times.empty() || loop.event_times.back() != world_.get_time()) return;
  loop.event_times.pop_back();
  if (loop.wake_time == world_.get_time()) return run_step(loop_index);
  schedule_event(loop_index);
}

void Process::run_step(std::size_t loop_index) {
  Loop& loop = *loops_[loop_index];
  loop.wake_time = Duration::max();
  if (world_.get_time() < std::max(pause_end_, loop.pause_end)) return wake_at(loop_index, world_.get_time());
  current_loop_index_ = loop_index;
  set_scheduler_time(loop.scheduler);
  running_inputs_.swap(loop.inputs);
  for (Action& input : running_inputs_) input();
  running_inputs_.clear();
  flush();
  if (!is_running()) return;
  loop.scheduler.run_queued_work({std::max(loop.pause_end - world_.get_time(), Duration{})});
  const Duration local_delay =
      std::min<Duration>(loop.scheduler.get_next_deadline() - loop.scheduler.get_time(), 1h);
  wake_at(loop_index,
          world_.get_time() + std::max<Duration>(local_delay * million / (million + drift_ppm_), 0ns) + 1us);
}

}  // namespace fieldlock::simulation
