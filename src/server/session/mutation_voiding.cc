#include "server/session/mutation_voiding.h"

#include <vector>

namespace fieldlock {

Task<MutationResult> void_mutation(Router& router, std::uint32_t shard_count, const Mutation& mutation) {
  const ShardMutation request{{.client = mutation.client,
                               .sequence = mutation.sequence,
                               .sequence_floor = mutation.sequence_floor,
                               .epoch = mutation.epoch,
                               .is_resent = true,
                               .retained_sequences = mutation.retained_sequences}};
  std::vector<Router::Pending<MutationResult>> calls;
  calls.reserve(shard_count);
  for (std::uint32_t index = 0; index < shard_count; ++index)
    calls.push_back(router.call(static_cast<ShardId>(index), request));
  MutationResult answer{.status = Status::retry};
  for (const auto& call : calls) {
    const MutationResult result = co_await call;
    if (result.outcome == MutationOutcome::refused || result.outcome == MutationOutcome::unknown) {
      // After a refusal, the next attempt may still find the result.
      if (answer.outcome != MutationOutcome::refused) answer = result;
    } else if (result.status != Status::retry) {
      co_return result;
    }
  }
  co_return answer;
}

}  // namespace fieldlock
