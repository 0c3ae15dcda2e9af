#include "history/execution.h"

#include "common/protocol/permissions.h"

namespace fieldlock::history {

const Write* Trace::find_write(const Register* destination) const {
  const auto position = std::ranges::find(writes, destination, &Write::destination);
  return position != writes.end() ? &*position : nullptr;
}

const GroupDelta* Trace::find_delta(const ChangeLog* log) const {
  const auto position = std::ranges::find(logged_deltas, log, &LoggedDelta::log);
  return position != logged_deltas.end() ? &*position : nullptr;
}

bool Execution::advance() {
  for (const auto& state : current_states_) *state.second += represented_count_;
  represented_count_ = 1;
  while (!choices_.empty() && ++choices_.back().index == choices_.back().count) choices_.pop_back();
  std::erase_if(current_states_, [&](const auto& state) { return state.first >= choices_.size(); });
  choice_position_ = 0;
  read_position_ = 0;
  walk_results_.clear();
  min_update_time_ = input_.update_start;
  max_update_time_ = max_time;
  reset_read_order();
  trace_ = {};
  if (choices_.empty()) return false;
  reads_.resize(choices_.back().read_count);
  return true;
}

std::size_t Execution::choose(std::size_t count) {
  if (count == 1) return 0;
  if (choice_position_ == choices_.size()) choices_.push_back({0, count, read_position_});
  return choices_[choice_position_++].index;
}

const Observation& Execution::choose_observation() {
  const Alternatives& alternatives = reads_[read_position_++];
  const Observation& observation = alternatives[choose(alternatives.size())];
  step_count_ += observation.versions.size();
  trace_.last_check = observation.check;
  if (observation.is_update && expects_success()) narrow_update_time(observation);
  if (is_ordering_reads_ && !observation.versions.empty()) {
    const Version* earliest = std::ranges::min(observation.versions, {}, &Version::announce_time);
    min_read_time_ = std::max(min_read_time_, earliest->announce_time);
  }
  return trace_.observations.emplace_back(observation);
}

void Execution::narrow_update_time(const Observation& observation) {
  const auto& versions = observation.versions;
  min_update_time_ =
      std::max(min_update_time_, std::ranges::min(versions, {}, &Version::announce_time)->announce_time);
  max_update_time_ = std::min(max_update_time_, std::ranges::max(versions, {}, &Version::expiry)->expiry);
}

bool Execution::is_state_visited(std::initializer_list<std::uint64_t> state,
                                 std::span<const std::uint64_t> continuation) {
  // Before its last choice, an execution repeats the previous one.
  if (!input_.merges_walks || choices_.empty() || choice_position_ < choices_.size()) return false;
  std::vector<std::uint64_t> key = walk_results_;
  key.insert(key.end(), state);
  key.insert(key.end(), continuation.begin(), continuation.end());
  key.insert(key.end(), {state.size(), continuation.size()});
  const auto [position, is_new] = visited_states_.try_emplace(std::move(key), 0);
  if (is_new) {
    current_states_.emplace_back(choices_.size(), &position->second);
  } else {
    represented_count_ = position->second;
  }
  return !is_new;
}

void Execution::record_walk_result(InodeId result) {
  if (input_.merges_walks) walk_results_.push_back(std::to_underlying(result));
}

bool Execution::guess(Check check) {
  trace_.undecided = check;
  return choose(2) == 0;
}

InodeId Execution::look_up(InodeId directory, std::string_view name, Check check, bool is_update) {
  const auto normalize = [&](InodeId inode) { return model_.normalize(inode); };
  return observe<InodeId>({directory, Field::name, name}, check, is_update, normalize).value_or(InodeId{});
}

bool Execution::test_ownership(InodeId inode, const std::function<bool(const OwnershipGroup&)>& predicate) {
  if (is_root(get_credentials())) return true;
  if (inode == any_file) return guess(Check::permission);
  const auto evaluate = [&](const Ownership& ownership) { return predicate(to_group(ownership)); };
  return observe<Ownership>({inode, Field::ownership}, Check::permission, false, evaluate).value_or(false);
}

bool Execution::has_permission(InodeId inode, std::uint32_t access_mask) {
  return test_ownership(inode, [&](const OwnershipGroup& ownership) {
    return has_access(get_credentials(), get_type(inode), ownership, access_mask);
  });
}

bool Execution::is_existing(InodeId inode) {
  if (model_.has_untracked_links(inode)) return guess(Check::field_group);
  const auto has_link = [](const Links& links) { return !links.empty(); };
  const std::optional<bool> is_linked =
      observe<Links>({inode, Field::links}, Check::field_group, false, has_link);
  // A nameless file is erased at a time that no call determines.
  const bool may_be_nameless = model_.get_inode(inode).is_retained && get_input().status != Status::not_found;
  return is_linked && (*is_linked || may_be_nameless);
}

const std::vector<InodeId>& Execution::list_possible_parents(InodeId directory) {
  const RegisterKey key{directory, Field::links};
  trace_.observations.push_back({&model_.get_register(key), {}, get_start(), Check::path});
  trace_.last_check = Check::path;
  const auto [position, is_new] = possible_parents_.try_emplace(directory);
  std::vector<InodeId>& parents = position->second;
  if (!is_new) return parents;
  visit_versions(key, get_start(), [&](const Version& version) {
    const Links& links = std::get<Links>(version.value);
    if (!links.empty() && std::ranges::count(parents, links.front().directory) == 0)
      parents.push_back(links.front().directory);
  });
  return parents;
}

bool Execution::require(bool condition, Status error) {
  if (!condition && input_.status != error && !expects_success()) return true;
  return require_strictly(condition, error);
}

bool Execution::require_strictly(bool condition, Status error) {
  if (condition) return true;
  trace_.is_explained = input_.status == error;
  trace_.detail = get_status_name(error);
  return false;
}

void Execution::succeed() {
  if (!expects_success()) return;
  trace_.min_update_time = min_update_time_;
  trace_.max_update_time = max_update_time_;
  const auto conflict = std::ranges::find_if(trace_.observations, [&](const Observation& observation) {
    if (!observation.is_update || trace_.find_write(observation.source) == nullptr) return false;
    // A version is replaced no earlier than the last read that saw it.
    trace_.min_update_time = std::max(
        trace_.min_update_time, std::ranges::min(observation.versions, {}, &Version::last_start)->last_start);
    return observation.is_consumed || trace_.min_update_time > max_update_time_;
  });
  trace_.is_explained = conflict == trace_.observations.end() || input_.is_hypothetical;
  if (trace_.is_explained) return;
  trace_.last_check = conflict->check;
  trace_.observations.push_back(Observation{*conflict});
}

void Execution::write(const RegisterKey& key, Value value) {
  trace_.writes.push_back({&model_.get_register(key), std::move(value)});
}

void Execution::add_delta(InodeId directory, Statistic statistic, Range range) {
  add_counter_delta(model_.get_directory(directory).get_bounds(statistic), range);
  Range& sum = get_group_delta(directory).ranges.at(std::to_underlying(statistic));
  sum = sum + range;
}

void Execution::add_link_count_delta(InodeId inode, std::int64_t change) {
  LinkCountModel& count = model_.get_link_count(inode);
  add_counter_delta(count.bounds, {change, change});
  // A link count is linearizable, so all its changes share one key.
  const GroupDelta::OrderKey key{inode, {}};
  get_group_delta(count.changes) = {{Range{change, change}}, {key}, {key}};
}

GroupDelta& Execution::get_group_delta(InodeId directory) {
  return get_group_delta(model_.get_directory(directory).changes);
}

GroupDelta& Execution::get_group_delta(ChangeLog& log) {
  std::vector<LoggedDelta>& deltas = trace_.logged_deltas;
  const auto delta = std::ranges::find(deltas, &log, &LoggedDelta::log);
  return delta != deltas.end() ? *delta : deltas.emplace_back(LoggedDelta{{}, &log});
}

void Execution::add_counter_delta(CounterBounds& counter, Range range) {
  auto delta = std::ranges::find(trace_.deltas, &counter, &Delta::counter);
  if (delta == trace_.deltas.end()) delta = trace_.deltas.insert(delta, {&counter});
  delta->range = delta->range + range;
  delta->partial_range = delta->partial_range + range.unite({});
}

}  // namespace fieldlock::history
