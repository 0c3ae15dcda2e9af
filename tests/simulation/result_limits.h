#pragma once

#include "common/protocol/mutation.h"
#include "server/namespace/result_options.h"
#include "simulation/world.h"

namespace fieldlock::simulation {

/// Returns limits under which a shard erases results within seconds, before their mutations are resent.
[[nodiscard]] ResultOptions draw_small_result_limits(Random& random);

/// Returns whether `limits` allow a shard to have erased the result of `mutation`. `request_epoch` is the
/// highest one that any server has had, and `last_sequence` the latest of the mutation's session.
/// `first_epoch` is that of the first send of its sequence, which is earlier than its own after a refusal.
[[nodiscard]] bool can_result_expire(const ResultOptions& limits, const Mutation& mutation,
                                     std::uint32_t request_epoch, std::uint64_t last_sequence,
                                     std::uint32_t first_epoch);

}  // namespace fieldlock::simulation
