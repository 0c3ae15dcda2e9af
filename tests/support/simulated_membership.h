#pragma once

#include "common/protocol/cluster_map.h"
#include "server/replication/membership_store.h"
#include "support/simulated_disk.h"

namespace fieldlock {

/// Keeps the membership on the simulated disk, so that it is wiped and rolled back with the data.
class SimulatedMembershipStore final : public MembershipStore {
 public:
  SimulatedMembershipStore(Scheduler& scheduler, SimulatedDisk& disk, std::uint64_t seed,
                           const SimulatedDiskOptions& options)
      : disk_(disk), device_(scheduler, seed, options) {}

  void write_membership(const Membership& membership, Action on_durable) override;
  [[nodiscard]] SimulatedDevice& get_device() { return device_; }

 private:
  SimulatedDisk& disk_;
  SimulatedDevice device_;
};

/// Returns `initial_map` with the membership that `disk` holds, if any.
[[nodiscard]] ClusterMap recover_cluster_map(ClusterMap initial_map, const SimulatedDisk& disk);

/// Returns a change that adds, resumes, drains and removes random servers. It uses ids below `id_count`, and
/// begin_change refuses it if too few servers remain for `min_failure_tolerance`.
[[nodiscard]] MembershipChange draw_membership_change(const Membership& membership, std::size_t id_count,
                                                      std::uint32_t min_failure_tolerance,
                                                      std::uint64_t seed);

}  // namespace fieldlock
