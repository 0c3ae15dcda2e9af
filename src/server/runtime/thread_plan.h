#pragma once

#include <string>

#include "common/config/server_config.h"
#include "server/runtime/node/loop_options.h"

namespace fieldlock {

/// Returns how many servers of `config` run on this host, this one included.
[[nodiscard]] std::uint32_t count_local_servers(const ServerConfig& config);

[[nodiscard]] OrError<> check_loop_cpus(const ServerConfig& config);

/// Returns the loop counts of `config`, and defaults for those that it does not set. `cpu_capacity` is that
/// of read_cpu_capacity. journal/event-loops.md has the measurements.
[[nodiscard]] LoopOptions plan_loops(const ServerConfig& config, double cpu_capacity);

/// Returns the name of the loop's thread, such as "session-0".
[[nodiscard]] std::string get_loop_name(const LoopOptions& loops, LoopId loop);

/// Enables base/thread_placement.h if `config` and the host allow it, and logs the outcome. With
/// `config.loop_cpus`, it instead moves the calling thread off those CPUs.
void set_up_thread_placement(const ServerConfig& config, const LoopOptions& loops);

}  // namespace fieldlock
