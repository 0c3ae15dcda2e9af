#pragma once

#include <coroutine>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>

#include "common/base/intrusive_list.h"
#include "server/mesh/server_context.h"
#include "server/namespace/state/row_batch.h"

namespace fieldlock {

/// Bounds the work and the log space that the mutations of one shard take in one iteration of the event loop.
/// The work queue admits a mutation once, at a fixed cost. But its plan may be large, and one event can end
/// the waits of all mutations. So each plan is charged what it cost, and runs only while the shard has budget
/// and log space. Otherwise it waits here, and the clients take turns.
class PlanAdmission {
 public:
  /// In the units of the WorkQueue.
  static constexpr std::size_t budget = 1024;
  static constexpr std::size_t resumption_cost = 4;
  static constexpr std::size_t row_bytes_per_unit = 512;

  /// Destroying it, with its task, removes it from the queue.
  class [[nodiscard]] Turn {
   public:
    Turn(PlanAdmission& admission, ClientId client, std::size_t cost)
        : admission_(admission), client_(client), cost_(cost) {}

    [[nodiscard]] bool await_ready() const { return admission_.is_open(client_); }
    void await_suspend(std::coroutine_handle<> waiter);
    void await_resume() const { admission_.charge_cost(cost_); }

   private:
    friend class PlanAdmission;
    PlanAdmission& admission_;
    ClientId client_;
    std::size_t cost_;
    std::coroutine_handle<> waiter_;
    ListHook hook_;
  };

  PlanAdmission(const ServerContext& context, ShardState& state)
      : scheduler_(context.scheduler),
        state_(state),
        total_cost_(context.counters.get("shard.plan_cost")),
        delayed_count_(context.counters.get("shard.delayed_plans")) {}

  /// Returns whether a plan of `client` may run now.
  [[nodiscard]] bool is_open(ClientId client) const {
    return used_cost_ < budget && !state_.is_log_overfull() && !queues_.contains(client);
  }
  /// Awaiting the result charges `cost`. The caller must hold no prepared lock, and should hold no plan.
  Turn wait_for_turn(ClientId client, std::size_t cost = resumption_cost) { return {*this, client, cost}; }

  void charge_cost(std::size_t cost) {
    used_cost_ += cost;
    total_cost_ += cost;
  }
  void charge_rows(const RowBatch& rows) { charge_cost(rows.get_byte_count() / row_bytes_per_unit); }

 private:
  /// Runs while a client has a queue.
  Task<> resume_waiters();

  Scheduler& scheduler_;
  ShardState& state_;
  std::uint64_t& total_cost_;
  std::uint64_t& delayed_count_;
  std::size_t used_cost_ = 0;  ///< Since the last turn in the work queue.
  std::map<ClientId, IntrusiveList<Turn, &Turn::hook_>> queues_;
  std::deque<ClientId> order_;  ///< Each key of `queues_`; the first is next.
  TaskScope tasks_;
};

}  // namespace fieldlock
