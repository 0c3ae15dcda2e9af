#include "simulation/process.h"

#include <algorithm>

namespace fieldlock::simulation {
namespace {

constexpr std::int64_t million = 1'000'000;
/// The fastest and the slowest clock then differ by the drift limit.
constexpr std::int64_t max_drift_ppm = million / clock_drift_divisor / 2;

}  // namespace

Process::Process(World& world, std::uint64_t seed)
    : world_(world),
      random_(seed),
      drift_ppm_(random_.pick<std::int64_t>({-max_drift_ppm, 0, max_drift_ppm})),
      wall_offset_(1'700'000'000s + random_.draw_duration(0s, 100s)) {}

Scheduler& Process::start_loop() {
  clock_offset_ =
      random_.draw_duration(1s, random_.pick<Duration>({2s, 1000h})) - world_.get_time() * 99 / 100;
  scheduler_ = std::make_unique<Scheduler>();
  set_scheduler_time();
  wake_at(world_.get_time());
  return *scheduler_;
}

void Process::stop_loop() {
  inputs_.clear();
  scheduler_.reset();
  pause_end_ = {};
  wake_time_ = Duration::max();
}

void Process::deliver(Action input) {
  if (!is_running()) return;
  inputs_.push_back(std::move(input));
  // The delay lets inputs form batches.
  wake_at(world_.get_time() + random_.draw_duration(1us, 60us));
}

void Process::pause(Duration duration) { pause_end_ = std::max(pause_end_, world_.get_time() + duration); }

void Process::resume() {
  pause_end_ = {};
  if (is_running()) wake_at(world_.get_time());
}

void Process::set_scheduler_time() {
  const Duration elapsed = world_.get_time() + world_.get_time() * drift_ppm_ / million;
  scheduler_->set_time(TimePoint{clock_offset_ + elapsed}, (wall_offset_ + elapsed).count());
}

void Process::wake_at(Duration time) {
  time = std::max(time, pause_end_);
  if (time >= wake_time_) return;
  wake_time_ = time;
  world_.schedule(time - world_.get_time(), [this, time] {
    if (wake_time_ == time) run_step();
  });
}

void Process::run_step() {
  wake_time_ = Duration::max();
  if (world_.get_time() < pause_end_) return wake_at(pause_end_);
  set_scheduler_time();
  for (Action& input : std::exchange(inputs_, {})) input();
  flush();
  if (!is_running()) return;
  const Duration local_delay =
      std::min<Duration>(scheduler_->get_next_deadline() - scheduler_->get_time(), 1h);
  wake_at(world_.get_time() + std::max<Duration>(local_delay * million / (million + drift_ppm_), 0ns) + 1us);
}

}  // namespace fieldlock::simulation
