#pragma once

#include <memory>
#include <vector>

#include "simulation/world.h"

namespace fieldlock::simulation {

/// Event loops that share a clock, and that run and pause independently. It must outlive the world's events.
class Process {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  Process(World& world, std::uint64_t seed);
  virtual ~Process() = default;

  /// Queues input, which a stopped process drops.
  void deliver(Action input, std::size_t loop_index = 0);

  /// Stops all loops, and not the clock, for `duration`.
  void pause(Duration duration);
  void pause_loop(std::size_t loop_index, Duration duration);
  void resume();
  void step_wall_clock(Duration step) { wall_offset_ += step; }
  /// Brings the wall clock within 25 s of those of all other processes that have called this.
  void synchronize_wall_clock();
  void copy_wall_clock(const Process& other) { wall_offset_ = other.wall_offset_; }
  /// The clock continues from its current time at the world's rate.
  void remove_clock_drift();

  [[nodiscard]] bool is_running() const { return !loops_.empty(); }
  /// Returns 0 while it does not run.
  [[nodiscard]] std::size_t get_loop_count() const { return loops_.size(); }

 protected:
  /// Creates the first loop. The clock gets a new offset, as after a reboot.
  Scheduler& start_loop();
  Scheduler& add_loop();
  /// Drops the schedulers and the pending input.
  void stop_loop();
  [[nodiscard]] Scheduler& get_scheduler() { return loops_.front()->scheduler; }
  [[nodiscard]] World& get_world() const { return world_; }
  [[nodiscard]] Random& get_random() { return random_; }

  /// Runs the ready work and sends the output. It may call stop_loop.
  virtual void flush() = 0;
  /// Returns the loop whose step is running.
  [[nodiscard]] std::size_t get_current_loop_index() const { return current_loop_index_; }

 private:
  struct Loop {
    Scheduler scheduler;
    std::vector<Action> inputs;
    Duration pause_end{};
    Duration wake_time = Duration::max();
    /// Of its events in the world, descending. An event for a timer thus outlasts the steps for earlier
    /// input.
    std::vector<Duration> event_times;
  };

  void set_scheduler_time(Scheduler& scheduler);
  void wake_at(std::size_t loop_index, Duration time);
  /// Ensures that the loop has an event at or before its wake_time.
  void schedule_event(std::size_t loop_index);
  void handle_event(std::size_t loop_index);
  void run_step(std::size_t loop_index);

  World& world_;
  Random random_;
  std::int64_t drift_ppm_;
  Duration clock_offset_{};
  Duration wall_offset_;
  std::vector<std::unique_ptr<Loop>> loops_;
  std::vector<Action> running_inputs_;  ///< A member, so that a step reuses its capacity.
  std::size_t current_loop_index_ = 0;
  Duration pause_end_{};  ///< Of all loops.
};

}  // namespace fieldlock::simulation
