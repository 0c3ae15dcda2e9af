#pragma once

#include <deque>
#include <memory>

#include "simulation/world.h"

namespace fieldlock::simulation {

/// An event loop with its own clock. It must outlive the world's events.
class Process {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  Process(World& world, std::uint64_t seed);
  virtual ~Process() = default;

  /// Queues input, which a stopped process drops.
  void deliver(Action input);

  /// Stops the loop, and not the clock, for `duration`.
  void pause(Duration duration);
  void resume();
  void step_wall_clock(Duration step) { wall_offset_ += step; }

  [[nodiscard]] bool is_running() const { return scheduler_ != nullptr; }

 protected:
  /// Creates a scheduler. The clock gets a new offset, as after a reboot.
  Scheduler& start_loop();
  /// Drops the scheduler and the pending input.
  void stop_loop();
  [[nodiscard]] Scheduler& get_scheduler() { return *scheduler_; }
  [[nodiscard]] World& get_world() const { return world_; }
  [[nodiscard]] Random& get_random() { return random_; }

  /// Runs the ready work and sends the output. It may call stop_loop.
  virtual void flush() = 0;

 private:
  void set_scheduler_time();
  void wake_at(Duration time);
  void run_step();

  World& world_;
  Random random_;
  std::int64_t drift_ppm_;
  Duration clock_offset_{};
  Duration wall_offset_;
  std::unique_ptr<Scheduler> scheduler_;
  std::deque<Action> inputs_;
  Duration pause_end_{};
  Duration wake_time_ = Duration::max();
};

}  // namespace fieldlock::simulation
