#pragma once

#include "simulation/server_process.h"

namespace fieldlock::simulation {

/// Requests random changes of membership, as an operator would. Removed servers keep running.
class MembershipChanger {
 public:
  /// No change lowers the failure tolerance below `min_failure_tolerance`.
  MembershipChanger(World& world, std::uint64_t seed, std::vector<ServerProcess*> servers,
                    std::uint32_t min_failure_tolerance)
      : world_(world),
        random_(seed),
        servers_(std::move(servers)),
        min_failure_tolerance_(min_failure_tolerance) {}

  void set_min_failure_tolerance(std::uint32_t tolerance) { min_failure_tolerance_ = tolerance; }
  void start();
  void stop() { is_stopped_ = true; }
  /// Returns whether all servers run with one stable membership.
  [[nodiscard]] bool is_stable() const;

 private:
  void schedule_change();

  World& world_;
  Random random_;
  std::vector<ServerProcess*> servers_;
  std::uint32_t min_failure_tolerance_;
  bool is_stopped_ = false;
};

}  // namespace fieldlock::simulation
