#include "server/session/mutation_voiding.h"

#include <deque>

namespace fieldlock {

Task<MutationResult> void_mutation(Router& router, std::uint32_t shard_count, const Mutation& mutation) {
  const ShardMutation request{{.client = mutation.client,
                               .sequence = mutation.sequence,
                               .sequence_floor = mutation.sequence_floor,
                               .epoch = mutation.epoch,
                               .is_resent = true,
                               .retained_sequences = mutation.retained_sequences}};
  std::deque<Router::Pending<MutationResult>> calls;
  MutationResult answer{.status = Status::retry};
  for (std::uint32_t index = 0; index < shard_count || !calls.empty(); calls.pop_front()) {
    while (index < shard_count && calls.size() < void_request_weight)
      calls.push_back(router.call(static_cast<ShardId>(index++), request));
    const MutationResult result = co_await calls.front();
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
