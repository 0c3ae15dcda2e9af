#pragma once

#include <absl/container/node_hash_map.h>

#include <array>
#include <coroutine>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <utility>

#include "common/base/clock.h"
#include "common/base/intrusive_list.h"

namespace fieldlock {

/// Each class has its own budget, and a slice serves them in this order. Work without a class, such as Raft,
/// renewals and replies, is never queued.
enum class WorkClass : std::uint8_t { revoke, read, mutation, background };

/// A work unit stands for about 1 µs of CPU time. Callers state it, so the order of work needs no clock.
struct WorkOptions {
  /// The units of each class in a slice, and those that start at once in an iteration.
  std::size_t budget = 128;
  /// Replaces the latter for reads and for mutations, so that a load below the capacity is rarely queued.
  std::size_t immediate_call_budget = 1024;
  /// See WorkQueue::get_output_delay.
  Duration max_output_delay = 2ms;
};

/// What the iteration before a slice took, according to the host.
struct IterationCost {
  Duration duration{};
  Duration io_duration{};  ///< The part of `duration` that read and wrote sockets.
};

/// Keeps the iterations of an event loop short. Work beyond a class's budget waits in one queue for each
/// flow, and the flows take turns. docs/design/overload.md describes the policy.
class WorkQueue {
  struct Flow;

 public:
  static constexpr Duration unit_duration = 1us;

  /// Destroying it, with its task, removes it from the queue.
  class [[nodiscard]] Turn {  // NOLINT(cppcoreguidelines-special-member-functions)
   public:
    Turn(WorkQueue& queue, WorkClass work_class, std::uint64_t flow_id, std::size_t cost, bool may_start)
        : queue_(queue), work_class_(work_class), may_start_(may_start), flow_id_(flow_id), cost_(cost) {}
    ~Turn();

    /// Requires that the turn is queued.
    void add_cost(std::size_t cost);

    [[nodiscard]] bool await_ready() const {
      return may_start_ && queue_.try_start(work_class_, flow_id_, cost_);
    }
    void await_suspend(std::coroutine_handle<> waiter);
    void await_resume() const {}

   private:
    friend class WorkQueue;
    WorkQueue& queue_;
    WorkClass work_class_;
    bool may_start_;
    std::uint64_t flow_id_;
    std::size_t cost_;
    Flow* flow_ = nullptr;
    TimePoint queue_time_;
    std::coroutine_handle<> waiter_;
    ListHook hook_;
  };

  void set_options(const WorkOptions& options) { options_ = options; }
  void set_time(TimePoint time) { time_ = time; }

  /// Charges `cost` units and returns true, unless they exceed the budget or the flow has queued work.
  [[nodiscard]] bool try_start(WorkClass work_class, std::uint64_t flow_id, std::size_t cost) {
    ClassQueue& queue = get_queue(work_class);
    const bool is_call = work_class == WorkClass::read || work_class == WorkClass::mutation;
    const std::size_t budget = is_call ? options_.immediate_call_budget : options_.budget;
    if (queue.used_budget + cost > budget || (!queue.order.empty() && queue.flows.contains(flow_id)))
      return false;
    queue.used_budget += cost;
    return true;
  }
  /// Awaiting the result suspends until a slice, behind the flow's earlier turns.
  Turn wait_in_queue(WorkClass work_class, std::uint64_t flow_id, std::size_t cost) {
    return {*this, work_class, flow_id, cost, false};
  }
  /// Like wait_in_queue, but it does not suspend if try_start succeeds.
  Turn wait_for_turn(WorkClass work_class, std::uint64_t flow_id, std::size_t cost) {
    return {*this, work_class, flow_id, cost, true};
  }

  /// Resumes queued tasks, and renews the budgets. The budgets of the slice grow with `iteration`.
  void run_slice(const IterationCost& iteration);

  [[nodiscard]] bool has_backlog() const;
  /// Returns how long the running task may defer its proposals and replies: as long as the rest of its flow
  /// will take. Short slices then make batches as large as one long iteration would.
  [[nodiscard]] Duration get_output_delay() const { return output_delay_; }
  /// Calls `action` with the longest output delay.
  void run_with_deferred_output(auto action) {
    const Duration previous_delay = std::exchange(output_delay_, options_.max_output_delay);
    action();
    output_delay_ = previous_delay;
  }
  /// Returns the longest wait of the class in the latest slice, or 0 if that slice left none of it queued.
  [[nodiscard]] Duration get_delay(WorkClass work_class) const {
    return queues_.at(std::to_underlying(work_class)).delay;
  }

 private:
  struct Flow {
    IntrusiveList<Turn, &Turn::hook_> turns;
    std::size_t cost = 0;  ///< Of `turns`.
  };
  struct ClassQueue {
    std::size_t used_budget = 0;
    absl::node_hash_map<std::uint64_t, Flow> flows;
    std::deque<std::pair<std::uint64_t, Flow*>> order;  ///< Each element of `flows`; the first is next.
    Duration delay{};
  };

  [[nodiscard]] ClassQueue& get_queue(WorkClass work_class) {
    return queues_.at(std::to_underlying(work_class));
  }
  void run_turns(ClassQueue& queue, std::size_t budget);

  WorkOptions options_;
  TimePoint time_;
  Duration output_delay_{};
  Duration mean_io_duration_{};
  std::array<ClassQueue, 4> queues_;
};

}  // namespace fieldlock
