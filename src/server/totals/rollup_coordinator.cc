#include "server/totals/rollup_coordinator.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <span>

namespace fieldlock {
namespace {

constexpr Duration pass_count_half_life = 20s;

/// Returns the totals that differ from `reported` once each directory has its descendants' `current` totals.
/// Concurrent renames can make the parents form a cycle, whose directories get no prediction.
std::vector<DirectoryTotals> predict_totals(const std::vector<DirectoryTotals>& reported,
                                            const std::vector<DirectoryTotals>& current) {
  struct Node {
    DirectoryTotals reported;
    Counts predicted;
    std::size_t pending_child_count = 0;
  };
  absl::flat_hash_map<InodeId, Node> nodes;
  const auto find_node = [&](InodeId directory) {
    const auto position = nodes.find(directory);
    return position != nodes.end() ? &position->second : nullptr;
  };
  for (const DirectoryTotals& totals : reported) nodes[totals.directory] = {totals, totals.counts};
  for (const DirectoryTotals& totals : current) {
    if (Node* node = find_node(totals.directory)) node->predicted = totals.counts;
  }
  for (const DirectoryTotals& totals : reported) {
    if (Node* parent = find_node(totals.parent)) ++parent->pending_child_count;
  }
  std::vector<const Node*> ready_nodes;
  for (const DirectoryTotals& totals : reported) {
    if (const Node& node = nodes.at(totals.directory); node.pending_child_count == 0)
      ready_nodes.push_back(&node);
  }
  std::vector<DirectoryTotals> predictions;
  while (!ready_nodes.empty()) {
    const Node& node = *ready_nodes.back();
    ready_nodes.pop_back();
    if (node.predicted != node.reported.counts)
      predictions.push_back({node.reported.directory, node.predicted});
    Node* parent = find_node(node.reported.parent);
    if (parent == nullptr) continue;
    parent->predicted.add(node.predicted);
    parent->predicted.add(node.reported.counts, -1);
    if (--parent->pending_child_count == 0) ready_nodes.push_back(parent);
  }
  return predictions;
}

}  // namespace

Completion RollupCoordinator::handle(const RollupNotice& notice) {
  request_rollup(notice.directory);
  return {};
}

void RollupCoordinator::request_rollup(InodeId directory) {
  if (directory != root_inode && requested_.insert(directory).second)
    tasks_.spawn(enqueue_with_ancestors(directory));
}

Task<> RollupCoordinator::enqueue_with_ancestors(InodeId directory) {
  co_await ancestors_.load_ancestors(directory);
  queue_.push_back(directory);
  if (!std::exchange(is_running_, true)) tasks_.spawn(run_rollups());
}

Task<> RollupCoordinator::run_rollups() {
  const auto max_count = static_cast<std::ptrdiff_t>(options_.max_rollup_directory_count);
  while (!queue_.empty()) {
    const Pass pass = take_requests();
    // Waiting requests must become exact within 5 s, which takes precedence over the share of the servers'
    // time.
    const Duration pause =
        std::max(options_.rollup_pause,
                 (queue_.empty() ? std::ssize(pass.directories) : 0) * options_.rollup_pause_per_directory);
    ancestors_.evict_if_idle();
    for (auto first = pass.directories.rbegin(); first != pass.directories.rend();) {
      const auto last = std::ranges::next(first, max_count, pass.directories.rend());
      co_await run_rollup(pass, Directories(std::exchange(first, last), last));
    }
    co_await sleep_for(context_.scheduler, pause);
  }
  is_running_ = false;
}

RollupCoordinator::Pass RollupCoordinator::take_requests() {
  decay_pass_counts();
  std::multimap<std::uint32_t, InodeId> requests;
  for (const InodeId directory : queue_) requests.emplace(pass_counts_[directory], directory);
  Pass pass;
  add_with_ancestors(pass, queue_.front());
  const std::size_t max_count = pass.directories.size() + options_.max_rollup_directory_count;
  for (const auto& [pass_count, directory] : requests) {
    if (pass.directories.size() < max_count) add_with_ancestors(pass, directory);
  }
  std::erase_if(queue_, [&](InodeId directory) {
    if (!pass.members.contains(directory)) return false;
    requested_.erase(directory);
    ++pass_counts_[directory];
    return true;
  });
  return pass;
}

void RollupCoordinator::add_with_ancestors(Pass& pass, InodeId directory) {
  const std::ptrdiff_t previous_count = std::ssize(pass.directories);
  while (directory != root_inode && pass.members.try_emplace(directory).second) {
    pass.directories.push_back({directory});
    directory = ancestors_.find_parent(directory).value_or(root_inode);
  }
  std::reverse(pass.directories.begin() + previous_count, pass.directories.end());
  const auto parent = pass.members.find(directory);
  InodeId sampled_ancestor = parent != pass.members.end() ? parent->second : InodeId{};
  for (DirectoryTotals& totals : std::span{pass.directories}.subspan(previous_count)) {
    if (is_sampled(totals.directory, options_.sample_interval))
      totals.skip_pointer = std::exchange(sampled_ancestor, totals.directory);
    pass.members[totals.directory] = sampled_ancestor;
  }
}

void RollupCoordinator::decay_pass_counts() {
  if (context_.scheduler.get_time() < next_decay_time_) return;
  next_decay_time_ = context_.scheduler.get_time() + pass_count_half_life;
  for (auto& [directory, count] : pass_counts_) count /= 2;
  absl::erase_if(pass_counts_, [](const auto& element) { return element.second == 0; });
}

Task<> RollupCoordinator::run_rollup(const Pass& pass, Directories directories) {
  rollup_id_ = context_.random();
  context_.counters.record("rollup.started");
  const Directories reported = co_await run_step(RollupStep::suspend, directories);
  const Directories current = co_await run_step(RollupStep::read, directories);
  const Directories predictions = predict_totals(reported, current);
  context_.counters.record("rollup.predicted");
  co_await run_step(RollupStep::predict, predictions);
  co_await run_step(RollupStep::resume, directories);
  for (const DirectoryTotals& totals : reported) {
    ancestors_.store_parent(totals.directory, totals.parent);
    if (!pass.members.contains(totals.parent)) request_rollup(totals.parent);
  }
}

Task<RollupCoordinator::Directories> RollupCoordinator::run_step(RollupStep step,
                                                                 const Directories& directories) {
  std::map<ShardId, Directories> directories_by_shard;
  for (const DirectoryTotals& totals : directories)
    directories_by_shard[get_home_shard(totals.directory)].push_back(totals);
  std::vector<Future<Directories>> shard_results;
  for (auto& [shard, shard_directories] : directories_by_shard)
    tasks_.spawn(
        send_batches(step, std::move(shard_directories), shard_results.emplace_back(context_.scheduler)));
  Directories results;
  for (const Future<Directories>& shard_result : shard_results)
    std::ranges::copy(co_await shard_result, std::back_inserter(results));
  std::erase_if(results, [](const DirectoryTotals& totals) { return totals.parent == InodeId{}; });
  co_return results;
}

Task<> RollupCoordinator::send_batches(RollupStep step, Directories directories,
                                       Future<Directories> results) {
  const ShardId shard = get_home_shard(directories.front().directory);
  const auto batch_size = static_cast<std::ptrdiff_t>(options_.max_batch_directory_count);
  Directories received;
  for (auto first = directories.begin(); first != directories.end();) {
    const auto last = std::ranges::next(first, batch_size, directories.end());
    RollupRequest request{rollup_id_, step, {std::exchange(first, last), last}};
    const RollupResult result = co_await router_.call(shard, std::move(request));
    std::ranges::copy(result.directories, std::back_inserter(received));
  }
  results.set(std::move(received));
}

}  // namespace fieldlock
