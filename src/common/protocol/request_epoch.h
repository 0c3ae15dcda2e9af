#pragma once

#include <cstdint>

namespace fieldlock {

/// Each shard stores the request epoch at this interval. A cluster that restarts resumes at the stored one.
inline constexpr std::uint32_t epoch_storage_interval = 30;

/// A mutation whose epoch is further ahead of the server's is refused, because a shard keeps a result until
/// its epoch is old. A resent mutation can be ahead of a cluster that has restarted.
inline constexpr std::uint32_t max_epoch_lead = 480;

}  // namespace fieldlock
