#include "server/shard/result_service.h"

#include <algorithm>

namespace fieldlock {
namespace {

constexpr Duration expiry_period = 1s;

bool is_first_result(const std::optional<MutationResult>& result) {
  return result && result->outcome != MutationOutcome::expired;
}

}  // namespace

std::optional<MutationResult> ResultSearch::find_result(ShardNamespace& space, const Mutation& mutation) {
  unanswered_.shards.clear();
  const std::optional<MutationResult> local_result =
      space.results.find_result({mutation.client, mutation.sequence, mutation.epoch}, mutation.is_resent);
  if (is_first_result(local_result)) return local_result;
  if (remote_result_) return remote_result_;
  if (ResultSources::Selection selection = space.result_sources.select_shards(mutation);
      !selection.shards.empty() && selection.version != answered_version_) {
    unanswered_ = std::move(selection);
    return std::nullopt;
  }
  if (local_result || space.results.has_capacity(mutation.client)) return local_result;
  return MutationResult{.outcome = MutationOutcome::refused};
}

Task<> ResultService::complete_search(ResultSearch& search, const Mutation& mutation) {
  context_.counters.record("results.remote_lookup");
  std::vector<Router::Pending<ResultLookupReply>> calls;
  calls.reserve(search.unanswered_.shards.size());
  for (const ShardId shard : search.unanswered_.shards)
    calls.push_back(
        router_.call(shard, ResultLookupRequest{mutation.client, mutation.sequence, mutation.epoch}));
  search.answered_version_ = search.unanswered_.version;
  for (const auto& call : calls) {
    const ResultLookupReply reply = co_await call;
    if (reply.result) search.remote_result_ = reply.result;
    if (is_first_result(reply.result)) co_return context_.counters.record("results.found_remotely");
  }
}

Task<ResultLookupReply> ResultService::handle(ResultLookupRequest request) {
  const ResultLookupReply reply{space_.results.find_result(request, true)};
  // An absent result depends on no uncommitted write.
  co_await space_.state.wait_until_readable(reply.result ? space_.state.get_latest_index() : 0);
  co_return reply;
}

Task<Completion> ResultService::handle(ResultReleaseRequest request) {
  WorkSlicer slicer{context_, space_.state, options_.slice_row_count};
  for (const auto& [client, release] : request.releases) {
    for (bool is_finished = false; !is_finished;) {
      const std::size_t max_count = slicer.get_remaining_row_count();
      const std::size_t row_count = space_.results.release_results(client, release, max_count);
      is_finished = row_count < max_count;
      co_await slicer.charge_rows(std::max<std::size_t>(row_count, 1));
    }
  }
  context_.counters.record("results.released");
  co_return Completion{};
}

Task<> ResultService::sweep_clients(WorkSlicer& slicer, bool is_exhaustive) {
  for (std::size_t remaining_count = space_.results.get_cycle_length(); remaining_count != 0;) {
    const ResultTable::SweepCounts counts =
        space_.results.sweep_clients(context_.mesh.get_request_epoch(), slicer.get_remaining_row_count());
    if (counts.expired_client_count != 0) context_.counters.record("results.expired");
    if (counts.evicted_row_count != 0) context_.counters.record("results.evicted");
    remaining_count -= std::min(remaining_count, counts.visited_client_count);
    co_await slicer.charge_rows(counts.visited_client_count + counts.erased_row_count);
    constexpr std::size_t max_visits_per_removal = 16;
    const std::size_t removal_count = counts.erased_row_count + counts.removed_client_count;
    if (!is_exhaustive && removal_count * max_visits_per_removal < counts.visited_client_count) break;
  }
}

Task<> ResultService::expire_sources(WorkSlicer& slicer) {
  while (const std::size_t count = space_.result_sources.expire_sources(context_.mesh.get_request_epoch(),
                                                                        slicer.get_remaining_row_count())) {
    context_.counters.record("results.sources_expired");
    co_await slicer.charge_rows(count);
  }
}

Task<> ResultService::run_expiry() {
  for (bool is_first_cycle = true;; is_first_cycle = false) {
    const bool has_stored_epoch = space_.results.store_epoch(context_.mesh.get_request_epoch());
    co_await space_.state.wait_until_readable(has_stored_epoch ? space_.state.get_latest_index() : 0);
    context_.mesh.confirm_request_epoch();
    WorkSlicer slicer{context_, space_.state, options_.slice_row_count};
    co_await expire_sources(slicer);
    space_.results.raise_eviction_age();
    co_await sweep_clients(slicer,
                           is_first_cycle || space_.results.get_row_count() > options_.results.max_row_count);
    while (space_.results.lower_eviction_age()) co_await sweep_clients(slicer, true);
    co_await sleep_for(context_.scheduler, expiry_period);
  }
}

}  // namespace fieldlock
