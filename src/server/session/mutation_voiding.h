#pragma once

#include "server/mesh/routing/router.h"

namespace fieldlock {

/// A void request is a mutation on every shard, and on this many at once.
inline constexpr std::size_t void_request_weight = 64;

/// Answers a resent mutation without a target, whose earlier copy may be on its way to any shard. Returns the
/// result of that copy, or Status::retry once every shard has journaled that it will execute none.
Task<MutationResult> void_mutation(Router& router, std::uint32_t shard_count, const Mutation& mutation);

}  // namespace fieldlock
