#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/base/counters.h"
#include "history/checker.h"

namespace fieldlock::simulation {

/// An addition to the standard workload and faults.
enum class Variant : std::uint8_t {
  standard,
  second_process,   ///< A server also runs as a second process, with an empty disk.
  stopped_servers,  ///< `failure_tolerance` servers stay down while the membership changes.
  idle_period,      ///< The cluster is idle for minutes before a power loss.
  single_user,      ///< One client has a single-user certificate.
  altered_calls,    ///< A client repeats the others' calls with one byte changed. Only the audit is checked.
  acls,             ///< The clients also set ACLs and default ACLs, and create with a umask.
  publications,     ///< The clients also publish files with bytes, into a content store that has faults.
  quotas,           ///< Directories have small quotas, which the clients also change, read and remove.
  gray_failures,    ///< Slow servers, reads and links, and planned restarts. The retained log is on disk.
};

struct SimulationOptions {
  std::uint64_t seed = 0;
  bool is_tracing = false;  ///< Prints every fault, probe and call.
  bool has_faults = true;
  /// Shards erase results within seconds. A call may report that only if can_result_expire holds.
  bool has_small_result_limits = false;
  /// A disk that is rolled back gets its journal, its store and its membership from different instants.
  bool has_mixed_images = false;
  Variant variant = Variant::standard;
};

struct SimulationResult {
  std::vector<std::string> failures;  ///< Violations of the promises, and failures to converge.
  history::Report report;
  std::vector<HistoryRecord> records;
  Counters::Map counters;    ///< "fault.*", "crash_at.PROBE" and the probes of servers and clients.
  std::uint64_t digest = 0;  ///< Of every frame and its time.
  std::int64_t duration_ms = 0;
};

/// Runs one cluster through a fault phase and a healed phase, and checks its history. The seed determines the
/// cluster, its thresholds, the workload and the faults. A broken invariant aborts the process.
[[nodiscard]] SimulationResult run_simulation(const SimulationOptions& options);

}  // namespace fieldlock::simulation
