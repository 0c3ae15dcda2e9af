#include "history/evaluation.h"

#include "history/semantics.h"

namespace fieldlock::history {
namespace {

Evaluation enumerate(Model& model, const ExecutionInput& input, std::size_t limit,
                     std::uint64_t& remaining_count) {
  Evaluation evaluation{.has_all_reads = !input.merges_walks};
  Execution execution{model, input};
  std::size_t execution_count = 0;
  for (bool has_next = true; has_next; has_next = execution.advance()) {
    std::visit([&](const auto& request) { execute(execution, request); }, *input.call.request);
    Trace& trace = execution.get_trace();
    if (trace.oversized_file != InodeId{}) model.stop_tracking(trace.oversized_file);
    if (trace.is_unbounded || trace.oversized_file != InodeId{} || ++execution_count > limit ||
        remaining_count == 0) {
      evaluation.is_complete = false;
      break;
    }
    evaluation.unmerged_execution_count += execution.get_represented_count();
    remaining_count -= std::min(remaining_count, execution.take_step_count());
    if (!input.is_final) {
      for (const Observation& observation : trace.observations) {
        if (std::ranges::count(evaluation.sources, observation.source) == 0) {
          evaluation.sources.push_back(observation.source);
        }
      }
    }
    if (trace.is_explained) {
      evaluation.explanations.push_back(std::move(trace));
    } else if (trace.observations.size() >= evaluation.closest_failure.observations.size()) {
      evaluation.closest_failure = std::move(trace);
    }
  }
  return evaluation;
}

/// Gives up the links of the inodes that `evaluation` moves, or else their identities.
bool stop_tracking_moved_files(Model& model, const Evaluation& evaluation) {
  std::vector<InodeId> moved_inodes;
  bool has_stopped = false;
  for (const Trace& trace : evaluation.explanations) {
    for (const Write& write : trace.writes) {
      const RegisterKey& key = write.destination->get_key();
      if (key.field == Field::links && model.stop_tracking_links(key.inode)) has_stopped = true;
      const auto* bound = std::get_if<InodeId>(&write.value);
      if (bound != nullptr && *bound != InodeId{}) moved_inodes.push_back(*bound);
    }
  }
  if (has_stopped) return true;
  for (const InodeId inode : moved_inodes) has_stopped = model.stop_tracking(inode) || has_stopped;
  return has_stopped;
}

void unite_observations(Observation& observation, const Observation& other) {
  observation.is_update = observation.is_update && other.is_update;
  observation.since = std::min(observation.since, other.since);
  for (Version* version : other.versions) {
    if (std::ranges::count(observation.versions, version) == 0) observation.versions.push_back(version);
  }
}

}  // namespace

Evaluation evaluate(Model& model, const ExecutionInput& input, SearchLimits& limits) {
  std::uint64_t& remaining_count = limits.remaining_step_count;
  while (true) {
    Evaluation evaluation = enumerate(model, input, limits.max_tracked_execution_count, remaining_count);
    if (evaluation.is_complete || remaining_count == 0) return evaluation;
    if (!stop_tracking_moved_files(model, evaluation)) break;
  }
  ExecutionInput merging_input = input;
  merging_input.merges_walks = true;
  Evaluation merged = enumerate(model, merging_input, limits.max_execution_count, remaining_count);
  // Unmerged walks also show what the call read, but a cycle of symlinks has exponentially many.
  if (input.merges_walks || merged.unmerged_execution_count > static_cast<double>(limits.max_execution_count))
    return merged;
  Evaluation unmerged = enumerate(model, input, limits.max_execution_count, remaining_count);
  return unmerged.is_complete ? std::move(unmerged) : std::move(merged);
}

std::vector<Observation> Evaluation::find_certain_observations() const {
  if (!has_all_reads) return {};
  std::vector<Observation> certain = explanations.front().observations;
  const auto is_empty = [](const Observation& observation) { return observation.versions.empty(); };
  std::erase_if(certain, is_empty);
  absl::flat_hash_map<const Register*, absl::InlinedVector<const Observation*, 2>> reads;
  for (const Trace& trace : std::span{explanations}.subspan(1)) {
    reads.clear();
    for (const Observation& observation : trace.observations) {
      if (!is_empty(observation)) reads[observation.source].push_back(&observation);
    }
    for (Observation& observation : certain) {
      auto& others = reads[observation.source];
      if (others.empty()) {
        observation.versions.clear();
        continue;
      }
      unite_observations(observation, *others.front());
      if (others.size() > 1) others.erase(others.begin());
    }
    std::erase_if(certain, is_empty);
  }
  return certain;
}

InodeId Evaluation::find_subject() const {
  const InodeId subject = explanations.empty() ? InodeId{} : explanations.front().subject;
  const auto has_subject = [&](const Trace& trace) { return trace.subject == subject; };
  return subject != any_file && std::ranges::all_of(explanations, has_subject) ? subject : InodeId{};
}

}  // namespace fieldlock::history
