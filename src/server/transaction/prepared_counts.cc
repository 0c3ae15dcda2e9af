#include "server/transaction/prepared_counts.h"

#include <algorithm>

#include "common/base/one_of.h"

namespace fieldlock {
namespace {

constexpr InodeId any_directory{};
constexpr std::size_t max_round_count = 4;
/// Of one wait.
constexpr std::ptrdiff_t max_inquiry_count = 512;

/// Returns the directory whose counts `step` may change, if there is one, or any_directory.
std::optional<InodeId> find_counted_directory(const Step& step) {
  return std::visit(
      []<class TypedStep>(const TypedStep& typed) -> std::optional<InodeId> {
        if constexpr (OneOf<TypedStep, PutEntryStep>) {
          // A rename to a new name in the same directory changes no count, and its coordinator sets the same
          // mtime.
          return typed.is_counted || typed.is_replacement ? std::optional{typed.directory} : std::nullopt;
        } else if constexpr (OneOf<TypedStep, EraseEntryStep, CreateDirectoryStep>) {
          return typed.directory;
        } else if constexpr (OneOf<TypedStep, ExtendPartStep, InstallResultsStep, AddResultSourcesStep,
                                   RecordResultStep, AddContributorStep, SetLayoutStep, TagPartStep,
                                   ShiftUsageStep>) {
          // A split or merge leaves the counters on their shards, and a gather includes prepared
          // contributors.
          return std::nullopt;
        } else {
          return any_directory;
        }
      },
      step);
}

}  // namespace

bool is_plain_insertion(std::span<const Step> steps) {
  const auto* put = steps.size() == 1 ? std::get_if<PutEntryStep>(&steps.front()) : nullptr;
  return put != nullptr && !put->is_counted && !put->is_replacement;
}

void PreparedCounts::add_branch(const TransactionId& id, const std::shared_ptr<Branch>& branch,
                                std::span<const Step> steps) {
  for (const Step& step : steps) {
    if (const std::optional<InodeId> directory = find_counted_directory(step))
      branches_.try_emplace({*directory, id}, branch);
    if (const auto* addition = std::get_if<AddContributorStep>(&step))
      ++contributors_[{addition->directory, addition->contributor}];
  }
}

void PreparedCounts::remove_branch(const TransactionId& id, std::span<const Step> steps) {
  for (const Step& step : steps) {
    if (const std::optional<InodeId> directory = find_counted_directory(step))
      branches_.erase({*directory, id});
    if (const auto* addition = std::get_if<AddContributorStep>(&step)) {
      const auto count = contributors_.find({addition->directory, addition->contributor});
      if (--count->second == 0) contributors_.erase(count);
    }
  }
}

std::vector<ShardId> PreparedCounts::list_contributors(InodeId directory) const {
  std::vector<ShardId> shards;
  for (auto position = contributors_.lower_bound({directory, ShardId{}});
       position != contributors_.end() && position->first.first == directory; ++position)
    shards.push_back(position->first.second);
  return shards;
}

bool PreparedCounts::has_branches(InodeId directory) const {
  const auto first = branches_.lower_bound({directory, TransactionId{}});
  return first != branches_.end() && first->first.first == directory;
}

PreparedCounts::Branches PreparedCounts::list_branches(InodeId directory) const {
  Branches branches;
  for (auto position = branches_.lower_bound({directory, TransactionId{}});
       position != branches_.end() && position->first.first == directory; ++position) {
    // No transaction commits before this shard's row has.
    if (state_.is_committed(position->second->prepared_index))
      branches.emplace_back(position->first.second, position->second);
  }
  return branches;
}

Task<> PreparedCounts::wait_for_acknowledged_changes(InodeId directory) {
  std::optional<Future<>> round_end;
  if (has_branches(any_directory)) {
    round_end = next_round_waiters_.wait(context_.scheduler);
    if (rounds_.get_task_count() < max_round_count) rounds_.spawn(run_rounds());
  }
  if (has_branches(directory)) co_await wait_for_branches(list_branches(directory));
  if (round_end) co_await *round_end;
}

Task<> PreparedCounts::run_rounds() {
  while (!next_round_waiters_.is_empty()) {
    WaitQueue waiters = std::exchange(next_round_waiters_, {});
    co_await wait_for_branches(list_branches(any_directory));
    waiters.notify_all();
  }
}

Task<> PreparedCounts::wait_for_branches(Branches branches) {
  const TimePoint inquiry_time = context_.scheduler.get_time() + inquiry_delay_;
  for (const auto& [id, branch] : branches) {
    if (branch->is_finished || context_.scheduler.get_time() >= inquiry_time) continue;
    const Future<> released = branch->locks.wait_for_release();
    const Timer timeout{context_.scheduler, inquiry_time, [released] { released.set(); }};
    co_await released;
  }
  for (auto next = branches.begin(); next != branches.end();) {
    std::vector<std::pair<Branch*, Router::Pending<Decision>>> calls;
    for (; next != branches.end() && std::ssize(calls) < max_inquiry_count; ++next) {
      const auto& [id, branch] = *next;
      if (!branch->is_finished)
        calls.emplace_back(branch.get(), router_.call(id.coordinator, DecisionRequest{id}));
    }
    for (const auto& [branch, call] : calls) {
      const Decision decision = co_await call;
      if (decision == Decision::pending) {
        context_.counters.record("gather.pending_transaction_skipped");
      } else if (decision != Decision::abort && !branch->is_finished) {
        co_await branch->locks.wait_for_release();
      }
    }
  }
}

}  // namespace fieldlock
